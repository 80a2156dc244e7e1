package udsf

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"sync/atomic"

	"example.com/muster/client"
	"example.com/muster/internal/serve/udsf/outbox"
	"example.com/muster/internal/serve/udsf/sbi"
)

// A storage's settings are one session, and govern its sessions in all groups. So they must not be lost with
// their own group: each group has a copy. And a restore can replace them, so no call outlasts a loss (see untilLoss).
const settingsPath, copiesPath = "settings", "settings/"

// settings are kept in the fleet, since all gateways of a storage must agree on them.
type settings struct {
	// Lookups never change. A gateway with others could write a record that no search finds.
	Lookups []string `json:"lookups"`
	// Lanes, of the outbox, never change either.
	Lanes int `json:"lanes"`
	// The rest is about the feed of changes: see changes.go.
	State   feedState `json:"state"`
	Feed    string    `json:"feed"`
	Retired string    `json:"retired"`
	// Opening means that some groups may have the consumer, though the state is closed. It is opened in all before it is retired.
	Opening bool `json:"opening,omitempty"`
	// Passed is set before any subscription passes between naming records and naming none. See subscribersTo.
	Passed bool `json:"passed,omitempty"`
	// Gap is drawn anew whenever that feed has missed events. See subscription.after.
	Gap string `json:"gap,omitempty"`
}

// settings reads them. If there are none, as at first or after a loss, it makes them.
func (s *storage) settings(ctx context.Context) (client.Session[settings], error) {
	for failure := error(nil); ; failure = s.makeSettings(ctx) {
		stored, err := s.shared.Get(ctx, s.prefix+settingsPath)
		if !errors.Is(err, client.ErrNotFound) {
			return stored, err
		} else if failure != nil {
			return stored, failure
		}
	}
}

func (s *storage) makeSettings(ctx context.Context) error {
	fresh := settings{Lookups: s.lookups, Lanes: int(s.lanes.Load()), State: closed, Feed: rand.Text()}
	copies, err := s.shared.Find(ctx, client.Filter{Prefix: s.prefix + copiesPath}, 1)
	if len(copies) > 0 {
		former, needed := copies[0].Value, false
		fresh.Lookups, fresh.Lanes, fresh.Retired, fresh.Gap = former.Lookups, former.Lanes, former.Feed, rand.Text()
		needed, err = s.hasSubscriptions(ctx)
		if needed { // the healthy groups have kept their events
			fresh.State, fresh.Feed, fresh.Retired = open, former.Feed, ""
			err = s.changeFeed(fresh.Feed).subscribe(ctx)
		}
	} else if err == nil && !s.knowsLookups {
		err = s.checkUnused(ctx)
	}
	if err == nil {
		err = s.dueFeed().subscribe(ctx)
	}
	if err == nil {
		_, _, err = s.shared.Put(ctx, s.prefix+settingsPath, fresh, client.IfAbsent())
	}
	if err == nil && len(copies) > 0 {
		s.reportLoss(outbox.Loss{Reason: missed, Count: 1, About: "a group has lost the storage's settings, which were made again from a copy"})
	}
	return err
}

// checkUnused returns an error if anything has been stored under lookup tags.
func (s *storage) checkUnused(ctx context.Context) error {
	for _, k := range []kind{records, timers} {
		if used, err := s.hasAny(ctx, k.path, client.Condition{}); used || err != nil {
			return cmp.Or(err, fmt.Errorf("it has %ss, but its settings are lost: give the --lookup-tags with which it was created (by default guti,supi)", k.noun))
		}
	}
	return nil
}

// save replaces the settings that were read, unless another gateway has.
func (s *storage) save(ctx context.Context, stored *client.Session[settings]) (err error) {
	stored.Version, _, err = s.shared.Put(ctx, stored.Key, stored.Value, client.IfVersion(stored.Version))
	select {
	case s.changed <- struct{}{}:
	default:
	}
	return err
}

// editSettings writes them, even if the edit changes nothing.
func (s *storage) editSettings(ctx context.Context, edit func(*settings)) error {
	for {
		stored, err := s.settings(ctx)
		if err == nil {
			edit(&stored.Value)
			err = s.save(ctx, &stored)
		}
		if !failedCondition(err) {
			return err
		}
	}
}

// copySettings brings all copies up to date, and gives each group one. It reads the settings after the copies, so it never takes one back.
// At first, and once a feed has opened, it writes even those that are right. A client learns only of
// the loss of its own writes, and this one must learn that a group has gone back to before a feed.
func (s *storage) copySettings(ctx context.Context) error {
	if current, err := s.copiesAreCurrent(ctx); current || err != nil {
		return err
	}
	found, err := s.shared.Find(ctx, client.Filter{Prefix: s.prefix + copiesPath}, 0)
	if err != nil {
		return err
	}
	stored, err := s.settings(ctx)
	if err != nil {
		return err
	}
	copies := map[string]client.Session[settings]{}
	for _, key := range s.inEachGroup(copiesPath) {
		copies[key] = client.Session[settings]{}
	}
	others := map[string]bool{}
	for _, c := range found {
		copies[c.Key], others[c.Value.Feed] = c, true
	}
	delete(others, stored.Value.Feed)
	for name := range others { // after a loss, a copy may be the last that names a feed which some groups have
		if err := s.changeFeed(name).unsubscribe(ctx); err != nil {
			return err
		}
	}
	lasting, stage := stored.Value.lasting()
	err = cmp.Or(forEach(slices.Collect(maps.Keys(copies)), func(key string) (err error) {
		if c := copies[key]; c.Version == 0 {
			_, _, err = s.shared.Put(ctx, key, lasting, client.IfAbsent())
		} else if s.copiedAt.Load() != stage || !reflect.DeepEqual(c.Value, lasting) {
			_, _, err = s.shared.Put(ctx, key, lasting, client.IfVersion(c.Version))
		}
		return err
	})...)
	if failedCondition(err) {
		return s.copySettings(ctx)
	} else if err == nil {
		s.copiedAt.Store(stage)
	}
	return err
}

// lasting returns what a copy holds, and the stage at which a gateway writes all copies.
func (v settings) lasting() (settings, feedStage) {
	return settings{Lookups: v.Lookups, Lanes: v.Lanes, Feed: v.Feed}, feedStage{v.Feed, v.State != closed}
}

// copiesAreCurrent reads one copy in each group, and so saves the search for all, which looks at every session of the fleet.
// A group may have more copies after a resize, but those were written at this stage too, and go back only with it.
func (s *storage) copiesAreCurrent(ctx context.Context) (bool, error) {
	stored, err := s.settings(ctx)
	lasting, stage := stored.Value.lasting()
	if err != nil || s.copiedAt.Load() != stage {
		return false, err
	}
	var differs atomic.Bool
	err = cmp.Or(forEach(s.inEachGroup(copiesPath), func(key string) error {
		c, err := s.shared.Get(ctx, key)
		if errors.Is(err, client.ErrNotFound) || err == nil && !reflect.DeepEqual(c.Value, lasting) {
			differs.Store(true)
			return nil
		}
		return err
	})...)
	return err == nil && !differs.Load(), err
}

type feedStage struct {
	name   string
	opened bool
}

// adopt goes by the settings that were read. It cannot take other lookup tags, which the operator may have chosen.
func (s *storage) adopt(v settings) error {
	if !slices.Equal(v.Lookups, s.lookups) {
		return fmt.Errorf("the storage %s/%s now has other lookup tags, as after a restore: start the gateway again", s.realm, s.id)
	}
	s.lanes.Store(int64(v.Lanes))
	return nil
}

// untilLoss returns a context for calls that rest on the settings. If a loss has
// been found since it last read those, it does so again, and mends the feeds.
func (s *storage) untilLoss(ctx context.Context) (context.Context, error) {
	for {
		losses := s.Fleet.Raw().Losses()
		bound := s.Fleet.Raw().UntilLoss(ctx, losses)
		if s.readAfter.Load() == losses {
			return bound, nil
		}
		stored, err := s.settings(bound)
		if err == nil {
			err = s.adopt(stored.Value)
		}
		if err == nil {
			select {
			case <-s.mending.DoChan("", func() (any, error) {
				s.mendFeeds(client.WithPriority(context.Background(), client.PriorityExisting), stored.Value)
				s.readAfter.Store(losses)
				return nil, nil
			}):
			case <-ctx.Done():
				err = ctx.Err()
			}
		}
		if err != nil && (!errors.Is(err, client.ErrLost) || ctx.Err() != nil) {
			return nil, sbi.Problemf(http.StatusServiceUnavailable, "", "nothing was changed: %v", err)
		}
	}
}
