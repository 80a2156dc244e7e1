package server

import (
	"context"
	"crypto/tls"
	"sync"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/config/redact"
	"example.com/muster/internal/serve/courier"
	"example.com/muster/internal/serve/sweeper"
	"example.com/muster/internal/store/session"
)

// sweep reclaims unused aliases whenever this voter leads, until ctx ends.
func (s *server) sweep(ctx context.Context) { sweeper.Run(ctx, s.sweeperConfig(ctx)) }

// strayCounter returns [frontend.Config.CountStrays].
func (s *server) strayCounter() func([]session.PoolRange, func(int, error)) {
	counter := sync.OnceValue(func() *sweeper.StrayCounter { return sweeper.NewStrayCounter(s.sweeperConfig(context.Background())) })
	return func(ranges []session.PoolRange, done func(int, error)) {
		go func() {
			strays, err := counter().Count(context.Background(), ranges)
			s.loop.Post(func() { done(strays, err) })
		}()
	}
}

func (s *server) sweeperConfig(ctx context.Context) sweeper.Config {
	return sweeper.Config{
		Group: s.cfg.Group, Routes: s.gossip.Map, Credentials: s.sweeperCredentials, OwnLogin: s.sweeperLogin, Names: s.names, Log: redact.Logger(s.log),
		Reservations: func() ([]int, uint64) { return s.reservations(ctx) }, Leads: s.elected,
		Store: func(read func(*session.Store, bool)) bool { return s.readStore(ctx, read) },
		Proof: func(group int) string { return courier.Sender(s.cfg.Group, group, s.credentials.GroupKey()) },
	}
}

// readStore is [sweeper.Config.Store]. After ctx has ended, read may yet be called.
func (s *server) readStore(ctx context.Context, read func(*session.Store, bool)) bool {
	done := make(chan bool, 1)
	s.loop.Post(func() {
		read(s.voter.Sessions(), s.voter.Leads())
		done <- s.voter.Leads()
	})
	select {
	case leads := <-done:
		return leads
	case <-ctx.Done():
		return false
	}
}

// groupOfProof checks what a sweeper shows. It is what a courier shows, and is good in one group only.
func (s *server) groupOfProof(proof string) (int, error) {
	return courier.ParseSender(proof, s.cfg.Group, s.groupKey)
}

// reservations is [sweeper.Config.Reservations].
func (s *server) reservations(ctx context.Context) ([]int, uint64) {
	// The route's address would not tell: it may be this process's name, or its bound address.
	m := s.gossip.Map()
	if m.Route(s.cfg.Group).Leader != s.cfg.Slot {
		return nil, 0
	}
	byGroup, counter := make([]int, m.Groups()), make(chan uint64, 1)
	s.loop.Post(func() {
		store := s.voter.Sessions()
		for _, r := range m.Keyspace.Ranges() {
			if s.voter.Leads() && r.Group < len(byGroup) {
				byGroup[r.Group] += store.ReservationsFor(r)
			}
		}
		counter <- store.Counter()
	})
	select {
	case n := <-counter:
		return byGroup, n
	case <-ctx.Done():
		return nil, 0
	}
}

func (s *server) sweeperCredentials(group int, host string) (config *tls.Config, login fleet.Login, err error) {
	if s.cfg.Fleet.NeedsTLS(host) {
		config, err = s.cfg.Fleet.DialTLS()
	}
	if s.cfg.Fleet.NeedsPassword(host) {
		login = s.sweeperLogin(group)
	}
	return config, login, err
}

// sweeperLogin gives the sweeper more rights in its own group than in others,
// so that one voter's credentials cannot list the whole fleet's aliases.
func (s *server) sweeperLogin(group int) fleet.Login {
	if group == s.cfg.Group {
		return s.credentials.SweeperLogin()
	}
	return s.credentials.VoterLogin()
}
