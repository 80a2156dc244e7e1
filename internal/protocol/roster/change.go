package roster

import (
	"cmp"
	"slices"

	"example.com/muster/internal/store/witness"
)

// A Step is one kind of change to a seat.
type Step string

const (
	Admit    Step = "admit"    // a claimant gets a generation and becomes the learner
	Retire   Step = "retire"   // the voter stops counting
	Promote  Step = "seat"     // the learner is seated: it becomes the voter
	Abandon  Step = "abandon"  // the learner is dropped, before retire
	Reseal   Step = "reseal"   // the voter has a new seal, which its copies lack
	Replace  Step = "replace"  // an operator names the claimant that is to have the slot
	Widen    Step = "widen"    // a witness of five slots gets a sixth; see widen.go
	Progress Step = "progress" // no seat changes hands, but each voter has come so far
	Found    Step = "found"    // in History only: a roll call seated the process

	// These change the list of records, and no seat. See records.go.
	Enrol      Step = "enrol"
	DropRecord Step = "drop-record"
	JoinRecord Step = "join-record"
	UseRecord  Step = "use-record"
)

// A Change is the content of a configuration entry.
type Change struct {
	Step Step `json:"step"`
	// Proposer is the Raft id of the leader that proposed it.
	Proposer uint64 `json:"proposer"`
	// Version is that of the seat that the proposer was looking at.
	Version uint64 `json:"version"`
	// Subject is whom the step is about; its slot names the seat.
	Subject Occupant `json:"subject"`
	Basis   Basis    `json:"basis,omitzero"`
	// Reached is, in a Progress, each seat's Reached. A leader proposes one change
	// at a time, so the voters are still those that it was looking at.
	Reached BySlot[uint64] `json:"reached,omitzero"`
	// StoreLimits are, in a Progress, those of the same voters that are news.
	StoreLimits BySlot[int64] `json:"store_limits,omitzero"`
	// Vouched, in a Progress, means that a group has had a receipt since the last of those voters was seated.
	Vouched bool `json:"vouched,omitzero"`
	// Record is what a step of the list is about.
	Record witness.Ref `json:"record,omitzero"`
	// Records are, in an Enrol, the group's first, and TailKey is the key for their tails.
	Records witness.List `json:"records,omitempty"`
	TailKey TailKey      `json:"tail_key,omitzero"`
}

// An Event is a line of a group's history.
type Event struct {
	Step       Step   `json:"step"`
	Index      uint64 `json:"index"`
	Era        uint64 `json:"era"`
	Slot       int    `json:"slot"`
	Generation uint64 `json:"generation"`
	Addr       string `json:"addr"`
	Basis      Basis  `json:"basis,omitzero"`
}

const maxHistory = 32

// Apply makes the change found at a log index, and reports whether it changed
// a seat. Leaders repeat a proposal until it shows, so many do not.
func (r *Roster) Apply(index uint64, c Change) bool {
	if r.Shape().Has(c.Subject.Slot) == (c.Step == Widen) || r.Judge(FromRaftID(r.Era, c.Proposer)).Refused() {
		return false
	}
	if c.Step == Widen && (c.Subject.Slot != SixthSlot || len(r.Records) > 0) {
		return false // a group with records is no witness
	}
	if c.Step == Progress {
		// An older build finds that this step has no effect. So it must leave the versions and Raft alone.
		for slot, reached := range c.Reached[:r.Slots()] {
			r.Seats[slot].Reached = max(r.Seats[slot].Reached, reached)
			r.Seats[slot].Voter.Unvouched = r.Seats[slot].Voter.Unvouched && !c.Vouched
			r.Seats[slot].Voter.StoreLimit = cmp.Or(c.StoreLimits[slot], r.Seats[slot].Voter.StoreLimit)
		}
		return false
	}
	if c.Step == Enrol {
		r.enrol(c.Records)
		return false
	}
	if c.Record != (witness.Ref{}) {
		r.changeRecords(c.Step, c.Record)
		return false
	}
	seat := &r.Seats[c.Subject.Slot]
	if c.Version != seat.Version {
		return false
	}
	handoff := seat.Learner.Exists()
	switch {
	case c.Step == Widen:
		r.widen(c.Subject)
	case c.Step == Admit && !handoff && c.Subject.Generation == seat.Issued+1:
		seat.Learner, seat.Basis, seat.Issued = c.Subject, c.Basis, c.Subject.Generation
	case c.Step == Retire && handoff && !r.Vacant():
		seat.Retired = true
	case c.Step == Promote && seat.Retired:
		*seat = Seat{Voter: seat.Learner, Issued: seat.Issued, Version: seat.Version}
		r.Widening = r.Widening && c.Subject.Slot != SixthSlot
	case c.Step == Abandon && handoff && !seat.Retired:
		seat.Learner, seat.Basis = Occupant{}, ""
	case c.Step == Reseal && !seat.Retired:
		seat.Voter.Seal, seat.Voter.Level = c.Subject.Seal, c.Subject.Level
	case c.Step == Replace:
		seat.Replacement = c.Subject.Boot
	default:
		return false
	}
	seat.Version++
	r.record(c.Step, index, c.Subject, c.Basis)
	if err := r.Check(); err != nil {
		panic("roster: " + string(c.Step) + ": " + err.Error())
	}
	return true
}

func (r *Roster) record(step Step, index uint64, who Occupant, basis Basis) {
	event := Event{
		Step: step, Index: index, Era: r.Era, Basis: basis,
		Slot: who.Slot, Generation: who.Generation, Addr: who.Addr,
	}
	r.History = appendBounded(r.History, event, maxHistory)
}

// appendBounded keeps the last limit items, in a new slice, since copies of
// a roster share the old one.
func appendBounded[T any](items []T, item T, limit int) []T {
	return slices.Concat(items[max(0, len(items)+1-limit):], []T{item})
}
