// Package pace spaces a group's rounds. It can only cost time.
//
// The leader usually does the waiting: requests reach it one by one, and it holds them until
// a round is due. But if most come from one connection, that client can hold them instead.
// It then sends one batch for each round, and the leader begins the round when the batch arrives.
// Nothing waits twice, and a round takes one packet each way between the two.
package pace

import "time"

// A Pacer spaces a leader's rounds, or a client's batches. A round costs about the same for one request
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

	gathered     bool          // a request is waiting that its client has held
	clientsUntil time.Duration // until when a client is taken to set the pace
	batches      int           // the rounds that a client has begun
}

const (
	// After closedLoopRounds without an overlap, pacing is off for offPaces times the pace.
	// After doubtfulRounds, the pacer needs to know just when requests arrive.
	doubtfulRounds, closedLoopRounds, offPaces = 4, 12, 250
	// FullRound is the number of operations that is worth a round of its own.
	FullRound = 256
	// A client is taken to set the pace for clientPaces times the pace after its last batch.
	// The leader then needs no alarm, and sets one after every alarmBatches only to measure its oversleep.
	clientPaces, alarmBatches = 10, 4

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

// Gathered records that a request has arrived which its client has held for a round. That round is due at once.
func (p *Pacer) Gathered() { p.gathered, p.sinceOverlap = true, 0 }

// SetByClient reports whether a client's batches have lately begun the rounds. The leader
// must then be given each request as it arrives, and need not wake when a gap ends.
func (p *Pacer) SetByClient(now time.Duration) bool { return now < p.clientsUntil }

// Doubtful reports whether the clients may be closed-loop. The leader must then be
// given each request as it arrives, and not all of them when the gap ends.
func (p *Pacer) Doubtful() bool { return p.sinceOverlap > doubtfulRounds }

// Running records that the leader has a processor.
func (p *Pacer) Running(now time.Duration) {
	if late := now - p.alarm; p.alarm != 0 && late >= 0 {
		rounds := time.Duration(oversleepRounds)
		if p.SetByClient(now) {
			rounds /= alarmBatches
		}
		p.oversleep += (min(late, 2*p.gap) - p.oversleep) / rounds
		p.alarm = 0
	}
}

// Alarm returns when the leader must ask to be woken, or 0.
func (p *Pacer) Alarm() time.Duration { return p.alarm }

// Began records that a round has begun.
func (p *Pacer) Began(now, pace time.Duration) {
	if p.gathered { // other clients' requests wait for that client's next batch, unless it is late
		p.beganAt, p.gap, p.alarm = now, p.ForClient(pace)*4/3, 0
		p.gathered, p.clientsUntil = false, now+clientPaces*pace
		if p.batches++; p.batches%alarmBatches == 0 {
			p.alarm = now + pace
		}
		return
	}
	p.beganAt, p.gap = now, pace+min(stretch*max(p.oversleep-calmOversleep, 0), pace)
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

// ForClient returns the time between a client's batches, given a leader's pace. It is a little longer,
// since a request that waits in the client loses less time elsewhere on its way. On a crowded
// machine it grows in proportion to the oversleep, to at most twice the pace.
func (p *Pacer) ForClient(pace time.Duration) time.Duration {
	return min(pace*11/8*max(p.oversleep, calmOversleep)/calmOversleep, 2*pace)
}

// BeganAt returns when the last round began.
func (p *Pacer) BeganAt() time.Duration { return p.beganAt }

// Next returns the earliest time for a round of so many operations.
func (p *Pacer) Next(operations int) time.Duration {
	if operations >= FullRound || p.gathered {
		return p.beganAt
	}
	return p.beganAt + p.gap
}
