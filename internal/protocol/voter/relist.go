package voter

import (
	"slices"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
	"example.com/muster/internal/tuning/timers"
)

// A leader brings its group's list of records into line with the configuration while it serves. That also
// replaces a record whose witness is silent or has lost it, and one that a founder took before it died.
//
//	DROP   the old record's receipts count for nothing from this entry on
//	       once the record that stays has it as its base, founders need only that one, and the old one may be deleted
//	JOIN   names a new record, which has been created with a list of both
//	USE    once the record that stays has JOIN as its base, founders need both, so the new one's receipts may count
//
// A founder needs a set of records that each list exactly that set. At every step there is one, and it has every record in use.

// A creation is a leader's attempt to make a new record. If it is lost, a later attempt deletes what it made.
type creation struct {
	witness.Ref
	// from is below the number of each of its queries.
	from    uint64
	created bool
	retry   timers.Timer
	// These are described at lookForRival.
	sawRival bool
	meeting  timers.Timer
}

// reviewList takes the next step, if there is one.
func (l *leader) reviewList() {
	if l.cfg.Witnesses == nil || l.resigning {
		return
	}
	switch cursors := l.notes.cursors; len(cursors) {
	case 1:
		l.nextWitness = nil
		l.joinBeside(cursors[0])
	case 2:
		l.creation = nil
		l.reviewRecord(cursors[0], cursors[1])
		l.reviewRecord(cursors[1], cursors[0])
	}
}

// isUpToDate reports whether a record gives receipts, and has the list that this leader has applied.
func (l *leader) isUpToDate(c *cursor) bool {
	return c.answers() && c.acknowledged.number > l.notes.listedFrom
}

func (l *leader) reviewRecord(c, other *cursor) {
	switch {
	case !l.isUpToDate(other):
	case c.refusal != "":
		l.proposeForRecord(roster.DropRecord, c.Ref, "it refuses notes: "+c.refusal)
	case c.timer.SeemsLost():
		l.proposeForRecord(roster.DropRecord, c.Ref, "its witness is silent")
	case c.acknowledged.number < l.notes.heldFrom && l.notes.awaitedFrom == l.notes.heldFrom && c.timer.HoldsUpAMove(len(l.Sessions.Incoming()) > 0):
		l.proposeForRecord(roster.DropRecord, c.Ref, "its witness is silent, and a move waits for it")
	case !slices.Contains(l.cfg.Witnesses(), c.Witness):
		if l.nextWitnessAnswers(other) {
			l.proposeForRecord(roster.DropRecord, c.Ref, "its witness is no longer this group's")
		}
	case c.ID == l.Roster.Joining:
		l.proposeForRecord(roster.UseRecord, c.Ref, "the other record lists it")
	}
}

// A nextWitness is the one that is to take the place of a sound record's.
type nextWitness struct {
	witness int
	answers bool
	retry   timers.Timer
}

// nextWitnessAnswers reports whether a record could be made beside the one that stays, if one is to be. It asks until then.
func (l *leader) nextWitnessAnswers(stays *cursor) bool {
	w, wanted := l.witnessBeside(stays)
	if !wanted {
		return true
	}
	if l.nextWitness == nil || l.nextWitness.witness != w {
		l.nextWitness = &nextWitness{witness: w}
	}
	if s := l.nextWitness; !s.answers && s.retry.Over() {
		s.retry = l.clock.NextWitnessReview()
		l.askWitness(w, witness.Request{Op: witness.Read})
	}
	return l.nextWitness.answers
}

// witnessBeside returns where the group should have a second record, if anywhere.
func (l *leader) witnessBeside(stays *cursor) (w int, wanted bool) {
	for _, w := range l.cfg.Witnesses() {
		if w != stays.Witness {
			return w, true
		}
	}
	return 0, false
}

// joinBeside makes a second record, if the group should have one at another witness.
func (l *leader) joinBeside(stays *cursor) {
	w, wanted := l.witnessBeside(stays)
	if !wanted || !l.isUpToDate(stays) {
		l.creation = nil
		return
	}
	if l.creation == nil && l.changing {
		return // that may be a JOIN, whose record a new attempt would delete
	}
	if l.creation == nil {
		l.creation = l.newCreation(w)
	}
	switch c := l.creation; {
	case c.Witness != w:
		l.creation = nil
	case c.created:
		l.proposeForRecord(roster.JoinRecord, c.Ref, "the group had no record at that witness")
	default:
		l.driveCreation(c)
	}
}

func (l *leader) newCreation(w int) *creation {
	c := &creation{Ref: witness.Ref{Witness: w}, from: l.nextNumber()}
	l.fillRandom(c.ID[:])
	return c
}

func (l *leader) driveCreation(c *creation) {
	if !c.created && c.retry.Over() {
		c.retry = l.clock.NextWitnessReview()
		l.askWitness(c.Witness, witness.Request{Op: witness.Read})
	}
}

func (l *leader) continueJoining(w int, reply *witness.Reply) {
	if reply.Op == witness.Read && !evidence.HearsFirstZone(reply, 1) {
		return // that witness may have been given up, and a new record would keep it from giving way
	}
	if s := l.nextWitness; s != nil && s.witness == w && reply.Status == witness.OK {
		s.answers = true
	}
	c := l.creation
	if !c.awaits(w, reply) {
		return
	}
	wait := l.lookForRival(c, reply)
	if !wait {
		l.create(c, reply, l.Roster.Records.With(c.Ref), nil)
	}
}

func (c *creation) awaits(w int, reply *witness.Reply) bool {
	return c != nil && !c.created && w == c.Witness && reply.Number >= c.from && reply.Status == witness.OK
}

// create takes the next step towards a record with a list.
func (l *leader) create(c *creation, reply *witness.Reply, list witness.List, proof []byte) {
	w := c.Witness
	// A record with a later base is a later leader's, and the witness would refuse to delete it. A closed one may have another pass.
	unlisted := slices.IndexFunc(reply.Records, func(r witness.Record) bool { return !r.Closed() && r.Base.Compare(l.Position()) <= 0 })
	switch {
	case reply.Op == witness.Create, slices.ContainsFunc(reply.Records, func(r witness.Record) bool { return r.ID == c.ID }):
		c.created = true
	case reply.Op == witness.Delete:
		c.retry = timers.Timer{}
	case unlisted >= 0:
		l.askWitness(w, witness.Request{Op: witness.Delete, ID: reply.Records[unlisted].ID, Base: l.Position()})
	default:
		l.askWitness(w, witness.Request{
			Op: witness.Create, ID: c.ID, Ticket: reply.Ticket, Proof: proof,
			Base: l.Position(), List: list, Holdings: l.holdingsOf(l.Replica), Ceilings: l.Ceilings(),
		})
	}
}

func (l *leader) proposeForRecord(step roster.Step, record witness.Ref, why string) {
	wasChanging := l.changing
	l.proposeChange(roster.Change{Step: step, Record: record})
	if l.changing && !wasChanging {
		l.log.Info("changing the list of records", "step", string(step), "witness", record.Witness, "record", record.ID.String(), "because", why)
	}
}
