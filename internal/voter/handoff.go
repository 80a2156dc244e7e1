package voter

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/roster"
)

// Grounds say why a claimant is refused.
type Grounds string

const (
	IncumbentAnswers  Grounds = "incumbent-answers"
	SupersededStorage Grounds = "superseded-storage"
	ForeignStorage    Grounds = "foreign-storage"
	ForkedStorage     Grounds = "forked-storage"
)

// Reason puts the grounds in words.
func (g Grounds) Reason() string {
	switch g {
	case IncumbentAnswers:
		return "another process holds this slot and is alive"
	case SupersededStorage:
		return "this storage is a superseded copy: the slot has moved on without it"
	case ForeignStorage:
		return "this storage belongs to another slot, group or fleet"
	case ForkedStorage:
		return "this storage holds one side of a fork"
	}
	return string(g)
}

// A contest is a claim that waits for the incumbent to answer a challenge.
type contest struct {
	claimant roster.Holder
	basis    roster.Basis
	// copied means that the claimant holds the current seal.
	copied bool
	// version is the seat's. The contest is void once that changes.
	version uint64
	nonce   uint64

	since, askedAt, nextChallenge time.Duration

	// resealing means that the incumbent of a copied seal has shown that it is
	// alive, and is being asked for a new seal. It is asked in two steps because
	// the second waits for its disk, and a slow disk must not pass for silence.
	resealing bool
	answered  bool
	reseal    roster.SealHash // from the incumbent's answer, if copied
}

// A watch is what a leader remembers of a learner. Losing it costs only time:
// any leader can finish a handoff from the roster alone.
type watch struct {
	generation uint64
	index      uint64 // at or after the admit entry
	since      time.Duration
	// handOverBy is when a leader stops trying to step aside for its own retirement.
	handOverBy time.Duration
}

// judge answers a claim, by the handoff table.
func (v *Voter) judge(from roster.Process, c *Claim) {
	if v.node == nil || v.node.lead == nil || !v.node.lead.ready {
		return
	}
	n := v.node
	seat := &n.roster.Seats[from.Slot]
	n.noteDepartures(from, c.Holding.Farewells)
	claimant := roster.Holder{Process: from, Generation: seat.Issued + 1, Seal: c.Seal}
	ruling := &Ruling{Claimant: from.Boot}

	switch condition := c.Holding.condition(seat.Voter.Seal, v.cfg.RebuildSuperseded); {
	case from.Boot == seat.Voter.Boot:
		return // a late copy of a claim that was granted
	case from.Boot == seat.Learner.Boot:
		ruling.Admitted, ruling.Basis = n.roster.Incarnation(seat.Learner), seat.Basis
	case from.Boot == seat.Replacement:
		n.enterContest(claimant, roster.Replacement, false)
	case c.Order.replaces(from) && v.verify(c.Order) == nil:
		n.propose(roster.Replace, roster.Holder{Process: from}, "")
	case slices.ContainsFunc(c.Holding.Forks, func(f Fork) bool { return !n.roster.WritesOff(f.Older) }):
		ruling.Refusal = ForkedStorage
	case seat.Learner.Exists() && c.Holding.holds(seat.Learner.Seal):
		// The handoff under way decides which seal is current.
	case condition == Superseded:
		ruling.Refusal = SupersededStorage
	case condition == Foreign:
		ruling.Refusal = ForeignStorage
	case condition == Current:
		n.enterContest(claimant, roster.Restart, true)
	default:
		n.enterContest(claimant, roster.Rebuild, c.Holding.holds(seat.Voter.Seal))
	}
	n.rule(from, ruling)
}

func (n *node) rule(claimant roster.Process, r *Ruling) {
	if r.Refusal != "" {
		n.recordRefusal(claimant, r.Refusal)
	}
	n.tell(claimant, r)
}

// enterContest opens a contest for the slot, unless one at least as deserving is open.
func (n *node) enterContest(claimant roster.Holder, basis roster.Basis, copied bool) {
	seat, c := &n.roster.Seats[claimant.Slot], &n.lead.contests[claimant.Slot]
	if seat.Learner.Exists() {
		return // one handoff at a time
	}
	merit := func(b roster.Basis) int {
		return slices.Index([]roster.Basis{roster.Rebuild, roster.Restart, roster.Replacement}, b)
	}
	if *c == nil || merit(basis) > merit((*c).basis) {
		*c = &contest{claimant: claimant, basis: basis, copied: copied, version: seat.Version, nonce: n.dice.Uint64(), since: n.now}
	}
	if (*c).claimant.Boot == claimant.Boot {
		(*c).askedAt = n.now
	}
	n.lead.busyAt = n.now
}

// decideContest admits the claimant if the incumbent is silent, and refuses
// it if the incumbent answers. It reports whether the contest is over.
func (n *node) decideContest(c *contest, seat *roster.Seat) (over bool) {
	patience := n.timing.Silent
	if c.basis == roster.Rebuild {
		patience = n.timing.SilentForRebuild
	}
	if c.resealing {
		patience = n.timing.Learner + n.slack()
	}
	switch {
	case c.answered && (!c.copied || seat.Voter.Seal == c.reseal):
		// A copy is refused only once the new seal is committed, so that it
		// stays refused whatever becomes of the incumbent.
		n.rule(c.claimant.Process, &Ruling{Claimant: c.claimant.Boot, Refusal: IncumbentAnswers})
		return true
	case c.version != seat.Version:
		return true
	case c.answered:
		resealed := seat.Voter
		resealed.Seal = c.reseal
		n.propose(roster.Reseal, resealed, "")
	case n.due(c.askedAt + n.timing.Refused):
		return true // the claimant has gone away
	case c.basis == roster.Replacement || n.departed(seat.Voter) || n.due(c.since+patience):
		n.propose(roster.Admit, c.claimant, c.basis)
	case n.every(&c.nextChallenge, n.timing.Retry):
		challenge := &Challenge{Nonce: c.nonce}
		if c.resealing {
			challenge.Copied = seat.Voter.Seal
		}
		n.sendTo(n.roster.Incarnation(seat.Voter), challenge)
	}
	return false
}

// answerChallenge shows that the incumbent is alive. If its seal has been
// copied it first writes a new one, to a new file that no copy shares.
func (n *node) answerChallenge(leader roster.Incarnation, c *Challenge) {
	if c.Copied == n.note.newest() {
		if err := n.amend(func(note *note) {
			note.Seals = []roster.Seal{note.Seals[len(note.Seals)-1], n.newSeal()}
		}); err != nil {
			n.diskFailed(err)
			return
		}
	}
	n.sendTo(leader, &Alive{Nonce: c.Nonce, Seal: n.note.newest()})
}

func (n *node) hearAlive(incumbent roster.Incarnation, a *Alive) {
	if n.lead == nil {
		return
	}
	switch c := n.lead.contests[incumbent.Slot]; {
	case c == nil || c.nonce != a.Nonce:
	case c.copied && !c.resealing:
		c.resealing, c.nonce, c.nextChallenge = true, n.dice.Uint64(), n.now
	default:
		c.answered, c.reseal = true, a.Seal
	}
}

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

// driveLearner retires the incumbent once that leaves the group no weaker.
func (n *node) driveLearner(seat *roster.Seat, w *watch) {
	learner := n.roster.Incarnation(seat.Learner)
	if w.generation != learner.Generation {
		*w = watch{generation: learner.Generation, index: n.applied.Index, since: n.now}
		n.tell(seat.Learner.Process, &Ruling{Claimant: seat.Learner.Boot, Admitted: learner, Basis: seat.Basis})
	}
	n.lead.busyAt = n.now
	// Each learner that was abandoned earns the next more time: its disk may be slow.
	patience := n.timing.Learner<<min(seat.Issued-seat.Voter.Generation-1, 2) + n.slack()
	if n.departed(seat.Learner) || n.due(max(w.since, n.heardAt(learner))+patience) {
		n.propose(roster.Abandon, seat.Learner, seat.Basis)
		return
	}
	others := slices.DeleteFunc(n.healthyVoters(w.index), func(i roster.Incarnation) bool { return i.Slot == learner.Slot })
	if n.match(learner) < w.index || len(others) < roster.Quorum {
		return
	}
	if learner.Slot == n.me.Slot {
		if w.handOverBy == 0 {
			w.handOverBy = n.now + 4*n.timing.Election
		}
		if !n.due(w.handOverBy) {
			n.handOver(others[0])
			return
		}
	}
	if !n.roster.Vacant() {
		n.propose(roster.Retire, seat.Voter, seat.Basis)
	}
}

// propose offers a change, conditional on the seat as it is now. Raft drops
// configuration entries without a word while another is pending, so callers
// go on proposing until the change shows in the roster.
func (n *node) propose(step roster.Step, subject roster.Holder, basis roster.Basis) {
	if !n.every(&n.lead.nextChange, n.timing.Retry) {
		return
	}
	change := roster.Change{Step: step, Proposer: n.me.RaftID(), Version: n.roster.Seats[subject.Slot].Version, Subject: subject, Basis: basis}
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
