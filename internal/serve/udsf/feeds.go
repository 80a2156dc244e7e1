package udsf

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/serve/udsf/outbox"
	"example.com/muster/internal/serve/udsf/sbi"
)

const (
	// A gateway reads a storage's settings every refreshEvery, and looks for its subscriptions every tidyEvery.
	refreshEvery, tidyEvery = time.Second, 10 * time.Second
	// feedRetry is the pause before a feed that has failed is read again.
	feedRetry = 250 * time.Millisecond
)

type event = client.Event[[]byte]

// A feed is a consumer of events that all gateways share, and the notices that its events call for.
type feed struct {
	*storage
	name      string
	selection client.Selection
	notices   func(context.Context, []event) ([]outbox.Notice, error)
}

// dueFeed has all that happens by the clock.
func (s *storage) dueFeed() feed {
	return feed{s, s.prefix + "due", client.Selection{Prefix: s.prefix, Kinds: []client.EventKind{client.Expired, client.TimerFired}}, s.noticesOfDue}
}

func (f feed) subscribe(ctx context.Context) error {
	return f.Fleet.SubscribeEvents(ctx, f.name, f.selection)
}

func (f feed) unsubscribe(ctx context.Context) error { return f.Fleet.UnsubscribeEvents(ctx, f.name) }

// follow sends the feed's notices until the context ends, or the feed is retired.
func (f feed) follow(ctx context.Context) {
	consumer := client.EventConsumer[[]byte]{
		Name: f.name, Concurrent: true,
		HandlePage: func(ctx context.Context, events []event) error {
			began := time.Now()
			ctx, err := f.untilLoss(ctx)
			if err != nil {
				return err
			}
			notices, err := f.notices(ctx, events)
			if err == nil && len(notices) > 0 && f.name != f.dueFeed().name {
				err = f.checkPending(ctx, events[0])
			}
			if err != nil {
				return err
			}
			found := time.Now()
			err = f.outbox.Send(ctx, notices)
			if err == nil && f.name != f.dueFeed().name {
				f.passed(events, began, found.Sub(began), time.Since(found))
			}
			return err
		},
		Missed: func(ctx context.Context, group int, count int64) error {
			if f.name != f.dueFeed().name {
				if err := f.editSettings(ctx, func(v *settings) { v.Gap = rand.Text() }); err != nil {
					return err
				}
			}
			f.reportLoss(outbox.Loss{Reason: missed, Count: count, About: fmt.Sprint("events of group ", group)})
			return nil
		},
	}
	for ; ctx.Err() == nil; sbi.Sleep(ctx, feedRetry) {
		err := f.sessions.ConsumeEvents(ctx, consumer)
		if errors.Is(err, client.ErrNotFound) {
			var ended bool
			ended, err = f.resubscribe(ctx)
			if ended {
				return
			}
		}
		if err != nil && ctx.Err() == nil {
			f.Log.Warn("notices are delayed", "consumer", f.name, "error", err)
		}
	}
}

// resubscribe is for a feed that some group lacks, as after a recovery. It reports whether the settings have ended it instead.
func (f feed) resubscribe(ctx context.Context) (ended bool, _ error) {
	stored, err := f.settings(ctx)
	if err != nil {
		return false, err
	} else if f.name != f.dueFeed().name && (f.name != f.changeFeed(stored.Value.Feed).name || stored.Value.State == closed) {
		return true, nil
	}
	f.reportLoss(outbox.Loss{Reason: missed, Count: 1, About: "a group has lost the consumer " + f.name})
	return false, f.subscribe(ctx)
}

// mend resubscribes a feed if some group lacks it.
func (f feed) mend(ctx context.Context) {
	raw := f.Fleet.Raw()
	resubscribe := sync.OnceFunc(func() { _, _ = f.resubscribe(ctx) })
	forEach(raw.Anchors(), func(anchor string) error {
		version, err := raw.ReadGroup(ctx, [][]byte{[]byte("EVENTS.VERSION"), []byte(anchor), []byte(f.name)})
		if string(version) == "$-1\r\n" {
			resubscribe()
		}
		return err
	})
}

// someGroupHasIt leaves out the groups that do not answer.
func (f feed) someGroupHasIt(ctx context.Context) bool {
	raw := f.Fleet.Raw()
	var found atomic.Bool
	forEach(raw.Anchors(), func(anchor string) error {
		version, err := raw.ReadGroup(ctx, [][]byte{[]byte("EVENTS.VERSION"), []byte(anchor), []byte(f.name)})
		if err == nil && version[0] == ':' {
			found.Store(true)
		}
		return err
	})
	return found.Load()
}

// mendFeeds gives the groups the consumers that a loss has taken, before any write can go unheard. It waits
// only so long for a group that is down. What it leaves undone, run does later, and reports as a loss.
func (s *storage) mendFeeds(ctx context.Context, v settings) {
	ctx, cancel := context.WithTimeout(ctx, min(s.Timeout/2, tidyEvery))
	defer cancel()
	var due sync.WaitGroup
	defer due.Wait()
	due.Go(func() { s.dueFeed().mend(ctx) })
	if v.State != closed {
		s.changeFeed(v.Feed).mend(ctx)
	} else if needed, _ := s.hasSubscriptions(ctx); needed {
		_ = s.openChanges(ctx, true)
	}
}

// run does the storage's share of the background work, until the context ends.
func (s *storage) run(ctx context.Context) error {
	var followers sync.WaitGroup
	ctx, stop := context.WithCancel(client.WithPriority(ctx, client.PriorityExisting))
	defer s.outbox.Wait()
	defer followers.Wait()
	defer stop()
	followers.Go(func() { s.dueFeed().follow(ctx) })
	followers.Go(func() { s.endSubscriptions(ctx) })
	followers.Go(func() { s.checkSchemas(ctx) })
	followers.Go(func() {
		for sbi.Sleep(ctx, tidyEvery) {
			if stored, err := s.settings(ctx); err == nil {
				_ = s.tidyChanges(ctx, stored) // the next turn tries again
				_ = s.copySettings(ctx)
			}
		}
	})
	var retired string
	var followed sync.Map
	for ctx.Err() == nil {
		if stored, err := s.settings(ctx); err == nil {
			v := stored.Value
			if err := s.adopt(v); err != nil {
				return err
			}
			if _, follows := followed.Load(v.Feed); !follows && v.State != closed {
				followed.Store(v.Feed, true)
				followers.Go(func() { _ = s.copySettings(ctx) }) // or else the next tidying does
				followers.Go(func() {
					defer followed.Delete(v.Feed)
					s.changeFeeds.Add(1)
					defer s.changeFeeds.Add(-1)
					s.changeFeed(v.Feed).follow(ctx)
				})
			}
			if v.Retired != retired && s.changeFeed(v.Retired).unsubscribe(ctx) == nil {
				retired = v.Retired
			}
		}
		select {
		case <-ctx.Done():
		case <-s.changed:
		case <-time.After(refreshEvery):
		}
	}
	return nil
}

// The reasons for a loss, besides the outbox's.
const (
	missed     = "missed"     // the store has dropped the events, or made none
	unreadable = "unreadable" // the session is not as a gateway writes it
)

func (s *storage) reportLoss(l outbox.Loss) {
	s.metrics.lost.WithLabelValues(l.Reason).Add(float64(l.Count))
	s.Log.Error("notices were lost", "storage", s.realm+"/"+s.id, "reason", l.Reason, "count", l.Count, "about", l.About)
}
