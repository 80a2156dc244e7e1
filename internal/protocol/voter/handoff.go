package voter

import (
	"slices"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/replica"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/tuning/directory"
	"example.com/muster/internal/tuning/timers"
)

// A slot changes hands in three configuration entries, so that it never has two
// voters and a quorum is always of distinct slots:
//
//	admit    the claimant has won its contest, and catches up as the learner
//	retire   the incumbent stops counting, and the gate closes on it
//	seat     the learner becomes the voter

// A handoff is what a leader remembers of a slot's learner. Losing it costs
// only time: any leader can finish a handoff from the roster alone.
type handoff struct {
	generation uint64
	// target is what the learner must store: the admit entry, and any later seat entry of another slot.
	target uint64
	stored uint64
	heirs  []heir
	// leaving is set while only the second site keeps the incumbent, or its retirement may be in the log. No new base then rests on it.
	leaving bool
}

// An heir is a claimant that has the learner's seal. It is a copy if the learner has outlived its start, and otherwise a restart.
type heir struct {
	claimant roster.BootKey
	learner  roster.Incarnation
	nonce    uint64
	outlived bool
}

// learnerAnswers challenges a learner, until it has answered since a claimant began. Its other messages may be late ones.
func (l *leader) learnerAnswers(claimant roster.Process, occupant roster.Occupant) bool {
	h, learner := &l.handoffs[claimant.Slot], l.Roster.Incarnation(occupant)
	i := slices.IndexFunc(h.heirs, func(other heir) bool { return other.claimant == claimant.Boot && other.learner == learner })
	if i < 0 {
		h.heirs = directory.AppendBounded(h.heirs, heir{claimant: claimant.Boot, learner: learner, nonce: l.rng.Uint64()})
		i = len(h.heirs) - 1
	}
	if !h.heirs[i].outlived {
		l.sendTo(learner, &message.Challenge{Nonce: h.heirs[i].nonce})
	}
	return h.heirs[i].outlived
}

// driveLearner retires the incumbent once that leaves the group no weaker, or abandons the learner.
func (l *leader) driveLearner(seat *roster.Seat, h *handoff) {
	learner := l.Roster.Incarnation(seat.Learner)
	if h.generation != learner.Generation {
		l.waits.Admitted(seat.Learner.Process, h.generation == seat.Voter.Generation)
		*h = handoff{generation: learner.Generation, target: l.Applied.Index}
		l.tell(seat.Learner.Process, &message.Ruling{Claimant: seat.Learner.Boot, Admitted: learner})
	}
	if last := l.Roster.LastChange(); last.Step == roster.Promote {
		h.target = max(h.target, last.Index) // or the learner's gate would not know that slot's new voter
	}
	// The other slots must be able to commit the seat entry that follows.
	inThisSlot := func(i roster.Incarnation) bool { return i.Slot == learner.Slot }
	healthy := l.healthyVoters(h.target)
	incumbentHealthy := slices.ContainsFunc(healthy, inThisSlot)
	dispensable := l.Roster.Shape().Commits(len(slices.DeleteFunc(healthy, inThisSlot)))
	timer := l.timeLearner(seat, h, incumbentHealthy && !dispensable)
	keepsPace := timer.KeepsPace(l.match(learner), l.Applied.Index, l.transfers.isDueTo(learner)) || l.keepsUp(learner)
	isBehindIncumbent := incumbentHealthy && l.match(learner) < l.match(l.Roster.Incarnation(seat.Voter))
	isReady := dispensable && l.match(learner) >= h.target && (keepsPace || !isBehindIncumbent)
	h.leaving = isReady || h.leaving && l.changing

	retire := func() {
		if !l.Roster.Vacant() {
			l.propose(roster.Retire, seat.Voter, seat.Basis)
		}
	}
	// A learner is silent while it reads its log, so silence and a taken address do not show that it is gone.
	switch c := l.contact(learner); {
	case c.resigned || c.displaced && c.disconnected || timer.RanOut():
		l.propose(roster.Abandon, seat.Learner, seat.Basis)
	case !isReady:
	case incumbentHealthy && l.storedFar() < l.far.stored: // or only its retired disk would fit the records
	case inThisSlot(l.me):
		timer.Succeed(func() { l.succession.StepAside("it is to be retired") }, retire)
	default:
		retire()
	}
}

// timeLearner tells a learner's timer what has happened. While the group cannot do without the
// incumbent, no progress counts, so the learner runs out of time unless an operator has named it.
func (l *leader) timeLearner(seat *roster.Seat, h *handoff, needsIncumbent bool) *timers.Learner {
	learner := l.Roster.Incarnation(seat.Learner)
	timer, stored := &l.waits.Learners[learner.Slot], l.match(learner)
	l.beat.Worked()
	if seat.Basis != roster.Replacement && timer.Outlives(l.heardAt(l.Roster.Incarnation(seat.Voter))) {
		l.waits.Contested[learner.Slot] = true
	}
	if needsIncumbent && seat.Replacement != seat.Learner.Boot {
		l.waits.HeardRival(learner.Slot)
	} else if stored > h.stored || stored >= l.Applied.Index {
		h.stored = stored
		timer.Progressed()
	}
	timer.Review(l.heardAt(learner))
	return timer
}

// widenFor makes a sixth slot for a claimant that could take it (see roster/widen.go). Only the operator can have issued
// that slot's certificate. A quorum is four of five until the claimant is seated, so all five must keep up.
func (l *leader) widenFor(claimant roster.Occupant) {
	if len(l.Healthy(false)) == l.Roster.Slots() {
		l.propose(roster.Widen, claimant, "")
	} else {
		l.tell(claimant.Process, &message.Ruling{Claimant: claimant.Boot, Refusal: evidence.NotWidened, At: l.History().Position()})
	}
}

// proposeNamed gives operators' orders the next turn. Other changes may follow each other so closely that no claim arrives between two.
func (l *leader) proposeNamed() {
	for slot, named := range l.named {
		if named == nil {
			continue
		}
		if !l.changing || named.Boot == l.Roster.Seats[slot].Replacement {
			l.named[slot] = nil
		}
		if named.Boot != l.Roster.Seats[slot].Replacement {
			l.propose(roster.Replace, roster.Occupant{Process: *named}, "")
		}
	}
}

// propose offers a change, conditional on the seat as it is now. Raft takes one at a time, and would log
// an empty entry for any other. So callers go on calling until their change shows in the roster.
func (l *leader) propose(step roster.Step, subject roster.Occupant, basis roster.Basis) {
	l.proposeChange(roster.Change{Step: step, Version: l.Roster.Seats[subject.Slot].Version, Subject: subject, Basis: basis})
}

func (l *leader) proposeChange(change roster.Change) {
	if l.changing {
		return
	}
	change.Proposer = l.me.RaftID()
	l.beat.Worked()
	l.dispatcher.Hurry(l.clock.Now)
	err := l.raft.ProposeConfChange(replica.ConfChange(&l.Roster, change))
	l.changing = err == nil // it is dropped while leadership is passing
}
