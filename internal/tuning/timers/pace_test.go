package timers

import (
	"testing"
	"time"
)

func TestALearnerKeepsPaceOnlyIfItsLapsAreShortAndOfEntries(t *testing.T) {
	for name, c := range map[string]struct {
		seconds         []time.Duration
		snapshots, want bool
	}{
		"its syncs are slow":               {seconds: []time.Duration{13, 1, 3, 1}, want: true},
		"its link is slower than the load": {seconds: []time.Duration{1, 2, 4, 8}},
		"it is far behind":                 {seconds: []time.Duration{40, 30, 20, 15}},
		"it lives on snapshots":            {seconds: []time.Duration{5, 4, 4, 3}, snapshots: true},
	} {
		clock := &Clock{Timing: Default(), Now: time.Hour}
		l, did := Learner{h: &Handoffs{Clock: clock}}, false
		l.KeepsPace(0, 1, false)
		for lap, seconds := range c.seconds {
			stored := uint64(lap)
			l.KeepsPace(stored, stored+1, c.snapshots)
			clock.Now += seconds * time.Second
			did = l.KeepsPace(stored+1, stored+2, false) || did
		}
		if did != c.want {
			t.Errorf("[pace] if %s, it keeps pace: %v", name, did)
		}
	}
}
