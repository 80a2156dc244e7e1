package voter

import (
	"time"

	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/writeid"
	"example.com/muster/internal/tuning/timers"
)

// Log time and dates (clocks.go) are the only uses of a clock on which a promise rests, so no other file calculates with one.

// No attempt may outlive the memory of an undated ID (see writeid.AttemptLifetime). These two
// bound what it can lose inside a voter. They are not timeouts, since no setting may lengthen them.
const (
	// longestStall is the most log time that can pass between two of a leader's turns.
	longestStall = 3 * time.Second
	// longestWait is how long after it was submitted a write may still join a round.
	longestWait = 10 * time.Second
)

// unstampedTime is a node's own account of the log time that has passed since the last entry.
// An idle leader commits log time only every Timing.LogTime, since each entry costs five syncs,
// and its successor would otherwise lose the rest.
//
// Sessions never expire early because of it. The account begins when an entry is applied here,
// which is after any write so far was given its log time, and it runs on this process's clock.
type unstampedTime struct {
	// appliedAt is when the last ordinary entry or snapshot was applied, or the node began.
	// ledAt is when the leader of that entry's term was last known to lead.
	appliedAt, ledAt time.Duration
}

// resumeLogTime sets a leader's epoch: the time on its clock at which
// log time would have been zero, had it never stood still.
func (l *leader) resumeLogTime() {
	uncommitted := min(max(l.unstamped.ledAt-l.unstamped.appliedAt, 0), l.clock.LongestUnstamped())
	l.epoch = l.clock.Now - l.Sessions.Now() - uncommitted
	l.ranAt = l.clock.Now
}

// skipStall keeps a long stall of this process out of log time. If its followers stood still too, it still leads,
// and would forget the IDs of the repeats that have been waiting for it.
func (l *leader) skipStall() {
	l.epoch += max(l.clock.Now-l.ranAt-longestStall, 0)
	l.ranAt = l.clock.Now
}

// nextTurn returns when even an idle leader must run again, so that its sleep is not taken for a stall.
func (l *leader) nextTurn() time.Duration { return l.clock.Now + longestStall/2 }

func (r *Request) beginWait(now time.Duration) {
	if len(r.Writes()) > 0 {
		r.tooLate = now + longestWait
	}
}

func (l *leader) waitedTooLong(r *Request) bool {
	return r.tooLate != 0 && l.clock.Now > r.tooLate
}

// holdLogTime keeps log time where the last entry has left it.
func (l *leader) holdLogTime() { l.epoch = l.clock.Now - l.Sessions.Now() }

// A group gives away its last hash slots only at an instant when every expiry event is acknowledged, and steady
// expiry leaves no such instant. So its leader holds log time and dates for a while, which only makes sessions expire late.
// It does so when the consumers have acknowledged all that they owed at an earlier order, and so never for one that is gone.
type drain struct {
	orders uint64 // the store's Drainings, as last seen
	// While watching is set, the consumers have yet to be seen to reach the event numbered owed.
	watching bool
	owed     uint64
	// pause is the latest of so many pauses. They are for one command, which has ended once wanted is over.
	pause, wanted timers.Timer
	pauses        int
}

func (l *leader) helpDrain() {
	d, orders := &l.drain, l.Sessions.Drainings()
	if d.wanted.Over() {
		d.pause, d.pauses = timers.Timer{}, 0
	}
	if orders != d.orders {
		d.wanted = l.clock.WaitForNextOrder()
	}
	switch first, end := l.Sessions.Events(); {
	case orders == d.orders || !d.pause.Over():
	case !d.watching:
		d.watching, d.owed = true, end
	case first >= d.owed:
		d.watching, d.pause, d.pauses = false, l.clock.WaitForConsumers(d.pauses), d.pauses+1
	}
	d.orders = orders
	if !d.pause.Over() {
		l.holdLogTime()
	}
}

// dating is how a leader fires absolute timers: it logs the date (clocks.go) once that has reached the earliest.
type dating struct {
	pending bool
	next    time.Duration // no date is logged before this, so timers that are close together share an entry
	// nextReckoning is when the leader next looks for births that are ahead of the date.
	nextReckoning time.Duration
}

// nextDate returns when a date is to be logged, or nextTurn if that is sooner, since the wall clock may be set meanwhile.
func (l *leader) nextDate() time.Duration {
	due, ok := l.Sessions.NextDate()
	if !ok || l.dating.pending || !l.knowsDate() || !l.drain.pause.Over() || l.clocks.hurriedAt != 0 && !l.clocks.confirmsExpiries(l.clock.Now) {
		return l.nextTurn()
	}
	if l.Sessions.Restoration().Closed || l.unwitnessed { // it would be refused, and the next would be spaced behind the first reads
		return l.nextTurn()
	}
	return max(l.dating.next, l.clock.Now+min(due-max(l.expiryDate(), 0), longestStall/2))
}

// awaitsClocks holds the rounds for a moment, while the clocks have yet to confirm a date that seems to be due. See logDate.
func (l *leader) awaitsClocks() bool {
	c, now := &l.clocks, l.clock.Now
	if c.hurriedAt == 0 || now >= c.hurriedAt+clocksSlack || c.confirmsExpiries(now) {
		return false
	}
	due, ok := l.Sessions.NextDate()
	return ok && due <= l.expiryDate()
}

func (l *leader) logDate() {
	l.reckon()
	if !l.clock.Reached(l.nextDate()) || !l.clocks.confirmsExpiries(l.clock.Now) {
		return
	}
	l.dating.pending, l.dating.next = true, l.clock.Now+session.ShortestPeriod
	// No waiting command may overtake it, or after an outage that would find sessions whose instant has long passed.
	l.queue.pushFirst(l.newChore(session.DateOp(l.expiryDate()), func() { l.dating.pending = false }))
}

// reckon tells the store the date, if clocks that were ahead have left it some births to hold or to release (session/held.go).
func (l *leader) reckon() {
	if l.clock.Now < l.dating.nextReckoning || !l.knowsDate() {
		return
	}
	l.dating.nextReckoning = l.clock.Now + time.Second
	if date := writeid.BirthAt(l.Date()); l.Sessions.NeedsReckoning(date) {
		l.logChore(session.ReckonOp(date), func() {})
	}
}

func (l *leader) logChore(op *session.Op, done func()) { l.queue.push(l.newChore(op, done)) }

func (l *leader) newChore(op *session.Op, done func()) *Request {
	r := NewRequest(op, func(*session.Result, *Refusal) { done() })
	r.Chore, r.deadline = true, l.clock.WaitForLeader()
	return r
}

func (l *leader) logTime() time.Duration { return l.clock.Now - l.epoch }

// nextExpiry returns when on this process's clock the next session expires, or an earlier time if that is far off.
func (l *leader) nextExpiry() (at time.Duration, expires bool) {
	expiry, expires := l.Sessions.NextExpiry()
	if (l.unwitnessed || !l.drain.pause.Over()) && expiry > l.Sessions.Now() {
		return 0, false // log time stands still, so nothing more comes due
	}
	return l.epoch + min(expiry, l.Sessions.Now()+l.clock.LongestUnstamped()), expires
}
