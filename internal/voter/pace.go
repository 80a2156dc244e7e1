package voter

import "time"

// A pacer spaces a leader's rounds. A round costs much the same whether it
// carries one request or fifty, so a few milliseconds of waiting save most of
// a group's wake-ups, packets and syncs. Once a round is full that cost hardly
// counts, so it begins at once, which keeps every stage busy and each one short.
//
// Waiting gathers nothing from clients that each wait for one answer before
// they ask again; it only slows them. They give themselves away by never
// sending while a round is in flight, and are then served at once for a while.
type pacer struct {
	beganAt time.Duration // the last round
	// gap is the least time from that round to one that is not full.
	gap time.Duration
	// lonely counts the rounds since a request last arrived during one.
	lonely int
	// offUntil is when to try pacing again.
	offUntil time.Duration
}

const (
	lonelyRounds = 12
	// pacingOff is how many paces long a rest from pacing is.
	pacingOff = 250
	// fullRound is the number of operations that is worth a round of its own.
	fullRound = 256
)

// overlap notes that a request has arrived while a round was in flight.
func (p *pacer) overlap() { p.lonely = 0 }

func (p *pacer) began(now, pace time.Duration) {
	p.beganAt, p.gap = now, pace
	if now < p.offUntil {
		p.lonely, p.gap = 0, 0
		return
	}
	p.lonely++
	if p.lonely > lonelyRounds {
		p.offUntil, p.gap = now+pacingOff*pace, 0
	}
}

// next returns the earliest time for a round of so many operations.
func (p *pacer) next(operations int) time.Duration {
	if operations >= fullRound {
		return p.beganAt
	}
	return p.beganAt + p.gap
}
