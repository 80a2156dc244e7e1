// Package pace spaces a group's rounds. It can only cost time.
package pace

import "time"

// A Pacer spaces a leader's rounds. A round costs about the same for one request
// as for fifty, so a few milliseconds of waiting save most of a group's wake-ups,
// packets and syncs. A full round begins at once, since waiting would save nothing.
//
// Waiting only slows closed-loop clients, which send a request when the last has
// been answered. No request of theirs arrives during a round or late in the gap, and
// when the pacer sees that, it turns itself off for a while.
type Pacer struct {
	beganAt time.Duration // when the last round began
	gap     time.Duration // the least time from then to a round that is not full
	// sinceOverlap counts the rounds since a request last showed that clients are open-loop.
	sinceOverlap int
	offUntil     time.Duration
	// Gathering is used only in a witness.
	Gathering Gathering
}

const (
	// After closedLoopRounds without an overlap, pacing is off for offPaces times the pace.
	// After doubtfulRounds, the pacer needs to know just when requests arrive.
	doubtfulRounds, closedLoopRounds, offPaces = 4, 12, 250
	// FullRound is the number of operations that is worth a round of its own.
	FullRound = 256
)

// Overlap records that a request has arrived while a round was in flight.
func (p *Pacer) Overlap() { p.sinceOverlap = 0 }

// Arrived records that a request has arrived between rounds. Where rounds are quick,
// a dozen may well pass with no overlap, although the clients wait for nothing.
func (p *Pacer) Arrived(now time.Duration) {
	if waited := now - p.beganAt; p.Doubtful() && waited > p.gap*2/3 && waited < p.gap {
		p.sinceOverlap = 0
	}
}

// Doubtful reports whether the clients may be closed-loop. The leader must then be
// given each request as it arrives, and not all of them when the gap ends.
func (p *Pacer) Doubtful() bool { return p.sinceOverlap > doubtfulRounds }

// Listens reports whether the leader must be given each request as it arrives.
func (p *Pacer) Listens() bool { return p.Doubtful() || p.Gathering.Until() != 0 }

// Began records that a round has begun. Rounds are due whenever the time plus the phase is a multiple of the pace.
func (p *Pacer) Began(now, pace, phase time.Duration) {
	p.beganAt, p.gap = now, pace-(now+phase)%max(pace, 1)
	p.Gathering.end()
	if now < p.offUntil {
		p.sinceOverlap, p.gap = 0, 0
		return
	}
	p.sinceOverlap++
	if p.sinceOverlap > closedLoopRounds {
		p.offUntil, p.gap = now+offPaces*pace, 0
	}
}

// BeganAt returns when the last round began.
func (p *Pacer) BeganAt() time.Duration { return p.beganAt }

// Next returns the earliest time for a round of so many operations.
func (p *Pacer) Next(operations int) time.Duration {
	if operations >= FullRound {
		return p.beganAt
	}
	return max(p.beganAt+p.gap, p.Gathering.Until())
}
