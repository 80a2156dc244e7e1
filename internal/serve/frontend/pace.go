package frontend

import (
	"time"

	"example.com/muster/internal/tuning/pace"
)

// A client that sends most of a group's commands may set the pace of its rounds; package pace
// says why. A busy client asks with CLIENT PACE now and then, and each answer holds until the next.

// pacing is what a connection has sent since it last asked, and the answer that it got.
type pacing struct {
	since         time.Duration
	operations    int
	allOperations int // the service's count at that time
	// gathers is set if the client holds its commands back, so that each batch may begin a round.
	gathers bool
}

func (s *Service) newPacing() pacing {
	return pacing{since: s.cfg.Backend.Now(), allOperations: s.operations}
}

// offerPace returns the time that the client should leave between batches, or 0 for none. A client
// that would nearly fill a round gets 0 too: the leader can then read its commands while more come.
func (c *Conn) offerPace() time.Duration {
	s, last := c.service, c.pacing
	c.pacing = s.newPacing()
	var interval time.Duration
	if s.cfg.BatchInterval != nil {
		interval = s.cfg.BatchInterval()
	}
	sendsMost := 2*last.operations > s.operations-last.allOperations
	fillsRounds := time.Duration(last.operations)*interval > pace.FullRound/2*(c.pacing.since-last.since)
	if !sendsMost || fillsRounds || c.early.urgent {
		interval = 0
	}
	c.pacing.gathers = interval > 0
	return interval
}
