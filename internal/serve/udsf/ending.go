package udsf

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/serve/udsf/outbox"
	"example.com/muster/internal/serve/udsf/sbi"
	"example.com/muster/internal/store/session"
)

// A change becomes notices only by the subscriptions that are stored when the feed reaches it. So a subscription stays stored after
// its expiry, hidden from callers. A timer then has some gateway wait for the changes that it is owed, and let it expire.
// A renewal may be under way at the expiry. So nobody acts on an expiry before marking the subscription as ended, which fails that write.

const (
	// lingeringLevel is the feature level from which it does. A gateway of an earlier release would take that timer for the expiry.
	lingeringLevel = session.EighthLevel
	// endTimer is that timer. It repeats every endRetry, in case the gateway fails.
	endTimer, endRetry = "end", 10 * time.Second
	// longestLinger ends a subscription that no gateway has, and lastMoment is the TTL that a gateway gives it.
	longestLinger, lastMoment = 24 * time.Hour, time.Millisecond
	// endingPages is how many pages of such timers may wait in one gateway.
	endingPages = 64
	// endedTag is that mark. A subscription has it from the start, with another value.
	endedTag, notYet, ended = "ended", "0", "1"
	// legacyLife is for how long the notices that were parked for a subscription can find its callback after it has expired.
	legacyLife = 2 * outbox.Retention
)

// expiryOptions returns those that end the subscription in the request's path at an instant.
func (q *request) expiryOptions(at time.Time) ([]client.Option, error) {
	lingers, err := q.Fleet.Raw().HasLevel(q.ctx, []byte(q.key(subscriptions, q.id)), lingeringLevel)
	if !lingers {
		return []client.Option{client.CancelTimer(endTimer), client.ExpiresAt(storable(at))}, err
	}
	end := client.Timer{Name: endTimer, At: storable(at), Every: endRetry}
	return []client.Option{client.SetTimer(end), client.Tag(endedTag, notYet), client.ExpiresAt(storable(at).Add(longestLinger))}, nil
}

func (sub subscription) endedBefore(t time.Time) bool {
	return sub.Expiry != nil && sub.Expiry.Before(t)
}

// lingers reports whether an item, which may be nil, is a subscription that has been marked as ended.
func (it *item) lingers() bool {
	return it != nil && it.kind == subscriptions && it.Tags[endedTag] == ended
}

// settle marks a subscription whose expiry has passed. It returns the item as it then is, which may be renewed, or nil.
// The time that is left goes by its group's date, so no gateway's clock can end it early.
func (s *storage) settle(ctx context.Context, it *item) (_ *item, err error) {
	for it != nil && it.kind == subscriptions && it.Tags[endedTag] == notYet && it.TTL <= longestLinger {
		_, err = s.sessions.Patch(ctx, it.Key, 0, client.IfVersion(it.Version), client.Tag(endedTag, ended))
		if err != nil && !failedCondition(err) {
			return nil, notWritten(err)
		}
		it, err = s.load(ctx, subscriptions, idOf(it.Key))
	}
	return it, err
}

// loadSettled is load, and then settle.
func (s *storage) loadSettled(ctx context.Context, k kind, id string) (*item, error) {
	it, err := s.load(ctx, k, id)
	if err != nil {
		return nil, err
	}
	return s.settle(ctx, it)
}

// loadToReplace is load for a write, which must not find a subscription that lingers.
func (q *request) loadToReplace(k kind) (*item, error) {
	for {
		it, err := q.loadSettled(q.ctx, k, q.id)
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
	var mu sync.Mutex
	var marked []*item
	var subs []subscription
	err = cmp.Or(forEach(items, func(it *item) error {
		it, err := q.loadSettled(q.ctx, subscriptions, idOf(it.Key))
		if it.lingers() {
			mu.Lock()
			defer mu.Unlock()
			marked, subs = append(marked, it), append(subs, it.subscription().after(stored.Value.Gap))
		}
		return err
	})...)
	if err != nil || marked == nil {
		return err
	}
	err = q.awaitJudged(func(e event) bool {
		return slices.ContainsFunc(subs, func(sub subscription) bool { return sub.wants(e) })
	})
	if err != nil {
		return err
	}
	return cmp.Or(forEach(marked, func(it *item) error {
		err := q.leaveLegacy(it)
		if err == nil {
			_, err = q.sessions.Patch(q.ctx, it.Key, 0, client.IfVersion(it.Version), client.TTL(lastMoment))
		}
		if failedCondition(err) {
			return nil
		}
		return err
	})...)
}

// legacyOf returns the key that keeps an expired subscription's callback, for the notices that are still parked. A DELETE leaves none.
func (s *storage) legacyOf(key, nonce string) string {
	return fmt.Sprintf("%s%sended/%.20x", s.prefix, tracesPath, sha256.Sum256([]byte(nonce+" "+key)))
}

// leaveLegacy does without one if the store is full and no notice is parked, since the subscription's end makes room.
func (q *request) leaveLegacy(it *item) error {
	sub := it.subscription()
	_, _, err := q.sessions.Put(q.ctx, q.legacyOf(it.Key, sub.nonce), []byte(sub.Callback), client.TTL(legacyLife))
	if errors.Is(err, client.ErrFull) {
		if parked, failure := q.hasAny(q.ctx, outboxPath, client.Condition{}); !parked {
			return failure
		}
	}
	return err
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
