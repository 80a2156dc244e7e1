package voter

import "time"

// A pacer spaces a leader's rounds. A round costs much the same whether it
// carries one request or fifty, so a few milliseconds of waiting save most of
// a group's wake-ups, packets and syncs.
//
// Waiting gathers nothing from clients that each wait for one answer before
// they ask again; it only slows them. They give themselves away by never
// sending while a round is in flight, and are then served at once for a while.
type pacer struct {
	beganAt time.Duration // the last round
	// lonely counts the rounds since a request last arrived during one.
	lonely int
	// offUntil is when to try pacing again.
	offUntil time.Duration
}

const (
	lonelyRounds = 12
	// pacingOff is how many paces long a rest from pacing is.
	pacingOff = 250
)

// overlap notes that a request has arrived while a round was in flight.
func (p *pacer) overlap() { p.lonely = 0 }

func (p *pacer) began(now, pace time.Duration) {
	p.beganAt = now
	if now < p.offUntil {
		p.lonely = 0
	} else if p.lonely++; p.lonely > lonelyRounds {
		p.offUntil = now + pacingOff*pace
	}
}

// next returns the earliest time for the next round.
func (p *pacer) next(pace time.Duration) time.Duration {
	if p.beganAt < p.offUntil {
		return p.beganAt
	}
	return p.beganAt + pace
}
