// Package sweeper removes the reservations of aliases that no session carries:
// after a delete or an expiry, or because a client crashed between reserving
// and writing.
//
// Each group's leader sweeps its own reservations, as an ordinary client of the groups
// that hold the sessions. Timing cannot make that unsafe: by the protocol in
// session/alias.go, a sweeper that is deposed, frozen or too early can at worst make a
// writer reserve again. Nobody waits for the sweeper either, since a look-up checks the
// session and a writer removes an unused reservation that is in its way. Its only job is
// to give memory back, and pace.go makes it do so as fast as sessions end.
package sweeper

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/redis/go-redis/v9/logging"
	"golang.org/x/sync/errgroup"

	"example.com/muster/internal/operate/fleet"
	"example.com/muster/internal/serve/routes"
)

const (
	// The least time from the start of one pass to the start of the next. It is
	// shorter while the number of reservations is changing.
	quietInterval, busyInterval = 3 * time.Second, time.Second
	// batchBytes is the memory for the reservations that are checked together. It is
	// large so that, in a fleet of hundreds of groups, each connection has much to ask.
	batchBytes = 2 << 20
	// pageSize reservations are listed at a time.
	pageSize = 1024
)

// Config describes one voter's sweeper.
type Config struct {
	Group  int
	Routes func() *routes.Map
	// Reservations returns how many the group holds, or zero unless this voter leads it.
	Reservations func() int
	// Credentials returns what the sweeper needs at a group's leader on a host; either may be empty.
	Credentials func(group int, host string) (*tls.Config, fleet.Login, error)
	Log         *slog.Logger
}

type sweeper struct {
	Config
	pacer pacer
	ages  ages
}

type reservation struct {
	alias, key, token string
	unused            bool   // when it was checked
	receipt           string // once revoked
}

// size is about what a reservation costs the sweeper in memory.
func (r *reservation) size() int { return len(r.alias) + len(r.key) + 2*len(r.token) + 96 }

// Run sweeps whenever this voter leads a group that has reservations, until the context ends.
func Run(ctx context.Context, cfg Config) {
	logging.Disable() // or go-redis would print each failed dial among the voter's log lines
	s := &sweeper{Config: cfg, pacer: pacer{reservations: cfg.Reservations, sleep: sleep}}
	for next, before := time.Now().Add(quietInterval), 0; sleep(ctx, time.Until(next)) == nil; {
		count, interval := s.Reservations(), quietInterval
		if count != before {
			interval = busyInterval
		}
		if next, before = time.Now().Add(interval), count; count == 0 {
			continue
		}
		s.pacer.beginPass(count)
		if err := s.pass(ctx); err != nil && ctx.Err() == nil {
			s.Log.Info("some unused aliases could not be swept, and will be tried again", "error", err)
		}
	}
}

// pass goes once through the reservations. It checks each batch while it frees the
// unused ones of the batch before. It carries on past a group that is down.
func (s *sweeper) pass(ctx context.Context) error {
	const start, end = "0", "0"
	var freeing errgroup.Group
	freeing.SetLimit(1)
	var failure error
	for cursor := start; ; {
		batch, next, err := s.scan(ctx, cursor)
		if err != nil {
			return errors.Join(err, freeing.Wait())
		}
		s.ages.saw(batch, time.Now())
		unused, err := s.check(ctx, s.ages.old(batch))
		failure = cmp.Or(failure, err)
		if len(unused) > 0 {
			freeing.Go(func() error { return s.free(ctx, unused) })
		}
		if cursor = next; cursor == end {
			return errors.Join(failure, freeing.Wait())
		}
	}
}

// check returns the reservations whose sessions do not carry the alias.
func (s *sweeper) check(ctx context.Context, batch []*reservation) (unused []*reservation, _ error) {
	err := s.ask(ctx, batch, step{
		command: func(r *reservation) []any { return []any{"SESSION.CARRIES", r.key, r.alias} },
		replied: func(r *reservation, carried any) {
			if r.unused = carried == int64(0); r.unused {
				s.pacer.unused.Add(1)
			}
		},
		paced: true,
	})
	return slices.DeleteFunc(batch, func(r *reservation) bool { return !r.unused }), err
}

// free revokes and releases reservations. Revoking fails for one that has been used since it was checked.
func (s *sweeper) free(ctx context.Context, unused []*reservation) error {
	revoking := s.ask(ctx, unused, step{
		command: func(r *reservation) []any { return []any{"SESSION.REVOKE", r.key, r.alias, r.token} },
		replied: func(r *reservation, receipt any) { r.receipt = fmt.Sprint(receipt) },
	})
	revoked := slices.DeleteFunc(unused, func(r *reservation) bool { return r.receipt == "" })
	releasing := s.ask(ctx, revoked, step{
		command: func(r *reservation) []any { return []any{"ALIAS.RELEASE", r.alias, r.receipt} },
		replied: func(*reservation, any) {},
	})
	return errors.Join(revoking, releasing)
}

// scan reads a batch of this group's reservations.
func (s *sweeper) scan(ctx context.Context, cursor string) (batch []*reservation, next string, err error) {
	leader, err := s.dial(s.Group)
	if err != nil {
		return nil, "", err
	}
	defer leader.Close()
	anchor := s.Routes().Keyspace.Anchors()[s.Group]
	for size := 0; ; {
		reply, err := leader.Do(ctx, "ALIAS.SCAN", anchor, cursor, "COUNT", pageSize).Slice()
		if err != nil {
			return nil, "", fmt.Errorf("listing reservations: %w", err)
		}
		before := len(batch)
		if batch, cursor, err = appendPage(batch, reply); err != nil {
			return nil, "", err
		}
		for _, r := range batch[before:] {
			size += r.size()
		}
		if cursor == "0" || size >= batchBytes {
			return batch, cursor, nil
		}
	}
}

var errNotAPage = errors.New("what answers at the leader's address is not a voter of this version")

// appendPage parses a reply to ALIAS.SCAN. The address that it came from was
// only a hint, so it may have any shape.
func appendPage(batch []*reservation, reply []any) (_ []*reservation, cursor string, _ error) {
	if len(reply) != 2 {
		return nil, "", errNotAPage
	}
	items, _ := reply[1].([]any)
	for _, item := range items {
		r, _ := item.([]any)
		if len(r) != 3 {
			return nil, "", errNotAPage
		}
		batch = append(batch, &reservation{alias: fmt.Sprint(r[0]), key: fmt.Sprint(r[1]), token: fmt.Sprint(r[2])})
	}
	return batch, fmt.Sprint(reply[0]), nil
}
