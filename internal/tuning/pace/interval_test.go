package pace

import (
	"testing"
	"time"
)

// The machine's load is a fixed part, and a part that doubles with the number of rounds.
func TestTheIntervalSettlesWhateverTheLoad(t *testing.T) {
	settled, before := map[time.Duration]bool{}, Shortest
	for usual := 0.01; usual < 1.5; usual += 0.01 {
		busy := func(interval time.Duration) float64 {
			return min(usual*(0.7+0.3*float64(Usual)/float64(interval)), 1)
		}
		interval := Usual
		for range steps {
			interval = Adapt(interval, busy(interval), time.Second)
		}
		if next := Adapt(interval, busy(interval), time.Second); next != interval || interval < before {
			t.Errorf("with a load of %.2f the interval goes from %v to %v, and with less it was %v", usual, interval, next, before)
		}
		settled[interval], before = true, interval
	}
	if len(settled) != len(steps) {
		t.Errorf("only %v were ever chosen", settled)
	}
}

func TestABusyMachineAloneDoesNotLengthenRoundsThatAreQuick(t *testing.T) {
	interval := Longest
	for range steps {
		interval = Adapt(interval, 1, interval/4+time.Millisecond)
	}
	if interval != Usual {
		t.Errorf("the interval settles at %v", interval)
	}
}
