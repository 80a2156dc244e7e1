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

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
	"golang.org/x/sync/errgroup"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/config/resolver"
	"example.com/muster/internal/serve/routes"
	"example.com/muster/internal/store/session"
)

const (
	// The time between two surveys. It is shorter while there are unused reservations.
	quietInterval, busyInterval = 4 * time.Second, time.Second
	// dialGap spaces the connections that are not kept, since every leader may be sweeping at once.
	dialGap = 200 * time.Millisecond
	// The memory for the reservations that are checked together grows with the fleet, so that each connection has much to ask.
	batchBytes, batchBytesPerGroup = 2 << 20, 64 << 10
	// At most pageSize reservations are listed at a time.
	pageSize = 1024
)

// Config describes one voter's sweeper.
type Config struct {
	Group  int
	Routes func() *routes.Map
	// Reservations returns how many the group holds for the sessions of each group, and
	// the counter from which it gives tokens. It returns none unless this voter leads.
	Reservations func() (byGroup []int, counter uint64)
	// Store, if it is not nil, calls read on the store's goroutine, and reports whether this voter led then. Pools need it.
	Store func(read func(store *session.Store, leads bool)) bool
	// Leads, if it is not nil, can be read while this voter leads. It spares a follower its wake-ups.
	Leads <-chan struct{}
	// Credentials returns what the sweeper needs at a group's leader on a host; either may be empty.
	Credentials func(group int, host string) (*tls.Config, fleet.Login, error)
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
	// kept has a client for this group and for each of the panel.
	kept map[int]*redis.Client
	// These count what the present sweep has cost.
	inUse, unused atomic.Int64
	dials         int
	// asking has a token for each pipeline that is under way.
	asking chan struct{}
}

type reservation struct{ alias, key, token string }

// size is about what a reservation costs the sweeper in memory.
func (r reservation) size() int { return len(r.alias) + len(r.key) + len(r.token) + 80 }

func newSweeper(cfg Config) *sweeper {
	return &sweeper{Config: cfg, kept: map[int]*redis.Client{}, asking: make(chan struct{}, maxConnections)}
}

// Run sweeps whenever this voter leads a group that has unused reservations, until the context ends.
func Run(ctx context.Context, cfg Config) {
	logging.Disable() // or go-redis would print each failed dial among the voter's log lines
	if cfg.Store != nil {
		var pools sync.WaitGroup
		defer pools.Wait()
		pools.Go(func() { newSweeper(cfg).runPools(ctx) })
	}
	s := newSweeper(cfg)
	defer s.keep(nil)
	for interval := quietInterval; sleep(ctx, interval) == nil; {
		err := s.step(ctx)
		interval = quietInterval
		if err != nil && ctx.Err() == nil {
			s.Log.Info("some unused aliases could not be swept, and will be tried again", "error", err)
			s.keep(nil) // new clients take the latest credentials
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
		return s.keep(nil)
	}
	now := time.Now()
	s.ages.saw(counter, now)
	s.panel.update(reserved, now)
	if err := s.keep(append([]int{s.Group}, s.panel.groups...)); err != nil {
		return err
	}
	found, surveyErr := s.survey(ctx, reserved)
	extent, pays := s.planner.choose(found, now)
	if extent == nothing {
		return surveyErr
	}
	s.inUse.Store(0)
	s.dials = 0
	err := s.sweep(ctx, stride(found.unused, found.reserved), func(group int) bool { return extent == allGroups || slices.Contains(found.untidy, group) })
	if !pays {
		s.planner.rest(int(s.inUse.Load()), s.dials, time.Now())
	}
	return errors.Join(surveyErr, err)
}

// survey asks each group of the panel how many of this group's aliases its sessions carry.
func (s *sweeper) survey(ctx context.Context, reserved []int) (found survey, failure error) {
	answers := make([]*redis.Cmd, len(s.panel.groups))
	var asking errgroup.Group
	for i, group := range s.panel.groups {
		asking.Go(func() error {
			answers[i] = s.kept[group].Do(ctx, "ALIAS.CARRIED", s.Group)
			return nil
		})
	}
	asking.Wait()
	for i, group := range s.panel.groups {
		carried, err := answers[i].Int()
		if err != nil {
			failure = cmp.Or(failure, fmt.Errorf("group %d: %w", group, err))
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

// sweep goes once through the reservations for the sessions of the chosen groups. It begins with so many at a time.
func (s *sweeper) sweep(ctx context.Context, atOnce int, chosen func(group int) bool) (failure error) {
	const start, end = "0", "0"
	for cursor := start; ; {
		byGroup, next, err := s.scan(ctx, cursor, min(2*atOnce, pageSize), chosen)
		if err != nil {
			return err
		}
		inUseBefore := s.inUse.Load()
		s.unused.Store(0)
		var visits errgroup.Group
		visits.SetLimit(maxConnections)
		for group, share := range byGroup {
			if s.kept[group] == nil {
				if sleep(ctx, dialGap) != nil {
					break
				}
				s.dials++
			}
			visits.Go(func() error { return s.visit(ctx, group, share, atOnce) })
		}
		failure = cmp.Or(failure, visits.Wait())
		unused := s.unused.Load()
		cursor, atOnce = next, stride(int(unused), int(unused+s.inUse.Load()-inUseBefore))
		if cursor == end {
			return failure
		}
	}
}

// visit frees the unused reservations for one group's sessions, so many at a time.
func (s *sweeper) visit(ctx context.Context, group int, share []reservation, atOnce int) (failure error) {
	leader := s.kept[group]
	if leader == nil {
		leader, failure = s.dial(group)
		if failure != nil {
			return failure
		}
		defer leader.Close()
		atOnce = min(atOnce, pipelineSize) // on that one connection
	}
	for wave := range slices.Chunk(share, atOnce) {
		var parts errgroup.Group
		for part := range slices.Chunk(wave, pipelineSize) {
			s.asking <- struct{}{}
			parts.Go(func() error {
				defer func() { <-s.asking }()
				return s.free(ctx, leader, part)
			})
		}
		if err := parts.Wait(); err != nil {
			failure = fmt.Errorf("group %d: %w", group, err)
			if _, refused := errors.AsType[redis.Error](err); !refused {
				break // each further wave would wait as long
			}
		}
	}
	return failure
}

// free checks reservations with the leader of their sessions, and revokes and releases those
// that are unused. Revoking fails for one that has been used since it was checked.
func (s *sweeper) free(ctx context.Context, leader *redis.Client, part []reservation) error {
	carried, err := ask(ctx, leader, part, func(r reservation) []any { return []any{"SESSION.CARRIES", r.key, r.alias} })
	if err != nil {
		return err
	}
	var unused, revoked []reservation
	for i, r := range part {
		if carried[i] == int64(0) {
			unused = append(unused, r)
		}
	}
	s.inUse.Add(int64(len(part) - len(unused)))
	s.unused.Add(int64(len(unused)))
	receipts, err := ask(ctx, leader, unused, func(r reservation) []any {
		return []any{"SESSION.REVOKE", r.key, r.alias, r.token}
	})
	if err != nil {
		return err
	}
	for i, r := range unused {
		if receipt, ok := receipts[i].(string); ok {
			revoked = append(revoked, reservation{alias: r.alias, token: receipt})
		}
	}
	_, err = ask(ctx, s.kept[s.Group], revoked, func(r reservation) []any { return []any{"ALIAS.RELEASE", r.alias, r.token} })
	return err
}

// scan reads a batch of the reservations that are past their grace, and sorts them by their sessions' groups.
func (s *sweeper) scan(ctx context.Context, cursor string, count int, chosen func(int) bool) (map[int][]reservation, string, error) {
	m, byGroup := s.Routes(), map[int][]reservation{}
	anchor := m.Keyspace.Anchors()[s.Group]
	for size := 0; ; {
		reply, err := s.kept[s.Group].Do(ctx, "ALIAS.SCAN", anchor, cursor, "COUNT", count).Slice()
		if err != nil {
			return nil, "", fmt.Errorf("listing reservations: %w", err)
		}
		var page []reservation
		page, cursor, err = parsePage(reply)
		if err != nil {
			return nil, "", err
		}
		for _, r := range page {
			if group := m.Keyspace.OwnerOfKey([]byte(r.key)); chosen(group) && s.ages.old(r.token) && !session.IsPooled([]byte(r.alias)) {
				byGroup[group] = append(byGroup[group], r)
				size += r.size()
			}
		}
		if cursor == "0" || size >= batchBytes+m.Groups()*batchBytesPerGroup {
			return byGroup, cursor, nil
		}
	}
}

var errNotAPage = errors.New("what answers at the leader's address is not a voter of this version")

// parsePage parses a reply to ALIAS.SCAN. The address that it came from was
// only a hint, so it may have any shape.
func parsePage(reply []any) (page []reservation, cursor string, _ error) {
	if len(reply) != 2 {
		return nil, "", errNotAPage
	}
	items, _ := reply[1].([]any)
	for _, item := range items {
		r, _ := item.([]any)
		if len(r) != 3 {
			return nil, "", errNotAPage
		}
		page = append(page, reservation{alias: fmt.Sprint(r[0]), key: fmt.Sprint(r[1]), token: fmt.Sprint(r[2])})
	}
	return page, fmt.Sprint(reply[0]), nil
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err()
}
