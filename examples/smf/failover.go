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
// take-over. Muster's clock stands still while a group has no leader, so an
// election there does not make instances look dead.
const (
	leasePrefix = "smf:instance:"
	// leaseTime must outlast the store's slowest writes, since its clock does run
	// while a disk is slow. It leaves room for a renewal to time out once.
	leaseTime      = 10 * time.Second
	renewEvery     = leaseTime / 20
	attemptTimeout = leaseTime * 4 / 10
)

// Every instance consumes under the same two names, and so goes on from where
// any other stopped.
const (
	sessionConsumer = "smf-sessions"
	leaseConsumer   = "smf-instances"
)

// join subscribes before anything is created that could expire, and takes a lease.
func (s *smf) join(ctx context.Context, muster *client.Client) (err error) {
	if err := errors.Join(muster.Subscribe(ctx, sessionConsumer), muster.Subscribe(ctx, leaseConsumer)); err != nil {
		return err
	}
	s.lease, err = s.leases.Create(ctx, leasePrefix+s.name, s.name, nil, client.TTL(leaseTime))
	return err
}

func (s *smf) renewLease(ctx context.Context) error {
	if _, err := s.leases.Touch(ctx, leasePrefix+s.name, s.lease.Fence, leaseTime); err != nil {
		return fmt.Errorf("%s cannot renew its lease: %w", s.name, err)
	}
	return nil
}

// keepLease returns once the lease is lost, and the instance must stop.
func (s *smf) keepLease(ctx context.Context) error {
	for {
		if err := s.renewLease(ctx); err != nil {
			return err
		}
		time.Sleep(renewEvery)
	}
}

// watchPeers takes over from each instance whose lease expires. If this one dies
// halfway, the event is not consumed, and the next to start finishes the job.
func (s *smf) watchPeers(ctx context.Context) error {
	return s.leases.Consume(ctx, client.Consumer[[]byte]{
		Name:   leaseConsumer,
		Prefix: leasePrefix,
		Expired: func(ctx context.Context, lease client.Session[[]byte]) error {
			if err := s.renewLease(ctx); err != nil {
				return err // only the living inherit
			}
			return s.takeOver(ctx, lease.Owner)
		},
	})
}

// takeOver fences the dead instance out of its sessions, and has the user plane
// send their reports here.
func (s *smf) takeOver(ctx context.Context, dead string) error {
	taken, err := s.sessions.TakeOver(ctx, client.Filter{Prefix: sessionPrefix, Owner: dead},
		func(client.Info) string { return s.name })
	if err != nil {
		return err
	}
	var keys []string
	for _, info := range taken {
		keys = append(keys, info.Key)
	}
	for _, found := range s.sessions.GetMany(ctx, keys...) {
		err := found.Err
		if err == nil {
			err = s.n4.adopt(ctx, found.Value)
		}
		if err != nil && !errors.Is(err, client.ErrNotFound) {
			return err
		}
	}
	fmt.Printf("  %s: the lease of %s expired; took over %d sessions\n", s.name, dead, len(taken))
	return nil
}
