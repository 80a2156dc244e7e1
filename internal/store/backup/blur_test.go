package backup

import (
	"math"
	"testing"
	"time"
)

func TestABlurredCounterIsABoundThatDoesNotOvertakeTheClock(t *testing.T) {
	const now = 1_800_000_000_000_000
	for _, counter := range []uint64{0, 1<<24 - 1, 1 << 24, now - 1e9, now - 1, now, now + 1e9} {
		bound := Blur(counter, time.UnixMicro(now))
		if bound <= counter || bound > counter+1<<24 || counter < now && bound > now {
			t.Errorf("a counter of %d is given as %d", counter, bound)
		}
	}
	if bound := Blur(math.MaxUint64, time.UnixMicro(now)); bound != math.MaxUint64 {
		t.Errorf("the greatest counter is given as %d", bound)
	}
}
