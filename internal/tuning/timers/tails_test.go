package timers

import (
	"testing"
	"time"
)

func TestTailsAreLongOnlyWhileEachWitnessIsSentLittle(t *testing.T) {
	tails, logged := Tails{Clock: &Clock{}}, int64(0)
	for _, c := range []struct {
		groups    int
		perSecond int64
		long      bool
	}{{1, 16 << 20, true}, {4, 32 << 20, false}, {12, 6 << 20, true}, {1, 50 << 20, false}, {1, 0, true}} {
		for step := range 400 {
			tails.Now, logged = tails.Now+10*time.Millisecond, logged+c.perSecond/100
			if long := tails.MayBeLong(c.groups, logged); step > 250 && long != c.long {
				t.Fatalf("%d groups log %d bytes a second each, and tails may be long: %v", c.groups, c.perSecond, long)
			}
		}
	}
}
