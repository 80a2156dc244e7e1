package voter

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"example.com/muster/internal/roster"
)

// A readyCheck is a read of nothing, which a follower may make too.
type readyCheck struct {
	done    func(error)
	arrived time.Duration
	// number names its ReadIndex, and index is the answer. Each is 0 until then.
	number, index uint64
	term          uint64 // in which it was asked
}

const maxChecks = 256

var (
	errNotSeated   = errors.New("this process holds no seat")
	errUnconfirmed = errors.New("no quorum confirmed this voter in time")
)

// Ready calls done with nil if this process is its slot's current incarnation,
// as confirmed by a quorum after this call. Nothing is cached, since a process
// can be frozen between any two instructions.
func (v *Voter) Ready(now time.Duration, done func(error)) {
	v.now = now
	switch n := v.node; {
	case n == nil || n.standing() != roster.Seated || v.caller.finding.state != "":
		_, reason := v.state()
		done(errors.New(reason))
	case len(n.checks) >= maxChecks:
		done(errors.New("too many readiness checks at once"))
	default:
		n.checks = append(n.checks, &readyCheck{done: done, arrived: now})
	}
}

// confirmChecks begins one ReadIndex for all the checks that have none. Raft
// drops those of an earlier term without a word, so they are begun again.
func (n *node) confirmChecks() {
	var number uint64
	n.checks = slices.DeleteFunc(n.checks, func(c *readyCheck) bool {
		if n.due(c.arrived + n.timing.Hold) {
			c.done(errUnconfirmed)
			return true
		}
		if c.index == 0 && c.term < n.term && n.leader != raft.None {
			if number == 0 {
				number = n.nextNumber()
			}
			c.number, c.term = number, n.term
		}
		return false
	})
	if number != 0 {
		n.raft.ReadIndex(binary.LittleEndian.AppendUint64(nil, number))
	}
}

func (n *node) answerChecks() {
	if n.journal.damaged {
		return // ready invites the next fault, and a roll call would not yet trust this disk
	}
	n.checks = slices.DeleteFunc(n.checks, func(c *readyCheck) bool {
		confirmed := n.confirmed(c.index)
		if confirmed {
			c.done(nil)
		}
		return confirmed
	})
}

func (n *node) failChecks(err error) {
	for _, c := range take(&n.checks) {
		c.done(err)
	}
}
