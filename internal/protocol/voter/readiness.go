package voter

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3"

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
	// needsStored makes it wait until this voter's own disk has the entry at index.
	needsStored bool
	deadline    timers.Timer
	// number names its ReadIndex, and index is the answer. Each is 0 until then.
	number, index uint64
	term          uint64 // in which it was asked
}

const maxChecks = 256

var (
	errNotSeated   = errors.New("this process holds no seat")
	errTooMany     = errors.New("too many readiness checks at once")
	errUnconfirmed = errors.New("no quorum confirmed this voter in time")
)

// add begins a check, and returns it unless there are too many.
func (r *readiness) add(done func(error)) *readyCheck {
	if len(r.checks) >= maxChecks {
		done(errTooMany)
		return nil
	}
	r.checks = append(r.checks, &readyCheck{waiting: []func(error){done}, deadline: r.clock.WaitForLeader()})
	return r.checks[len(r.checks)-1]
}

// join is add for callers that bound their own number, and may be thousands. They share
// a check that has not begun, so that they leave room for the readiness probes.
func (r *readiness) join(done func(error)) {
	if i := slices.IndexFunc(r.checks, func(c *readyCheck) bool { return c.joinable && c.number == 0 }); i >= 0 {
		r.checks[i].waiting = append(r.checks[i].waiting, done)
		return
	}
	c := r.add(done)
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

func (r *readiness) answer(stored uint64) {
	r.checks = slices.DeleteFunc(r.checks, func(c *readyCheck) bool {
		confirmed := r.confirmed(c.index) && (!c.needsStored || stored >= c.index)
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
