package voter

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/roster"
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
	// rivalAt is when another process last wanted the slot, and heirAt when one did that has the learner's storage or address.
	rivalAt, heirAt time.Duration
	// wasted is the sum of the timeouts that have run out, since a learner was seated or an operator named a claimant.
	// ranOut is the timeout that this learner has run out of, if any.
	wasted, ranOut time.Duration
	// A leader that is itself to be retired waits for the learner until caughtUpBy,
	// and then tries to step aside until retireSelfAt.
	caughtUpBy, retireSelfAt time.Duration
}

// driveLearner retires the incumbent once that leaves the group no weaker, or
// abandons a learner that has gone or is stuck.
func (l *leader) driveLearner(seat *roster.Seat, p *learnerProgress) {
	learner := l.Roster.Incarnation(seat.Learner)
	if p.generation != learner.Generation {
		wasted := p.wasted + p.ranOut
		if p.generation == seat.Voter.Generation {
			wasted = 0 // the last one was seated
		}
		*p = learnerProgress{generation: learner.Generation, target: l.Applied.Index, since: l.now, progressAt: l.now, wasted: wasted}
		l.tell(seat.Learner.Process, &Ruling{Claimant: seat.Learner.Boot, Admitted: learner})
	}
	l.busyAt = l.now
	incumbentIsBack := seat.Basis != roster.Replacement && l.heardAt(l.Roster.Incarnation(seat.Voter)) > p.since+l.timing.Election
	l.contested[learner.Slot] = l.contested[learner.Slot] || incumbentIsBack
	if last := l.Roster.LastChange(); last.Step == roster.Promote {
		p.target = max(p.target, last.Index) // the learner may have to vouch for that voter
	}
	// Three other slots must be able to commit the seat entry that follows.
	inThisSlot := func(i roster.Incarnation) bool { return i.Slot == learner.Slot }
	healthy := l.healthyVoters(p.target)
	incumbentHealthy := slices.ContainsFunc(healthy, inThisSlot)
	dispensable := len(slices.DeleteFunc(healthy, inThisSlot)) >= roster.Quorum
	if chosen := seat.Replacement == seat.Learner.Boot; !dispensable && incumbentHealthy && !chosen {
		p.rivalAt = l.now // the group needs the incumbent, so the learner would wait for ever
	} else if match := l.match(learner); match > p.match || match >= l.Applied.Index {
		p.match, p.progressAt = match, l.now
	}
	if timeout, over := l.learnerTimeout(seat, p); over {
		p.ranOut = timeout
	}
	// Silence and a taken address are not enough, as they are for an incumbent: a learner is silent while it reads its log.
	if c := l.contact(learner); c.resigned || c.displaced && c.disconnected || p.ranOut > 0 {
		l.propose(roster.Abandon, seat.Learner, seat.Basis)
		return
	}
	if !dispensable || l.match(learner) < p.target {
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

// learnerTimeout returns a learner's one timeout, and whether it is over. It runs while the learner is silent,
// or makes no progress though another process wants the slot: one whose disk hangs still answers heartbeats.
// A claimant with the learner's storage or address is most likely its restart, and then it begins as short as an incumbent's.
func (l *leader) learnerTimeout(seat *roster.Seat, p *learnerProgress) (timeout time.Duration, over bool) {
	timeout = l.timing.Learner
	if p.heirAt > p.progressAt {
		timeout = l.timing.Silent
	}
	timeout += l.disk.Slack() + l.disks.Slack(seat.Learner.Boot) + p.wasted
	heardAt := max(p.since, l.heardAt(l.Roster.Incarnation(seat.Learner)))
	return timeout, l.due(heardAt+timeout) || max(p.rivalAt, p.heirAt) > p.progressAt+timeout
}

// propose offers a change, conditional on the seat as it is now. Raft takes one at a time, and would log
// an empty entry for any other. So callers go on calling until their change shows in the roster.
func (l *leader) propose(step roster.Step, subject roster.Holder, basis roster.Basis) {
	if l.changing {
		return
	}
	version := l.Roster.Seats[subject.Slot].Version
	change := roster.Change{Step: step, Proposer: l.me.RaftID(), Version: version, Subject: subject, Basis: basis}
	l.busyAt = l.now
	l.dispatcher.Hurry(l.now)
	err := l.raft.ProposeConfChange(&pb.ConfChange{
		Type:    raftChanges[step].Enum(),
		NodeId:  new(l.Roster.Incarnation(subject).RaftID()),
		Context: encode(change),
	})
	l.changing = err == nil // it is dropped while leadership is passing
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
