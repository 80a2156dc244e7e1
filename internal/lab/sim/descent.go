package sim

import (
	"example.com/muster/internal/protocol/roster"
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
	if r.lossy[f.Era] {
		r.world.Excuse()
	}
	for era, at := range r.shown {
		r.require(era > f.Era || r.inherits(f.ID, at), "lost-answer", "%v founds era %d without %v, which has been shown", p, f.Era, at)
	}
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
