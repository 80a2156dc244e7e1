package voter

import (
	"errors"
	"slices"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/witness"
)

// A data group that comes from a release without witnesses has no records. It serves without receipts, and promises
// in no unsigned roll call. On an operator's order its leader enrols it, while it serves:
//
//  1. It waits for the feature level to rise, which shuts out the builds that would answer without a receipt.
//  2. It creates the records with empty lists. They are in no set, so no founder takes them
//     and goes on from a log that lacks the writes which are still being answered without them.
//  3. It commits an entry that names them, and has the key for their tails. From that entry on, answers need receipts.
//  4. Its first note fills each list.

// An enrolment is a leader's attempt at that. If it is lost, a later attempt deletes what it made.
type enrolment struct {
	proof     []byte // the order
	creations []*creation
	// refused means that a witness has given this group a receipt before. This era must not pass for its latest.
	refused bool
}

// enrol may be repeated. It then says whether the attempt has failed.
func (v *Voter) enrol(o *orders.Order) error {
	switch l := v.leader(); {
	case l == nil || !l.ready || o.Claimant != v.self.Boot:
		return errors.New("the order is not for this group's present leader; run the command again")
	case l.notes.needed():
	case len(v.configuredWitnesses()) == 0:
		return errors.New("this voter's fleet.toml names no witnesses yet")
	case l.enrolment == nil:
		l.enrolment = &enrolment{proof: binfmt.JSON(o)}
		for _, w := range v.configuredWitnesses() {
			l.enrolment.creations = append(l.enrolment.creations, l.newCreation(w))
		}
	case l.enrolment.refused:
		return evidence.ErrEnrolled
	}
	return nil
}

func (l *leader) enrolmentAwaitsLevel() bool {
	return l.enrolment != nil && l.Sessions.Level() < session.WitnessLevel
}

// driveEnrolment takes the next step, if there is one.
func (l *leader) driveEnrolment() {
	if l.notes.needed() {
		l.enrolment = nil
	}
	if l.enrolment == nil || l.enrolment.refused || l.enrolmentAwaitsLevel() {
		return
	}
	change := roster.Change{Step: roster.Enrol}
	for _, c := range l.enrolment.creations {
		l.driveCreation(c)
		if c.created {
			change.Records = change.Records.With(c.Ref)
		}
	}
	if len(change.Records) == len(l.enrolment.creations) {
		l.fillRandom(change.TailKey[:])
		l.proposeChange(change)
	}
}

// continueCreations takes the reply to a Read, a Delete or a Create.
func (l *leader) continueCreations(w int, reply *witness.Reply) {
	e := l.enrolment
	if e == nil {
		l.continueJoining(w, reply)
		return
	}
	for _, c := range e.creations {
		switch {
		case e.refused || !c.awaits(w, reply):
		case slices.ContainsFunc(reply.Records, func(r witness.Record) bool { return r.Noted }):
			e.refused = true
			l.log.Error("not enrolling", "witness", w, "because", evidence.ErrEnrolled)
		default:
			l.create(c, reply, nil, e.proof)
		}
	}
}
