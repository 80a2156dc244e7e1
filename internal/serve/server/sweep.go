package server

import (
	"context"
	"crypto/tls"

	"example.com/muster/internal/operate/fleet"
	"example.com/muster/internal/serve/sweeper"
)

// sweep reclaims unused aliases whenever this voter leads, until ctx ends.
func (s *server) sweep(ctx context.Context) {
	sweeper.Run(ctx, sweeper.Config{
		Group: s.cfg.Group, Routes: s.gossip.Map, Credentials: s.sweeperCredentials, Log: s.log,
		Reservations: func() int {
			// The route's address would not tell: it may be this process's name, or its bound address.
			if s.gossip.Map().Route(s.cfg.Group).Leader != s.cfg.Slot {
				return 0
			}
			reservations := make(chan int, 1)
			s.loop.Post(func() {
				if s.voter.Leads() {
					reservations <- s.voter.Sessions().Reservations()
				}
				close(reservations)
			})
			select {
			case n := <-reservations:
				return n
			case <-ctx.Done():
				return 0
			}
		},
	})
}

// sweeperCredentials gives the sweeper more rights in its own group than in others,
// so that one voter's credentials cannot list the whole fleet's aliases.
func (s *server) sweeperCredentials(group int, host string) (config *tls.Config, login fleet.Login, err error) {
	if s.cfg.Fleet.NeedsTLS(host) {
		config, err = s.cfg.Fleet.DialTLS()
	}
	switch {
	case !s.cfg.Fleet.NeedsPassword(host):
	case group == s.cfg.Group:
		login = s.credentials.SweeperLogin()
	default:
		login = s.credentials.VoterLogin()
	}
	return config, login, err
}
