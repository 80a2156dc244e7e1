package voter

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/tuning/timers"
)

// readiness holds a member's pending readiness checks. Each is a linearizable
// read of nothing, which a follower may make too.
type readiness struct {
	*node
	checks []*readyCheck // at most maxChecks
}

type readyCheck struct {
	waiting  []func(error)
	joinable bool
	needs    need
	deadline timers.Timer
	// number names its ReadIndex, and index is the answer. Each is 0 until then.
	number, index uint64
	term          uint64 // in which it was asked
}

// A need is what must have become of the entries up to a check's index. They differ only while some wait for a mark.
type need int

const (
	applied   need = iota
	committed      // here, though they may be held
	seatKept       // they leave this member its seat, though they may be held
	marked         // they and all that has been applied are cleared, so that any of it may be shown
)

const maxChecks = 256

var (
	errNotSeated   = errors.New("this process holds no seat")
	errTooMany     = errors.New("too many readiness checks at once")
	errUnconfirmed = errors.New("no quorum confirmed this voter in time")
)

// add begins a check, and returns it unless there are too many.
func (r *readiness) add(needs need, done func(error)) *readyCheck {
	if len(r.checks) >= maxChecks {
		done(errTooMany)
		return nil
	}
	r.checks = append(r.checks, &readyCheck{waiting: []func(error){done}, needs: needs, deadline: r.clock.WaitForLeader()})
	return r.checks[len(r.checks)-1]
}

// join is add for callers that bound their own number, and may be thousands. They share
// a check that has not begun, so that they leave room for the readiness probes.
func (r *readiness) join(done func(error)) {
	if i := slices.IndexFunc(r.checks, func(c *readyCheck) bool { return c.joinable && c.number == 0 }); i >= 0 {
		r.checks[i].waiting = append(r.checks[i].waiting, done)
		return
	}
	c := r.add(applied, done)
	if c != nil {
		c.joinable = true
	}
}

func (c *readyCheck) done(err error) {
	for _, done := range c.waiting {
		done(err)
	}
}

// work begins one ReadIndex for all the checks that have none. Raft silently
// drops those of an earlier term, so they are begun again.
func (r *readiness) work() {
	var number uint64
	r.checks = slices.DeleteFunc(r.checks, func(c *readyCheck) bool {
		if c.deadline.Over() {
			c.done(errUnconfirmed)
			return true
		}
		if c.index == 0 && c.term < r.term && r.leaderID != raft.None {
			if number == 0 {
				number = r.nextNumber()
			}
			c.number, c.term = number, r.term
		}
		return false
	})
	if number != 0 {
		r.readIndex(number)
	}
}

func (r *readiness) confirm(number, index uint64) {
	for _, c := range r.checks {
		if c.number == number {
			c.index = index
		}
	}
}

func (r *readiness) answer() {
	r.checks = slices.DeleteFunc(r.checks, func(c *readyCheck) bool {
		confirmed := r.confirmed(c.index)
		switch c.needs {
		case committed:
			confirmed = confirmed || c.index != 0 && r.holds() && c.index <= r.committed().Index
		case seatKept:
			confirmed = confirmed || r.marksLate && r.standing() == roster.Seated && r.keepsSeatUpTo(c.index)
		case marked:
			confirmed = confirmed && !r.hasPassed()
		}
		if confirmed {
			c.done(nil)
		}
		return confirmed
	})
}

func (r *readiness) failAll() {
	for _, c := range take(&r.checks) {
		c.done(errNotSeated)
	}
}
