package roster

import (
	"cmp"
	"encoding/hex"
	"slices"

	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/witness"
)

// A FoundingID is random. It tells apart two foundings that are otherwise equal,
// as they are when one backup has been restored twice. It is zero in a founding
// that a build without IDs has made or stored.
type FoundingID [8]byte

func (id FoundingID) MarshalText() ([]byte, error)     { return hex.AppendEncode(nil, id[:]), nil }
func (id *FoundingID) UnmarshalText(text []byte) error { return binfmt.Unhex(id[:], text) }

// A Founding is the entry with which a roll call begins an era.
type Founding struct {
	// Era is the roll call's term, and the term of the entry.
	Era   uint64 `json:"era"`
	Index uint64 `json:"index"`
	// LastTerm is the term of the entry before it.
	LastTerm uint64 `json:"last_term"`
	// ByOperator marks a form or a recover, which writes off all earlier eras.
	ByOperator bool `json:"by_operator,omitzero"`

	ID FoundingID `json:"id,omitzero"`
}

// Is reports whether two foundings are one.
func (f Founding) Is(other Founding) bool { return f.Era == other.Era && !f.isRival(other) }

// isRival reports whether another roll call has begun an era with the same number, on copies of the same disks.
func (f Founding) isRival(other Founding) bool {
	return f.Era == other.Era && f.ID != other.ID && f.ID != FoundingID{} && other.ID != FoundingID{}
}

const (
	// MaxFoundings bounds Roster.Foundings, and Roster.Earlier.
	MaxFoundings = 32
	// maxFormer allows for a few roll calls in quick succession.
	maxFormer = 3 * DataSlots
)

// Found begins an era with a new incarnation in each slot. It gives them their generations.
func (r *Roster) Found(f Founding, voters BySlot[Occupant]) {
	before := *r
	r.Era = f.Era
	if before.Shape() == Six && voters.Shape() == Five { // the log was widened after the survey
		voters[SixthSlot].Process = Absent(SixthSlot)
	}
	r.Widening = r.Widening || before.Shape() < voters.Shape() && before.Seats[0].Voter.Exists()
	dropped := max(0, len(r.Foundings)+1-MaxFoundings)
	if f.ByOperator {
		dropped, r.OperatorEra = len(r.Foundings), 0
	} else if dropped > 0 && r.Foundings[0].ByOperator {
		r.OperatorEra = r.Foundings[0].Era
	}
	for _, old := range r.Foundings[:dropped] {
		r.Earlier = appendBounded(r.Earlier, old, MaxFoundings)
	}
	r.Foundings = slices.Concat(r.Foundings[dropped:], []Founding{f})
	for _, p := range r.Processes() {
		samePlace := func(q Process) bool { return q.Addr == p.Addr && q.Bound == p.Bound }
		if !samePlace(voters[p.Slot].Process) {
			r.Former = appendBounded(slices.DeleteFunc(slices.Clone(r.Former), samePlace), p, maxFormer)
		}
	}
	for slot, voter := range voters.All() {
		old := r.Seats[slot]
		var since Revision
		if voter.IsAbsent() {
			voter, since = old.absentVoter(slot), cmp.Or(old.AbsentSince, before.Revision(slot))
		}
		voter.Generation = old.Issued + 1
		r.Seats[slot] = Seat{Voter: voter, Issued: voter.Generation, Version: old.Version + 1, AbsentSince: since}
		r.record(Found, f.Index, voter, "")
	}
}

// Founding returns the entry that began this era, or the zero Founding for
// the roster of a learner that is still waiting for its snapshot.
func (r *Roster) Founding() Founding {
	if len(r.Foundings) == 0 {
		return Founding{}
	}
	return r.Foundings[len(r.Foundings)-1]
}

// WritesOff reports whether an operator has formed or recovered the group since an era,
// and so has accepted the loss of whatever only that era holds.
func (r *Roster) WritesOff(era uint64) bool { return era < r.LastOperatorEra() }

// GivenUp says that a witness's eras before one were left behind in a zone that may only be cut off, and that
// its groups' eras up to Owners were about to be ended. Those earlier eras can serve nobody, unless a later owner has come to them.
type GivenUp struct {
	Before uint64 `json:"before"`
	// Owners has an era for each group, by its number. Only clocks order the eras of different groups.
	Owners []uint64 `json:"owners"`
}

// Covers reports whether a witness's era may give way with no latch, if it has these records.
func (g GivenUp) Covers(era uint64, records *witness.Table) bool {
	return era < g.Before && !records.HasOwnerAfter(g.Owners)
}

// OldestVouchedEra returns the era before which all have been written off, or are too old to be remembered.
func (r *Roster) OldestVouchedEra() uint64 {
	if len(r.Earlier) == MaxFoundings {
		return max(r.LastOperatorEra(), r.Earlier[0].Era)
	}
	return r.LastOperatorEra()
}

// LastOperatorEra returns the era that the last form or recover began.
func (r *Roster) LastOperatorEra() uint64 {
	if len(r.Foundings) > 0 && r.Foundings[0].ByOperator {
		return max(r.OperatorEra, r.Foundings[0].Era)
	}
	return r.OperatorEra
}

// UnaccountedEra returns the last era that an operator began, if that may have lost writes without a note of it
// in the store, as a recover below feature level 4 does. Otherwise it returns zero.
func (r *Roster) UnaccountedEra() uint64 {
	if last := r.LastOperatorEra(); last > r.AccountedEra {
		return last
	}
	return 0
}

// MayHideLoss reports whether a recover may have brought back old sessions without closing the group to aliases,
// as one below feature level 4 does. A repair has dealt with those up to repairedEra.
func (r *Roster) MayHideLoss(repairedEra uint64) bool {
	// A form has no founding before it. Nor has a recover from empty disks, which brings nothing back.
	last := r.LastOperatorEra()
	wasRecovered := len(r.Earlier) == MaxFoundings || len(r.Earlier) > 0 && r.Earlier[0].Era < last
	return wasRecovered && max(r.AccountedEra, repairedEra) < max(last, 1)
}

// Lacks reports whether this roster's log is missing an entry (term, index) that an earlier era has
// committed. That era began with the founding older. The entry is missing if the next founding continued
// a log which did not reach it. The group has then forked, since more than two slots were unsound.
// It has also forked if that era has a rival among this roster's, or if this log never passed through it.
func (r *Roster) Lacks(older Founding, term, index uint64) bool {
	if slices.ContainsFunc(r.Foundings, older.isRival) {
		return true
	}
	if r.WritesOff(older.Era) || index <= older.Index {
		return false // a founding alone commits nothing, since it may never have taken effect
	}
	known := slices.Concat(r.Earlier, r.Foundings)
	for i, f := range known {
		if f.Era > older.Era {
			bypassed := i > 0 && !known[i-1].Is(older)
			return bypassed || index >= f.Index || term > f.LastTerm
		}
	}
	return false
}

// Follows reports whether r's era was founded on a log of other's era.
func (r *Roster) Follows(other *Roster) bool {
	return r.Previous() != Founding{} && r.Previous() == other.Founding()
}

// Previous returns the founding of the era on whose log r's was founded, or the zero Founding.
func (r *Roster) Previous() Founding {
	all := slices.Concat([]Founding{{}, {}}, r.Earlier, r.Foundings)
	return all[len(all)-2]
}
