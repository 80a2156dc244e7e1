package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"time"

	"example.com/muster/client"
)

const (
	sessionPrefix = "smf:session:"
	poolSize      = 200 // addresses, from 10.45.0.1

	// setUpTime is how long a half-made session may hold its address.
	setUpTime = 30 * time.Second
)

// A pduSession is one subscriber's connection to the internet.
type pduSession struct {
	Subscriber string     `json:"subscriber"`
	IP         netip.Addr `json:"ip"`
	// SEID is our name for it in PFCP. UserPlaneSEID is the user plane's, and is
	// zero until the session is known to be installed there.
	SEID          uint64 `json:"seid"`
	UserPlaneSEID uint64 `json:"user_plane_seid"`
}

func ipAlias(ip netip.Addr) string { return "ip:" + ip.String() }
func seidAlias(seid uint64) string { return fmt.Sprintf("seid:%x", seid) }

var (
	errPoolEmpty = errors.New("every address is in use")
	errNotOurs   = errors.New("another instance owns the session")
)

// An smf is one instance. It keeps no session in memory, so it may die at any line.
// Its client has its name as Options.Owner, so a write to another instance's session gets ErrFenced.
type smf struct {
	name     string // never used by another process
	muster   *client.Client
	sessions *client.Store[pduSession]
	leases   *client.Store[[]byte]
	lease    client.Stamp
	n4       *n4
}

// establish gives a subscriber a session, or finishes or returns the one that
// an earlier attempt made. Muster is written before the user plane is told, so
// the user plane never holds a session that no instance could find.
func (s *smf) establish(ctx context.Context, subscriber string) (pduSession, error) {
	if err := s.allocate(ctx, subscriber); err != nil && !errors.Is(err, client.ErrExists) {
		return pduSession{}, err
	}
	session, err := s.sessions.Get(ctx, sessionPrefix+subscriber)
	if err == nil && session.Owner != s.name { // the store would refuse our write, but the user plane would not
		return pduSession{}, errNotOurs
	}
	if err != nil || session.Value.UserPlaneSEID != 0 {
		return session.Value, err
	}
	if session.Value.UserPlaneSEID, err = s.n4.establish(ctx, session.Value); err != nil {
		return pduSession{}, err
	}
	_, err = s.sessions.Update(ctx, session.Key, session.Fence, session.Value, client.TTL(client.Forever))
	return session.Value, err
}

// allocate creates a session with a free address. There is no separate pool to
// keep in step: an address is in use exactly while a session has it as an alias.
func (s *smf) allocate(ctx context.Context, subscriber string) error {
	if _, err := s.sessions.Get(ctx, sessionPrefix+subscriber); !errors.Is(err, client.ErrNotFound) {
		return err
	}
	for _, host := range rand.Perm(poolSize) {
		p := pduSession{Subscriber: subscriber, IP: netip.AddrFrom4([4]byte{10, 45, 0, byte(1 + host)}), SEID: rand.Uint64() | 1}
		// A read waits for no disk, so it is the cheap way past addresses in use.
		if _, err := s.sessions.Lookup(ctx, ipAlias(p.IP)); err == nil {
			continue
		}
		_, err := s.sessions.Create(ctx, sessionPrefix+subscriber, s.name, p,
			client.Alias(ipAlias(p.IP)), client.Alias(seidAlias(p.SEID)), client.TTL(setUpTime))
		if !errors.Is(err, client.ErrAliasTaken) {
			return err
		}
	}
	return errPoolEmpty
}

// idle starts the timer after which a silent subscriber loses its session.
func (s *smf) idle(ctx context.Context, subscriber string, timer time.Duration) error {
	session, err := s.sessions.Get(ctx, sessionPrefix+subscriber)
	if err == nil {
		_, err = s.sessions.Touch(ctx, session.Key, session.Fence, timer)
	}
	return err
}

// sawTraffic stops that timer, and wakes a dormant session. The user plane's report names only the SEID.
func (s *smf) sawTraffic(ctx context.Context, seid uint64) (pduSession, error) {
	session, err := s.sessions.Lookup(ctx, seidAlias(seid))
	if err != nil {
		return pduSession{}, err
	}
	_, err = s.sessions.Patch(ctx, session.Key, session.Fence, client.TTL(client.Forever), client.CancelTimer(inactivity), client.Untag(stateTag))
	return session.Value, err
}

// releaseExpired removes expired sessions from the user plane, whoever owned
// them. Each comes at least once, even if it expired while no instance ran.
func (s *smf) releaseExpired(ctx context.Context) error {
	return s.sessions.Consume(ctx, client.Consumer[pduSession]{
		Name:   sessionConsumer,
		Prefix: sessionPrefix,
		Expired: func(ctx context.Context, session client.Session[pduSession]) error {
			return s.n4.delete(ctx, session.Value)
		},
		Undecodable: skipForeign[client.Session[[]byte]],
		Missed: func(_ context.Context, group int, count int64) error { // as after a restore
			slog.Warn("expiries were lost, so the user plane may hold sessions that have ended", "group", group, "at_least", count)
			return nil
		},
	})
}

// skipForeign passes over a value that no instance has written, which would otherwise stop them all.
func skipForeign[E any](_ context.Context, _ E, why error) error {
	fmt.Println("  skipping an event:", why)
	return nil
}
