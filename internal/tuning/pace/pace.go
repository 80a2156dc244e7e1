// Package pace spaces a group's rounds. It can only cost time.
package pace

import (
	"time"

	"example.com/muster/internal/tuning/trial"
)

// A Pacer spaces a leader's rounds. A round costs about the same for one request
// as for fifty, so a few milliseconds of waiting save most of a group's wake-ups,
// packets and syncs. A full round begins at once, since waiting would save nothing.
//
// On a crowded machine every step of a round queues for a processor, and fewer rounds
// shorten those queues by more than the extra wait. So the gap grows, to at most twice
// the pace, with the time by which the leader is woken late.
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

	oversleep time.Duration // the mean time from an alarm until the leader runs
	alarm     time.Duration // the next that will count in oversleep, or 0
}

const (
	// After closedLoopRounds without an overlap, pacing is off for offPaces times the pace.
	// After doubtfulRounds, the pacer needs to know just when requests arrive.
	doubtfulRounds, closedLoopRounds, offPaces = 4, 12, 250
	// FullRound is the number of operations that is worth a round of its own.
	FullRound = 256

	// The gap grows by stretch times the oversleep beyond calmOversleep, which is more
	// than an idle virtual machine's. The mean covers about oversleepRounds.
	stretch, calmOversleep, oversleepRounds = 6, 200 * time.Microsecond, 256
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

// Running records that the leader has a processor.
func (p *Pacer) Running(now time.Duration) {
	if late := now - p.alarm; p.alarm != 0 && late >= 0 {
		p.oversleep += (min(late, 2*p.gap) - p.oversleep) / oversleepRounds
		p.alarm = 0
	}
}

// Alarm returns when the leader must ask to be woken, or 0.
func (p *Pacer) Alarm() time.Duration { return p.alarm }

// Began records that a round has begun.
func (p *Pacer) Began(now, pace time.Duration) {
	p.beganAt, p.gap = now, pace+min(stretch*max(p.oversleep-calmOversleep, 0), pace)
	if trial.On("flat") {
		p.gap = pace
	}
	p.alarm = now + p.gap
	if now < p.offUntil {
		p.sinceOverlap, p.gap, p.alarm = 0, 0, 0
		return
	}
	p.sinceOverlap++
	if p.sinceOverlap > closedLoopRounds {
		p.offUntil, p.gap, p.alarm = now+offPaces*pace, 0, 0
	}
}

// BeganAt returns when the last round began.
func (p *Pacer) BeganAt() time.Duration { return p.beganAt }

// Next returns the earliest time for a round of so many operations.
func (p *Pacer) Next(operations int) time.Duration {
	if operations >= FullRound {
		return p.beganAt
	}
	return p.beganAt + p.gap
}
