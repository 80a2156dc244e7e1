package sweeper

import (
	"context"
	"sync/atomic"
	"time"
)

// Checking a reservation that is in use is wasted work, so a sweeper in a quiet group
// checks slowly: 500 reservations or 5 connections a second. Revoking and releasing
// are never slowed.
//
// But a fixed pace falls behind once sessions end faster than that. So each new
// reservation, and each unused one that is found, earns a few checks without waiting.
// A pass over N reservations then ends before about N/4 more have been made, which
// keeps the unused ones to a fraction of those in use at any rate of churn.
const (
	checkCost = 2 * time.Millisecond
	dialCost  = 200 * time.Millisecond

	growthCredit = 4 * checkCost
	unusedCredit = 8 * checkCost

	// longestNap is how long a pacer sleeps before it looks for new reservations.
	longestNap = 200 * time.Millisecond
)

// A pacer makes checks wait for their cost, less the credit that has been earned.
type pacer struct {
	reservations func() int
	sleep        func(context.Context, time.Duration) error

	// unused counts the reservations found unused and not yet credited. Any goroutine may add to it.
	unused atomic.Int64
	credit time.Duration
	count  int // of reservations, when last asked
}

// spend returns once the cost has been paid.
func (p *pacer) spend(ctx context.Context, cost time.Duration) error {
	for p.credit -= cost; p.credit < 0; {
		p.earn(p.reservations())
		if nap := min(-p.credit, longestNap); nap > 0 {
			if err := p.sleep(ctx, nap); err != nil {
				return err
			}
			p.credit += nap
		}
	}
	return nil
}

func (p *pacer) earn(count int) {
	p.credit += time.Duration(max(count-p.count, 0))*growthCredit + time.Duration(p.unused.Swap(0))*unusedCredit
	p.count = count
}

// beginPass limits the credit carried over from earlier passes, so that a burst of
// churn does not keep the sweeper busy for long after it has ended.
func (p *pacer) beginPass(count int) {
	p.earn(count)
	p.credit = min(p.credit, time.Duration(count)*unusedCredit)
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err()
}
