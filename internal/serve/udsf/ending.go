package udsf

import (
	"cmp"
	"context"
	"slices"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/serve/udsf/sbi"
	"example.com/muster/internal/store/session"
)

// A change becomes notices only by the subscriptions that are stored when the feed reaches it. So a subscription stays stored after
// its expiry, hidden from callers. A timer then has some gateway wait for the changes that it is owed, and let it expire.

const (
	// lingeringLevel is the feature level from which it does. A gateway of an earlier release would take that timer for the expiry.
	lingeringLevel = session.EighthLevel
	// endTimer is that timer. It repeats every endRetry, in case the gateway fails.
	endTimer, endRetry = "end", 10 * time.Second
	// longestLinger ends a subscription that no gateway has, and lastMoment is the TTL that a gateway gives it.
	longestLinger, lastMoment = 24 * time.Hour, time.Millisecond
	// endingPages is how many pages of such timers may wait in one gateway.
	endingPages = 64
)

// expiryOptions returns those that end the subscription in the request's path at an instant.
func (q *request) expiryOptions(at time.Time) ([]client.Option, error) {
	level, err := q.Fleet.Raw().FeatureLevel(q.ctx, []byte(q.key(subscriptions, q.id)))
	if level < lingeringLevel {
		return []client.Option{client.CancelTimer(endTimer), client.ExpiresAt(storable(at))}, err
	}
	end := client.Timer{Name: endTimer, At: storable(at), Every: endRetry}
	return []client.Option{client.SetTimer(end), client.ExpiresAt(storable(at).Add(longestLinger))}, nil
}

func (sub subscription) endedBefore(t time.Time) bool {
	return sub.Expiry != nil && sub.Expiry.Before(t)
}

// lingers reports whether an item, which may be nil, is a subscription whose expiry has passed.
func (it *item) lingers() bool {
	return it != nil && it.kind == subscriptions && it.subscription().endedBefore(time.Now())
}

// loadToReplace is load for a write, which must not find a subscription that lingers.
func (q *request) loadToReplace(k kind) (*item, error) {
	for {
		it, err := q.load(q.ctx, k, q.id)
		if !it.lingers() {
			return it, err
		} else if err := q.end(it); err != nil {
			return nil, notWritten(err)
		}
		sbi.Sleep(q.ctx, pendingRecheck)
	}
}

// end lets some subscriptions expire, once the feed has passed the changes that they want.
func (q *request) end(items ...*item) error {
	stored, err := q.settings(q.ctx)
	if err != nil {
		return err
	}
	var subs []subscription
	for _, it := range items {
		subs = append(subs, it.subscription().after(stored.Value.Gap))
	}
	err = q.awaitJudged(func(e event) bool {
		return slices.ContainsFunc(subs, func(sub subscription) bool { return sub.wants(e) })
	})
	if err != nil {
		return err
	}
	return cmp.Or(forEach(items, func(it *item) error {
		_, err := q.sessions.Patch(q.ctx, it.Key, 0, client.IfVersion(it.Version), client.TTL(lastMoment))
		if failedCondition(err) {
			return nil
		}
		return err
	})...)
}

// endSoon passes the subscriptions whose timers have fired to endSubscriptions, so that no other notice waits for them.
func (s *storage) endSoon(events []event) {
	var items []*item
	for _, e := range events {
		if e.Timer != endTimer {
			continue
		} else if it, err := subscriptions.decode(e.Session); err == nil {
			items = append(items, it)
		}
	}
	if items == nil {
		return
	}
	select {
	case s.ending <- items:
	default: // their timers repeat
	}
}

func (s *storage) endSubscriptions(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case items := <-s.ending:
			for range len(s.ending) {
				items = append(items, <-s.ending...)
			}
			_ = (&request{storage: s, ctx: ctx}).end(items...) // their timers repeat
		}
	}
}
