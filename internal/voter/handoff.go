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

// driveHandoffs takes the next step for every slot that is changing hands.
func (n *node) driveHandoffs() {
	for slot := range n.roster.Seats {
		if seat := &n.roster.Seats[slot]; seat.Retired {
			// Even if the learner has died: four voters need three, as five do.
			n.propose(roster.Promote, seat.Learner, seat.Basis)
		}
	}
	for slot := range n.roster.Seats {
		seat := &n.roster.Seats[slot]
		if c := n.lead.contests[slot]; c != nil && n.decideContest(c, seat) {
			n.lead.contests[slot] = nil
		}
		if seat.Learner.Exists() && !seat.Retired {
			n.driveLearner(seat, &n.lead.watches[slot])
		}
	}
}

// A watch is what a leader remembers of a learner. Losing it costs only time:
// any leader can finish a handoff from the roster alone.
type watch struct {
	generation uint64
	index      uint64 // at or after the admit entry, and any other slot's seat entry
	since      time.Duration
	// A leader that is itself to be retired waits for the learner until levelBy,
	// and tries to step aside until retireSelfAt.
	levelBy, retireSelfAt time.Duration
}

// driveLearner retires the incumbent once that leaves the group no weaker, or
// abandons a learner that has gone.
func (n *node) driveLearner(seat *roster.Seat, w *watch) {
	learner := n.roster.Incarnation(seat.Learner)
	if w.generation != learner.Generation {
		*w = watch{generation: learner.Generation, index: n.applied.Index, since: n.now}
		n.tell(seat.Learner.Process, &Ruling{Claimant: seat.Learner.Boot, Admitted: learner})
	}
	n.lead.busyAt = n.now
	if n.departed(seat.Learner) || n.due(max(w.since, n.heardAt(learner))+n.patienceWithLearner(seat)) {
		n.propose(roster.Abandon, seat.Learner, seat.Basis)
		return
	}
	if last := n.roster.History[len(n.roster.History)-1]; last.Step == roster.Promote {
		w.index = max(w.index, last.Index) // the learner may have to vouch for that voter
	}
	// Three other slots must be able to commit the seat entry that follows.
	inThisSlot := func(i roster.Incarnation) bool { return i.Slot == learner.Slot }
	others := slices.DeleteFunc(n.healthyVoters(w.index), inThisSlot)
	if n.match(learner) < w.index || len(others) < roster.Quorum {
		return
	}
	if inThisSlot(n.me) && n.makeWayFor(learner, w) {
		return
	}
	if !n.roster.Vacant() {
		n.propose(roster.Retire, seat.Voter, seat.Basis)
	}
}

// makeWayFor has another voter retire this leader, and reports false once it
// has given that up. It first waits for the learner to come level: the others
// have not kept the log for it, and would have to send a second snapshot.
func (n *node) makeWayFor(learner roster.Incarnation, w *watch) (trying bool) {
	if w.levelBy == 0 {
		w.levelBy = n.now + n.timing.Learner
	}
	if w.retireSelfAt == 0 {
		if !n.keepsUp(learner) && !n.due(w.levelBy) {
			return true
		}
		w.retireSelfAt = n.now + 4*n.timing.Election
	}
	if n.due(w.retireSelfAt) {
		return false
	}
	n.stepAside()
	return true
}

// patienceWithLearner is how long a learner may be silent. Each one that was
// abandoned earns the next more time: its disk may be slow.
func (n *node) patienceWithLearner(seat *roster.Seat) time.Duration {
	abandoned := seat.Issued - seat.Voter.Generation - 1
	return n.timing.Learner<<min(abandoned, 2) + n.slack()
}

// propose offers a change, conditional on the seat as it is now. Raft drops
// configuration entries without a word while another is pending, so callers
// go on proposing until the change shows in the roster.
func (n *node) propose(step roster.Step, subject roster.Holder, basis roster.Basis) {
	if !n.every(&n.lead.nextChange, n.timing.Retry) {
		return
	}
	version := n.roster.Seats[subject.Slot].Version
	change := roster.Change{Step: step, Proposer: n.me.RaftID(), Version: version, Subject: subject, Basis: basis}
	n.lead.busyAt = n.now
	n.hurry()
	_ = n.raft.ProposeConfChange(&pb.ConfChange{
		Type:    raftChanges[step].Enum(),
		NodeId:  new(n.roster.Incarnation(subject).RaftID()),
		Context: encode(change),
	})
}

// raftChanges is what each step means to Raft. No step is joint, and none
// lets one slot have two voters.
var raftChanges = map[roster.Step]pb.ConfChangeType{
	roster.Admit:   pb.ConfChangeAddLearnerNode,
	roster.Retire:  pb.ConfChangeRemoveNode,
	roster.Promote: pb.ConfChangeAddNode,
	roster.Abandon: pb.ConfChangeRemoveNode,
	roster.Reseal:  pb.ConfChangeUpdateNode,
	roster.Replace: pb.ConfChangeUpdateNode,
}
