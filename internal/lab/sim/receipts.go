package sim

import (
	"bytes"
	"slices"

	"example.com/muster/internal/protocol/history"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/storage"
	"example.com/muster/internal/store/witness"
)

// The promises hold however many of a data group's slots are unsound. An era that has been
// fenced may go on electing and committing, so the one history is that of what has been shown, and not of what is committed:
//
//   - Behind every answer there is a receipt, from a record in use, for a note that was sent after the request arrived.
//   - No era answers a request that arrives after a later one has been founded.
//   - Every era has all that any earlier era shows, then or later, unless its plan said that it might not.
//   - Each era by itself is a sound Raft log.
type receipts struct {
	moments moment
	// entries has all that any era has applied, and applied has the same in order.
	entries map[entryOfEra]committed
	applied [][]byte
	// shown is the last entry of each era that an answer has reflected.
	shown     map[uint64]witness.Position
	foundedAt map[uint64]moment // by era
	descent   map[roster.FoundingID]ancestry
	// lossy has, by term, the orders whose plans allow a loss, and where the log ends that each plan keeps.
	lossy map[uint64]storage.EntryID
	// planned has the same for every recover, from when it is signed.
	planned map[uint64]storage.EntryID
	// writtenOff is the latest era that such an order has founded.
	writtenOff uint64
}

type entryOfEra struct{ era, index uint64 }

// A moment orders the arrival of requests and the sending of notes, even within one turn.
type moment uint64

// unasked is the moment of a refusal of a claim, for which any receipt that covers its entry will do.
const unasked moment = 0

func (r *receipts) nextMoment() moment {
	r.moments++
	return r.moments
}

// vouching is what the referee knows of one process's records.
type vouching struct {
	// used are those whose receipts count, by the last roster that it has applied.
	used witness.List
	// usedSince is the entry that gave it its first, if it has applied that in this turn.
	usedSince uint64
	// receipts has how far each record's replies have reached.
	receipts map[witness.Ref]*receipt
}

type receipt struct {
	sentAt  moment
	end     witness.Position
	counter uint64
}

func (v *vouching) follow(e voter.Event) {
	r := e.Roster
	if len(v.used) == 0 && len(r.Records) > 0 && e.Kind == voter.Applied {
		v.usedSince = e.Entry.GetIndex()
	}
	v.used = append(v.used[:0], r.Records...)
	v.used = slices.DeleteFunc(v.used, func(record witness.Ref) bool { return record.ID == r.Joining })
}

// replied goes by what the witness says that it has, and not by what the note said.
func (r *referee) replied(e Exchange) {
	if e.Op != witness.Note || e.Reply.Status != witness.OK {
		return
	}
	r.world.sawNote(e.ID)
	ref, end := witness.Ref{Witness: e.Witness, ID: e.ID}, e.Reply.Base
	end.Index = e.Reply.End
	had := e.From.receipts[ref]
	if had == nil {
		had = &receipt{}
		e.From.receipts[ref] = had
	}
	had.sentAt, had.counter = max(had.sentAt, e.sentAt), max(had.counter, e.Ceilings.Counter)
	if end.Compare(had.end) > 0 {
		had.end = end
	}
}

// answers judges an answer that reflects an entry, and has a version, to a request that arrived at a moment.
func (r *referee) answers(p *Process, asked moment, at witness.Position, version uint64) {
	if !r.world.witnessed() || p.dead {
		return
	}
	covered := slices.ContainsFunc(p.used, func(ref witness.Ref) bool {
		had := p.receipts[ref]
		return had != nil && had.sentAt > asked && had.end.Founding == at.Founding && had.end.Compare(at) >= 0 && had.counter >= version
	})
	if !covered && !r.world.precedesEnrolment(p, asked, at) { // no excuse covers this
		r.world.Fail("no-receipt", "%v gives an answer that reflects %v, and has no receipt for it", p, at)
	}
	r.world.tally["witness: answers with a receipt"]++
	for era, founded := range r.foundedAt {
		if era > at.Founding.Era && founded < asked {
			r.requireWithinLimits(false, "two-eras", "%v answers a request that arrived after era %d was founded", p, era)
		}
	}
	if at.Compare(r.shown[at.Founding.Era]) <= 0 || at.Founding.Era < r.writtenOff {
		return
	}
	r.shown[at.Founding.Era] = at
	for era, founded := range r.foundings {
		r.require(era <= at.Founding.Era || r.inherits(founded.Founding().ID, at), "lost-answer", "%v shows %v, which era %d lacks", p, at, era)
	}
}

func (r *referee) confirmed(o *orders.Order) {
	r.ordered[o.Ballot.Term] = true
	if ward := r.world.ward; ward != nil && ward.fleet == nil && o.Kind == orders.Recover && !o.Lossless {
		ward.note("operator", "witness: loses its records")
	}
	if r.world.witnessed() && (o.Restores() || o.Kind == orders.Recover && (!o.Records.Vouch() && !(r.world.unrivalled && o.Lossless) || r.world.tally[witnessRolledBack] > 0)) {
		r.lossy[o.Ballot.Term] = r.planned[o.Ballot.Term]
	}
}

// checkQuery requires that a note's base is an entry that a leader of its term has committed.
func (r *referee) checkQuery(p *Process, q *witness.Request) {
	if q.Op == witness.Note && r.entries[entryOfEra{q.Base.Founding.Era, q.Base.Index}].term != q.Base.Term {
		r.require(false, "false-note", "%v notes %v as its base, which is not committed", p, q.Base)
	} else if q.Op == witness.Note {
		r.checkFarBase(p, q.Base)
	}
}

// applyInEra holds the processes of one era to one log. It reports whether a later era is in effect.
func (r *referee) applyInEra(p *Process, e voter.Event) (fenced bool) {
	at, data := entryOfEra{e.Who.Era, e.Entry.GetIndex()}, e.Entry.GetData()
	fenced = e.Who.Era < r.roster.Era
	if c, known := r.entries[at]; known {
		r.require(c.term == e.Term && bytes.Equal(c.data, data), "fork", "%v applied entry %d of term %d, and another had that of term %d", p, at.index, e.Term, c.term)
		return fenced
	}
	r.entries[at], r.applied = committed{term: e.Term, data: data}, append(r.applied, data)
	if fenced {
		r.world.tally["witness: entries committed by a fenced era"]++
	}
	return fenced
}

// position returns the entry that the process's present answer reflects.
func (p *Process) position() witness.Position { return recorded(p.voter.Position()) }

func recorded(at history.Position) witness.Position {
	return witness.Position{Founding: witness.Founding{Era: at.Era, ID: at.Founding}, Term: at.Entry.Term, Index: at.Entry.Index}
}
