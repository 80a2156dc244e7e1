package pace

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"example.com/muster/internal/lab/bubble"
	"example.com/muster/internal/lab/openbug"
)

// behind returns a pace whose feed has just handled some pages, and is a whole window behind.
func behind(lookup, send time.Duration) *Pace {
	p := new(Pace)
	p.Wrote(time.Now(), Window)
	for range meanOf {
		p.Handled(time.Now().Add(-time.Minute), lookup, send)
	}
	return p
}

// waitOf returns how long a write waits, and whether it then goes ahead.
func waitOf(ctx context.Context, p *Pace) (time.Duration, bool) {
	began := time.Now()
	ok := p.Wait(ctx, 1)
	return time.Since(began), ok
}

func TestAWriteWaitsUntilTheFeedIsWithinTheWindow(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p, wrote := behind(0, 0), time.Now()
		go func() {
			for _, date := range []time.Time{wrote.Add(-time.Second), {}, wrote} {
				time.Sleep(patience / 2)
				p.Handled(date, 0, 0)
			}
		}()
		if waited, ok := waitOf(t.Context(), p); !ok || waited != 3*patience/2 {
			t.Errorf("it waited for %v, and goes ahead: %v", waited, ok)
		}
		p.Wrote(time.Now(), Window-chunk)
		p.Handled(wrote.Add(-time.Hour), 0, 0) // by another gateway's slow clock
		if waited, _ := waitOf(t.Context(), p); waited != 0 {
			t.Errorf("within the window it waited for %v", waited)
		}
	})
}

func TestAFeedThatHasStoppedHoldsWritesUpOnlyOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := behind(0, 0)
		for _, want := range []time.Duration{patience, 0} {
			if waited, ok := waitOf(t.Context(), p); !ok || waited != want {
				t.Errorf("it waited for %v, and goes ahead: %v", waited, ok)
			}
		}
	})
}

func TestAWriteIsRefusedIfTooManyWaitOrItsTimeIsUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := behind(0, 0)
		ctx, cancel := context.WithCancel(t.Context())
		results := make(chan bool)
		for range Window / leastWaiting {
			go func() { results <- p.Wait(ctx, 1) }()
		}
		synctest.Wait()
		if waited, ok := waitOf(t.Context(), p); ok || waited != 0 {
			t.Errorf("one too many waited for %v, and goes ahead: %v", waited, ok)
		}
		cancel()
		for range Window / leastWaiting {
			if <-results {
				t.Error("a write goes ahead after its context has ended")
			}
		}
		if _, ok := waitOf(t.Context(), p); !ok {
			t.Error("those that have left still count as waiting")
		}
	})
}

func TestWritesWaitForSlowRoundsButNotForAnotherGroupOrASlowCallback(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const ms = time.Millisecond
		someSlow := func() *Pace {
			p := behind(ms, 300*ms)
			p.Handled(time.Time{}, ms, ms)
			return p
		}
		for name, c := range map[string]struct {
			pace  func() *Pace
			waits bool
		}{
			"all rounds are slow":                  {func() *Pace { return behind(100*ms, 300*ms) }, true},
			"another group hardly answers":         {func() *Pace { return behind(900*ms, ms) }, false},
			"only most pages have a slow callback": {someSlow, false},
		} {
			if waited, _ := waitOf(t.Context(), c.pace()); (waited > 0) != c.waits {
				t.Errorf("if %s, it waits for %v", name, waited)
			}
		}
	})
}

func TestOpenBugWritesOutrunAFeedThatASlowCallbackHoldsUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		waited, ok := waitOf(t.Context(), behind(time.Millisecond, 300*time.Millisecond))
		openbug.Shows(t, ok && waited == 0, "writes go on, though the feed is behind and a callback holds each page up")
	})
}
