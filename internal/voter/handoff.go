package voter

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/roster"
	"example.com/muster/internal/voter/flow"
)

// A slot changes hands in three configuration entries, so that it never has two
// voters and a quorum is always three slots:
//
//	admit    the claimant has won its contest, and catches up as the learner
//	retire   the incumbent stops counting, and the gate closes on it
//	seat     the learner becomes the voter

// learnerProgress is what a leader remembers of a slot's learner. Losing it
// costs only time: any leader can finish a handoff from the roster alone.
type learnerProgress struct {
	generation uint64
	since      time.Duration
	// target is what the learner must store: the admit entry, and any later seat entry of another slot.
	target uint64
	// match is how much it has stored, and progressAt is when that last grew.
	match      uint64
	progressAt time.Duration
	// rivalAt is when another process last claimed the slot. namedAt is when one did that an operator
	// has named, and heirAt when one did with the learner's storage or address. They are zero if none has.
	rivalAt, namedAt, heirAt time.Duration
	// leastTimeout is twice the last timeout that an earlier learner ran out of, since
	// one was last seated. ranOut is the timeout that this one has run out of, if any.
	leastTimeout, ranOut time.Duration
	// overridden counts the learners that have given way to a named claimant since one was last seated.
	overridden int
	// A leader that is itself to be retired waits for the learner until caughtUpBy,
	// and then tries to step aside until retireSelfAt.
	caughtUpBy, retireSelfAt time.Duration
}

// recordRival records a claim that has to wait for the handoff under way.
func (p *learnerProgress) recordRival(now time.Duration, named bool) {
	if p.rivalAt = now; named {
		p.namedAt = now
	}
}

// givesWay reports whether a claimant that an operator has named has waited long enough for this learner.
// The wait doubles each time, because a named claimant with a slow disk may miss the vacancy that it makes.
func (p *learnerProgress) givesWay(timeout time.Duration) bool {
	return p.namedAt > p.progressAt+flow.Doubled(timeout, p.overridden)
}

// driveLearner retires the incumbent once that leaves the group no weaker, or
// abandons a learner that has gone or is stuck.
func (l *leader) driveLearner(seat *roster.Seat, p *learnerProgress) {
	learner := l.Roster.Incarnation(seat.Learner)
	if p.generation != learner.Generation {
		if p.givesWay(l.timing.Learner) {
			p.overridden++
		}
		if p.generation == seat.Voter.Generation {
			p.leastTimeout, p.overridden = 0, 0 // the last one was seated
		} else if p.ranOut > 0 {
			p.leastTimeout = flow.Doubled(p.ranOut, 1)
		}
		*p = learnerProgress{
			generation: learner.Generation, target: l.Applied.Index, since: l.now, progressAt: l.now,
			leastTimeout: p.leastTimeout, overridden: p.overridden,
		}
		l.tell(seat.Learner.Process, &Ruling{Claimant: seat.Learner.Boot, Admitted: learner})
	}
	l.busyAt = l.now
	if match := l.match(learner); match > p.match || match >= l.Applied.Index {
		p.match, p.progressAt = match, l.now
	}
	incumbentIsBack := seat.Basis != roster.Replacement && l.heardAt(l.Roster.Incarnation(seat.Voter)) > p.since+l.timing.Election
	l.contested[learner.Slot] = l.contested[learner.Slot] || incumbentIsBack
	// Silence and a taken address are not enough, as they are for an incumbent: a learner is silent while it reads its log.
	if c := l.contact(learner); c.resigned || c.displaced && c.disconnected || l.givesUpOn(seat, p) {
		l.propose(roster.Abandon, seat.Learner, seat.Basis)
		return
	}
	if last := l.Roster.LastChange(); last.Step == roster.Promote {
		p.target = max(p.target, last.Index) // the learner may have to vouch for that voter
	}
	// Three other slots must be able to commit the seat entry that follows.
	inThisSlot := func(i roster.Incarnation) bool { return i.Slot == learner.Slot }
	others := slices.DeleteFunc(l.healthyVoters(p.target), inThisSlot)
	if len(others) < roster.Quorum {
		// The group cannot do without the incumbent, so the learner would wait for ever.
		// One that an operator has named may wait, until the operator names another.
		healthy, deadline := len(l.healthyVoters(p.target)) > len(others), p.since+l.timing.Learner
		if healthy && (seat.Basis != roster.Replacement && l.due(deadline) || p.namedAt > deadline) {
			l.propose(roster.Abandon, seat.Learner, seat.Basis)
		}
		return
	}
	if l.match(learner) < p.target {
		return
	}
	if inThisSlot(l.me) && l.stepAsideFor(learner, p) {
		return
	}
	if !l.Roster.Vacant() {
		l.propose(roster.Retire, seat.Voter, seat.Basis)
	}
}

// stepAsideFor has another voter retire this leader, and reports false once it
// has given that up. It first waits for the learner to catch up: the others
// have not kept the log for it, and would have to send a second snapshot.
func (l *leader) stepAsideFor(learner roster.Incarnation, p *learnerProgress) (trying bool) {
	if p.caughtUpBy == 0 {
		p.caughtUpBy = l.now + l.timing.Learner
	}
	if p.retireSelfAt == 0 {
		if !l.keepsUp(learner) && !l.due(p.caughtUpBy) {
			return true
		}
		p.retireSelfAt = l.now + 4*l.timing.Election
	}
	if l.due(p.retireSelfAt) {
		return false
	}
	l.stepAside()
	return true
}

// givesUpOn reports whether a learner has been silent for too long, or has
// stored nothing for too long while another process asks for the slot. A learner
// whose disk hangs still answers heartbeats.
//
// A claimant with the learner's storage or address is most likely its restart, and the group is a
// voter short meanwhile. So the learner then has only as long to answer as an incumbent would.
//
// Each learner that times out earns the next twice as long, since its disk may
// merely be slow. A claimant that an operator has named has a wait of its own: see givesWay.
func (l *leader) givesUpOn(seat *roster.Seat, p *learnerProgress) bool {
	abandoned := int(min(seat.Issued-seat.Voter.Generation-1, 2)) // perhaps by another leader
	long := max(flow.Doubled(l.timing.Learner, abandoned), p.leastTimeout)
	short := max(flow.Doubled(l.timing.Silent, abandoned), p.leastTimeout)
	heardAt := max(p.since, l.heardAt(l.Roster.Incarnation(seat.Learner)))
	silentFrom := heardAt + l.disk.Slack() + l.disks.Slack(seat.Learner.Boot)
	switch {
	case l.due(silentFrom+long) || p.rivalAt > p.progressAt+l.disk.Slack()+long:
		p.ranOut = long
	case p.heirAt > silentFrom+short:
		p.ranOut = short
	}
	return p.ranOut > 0 || p.givesWay(l.timing.Learner)
}

// propose offers a change, conditional on the seat as it is now. Raft silently
// drops configuration entries while another is pending, so callers go on
// proposing until the change shows in the roster.
func (l *leader) propose(step roster.Step, subject roster.Holder, basis roster.Basis) {
	if !l.every(&l.nextChange, l.timing.Retry) {
		return
	}
	version := l.Roster.Seats[subject.Slot].Version
	change := roster.Change{Step: step, Proposer: l.me.RaftID(), Version: version, Subject: subject, Basis: basis}
	l.busyAt = l.now
	l.dispatcher.Hurry(l.now)
	_ = l.raft.ProposeConfChange(&pb.ConfChange{
		Type:    raftChanges[step].Enum(),
		NodeId:  new(l.Roster.Incarnation(subject).RaftID()),
		Context: encode(change),
	})
}

// raftChanges is what each step means to Raft. No step uses joint consensus,
// and none lets one slot have two voters.
var raftChanges = map[roster.Step]pb.ConfChangeType{
	roster.Admit:   pb.ConfChangeAddLearnerNode,
	roster.Retire:  pb.ConfChangeRemoveNode,
	roster.Promote: pb.ConfChangeAddNode,
	roster.Abandon: pb.ConfChangeRemoveNode,
	roster.Reseal:  pb.ConfChangeUpdateNode,
	roster.Replace: pb.ConfChangeUpdateNode,
}
