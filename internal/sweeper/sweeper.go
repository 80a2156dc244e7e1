// Package sweeper removes the reservations of aliases that no session carries:
// after a delete or an expiry, or because a client crashed between reserving
// and writing.
//
// Each group's leader sweeps its own reservations, as an ordinary client of
// the groups that hold the sessions. It needs no more authority than that, and
// no care about timing: by the protocol in session/alias.go, a sweeper that is
// deposed, frozen or too eager can at worst make a writer reserve again. Nor
// does anyone wait for it, since a look-up checks the session and a writer
// evicts an orphan that is in its way. It only gives memory back.
package sweeper

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/redis/go-redis/v9/logging"

	"example.com/muster/internal/routes"
)

const (
	// rest is the time between passes.
	rest = 3 * time.Second
	// grace is the time that a writer is given to use its reservation.
	grace = 2 * time.Second
	// commandCost and dialCost pace a sweeper to 500 commands a second, a quarter
	// of what a group is built for, or to 5 connections.
	commandCost = 2 * time.Millisecond
	dialCost    = 200 * time.Millisecond
	// batchSize reservations are held at once. It is large so that, in a fleet
	// of hundreds of groups, each connection still has much to ask.
	batchSize = 16 << 10
	// pipelineSize commands are sent at once.
	pipelineSize = 128
	timeout      = 2 * time.Second
)

// Config describes one voter's sweeper.
type Config struct {
	Group  int
	Routes func() *routes.Map
	// Due reports whether this voter leads its group and holds any reservation.
	Due func() bool
	// Credentials returns what a client needs for a host; either may be empty.
	Credentials func(host string) (_ *tls.Config, password string, _ error)
	Log         *slog.Logger
}

type sweeper struct{ Config }

type reservation struct {
	alias, key, token string
	receipt           string // once revoked
}

// Run sweeps whenever that is due, until the context ends.
func Run(ctx context.Context, cfg Config) {
	logging.Disable() // or go-redis would print each failed dial among the voter's log lines
	s := sweeper{cfg}
	for sleep(ctx, rest) == nil {
		if !s.Due() {
			continue
		}
		if err := s.pass(ctx); err != nil && ctx.Err() == nil {
			s.Log.Info("some unused aliases could not be swept, and will be tried again", "error", err)
		}
	}
}

// pass goes once through the reservations. It carries on past a group that is
// down, and returns the last such error.
func (s sweeper) pass(ctx context.Context) (failure error) {
	const start, end = "0", "0"
	for cursor := start; ; {
		batch, next, err := s.scan(ctx, cursor)
		if err != nil {
			return err
		}
		if err := s.sweep(ctx, batch); err != nil {
			failure = err
		}
		if cursor = next; cursor == end {
			return failure
		}
	}
}

func (s sweeper) sweep(ctx context.Context, batch []*reservation) error {
	var suspects, revoked []*reservation
	checking := s.ask(ctx, batch,
		func(r *reservation) []any { return []any{"SESSION.CARRIES", r.key, r.alias} },
		func(r *reservation, carried any) {
			if carried == int64(0) {
				suspects = append(suspects, r)
			}
		})
	if len(suspects) == 0 || sleep(ctx, grace) != nil {
		return checking
	}
	revoking := s.ask(ctx, suspects,
		func(r *reservation) []any { return []any{"SESSION.REVOKE", r.key, r.alias, r.token} },
		func(r *reservation, receipt any) {
			r.receipt = fmt.Sprint(receipt)
			revoked = append(revoked, r)
		})
	releasing := s.ask(ctx, revoked,
		func(r *reservation) []any { return []any{"ALIAS.RELEASE", r.alias, r.receipt} },
		func(*reservation, any) {})
	return errors.Join(checking, revoking, releasing)
}

// scan reads a batch of this group's reservations.
func (s sweeper) scan(ctx context.Context, cursor string) (batch []*reservation, next string, err error) {
	leader, err := s.dial(s.Group)
	if err != nil {
		return nil, "", err
	}
	defer leader.Close()
	anchor := s.Routes().Keyspace.Anchors()[s.Group]
	for {
		reply, err := leader.Do(ctx, "ALIAS.SCAN", anchor, cursor, "COUNT", pipelineSize).Slice()
		if err != nil {
			return nil, "", fmt.Errorf("listing reservations: %w", err)
		}
		if batch, cursor, err = appendPage(batch, reply); err != nil || cursor == "0" || len(batch) >= batchSize {
			return batch, cursor, err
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

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err()
}
