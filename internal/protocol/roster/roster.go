// Package roster records who holds each of a group's slots, and judges
// whether an incarnation still counts.
//
// A Roster is replicated state. It changes in two ways only: by a committed
// [Change], which moves one slot a step through a handoff, and by a
// [Founding], which begins an era. It is a plain value: copies are independent.
package roster

import (
	"fmt"

	"example.com/muster/internal/store/witness"
)

// An Occupant is a slot's voter or learner: a process that has been given a generation.
type Occupant struct {
	Process
	Generation uint64   `json:"generation"`
	Seal       SealHash `json:"seal"`
	// Level is its build's feature level (which kinds of entry it can apply), or 0 if that is not known.
	Level int `json:"level,omitzero"`
	// Unvouched marks a witness's process that does not yet speak for the first of two zones. See [Places.IsUnvouched].
	// An older build does not keep it.
	Unvouched bool `json:"unvouched,omitzero"`
	// ByHand marks a process whose own fleet.toml does not know its host, so no move has brought it. An older build does not keep it.
	ByHand bool `json:"by_hand,omitzero"`
	// StoreLimit is the size of store that it can hold, if its memory makes that less than max_store_mib. It needs feature level 8.
	StoreLimit int64 `json:"store_limit,omitzero"`
}

// Exists reports whether the place is taken. Generations start at 1.
func (o Occupant) Exists() bool { return o.Generation != 0 }

// A Seat is the state of one slot.
//
//	           admit                 retire                   seat
//	{Voter} ─────────▶ {Voter,    ─────────▶ {Voter retired, ─────────▶ {Voter = the learner}
//	        ◀─────────  Learner}              Learner}
//	          abandon
type Seat struct {
	Voter Occupant `json:"voter"`
	// Retired means that Voter no longer counts. It implies a Learner.
	Retired bool     `json:"retired,omitzero"`
	Learner Occupant `json:"learner,omitzero"`
	// Basis is why Learner was admitted.
	Basis Basis `json:"basis,omitzero"`
	// Replacement is the claimant that an operator has named for this slot.
	Replacement BootKey `json:"replacement,omitzero"`
	// Issued is the last generation given out, to a voter or a learner.
	Issued uint64 `json:"issued"`
	// Version counts changes. Each one is conditional on it.
	Version uint64 `json:"version"`
	// Reached is a committed entry that Voter has acknowledged, or 0. A disk with Voter's seal whose log
	// ends earlier has gone back in time. It is only evidence.
	Reached uint64 `json:"reached,omitzero"`
	// AbsentSince is, while Voter is absent, the last revision at which the slot had a process.
	AbsentSince Revision `json:"absent_since,omitzero"`
}

// A Revision says how far one slot's seat has come. Along any history it only grows.
type Revision struct {
	Era     uint64 `json:"era"`
	Version uint64 `json:"version"`
}

// After reports whether r is later than other.
func (r Revision) After(other Revision) bool {
	return r.Era > other.Era || r.Era == other.Era && r.Version > other.Version
}

// Revision returns that of a slot.
func (r *Roster) Revision(slot int) Revision { return Revision{r.Era, r.Seats[slot].Version} }

// A Basis is the ground on which a claimant is admitted.
type Basis string

const (
	Restart     Basis = "restart"     // it holds the current seal
	Rebuild     Basis = "rebuild"     // its storage is empty or damaged
	Replacement Basis = "replacement" // an operator named it
)

// A Roster is the seats of one era.
type Roster struct {
	Era   uint64       `json:"era"`
	Seats BySlot[Seat] `json:"seats"`
	// Widening means that the group had five slots, and nobody has been seated in the sixth since. See widen.go.
	Widening bool `json:"widening,omitzero"`
	// Foundings began this era and those that led to it, oldest first, back to
	// when an operator last formed or recovered the group.
	Foundings []Founding `json:"foundings,omitempty"`
	// Earlier are the foundings that came before those, oldest first. They serve
	// only to tell a client whether a recovery has kept its writes.
	Earlier []Founding `json:"earlier,omitempty"`
	// OperatorEra is that of the last founding by an operator, once Foundings no longer has room for it.
	OperatorEra uint64 `json:"operator_era,omitzero"`
	// AccountedEra is that of a recover which, like all before it, lost nothing, closed the group to aliases or has been repaired.
	// An older build does not keep it, which only makes a repair of aliases more careful.
	AccountedEra uint64 `json:"accounted_era,omitzero"`
	// GivenUp is set in a witness that has gone on without the zone of its majority. An older build does not keep it, and then latches.
	GivenUp GivenUp `json:"given_up,omitzero"`
	// BeganAccounted means that the first founding was a form, or closed the group to aliases, at feature level 4. Any other may
	// have been a recover from empty disks that did not. An older build does not keep this either.
	BeganAccounted bool `json:"began_accounted,omitzero"`
	// Rebuilt means that this is a witness whose first founding was a recover, and not a form.
	Rebuilt bool `json:"rebuilt,omitzero"`
	// Former are the last members of earlier eras, oldest first. A roll call
	// takes them for dead, and leaders go on greeting them in case they are not.
	Former []Process `json:"former,omitempty"`
	// Level is the highest feature level of any entry applied, or 0 while all have been of level 1.
	Level int `json:"level,omitzero"`
	// Records are those that witnesses keep of the group. While there are any, every answer needs a receipt from one.
	Records witness.List `json:"records,omitempty"`
	// Joining is the one of them whose receipts do not count yet, if any.
	Joining witness.ID `json:"joining,omitzero"`
	// EnrolledEra is the era that began without records and was given them, if there was one.
	EnrolledEra uint64 `json:"enrolled_era,omitzero"`
	// History is the latest changes, oldest first. The protocol reads only the last; the rest are for people.
	History []Event `json:"history,omitempty"`
}

// Shape returns the group's.
func (r *Roster) Shape() Shape { return r.Seats.Shape() }

// Slots returns the number of the group's slots.
func (r *Roster) Slots() int { return r.Shape().Slots() }

// Incarnation returns the incarnation that an occupant is in this era.
func (r *Roster) Incarnation(o Occupant) Incarnation {
	return Incarnation{Era: r.Era, Generation: o.Generation, Slot: o.Slot}
}

// VoterOf returns the incarnation of a slot's voter, retired or not.
func (r *Roster) VoterOf(slot int) Incarnation { return r.Incarnation(r.Seats[slot].Voter) }

// Occupant returns the voter or learner that i names, if it still counts.
func (r *Roster) Occupant(i Incarnation) (Occupant, bool) {
	switch r.Judge(i) {
	case Seated:
		return r.Seats[i.Slot].Voter, true
	case Learning:
		return r.Seats[i.Slot].Learner, true
	}
	return Occupant{}, false
}

// Members returns the Raft ids of the voters, with any [Ballast], and of the learners.
func (r *Roster) Members() (voters, learners []uint64) {
	for _, seat := range r.Seats.All() {
		if seat.Voter.Exists() && !seat.Retired {
			voters = append(voters, r.Incarnation(seat.Voter).RaftID())
		}
		if seat.Learner.Exists() {
			learners = append(learners, r.Incarnation(seat.Learner).RaftID())
		}
	}
	if r.Shape() == Six {
		voters = append(voters, Ballast)
	}
	return voters, learners
}

// Processes returns the voters, retired or not, and the learners. An absent voter is no process.
func (r *Roster) Processes() (all []Process) {
	for i := range r.Seats.All() {
		for _, o := range [...]Occupant{r.Seats[i].Voter, r.Seats[i].Learner} {
			if o.Exists() && !o.IsAbsent() {
				all = append(all, o.Process)
			}
		}
	}
	return all
}

// Includes reports whether a process is its slot's voter or learner.
func (r *Roster) Includes(p Process) bool {
	seat := &r.Seats[p.Slot]
	return seat.Voter.Boot == p.Boot || seat.Learner.Exists() && seat.Learner.Boot == p.Boot
}

// LastChange returns the latest line of the history. Every founded roster has one.
func (r *Roster) LastChange() Event { return r.History[len(r.History)-1] }

// Vacant reports whether some slot is between retire and seat.
func (r *Roster) Vacant() bool {
	for i := range r.Seats.All() {
		if r.Seats[i].Retired {
			return true
		}
	}
	return false
}

// Check verifies what makes a quorum one of distinct slots: every slot has one
// voter, and at most one of them is retired.
func (r *Roster) Check() error {
	vacant := 0
	for slot, seat := range r.Seats.All() {
		voter, learner := seat.Voter, seat.Learner
		latest := learner.Generation == seat.Issued && learner.Generation > voter.Generation
		switch {
		case !voter.Exists() || voter.Slot != slot || voter.Generation > seat.Issued:
			return fmt.Errorf("slot %d has no proper voter", slot)
		case learner.Exists() && (learner.Slot != slot || !latest):
			return fmt.Errorf("slot %d has a learner that is not its latest generation", slot)
		case seat.Retired && !learner.Exists():
			return fmt.Errorf("slot %d is vacant with nobody to seat", slot)
		case seat.Retired:
			vacant++
		}
	}
	if vacant > 1 {
		return fmt.Errorf("only %d slots have a voter", r.Slots()-vacant)
	}
	return checkRecords(r.Records)
}
