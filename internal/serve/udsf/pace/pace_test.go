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
	p := new(Group).Of("")
	p.Wrote(time.Now(), Window)
	for range meanOf {
		p.Handled(time.Now().Add(-time.Minute), lookup, send)
	}
	return p
}

// waitOf returns how long a write waits, and whether it then goes ahead.
func waitOf(ctx context.Context, p *Pace) (time.Duration, bool) {
	began := time.Now()
	ok := p.Wait(ctx, 1, 1)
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
		for range maxWaiting / leastWaiting {
			go func() { results <- p.Wait(ctx, 1, 1) }()
		}
		synctest.Wait()
		if waited, ok := waitOf(t.Context(), p); ok || waited != 0 {
			t.Errorf("one too many waited for %v, and goes ahead: %v", waited, ok)
		}
		cancel()
		for range maxWaiting / leastWaiting {
			if <-results {
				t.Error("a write goes ahead after its context has ended")
			}
		}
		if _, ok := waitOf(t.Context(), p); !ok {
			t.Error("those that have left still count as waiting")
		}
	})
}

func TestOnlyTheBodyOfAWaitingWriteCountsTowardItsRefusal(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const writes, large = 64, 1 << 20
		for body, want := range map[int]int{0: writes, large: maxWaiting / large} {
			p, results := behind(0, 0), make(chan bool)
			for range writes {
				go func() { results <- p.Wait(t.Context(), large, body) }()
			}
			admitted := 0
			for range writes {
				if <-results {
					admitted++
				}
			}
			if admitted != want || p.group.waiting != 0 {
				t.Errorf("with bodies of %d bytes, %d writes went ahead, and %d bytes still wait", body, admitted, p.group.waiting)
			}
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

// fill lets writes through until one has to wait, and returns their size. No page comes meanwhile.
func fill(p *Pace) (bytes int) {
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	for ; bytes < 8*Window && p.Wait(ended, chunk, chunk); bytes += chunk {
		p.Wrote(time.Now(), chunk-overhead)
		p.Done(chunk)
	}
	return bytes
}

// quick returns the pace of a feed that has just caught up.
func quick(g *Group, storage string) *Pace {
	g.Of(storage).Handled(time.Now().Add(-time.Second), 0, 0)
	return g.Of(storage)
}

func TestStoragesShareAWindow(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g, ahead := new(Group), 0
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		for range Window / chunk {
			for _, storage := range "0123456789" {
				if p := quick(g, string(storage)); p.Wait(ended, chunk, chunk) {
					p.Wrote(time.Now(), chunk-overhead)
					p.Done(chunk)
					ahead += chunk
				}
			}
		}
		if ahead < Window || ahead > Window+10*chunk {
			t.Errorf("ten storages are %d bytes ahead", ahead)
		}
	})
}

func TestAStorageDoesNotWaitForAnothersFeed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := new(Group)
		first, second := quick(g, "first"), quick(g, "second")
		if got := fill(g.Of("unsubscribed")); got != 8*Window {
			t.Errorf("a storage with no feed waited after %d bytes", got)
		}
		if got := fill(first); got != Window {
			t.Errorf("the only busy feed has a window of %d bytes", got)
		}
		if got := fill(second); got != Window/2 {
			t.Errorf("beside a feed that is behind, another has a window of %d bytes", got)
		}
	})
}

func TestABurstAfterAPauseWaitsUnlessTheCallbackWasSlow(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for p, want := range map[*Pace]int{new(Group).Of(""): Window, behind(0, 0): Window, behind(0, time.Second): 8 * Window} {
			time.Sleep(2 * patience)
			p.Expect()
			time.Sleep(time.Millisecond)
			if got := fill(p); got != want {
				t.Errorf("%d bytes went ahead, and not %d", got, want)
			}
			time.Sleep(patience - time.Millisecond)
			if waited, ok := waitOf(t.Context(), p); !ok || waited != 0 {
				t.Errorf("with no page to show for it, a write waited for %v more", waited)
			}
			time.Sleep(time.Millisecond)
			p.Expect()
			if got := fill(p); got != 8*Window {
				t.Errorf("with no pause, writes waited again after %d bytes", got)
			}
		}
	})
}

func TestAFloodsFirstSlowLookupsDoNotEndThePacing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := new(Group).Of("")
		for range 2 {
			p.Handled(time.Time{}, 700*time.Millisecond, 0)
		}
		if got := fill(p); got != Window {
			t.Errorf("%d bytes went ahead", got)
		}
	})
}

func TestWritesUnderWayFillTheWindowAndOthersFollowInOrder(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p, went := quick(new(Group), ""), make(chan int, 3)
		for i := range cap(went) {
			go func() {
				p.Wait(t.Context(), Window, Window)
				went <- i
			}()
			synctest.Wait()
		}
		for i := range cap(went) {
			if n, first := len(went), <-went; n != 1 || first != i {
				t.Errorf("in turn %d, %d writes went ahead, and the first was %d", i, n, first)
			}
			p.Done(Window) // it has failed, and made no event
			synctest.Wait()
		}
	})
}

func TestManyStoragesWaitAtTheCeiling(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g, ahead := new(Group), 0
		for _, storage := range "0123456789" {
			ahead += fill(quick(g, string(storage)))
		}
		if ahead != ceiling {
			t.Errorf("ten storages are %d bytes ahead", ahead)
		}
		if waited, ok := waitOf(t.Context(), g.Of("9")); !ok || waited != patience {
			t.Errorf("behind feeds that have stopped it waited for %v, and goes ahead: %v", waited, ok)
		}
	})
}

func TestPagesMayBeSlowWhereWritesAre(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := new(Group).Of("")
		for range meanOf {
			p.Wrote(time.Now().Add(-time.Second), Window)
			p.Handled(time.Time{}, 1500*time.Millisecond, 0)
		}
		if waited, ok := waitOf(t.Context(), p); !ok || waited != patience+maxSlack {
			t.Errorf("it waited for %v, and goes ahead: %v", waited, ok)
		}
	})
}

func TestOpenBugAGatewayThatGetsNoPagesOutrunsTheFeed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := quick(new(Group), "")
		fill(p)
		time.Sleep(patience) // in which other gateways handle every page
		openbug.Shows(t, fill(p) > Window, "writes go on without bound, though the feed may be quick and behind")
	})
}

func TestOpenBugSmallPatchesCountAsLargeLongAfterLargeWrites(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := quick(new(Group), "")
		p.Wrote(time.Now(), Window)
		time.Sleep(time.Hour)
		p.Expect()
		openbug.Shows(t, p.Usual() > chunk, "a few patches of tiny records fill the window of an idle gateway")
	})
}
