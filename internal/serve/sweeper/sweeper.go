// Package sweeper removes the reservations of aliases that no session carries:
// after a delete or an expiry, or because a client crashed between reserving
// and writing.
//
// Each group's leader sweeps its own reservations, as an ordinary client of the groups
// that hold the sessions. Timing cannot make that unsafe: by the protocol in
// session/alias.go, a sweeper that is deposed, frozen or too early can at worst make a
// writer reserve again. Nobody waits for the sweeper either, since a look-up checks the
// session and a writer removes an unused reservation that is in its way. Its only job is
// to give memory back.
//
// It need not search to learn whether there is work. Every alias that is carried is reserved, so
// the reservations here for another group's sessions, less the aliases of this group that those
// sessions carry, are the unused ones. It asks a few groups for that count, and plan.go decides from it.
// find.go then finds them, in bulk, and free.go takes the protocol's steps for each.
//
// The values of pools are scarce, so somebody does wait for those. pools.go sweeps them.
package sweeper

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/config/resolver"
	"example.com/muster/internal/serve/routes"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

const (
	// The time between two surveys. It is shorter while there are unused reservations.
	quietInterval, busyInterval = 4 * time.Second, time.Second
	// dialGap spaces the connections that are not kept, since every leader may be sweeping at once.
	dialGap = 200 * time.Millisecond
)

// Config describes one voter's sweeper.
type Config struct {
	Group  int
	Routes func() *routes.Map
	// Reservations returns how many the group holds for the sessions of each group, and
	// the counter from which it gives tokens. It returns none unless this voter leads.
	Reservations func() (byGroup []int, counter uint64)
	// Store calls read on the store's goroutine, and reports whether this voter led then.
	Store func(read func(store *session.Store, leads bool)) bool
	// Leads, if it is not nil, can be read while this voter leads. It spares a follower its wake-ups.
	Leads <-chan struct{}
	// Credentials returns what the sweeper needs at a group's leader on a host; either may be empty.
	Credentials func(group int, host string) (*tls.Config, fleet.Login, error)
	// OwnLogin, if it is not nil, returns the sweeper's login in a group, even if no password is needed there.
	OwnLogin func(group int) fleet.Login
	// Proof, if it is not nil, returns what shows a group that the sweeper is of this one.
	Proof func(group int) string
	// Names defaults to resolver.Default.
	Names *resolver.Resolver
	Log   *slog.Logger
}

type sweeper struct {
	Config
	panel   panel
	planner planner
	ages    ages
	// kept has a link to this group and to each of the panel.
	kept map[int]*link
	// These count what the present sweep has cost.
	inUse atomic.Int64
	dials int
	// asking bounds the pipelines that are under way.
	asking *semaphore.Weighted
}

func newSweeper(cfg Config) *sweeper {
	owners := func() keyspace.Map { return cfg.Routes().Keyspace }
	return &sweeper{Config: cfg, ages: ages{owners: owners}, kept: map[int]*link{}, asking: semaphore.NewWeighted(maxConnections)}
}

// Run sweeps whenever this voter leads a group that has unused reservations, until the context ends.
func Run(ctx context.Context, cfg Config) {
	var pools sync.WaitGroup
	defer pools.Wait()
	pools.Go(func() { newSweeper(cfg).runPools(ctx) })
	s := newSweeper(cfg)
	defer s.keep(nil)
	for interval := quietInterval; sleep(ctx, interval) == nil; {
		err := s.step(ctx)
		interval = quietInterval
		if err != nil && ctx.Err() == nil {
			s.Log.Info("some unused aliases could not be swept, and will be tried again", "error", err)
			s.keep(nil) // new links take the latest credentials
		} else if s.planner.unused > 0 && time.Now().After(s.planner.restUntil) {
			interval = busyInterval
		} else if len(s.kept) == 0 && s.Leads != nil {
			select {
			case <-s.Leads:
			case <-ctx.Done():
			}
		}
	}
}

// step surveys the panel, and sweeps if that is due. It carries on past a group that is down.
func (s *sweeper) step(ctx context.Context) error {
	reserved, counter := s.Reservations()
	if !slices.ContainsFunc(reserved, func(n int) bool { return n > 0 }) {
		s.panel, s.planner = panel{}, planner{}
		s.keep(nil)
		return nil
	}
	now := time.Now()
	s.ages.saw(counter, now)
	s.panel.update(reserved, now)
	s.keep(append([]int{s.Group}, s.panel.groups...))
	found, surveyErr := s.survey(ctx, reserved)
	extent, pays := s.planner.choose(found, now)
	if extent == nothing {
		return surveyErr
	}
	s.inUse.Store(0)
	s.dials = 0
	err := s.sweep(ctx, func(group int) bool { return extent == allGroups || slices.Contains(found.untidy, group) })
	if !pays {
		s.planner.rest(int(s.inUse.Load()), s.dials, time.Now())
	}
	return errors.Join(surveyErr, err)
}

// survey asks each group of the panel how many of this group's aliases its sessions carry.
func (s *sweeper) survey(ctx context.Context, reserved []int) (found survey, failure error) {
	answers, failures := make([]reply, len(s.panel.groups)), make([]error, len(s.panel.groups))
	var asking errgroup.Group
	for i, group := range s.panel.groups {
		asking.Go(func() error {
			answers[i], failures[i] = s.kept[group].ask(ctx, "ALIAS.CARRIED", s.ownGroup())
			return nil
		})
	}
	asking.Wait()
	for i, group := range s.panel.groups {
		carried, ok := answers[i].number()
		if !ok {
			failure = cmp.Or(failure, fmt.Errorf("group %d: %w", group, cmp.Or(failures[i], errBadReply)))
			continue
		}
		found.reserved += reserved[group]
		if unused := reserved[group] - max(carried, 0); unused > 0 {
			found.unused, found.untidy = found.unused+unused, append(found.untidy, group)
		}
	}
	for group, n := range reserved {
		found.partial = found.partial || n > 0 && !slices.Contains(s.panel.groups, group)
	}
	return found, failure
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err()
}
