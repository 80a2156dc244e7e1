package voter

import (
	"slices"
	"time"

	"example.com/muster/internal/roster"
	"example.com/muster/internal/storage"
)

// A roll call restarts a group that has lost its majority of incarnations. It
// is a Raft election whose quorum is all five slots: a saved write is on three
// of them, so five together hold it even if two are old copies.
//
//	caller ── Promise ──▶ all five   stop for good; write the term and a new seal
//	caller ── Report ───▶ all five   look at the directory again; say where the log ends
//	caller ── Found ────▶ best log   apply all of it; add the entry that seats the five
//	best log ── Chunk ──▶ the rest   install it, and start a new Raft node

// A Pledge is what five processes promise, and what each writes down.
type Pledge struct {
	Term      uint64                       `json:"term"`
	Promisers [roster.Slots]roster.Process `json:"promisers"`
}

// rollCall is the caller's side. The others are in promise.go and founding.go.
type rollCall struct {
	pledge Pledge
	// surveyed is where each promiser's log ended when the evidence was weighed.
	surveyed [roster.Slots]storage.Position
	// order is nil unless this is an operator's form or recover.
	order *Order

	// The round in progress, which is the promises and then the reports.
	reporting bool
	nonce     uint64
	askedAt   time.Duration
	answers   [roster.Slots]*Answer
}

func (v *Voter) beginRollCall(pledge Pledge, surveyed [roster.Slots]storage.Position, order *Order) {
	v.log.Info("calling the roll", "term", pledge.Term, "by_operator", order != nil)
	v.counters.RollCalls++
	rc := &rollCall{pledge: pledge, surveyed: surveyed, order: order, nonce: v.dice.Uint64()}
	v.caller.rollCall = rc
	v.askAllFive(rc, &Promise{Nonce: rc.nonce, Pledge: pledge, Order: order})
}

func (v *Voter) askAllFive(rc *rollCall, question Body) {
	rc.answers, rc.askedAt = [roster.Slots]*Answer{}, v.now
	for _, p := range rc.pledge.Promisers {
		v.tell(p, question)
	}
}

func (v *Voter) driveRollCall(rc *rollCall) {
	if v.due(rc.askedAt + v.roundWait()) {
		v.log.Warn("roll call abandoned: not all five answered", "term", rc.pledge.Term)
		v.caller.countFailure(rc.pledge.Term)
		v.endCall()
	}
}

// roundWait allows for late surveys too: each round has the same logs read again.
func (v *Voter) roundWait() time.Duration {
	return doubled(v.timing.Promise, max(v.caller.failedCalls, v.caller.lateSurveys)-1) + v.slack() + v.groupSlack()
}

func (v *Voter) advanceRollCall(rc *rollCall, from roster.Process, a *Answer) {
	if from.Boot != rc.pledge.Promisers[from.Slot].Boot {
		return
	}
	rc.answers[from.Slot] = a
	if slices.Contains(rc.answers[:], nil) {
		return
	}
	if !rc.reporting {
		// A promise can outlive its maker. Hearing from the same five boot keys
		// again proves an instant at which all were alive and all were stopped.
		rc.reporting, rc.nonce = true, v.dice.Uint64()
		v.askAllFive(rc, &Report{Nonce: rc.nonce, Term: rc.pledge.Term})
		return
	}
	v.endCall()
	v.chooseFounder(rc)
}

// chooseFounder tells the holder of the best log to begin the era. A log may
// have grown since the survey, unless an operator confirmed it as it was.
func (v *Voter) chooseFounder(rc *rollCall) {
	found, winner := &Found{Term: rc.pledge.Term}, 0
	for slot, a := range rc.answers {
		if grew := a.Holding.Last.Compare(rc.surveyed[slot]); grew < 0 || grew > 0 && rc.order != nil {
			v.log.Warn("roll call abandoned: a log has changed since the evidence was weighed", "of_slot", slot)
			return
		}
		found.Voters[slot] = roster.Holder{Process: rc.pledge.Promisers[slot], Seal: a.Seal}
		if a.Holding.Last.Compare(found.Last) > 0 {
			found.Last, winner = a.Holding.Last, slot
		}
	}
	v.tell(rc.pledge.Promisers[winner], found)
}
