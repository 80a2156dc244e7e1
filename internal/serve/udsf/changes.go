package udsf

import (
	"context"
	"crypto/rand"

	"example.com/muster/client"
)

// The feed of changes has every write read a second time, so a storage has one only while it has subscriptions.
//
// Whoever stores a subscription then makes sure that the state is open. Whoever would close the feed first sets closing,
// then finds no subscription, and then sets closed unless the settings have been written meanwhile. So either the
// closer sees the subscription, or the subscriber sees closing or closed. Each feed has a new name, so
// that a late attempt to unsubscribe one cannot hit the next.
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

func (s *storage) openChanges(ctx context.Context) error {
	for subscribed := ""; ; {
		stored, err := s.settings(ctx)
		if err == nil && subscribed != "" && subscribed != stored.Value.Feed { // it was retired meanwhile
			err = s.changeFeed(subscribed).unsubscribe(ctx)
		}
		if err == nil && stored.Value.State == closed {
			subscribed = stored.Value.Feed
			err = s.changeFeed(subscribed).subscribe(ctx)
		}
		if err != nil || stored.Value.State == open {
			return err
		}
		stored.Value.State = open
		if err := s.save(ctx, &stored); !failedCondition(err) {
			return err
		}
	}
}

// tidyChanges closes a feed that nobody needs, and opens one whose subscriber died before doing so.
func (s *storage) tidyChanges(ctx context.Context, stored client.Session[settings]) error {
	found, err := s.Fleet.Find(ctx, client.Filter{Prefix: s.prefix + subscriptions.path, Where: client.AtLeast(s.prefix+watchesTag, "")}, 1)
	switch v := &stored.Value; {
	case len(found) > 0:
		return s.openChanges(ctx)
	case err != nil || v.State == closed:
		return err
	case v.State == open:
		v.State = closing
	default:
		v.State, v.Retired, v.Feed = closed, v.Feed, rand.Text()
	}
	return s.save(ctx, &stored)
}
