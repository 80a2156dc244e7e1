package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/muster/client"
)

// An instance shows that it is alive by renewing a lease, which is a session of
// its own. The lease's expiry is an event like any other, and starts the
// take-over. Muster's clock stands still while a group is down, so an
// outage there does not make instances look dead.
const (
	leasePrefix = "smf:instance:"
	// leaseTime must outlast the store's slowest writes, since its clock does run
	// while a disk is slow. It leaves room for a renewal to time out once.
	leaseTime      = 10 * time.Second
	renewEvery     = leaseTime / 20
	attemptTimeout = leaseTime * 4 / 10
	// fenceTime is longer than any process stays paused. No name is used twice, so fences would otherwise pile up.
	fenceTime = 7 * 24 * time.Hour
)

// Every instance consumes under these names, and so goes on from where any other stopped.
const (
	sessionConsumer = "smf-sessions"
	timerConsumer   = "smf-timers"
	leaseConsumer   = "smf-instances"
)

// heirConsumer is an instance's own, since only it can adopt what it is given.
func heirConsumer(instance string) string { return "smf-heir-" + instance }

// join subscribes before anything can happen that it must hear of, and takes a lease.
func (s *smf) join(ctx context.Context) (err error) {
	subscribe := func(name, prefix string, kinds ...client.EventKind) error {
		return s.muster.SubscribeEvents(ctx, name, client.Selection{Prefix: prefix, Kinds: kinds})
	}
	err = errors.Join(s.muster.Subscribe(ctx, sessionConsumer),
		subscribe(timerConsumer, sessionPrefix, client.TimerFired), subscribe(leaseConsumer, leasePrefix, client.Expired))
	if err == nil {
		s.lease, err = s.leases.Create(ctx, leasePrefix+s.name, s.name, nil, client.TTL(leaseTime))
	}
	if err != nil {
		return err
	}
	return subscribe(heirConsumer(s.name), sessionPrefix, client.HandedOver) // after the lease, whose expiry removes it
}

// outlast repeats a call for as long as the store cannot answer it.
func outlast(ctx context.Context, call func() error) error {
	for {
		err := call()
		if ctx.Err() != nil || !errors.Is(err, client.ErrUnavailable) && !errors.Is(err, client.ErrUnknown) {
			return err
		}
		time.Sleep(renewEvery)
	}
}

func (s *smf) renewLease(ctx context.Context) error {
	return outlast(ctx, func() error {
		if _, err := s.leases.Touch(ctx, leasePrefix+s.name, s.lease.Fence, leaseTime); err != nil {
			return fmt.Errorf("%s cannot renew its lease: %w", s.name, err)
		}
		return nil
	})
}

// keepLease returns once the store says that the lease is lost. Silence is no reason
// to stop: if another instance takes over meanwhile, its fence refuses all our writes.
func (s *smf) keepLease(ctx context.Context) error {
	for {
		if err := s.renewLease(ctx); err != nil {
			return err
		}
		time.Sleep(renewEvery)
	}
}

// watchPeers takes over from each instance whose lease expires. If this one dies
// halfway, the event is not consumed, and another finishes the job.
func (s *smf) watchPeers(ctx context.Context) error {
	return s.leases.ConsumeEvents(ctx, client.EventConsumer[[]byte]{
		Name: leaseConsumer,
		Handle: func(ctx context.Context, lease client.Event[[]byte]) error {
			return outlast(ctx, func() error { return s.takeOver(ctx, lease.Owner) })
		},
		Missed: func(ctx context.Context, _ int, _ int64) error { // as after a restore
			return outlast(ctx, func() error { return s.takeOverFromUnleased(ctx) })
		},
	})
}

// takeOverFromUnleased finds the owners of sessions that have no lease. An instance takes its lease before any session, and only once.
func (s *smf) takeOverFromUnleased(ctx context.Context) error {
	seen := map[string]bool{"": true, s.name: true}
	for session, err := range s.muster.List(ctx, client.Filter{Prefix: sessionPrefix}) {
		if err == nil && !seen[session.Owner] {
			seen[session.Owner] = true
			if _, err = s.leases.Get(ctx, leasePrefix+session.Owner); errors.Is(err, client.ErrNotFound) {
				err = s.takeOver(ctx, session.Owner)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// takeOver shuts the dead instance out of the store, and has its sessions handed to this one.
func (s *smf) takeOver(ctx context.Context, dead string) error {
	if err := s.renewLease(ctx); err != nil {
		return err // only the living inherit
	}
	taken, err := s.muster.FenceOwner(ctx, dead, client.Fencing{Heirs: []string{s.name}, TTL: fenceTime})
	if err != nil {
		return err
	}
	fmt.Printf("  %s: the lease of %s expired; took over %d sessions\n", s.name, dead, taken)
	return s.muster.UnsubscribeEvents(ctx, heirConsumer(dead))
}

// adoptInherited has the user plane report here on each session that is handed to this instance.
func (s *smf) adoptInherited(ctx context.Context) error {
	return s.sessions.ConsumeEvents(ctx, client.EventConsumer[pduSession]{
		Name: heirConsumer(s.name), Concurrent: true,
		Handle: func(ctx context.Context, handover client.Event[pduSession]) error {
			if handover.Owner != s.name {
				return nil
			}
			return s.n4.adopt(ctx, handover.Value)
		},
		Missed: func(ctx context.Context, _ int, _ int64) error {
			return outlast(ctx, func() error { return s.adoptAll(ctx) })
		},
		Undecodable: skipForeign[client.Event[[]byte]],
	})
}

func (s *smf) adoptAll(ctx context.Context) error {
	ours, err := s.sessions.Find(ctx, client.Filter{Prefix: sessionPrefix, Owner: s.name}, 0)
	for i := 0; err == nil && i < len(ours); i++ {
		err = s.n4.adopt(ctx, ours[i].Value)
	}
	return err
}
