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
	if at := p.With(1, false, true).Next(); at != sync+2*time.Millisecond {
		t.Errorf("behind a round in flight, the next begins at %v", at)
	}
	if small, full := p.With(1, false, false).Next(), p.With(pace.FullRound, false, true).Next(); small != interval || full != 0 {
		t.Errorf("with none in flight it begins at %v, and a full one at %v", small, full)
	}
	p.Shared = true
	p.Read, p.Wall = func() time.Duration { return 0 }, func() time.Time { return time.Unix(0, int64(pace.Beat/2)) }
	for machine, waits := range map[float64]bool{0.2: false, 0.8: true} {
		p.Load.Machine = machine
		if at := p.With(1, false, true).Next(); (at > interval) != waits {
			t.Errorf("at a load of %v, a shared witness begins it at %v", machine, at)
		}
	}
}

func TestAWitnessWhoseWallClockStandsStillBeginsItsRound(t *testing.T) {
	c := &Clock{Timing: Default(), Now: time.Hour}
	c.Read = func() time.Duration { return c.Now }
	p := Pacing{Clock: c, Shared: true, Wall: func() time.Time { return time.Unix(1, 0) }}
	p.BeganAt = c.Now
	for waits := 0; p.With(1, false, false).Next() > c.Now; waits++ {
		if waits == 100 {
			t.Fatalf("it still gathers notes after %v", c.Now-p.BeganAt)
		}
		c.Now = p.With(1, false, false).Next()
	}
	if c.Now == p.BeganAt {
		t.Error("it did not gather at all")
	}
}
