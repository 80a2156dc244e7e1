package voter

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"example.com/muster/internal/roster"
)

// A probe is a readiness check. It is a read of nothing, which a follower may make too.
type probe struct {
	done    func(error)
	arrived time.Duration
	// number names its ReadIndex, and index is the answer. Each is 0 until then.
	number, index uint64
}

const maxProbes = 256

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
	case len(n.probes) >= maxProbes:
		done(errors.New("too many readiness checks at once"))
	default:
		n.probes = append(n.probes, &probe{done: done, arrived: now})
	}
}

// confirmProbes begins one ReadIndex for all the probes that have none.
func (n *node) confirmProbes() {
	var number uint64
	n.probes = slices.DeleteFunc(n.probes, func(p *probe) bool {
		if n.due(p.arrived + n.timing.Hold) {
			p.done(errUnconfirmed)
			return true
		}
		if p.number == 0 && n.leader != raft.None {
			if number == 0 {
				number = n.nextNumber()
			}
			p.number = number
		}
		return false
	})
	if number != 0 {
		n.raft.ReadIndex(binary.LittleEndian.AppendUint64(nil, number))
	}
}

func (n *node) answerProbes() {
	if n.journal.damaged {
		return // ready invites the next fault, and a roll call would not yet trust this disk
	}
	n.probes = slices.DeleteFunc(n.probes, func(p *probe) bool {
		confirmed := n.confirmed(p.index)
		if confirmed {
			p.done(nil)
		}
		return confirmed
	})
}

func (n *node) failProbes(err error) {
	for _, p := range take(&n.probes) {
		p.done(err)
	}
}
