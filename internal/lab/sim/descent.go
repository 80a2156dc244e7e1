package sim

import (
	"maps"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/storage"
	"example.com/muster/internal/store/witness"
)

// An ancestry is a founding, with the one that began the era before it.
type ancestry struct {
	roster.Founding
	parent roster.FoundingID
}

// checkInheritance records a founding, and requires that it has all that has been shown.
func (r *referee) checkInheritance(p *Process, founded *roster.Roster) {
	f := founded.Founding()
	r.descent[f.ID] = ancestry{f, founded.Previous().ID}
	r.foundedAt[f.Era] = r.nextMoment()
	if log := p.look().Log; log != nil {
		for index := log.Last.Index + 1; index < f.Index; index++ {
			r.adopted[index] = true
		}
	}
	if planned, lossy := r.lossy[f.Era]; lossy {
		r.writeOff(p, f, planned)
	}
	for era, at := range r.shown {
		r.require(era > f.Era || r.inherits(f.ID, at), "lost-answer", "%v founds era %d without %v, which has been shown", p, f.Era, at)
	}
}

// writeOff excuses what a lossy plan has listed: the entries that have been shown beyond the log which it chose. The rest,
// and all that is shown from now on, is judged as before.
func (r *referee) writeOff(p *Process, f roster.Founding, planned storage.EntryID) {
	from := storage.EntryID{Term: f.LastTerm, Index: f.Index - 1}
	r.require(from.Compare(planned) >= 0, "lost-answer", "%v founds era %d on %v, and its plan kept all up to %v", p, f.Era, from, planned)
	for _, era := range slices.Sorted(maps.Keys(r.shown)) {
		if era < f.Era && !r.inherits(f.ID, r.shown[era]) {
			delete(r.shown, era)
		}
	}
	r.world.expectLoss()
	r.writtenOff = max(r.writtenOff, f.Era)
}

// expectLoss judges what the clients have seen so far, before this group loses entries. A key that has moved to
// it or from it is judged no further, since a lost entry may have brought or taken away another group's writes.
func (w *World) expectLoss() {
	served := w.groups()[0]
	served.checkHistory()
	served.clients.afterLoss = true
	if f := w.fleet; f != nil {
		for _, m := range f.ordered {
			if m.Source == w.group || m.Target == w.group {
				f.unjudged = append(f.unjudged, m.HashSlots...)
			}
		}
	}
}

// judges reports whether the calls on a key must still explain each other, apart from those that a plan has given up.
func (w *World) judges(key []byte) bool {
	f, hashSlot := w.fleet, keyspace.HashSlot(key)
	return !w.clients.excused && (f == nil || !anyHas(f.unjudged, hashSlot))
}

// gaveUp reports whether a plan has left an entry out of an era's log.
func (r *referee) gaveUp(era witness.Founding, at witness.Position) bool {
	return at.Founding.Era < min(r.writtenOff, era.Era) && !r.inherits(era.ID, at)
}

// keptCalls leaves out the calls whose answers reflect an entry that has been given up.
// A write that an earlier attempt may have applied stays, as one with no answer, even if the answer was a failure.
func (r *referee) keptCalls(calls []*Call) (kept []*Call) {
	for _, c := range calls {
		holdsIt := func(e committed) bool {
			return holdsID(e.data, c.Op.ID) || holdsID(e.inherited.GetData(), c.Op.ID)
		}
		inFoundersLog := func() bool { // which may have entries that a later leader had overwritten
			entries := slices.Collect(maps.Values(r.inheritances[r.roster.Era]))
			return slices.ContainsFunc(entries, func(e *pb.Entry) bool { return holdsID(e.GetData(), c.Op.ID) })
		}
		if !c.Answered || c.group != r.world || !r.gaveUp(r.roster.Founding().Name(), c.at) {
			kept = append(kept, c)
		} else if c.Op.Kind.Writes() && (slices.ContainsFunc(r.history, holdsIt) || inFoundersLog() || r.mayHaveAdopted(c.Op.ID)) {
			kept = append(kept, &Call{Op: c.Op, began: c.began, toldFence: c.Fence, toldVersion: c.Version})
		} else if c.Op.Kind == session.Get && c.Status == session.OK {
			kept = append(kept, glimpsesOf(c, calls)...)
		}
	}
	return kept
}

// glimpsesOf returns what a read that has been given up may show of the writes that were never answered. The fence
// is apart from the version, since the write that gave the session its owner may have survived the one that gave it its value.
func glimpsesOf(read *Call, calls []*Call) (glimpses []*Call) {
	for _, c := range calls {
		if c.Answered && c.Status == session.OK && c.Version == read.Version && c.Fence == read.Fence && c != read &&
			(c.Op.Kind.Writes() || c.began < read.began) {
			return nil // that call has told the same
		}
	}
	return []*Call{
		{Op: read.Op, began: read.began, Owner: read.Owner, toldFence: read.Fence},
		{Op: read.Op, began: read.began, Owner: read.Owner, Value: read.Value, toldFence: read.Fence, toldVersion: read.Version},
	}
}

// mayHaveAdopted reports whether a write was once sent at an index that a founder has filled from the records' tails, which are encrypted.
func (r *referee) mayHaveAdopted(id []byte) bool {
	for at, data := range r.appended {
		if r.adopted[at.Index] && holdsID(data, id) {
			return true
		}
	}
	return false
}

// inherits reports whether the log on which an era was founded has an entry.
func (r *referee) inherits(id roster.FoundingID, at witness.Position) bool {
	for f := r.descent[id]; f.Era != 0; f = r.descent[f.parent] {
		if f.parent == at.Founding.ID {
			return f.Index > at.Index && f.LastTerm >= at.Term
		}
	}
	return false
}
