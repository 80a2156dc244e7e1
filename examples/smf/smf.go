package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"time"

	"example.com/muster/client"
)

const (
	sessionPrefix                    = "smf:session:"
	seids         client.IDs[uint64] = "seid:"

	addressPool, firstAddress, lastAddress, poolSize = "smf:addresses", "10.45.0.1", "10.45.0.200", 200
	// quarantine lets the user plane forget an address before it is given again.
	quarantine = time.Second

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

var errNotOurs = errors.New("another instance owns the session")

// An smf is one instance. It keeps no session in memory, so it may die at any line.
// Its client has its name as Options.Owner, so a write to another instance's session gets ErrFenced.
type smf struct {
	name      string // never used by another process
	muster    *client.Client
	sessions  *client.Store[pduSession]
	addresses client.Pool
	leases    *client.Store[[]byte]
	lease     client.Stamp
	n4        *n4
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

// allocate creates a session with a free address. An address is in use exactly while a session has it as an alias, so a crash leaks none.
// The create takes one round: the address is taken alongside the step before it, and the SEID has the key's hash slot.
func (s *smf) allocate(ctx context.Context, subscriber string) error {
	key := sessionPrefix + subscriber
	taking := s.addresses.TakeAhead(ctx, key)
	if _, err := s.sessions.Get(ctx, key); !errors.Is(err, client.ErrNotFound) { // a real SMF would also ask the UDM and the PCF here
		return err
	}
	address, err := taking()
	if err != nil {
		return err
	}
	ip, err := netip.ParseAddr(address.Value)
	if err != nil {
		return err
	}
	p := pduSession{Subscriber: subscriber, IP: ip, SEID: seids.Draw(key)}
	_, err = s.sessions.Create(ctx, key, s.name, p, address.Option(), client.Alias(seids.Alias(p.SEID)), client.TTL(setUpTime))
	return err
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
	session, err := s.sessions.Lookup(ctx, seids.Alias(seid))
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
