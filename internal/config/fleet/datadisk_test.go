package fleet

import (
	"testing"
	"time"

	"example.com/muster/internal/lab/bubble"
)

func TestADiskThatHangsHoldsNobodyUpAndASlowOneIsWaitedFor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		mended, began := make(chan bool), time.Now()
		ps := probes{touch: func(string) {
			<-mended
			time.Sleep(3 * probePatience)
		}}
		for _, dir := range []string{"data/g0-s0", "data/g1-s0", "data/g2-s0"} {
			wantError(t, ps.check("data", dir), "data does not answer")
		}
		if waited := time.Since(began); waited >= 2*probePatience {
			t.Errorf("three callers have waited for %v", waited)
		}
		close(mended)
		for tries := 0; ps.check("data", "data/g0-s0") != nil; tries++ {
			if tries == 10 {
				t.Fatal("a slow disk never passes")
			}
			time.Sleep(probePatience)
		}
	})
}
