package server

import (
	"context"

	"example.com/muster/internal/sweeper"
)

// sweep reclaims unused aliases whenever this voter leads, until ctx ends.
func (s *server) sweep(ctx context.Context) {
	sweeper.Run(ctx, sweeper.Config{
		Group: s.cfg.Group, Routes: s.gossip.Map, Credentials: s.cfg.Fleet.ClientCredentials, Log: s.log,
		Reservations: func() int {
			if s.gossip.Map().Route(s.cfg.Group).LeaderAddr() != s.cfg.addr() {
				return 0
			}
			reservations := make(chan int, 1)
			s.loop.Post(func() { reservations <- s.voter.Reservations() })
			select {
			case n := <-reservations:
				return n
			case <-ctx.Done():
				return 0
			}
		},
	})
}
