package flow

import (
	"time"

	"example.com/muster/internal/trial"
)

// A Pacer spaces a leader's rounds. A round costs about the same for one request
// as for fifty, so a few milliseconds of waiting save most of a group's wake-ups,
// packets and syncs. A full round begins at once, since waiting would save nothing.
//
// Waiting only slows closed-loop clients, which send a request when the last has
// been answered. No request of theirs arrives during a round, and when the pacer
// sees that, it turns itself off for a while.
type Pacer struct {
	beganAt time.Duration // when the last round began
	gap     time.Duration // the least time from then to a round that is not full
	// sinceOverlap counts the rounds since a request last arrived during one.
	sinceOverlap int
	offUntil     time.Duration
	// lateness is the mean time by which the leader has lately overslept the gap.
	lateness time.Duration
	woke     bool
}

const (
	// After closedLoopRounds without an overlap, pacing is off for offPaces times the pace.
	closedLoopRounds, offPaces = 12, 250
	// fullRound is the number of operations that is worth a round of its own.
	fullRound = 256
)

// Overlap records that a request has arrived while a round was in flight.
func (p *Pacer) Overlap() { p.sinceOverlap = 0 }

// Began records that a round has begun.
func (p *Pacer) Began(now, pace time.Duration) {
	p.beganAt, p.gap, p.woke = now, pace+min(time.Duration(trial.Stretch)*max(p.lateness-150*time.Microsecond, 0), pace), false
	if now < p.offUntil {
		p.sinceOverlap, p.gap = 0, 0
		return
	}
	p.sinceOverlap++
	if p.sinceOverlap > closedLoopRounds+trial.Listen {
		p.offUntil, p.gap = now+offPaces*pace, 0
	}
}

// Awake records that the leader is running.
func (p *Pacer) Awake(now time.Duration) {
	if late := now - p.beganAt - p.gap; !p.woke && p.gap > 0 && late >= 0 {
		p.woke = true
		p.lateness += (min(late, 2*p.gap) - p.lateness) / 256
	}
}

// NoWrites records that only reads are waiting.
func (p *Pacer) NoWrites(now, pace time.Duration) {
	if trial.Quiet && p.gap > 0 && now < p.beganAt+pace/2 {
		p.gap = max(p.gap, now-p.beganAt+pace)
	}
}

// Listening reports whether the pacer needs to know if requests arrive during this round.
func (p *Pacer) Listening() bool { return trial.Listen > 0 && p.sinceOverlap > trial.Listen }

// Arrived records a request that came between rounds.
func (p *Pacer) Arrived(now time.Duration) {
	if p.Listening() && now > p.beganAt+p.gap*2/3 && now < p.beganAt+p.gap {
		p.Overlap()
	}
}

// BeganAt returns when the last round began.
func (p *Pacer) BeganAt() time.Duration { return p.beganAt }

// Next returns the earliest time for a round of so many operations.
func (p *Pacer) Next(operations int) time.Duration {
	if operations >= fullRound {
		return p.beganAt
	}
	return p.beganAt + p.gap
}
