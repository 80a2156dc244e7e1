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
	// match is how much of the log the learner has stored, and progressAt is when that last grew.
	match      uint64
	progressAt time.Duration
	// rivalAt is when another process last claimed the slot, and namedAt when
	// one did that an operator has named. They are zero if none has.
	rivalAt, namedAt time.Duration
	// timeouts counts the learners before this one that ran out of time, since
	// one was last seated. timedOut is set once this one has.
	timeouts int
	timedOut bool
	// A leader that is itself to be retired waits for the learner until levelBy,
	// and tries to step aside until retireSelfAt.
	levelBy, retireSelfAt time.Duration
}

// driveLearner retires the incumbent once that leaves the group no weaker, or
// abandons a learner that has gone or is stuck.
func (n *node) driveLearner(seat *roster.Seat, w *watch) {
	learner := n.roster.Incarnation(seat.Learner)
	if w.generation != learner.Generation {
		if w.generation == seat.Voter.Generation {
			w.timeouts = 0 // the last one was seated
		} else if w.timedOut {
			w.timeouts++
		}
		*w = watch{generation: learner.Generation, index: n.applied.Index, since: n.now, progressAt: n.now, timeouts: w.timeouts}
		n.tell(seat.Learner.Process, &Ruling{Claimant: seat.Learner.Boot, Admitted: learner})
	}
	n.lead.busyAt = n.now
	if match := n.match(learner); match > w.match || match >= n.applied.Index {
		w.match, w.progressAt = match, n.now
	}
	if n.departed(seat.Learner) || n.givesUpOn(seat, w) {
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

// givesUpOn reports whether a learner has been silent for too long, or has
// stored nothing for too long while another process asks for the slot. A learner
// whose disk hangs still answers heartbeats.
//
// Each learner that runs out of time earns the next twice as much, since its disk
// may merely be slow. A claimant that an operator has named need not wait for that.
func (n *node) givesUpOn(seat *roster.Seat, w *watch) bool {
	abandoned := int(min(seat.Issued-seat.Voter.Generation-1, 2)) // perhaps by another leader
	patience := doubled(n.timing.Learner, max(abandoned, w.timeouts)) + n.slack()
	heardAt := max(w.since, n.heardAt(n.roster.Incarnation(seat.Learner)))
	w.timedOut = w.timedOut || n.due(heardAt+patience+n.slotSlack(seat.Learner.Slot)) || w.rivalAt > w.progressAt+patience
	return w.timedOut || w.namedAt > w.progressAt+n.timing.Learner
}

// noteRival records a claim that has to wait for the handoff under way.
func (n *node) noteRival(slot int, named bool) {
	w := &n.lead.watches[slot]
	if w.rivalAt = n.now; named {
		w.namedAt = n.now
	}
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
