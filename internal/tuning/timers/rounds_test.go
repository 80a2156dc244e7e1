package timers

import (
	"testing"
	"time"

	"example.com/muster/internal/tuning/pace"
)

func TestASmallRoundWaitsForTheLastOnesSyncs(t *testing.T) {
	const sync, interval = 3 * time.Millisecond, time.Millisecond
	p := Pacing{Clock: &Clock{Timing: Default(), Disk: Disk{Sync: sync}}}
	p.Timing.Pace, p.Timing.FixedPace = interval, true
	p.RoundBegan(pace.State{}, true)
	if at := p.With(1, false, true).Next(); at != sync+p.Timing.Hedge {
		t.Errorf("behind a round in flight, the next begins at %v", at)
	}
	if small, full := p.With(1, false, false).Next(), p.With(pace.FullRound, false, true).Next(); small != interval || full != 0 {
		t.Errorf("with none in flight it begins at %v, and a full one at %v", small, full)
	}
}
