package server

import (
	"context"
	"crypto/tls"

	"example.com/muster/internal/sweeper"
)

// sweep reclaims unused aliases whenever this voter leads, until ctx ends.
func (s *server) sweep(ctx context.Context) {
	sweeper.Run(ctx, sweeper.Config{
		Group: s.cfg.Group, Routes: s.gossip.Map, Credentials: s.clientCredentials, Log: s.log,
		Due: func() bool {
			if s.gossip.Map().Routes[s.cfg.Group].LeaderAddr() != s.cfg.addr() {
				return false
			}
			reservations := make(chan int, 1)
			s.loop.Post(func() { reservations <- s.voter.Reservations() })
			select {
			case n := <-reservations:
				return n > 0
			case <-ctx.Done():
				return false
			}
		},
	})
}

// clientCredentials returns what the voter on a host asks of its clients.
func (s *server) clientCredentials(host string) (config *tls.Config, password string, err error) {
	f := s.cfg.Fleet
	if f.NeedsTLS(host) {
		config, err = f.DialTLS()
	}
	if err == nil && f.NeedsPassword(host) {
		password, err = f.Password()
	}
	return config, password, err
}
