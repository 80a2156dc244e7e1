package udsf

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"

	"example.com/muster/client"
	"example.com/muster/internal/serve/udsf/outbox"
)

// The feed of changes has every write read a second time, so a storage has one only while it has subscriptions.
//
// Whoever stores a subscription then makes sure that the state is open. Whoever would close the feed first sets closing,
// then finds no subscription, and then sets closed unless the settings have been written meanwhile. So either the
// closer sees the subscription, or the subscriber sees closing or closed. Each feed has a new name, so
// that a late attempt to unsubscribe one cannot hit the next.
//
// A subscriber may fail after its write, so it opens the feed before that too. If it is so slow that
// the feed closes in between, and then fails, whoever opens the feed next reports the loss.
type feedState string

const (
	closed  feedState = "closed"
	open    feedState = "open"    // every group has the consumer
	closing feedState = "closing" // likewise
)

func (s *storage) changeFeed(name string) feed {
	kinds := []client.EventKind{client.Created, client.Updated, client.Deleted, client.Expired}
	return feed{s, s.prefix + "changes/" + name, client.Selection{Prefix: s.prefix + records.path, Kinds: kinds}, s.noticesOfChanges}
}

// openChanges makes the state open. With reportGap, a subscription that exists while it is closed counts as a loss.
func (s *storage) openChanges(ctx context.Context, reportGap bool) error {
	for subscribed := ""; ; {
		stored, err := s.settings(ctx)
		v, gap := &stored.Value, false
		if err == nil && subscribed != "" && subscribed != v.Feed { // it was retired meanwhile
			err = s.changeFeed(subscribed).unsubscribe(ctx)
		}
		if err == nil && v.State == closed && v.Opening {
			subscribed = v.Feed
			err = s.changeFeed(subscribed).subscribe(ctx)
			if err == nil {
				s.skipOldGaps(ctx, subscribed)
				err = s.copySettings(ctx)
			}
			if err == nil {
				gap, err = s.hasSubscriptions(ctx)
			}
			if gap { // skipOldGaps may have hidden a loss from them
				v.Gap = rand.Text()
			}
		}
		if err != nil || v.State == open {
			return err
		}
		v.Opening = v.State == closed && !v.Opening
		if !v.Opening {
			v.State = open
		}
		err = s.save(ctx, &stored)
		if failedCondition(err) || err == nil && v.Opening {
			continue
		} else if gap && reportGap {
			s.reportLoss(outbox.Loss{Reason: missed, Count: 1, About: "a subscription was stored while the feed of changes was closed"})
		}
		return err
	}
}

func (s *storage) hasSubscriptions(ctx context.Context) (bool, error) {
	return s.hasAny(ctx, subscriptions.path, client.AtLeast(s.prefix+watchesTag, ""))
}

// skipOldGaps acknowledges the gap with which a new consumer begins in a group that may have lost a subscription.
// A feed that has yet to be opened owes no notice. If this fails, the gap is reported as a loss.
func (s *storage) skipOldGaps(ctx context.Context, feed string) {
	raw, name := s.Fleet.Raw(), []byte(s.changeFeed(feed).name)
	var groups sync.WaitGroup
	defer groups.Wait()
	for _, anchor := range raw.Anchors() {
		groups.Go(func() {
			page, _ := raw.ReadGroup(ctx, [][]byte{[]byte("EVENTS.READ"), []byte(anchor), name, []byte("COUNT"), []byte("1")})
			var cursor []byte
			var missed int
			if _, err := fmt.Sscanf(string(page), "*3\r\n$%d\r\n%s\r\n:%d", new(int), &cursor, &missed); err != nil || missed == 0 {
				return
			}
			if stored, err := s.settings(ctx); err == nil && stored.Value.Feed == feed && stored.Value.State == closed {
				_, _ = raw.Write(ctx, [][]byte{[]byte("EVENTS.ACK"), []byte(anchor), name, cursor})
			}
		})
	}
}

// tidyChanges closes a feed that nobody needs, and opens one whose subscriber failed to.
// Some groups have a feed that is closed if a loss has taken the settings back to before it was opened.
func (s *storage) tidyChanges(ctx context.Context, stored client.Session[settings]) error {
	needed, err := s.hasSubscriptions(ctx)
	switch v := &stored.Value; {
	case needed || v.Opening:
		return s.openChanges(ctx, true)
	case err != nil || v.State == closed && !s.changeFeed(v.Feed).someGroupHasIt(ctx):
		return err
	case v.State == open:
		v.State = closing
	default:
		v.State, v.Retired, v.Feed = closed, v.Feed, rand.Text()
	}
	return s.save(ctx, &stored)
}
