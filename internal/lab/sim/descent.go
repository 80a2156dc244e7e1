package sim

import (
	"maps"
	"slices"

	"example.com/muster/internal/protocol/roster"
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
	if planned, lossy := r.lossy[f.Era]; lossy {
		r.writeOff(p, f, planned)
	}
	for era, at := range r.shown {
		r.require(era > f.Era || r.inherits(f.ID, at), "lost-answer", "%v founds era %d without %v, which has been shown", p, f.Era, at)
	}
}

// writeOff excuses what a lossy plan has listed: the entries that have been shown beyond the log which it chose. The rest,
// and all that is shown from now on, is judged as before. The clients' own record cannot tell the two apart, so it ends here.
func (r *referee) writeOff(p *Process, f roster.Founding, planned storage.EntryID) {
	from := storage.EntryID{Term: f.LastTerm, Index: f.Index - 1}
	r.require(from.Compare(planned) >= 0, "lost-answer", "%v founds era %d on %v, and its plan kept all up to %v", p, f.Era, from, planned)
	for _, era := range slices.Sorted(maps.Keys(r.shown)) {
		if era < f.Era && !r.inherits(f.ID, r.shown[era]) {
			delete(r.shown, era)
		}
	}
	r.writtenOff = max(r.writtenOff, f.Era)
	r.world.excuseClients()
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
