package timers

import (
	"testing"
	"time"

	"example.com/muster/internal/tuning/pace"
)

func TestASmallRoundWaitsForTheLastOnesSyncs(t *testing.T) {
	const sync = 3 * time.Millisecond
	p := Pacing{Clock: &Clock{Timing: Default(), Disk: Disk{Sync: sync}}}
	p.SetPace(pace.Shortest, 0)
	p.RoundBegan(true)
	if at := p.NextRound(1, true); at != sync+p.Timing.Hedge {
		t.Errorf("behind a round in flight, the next begins at %v", at)
	}
	if small, full := p.NextRound(1, false), p.NextRound(pace.FullRound, true); small != pace.Shortest || full != 0 {
		t.Errorf("with none in flight it begins at %v, and a full one at %v", small, full)
	}
}
