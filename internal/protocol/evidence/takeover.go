package evidence

import (
	"errors"
	"maps"
	"slices"

	"example.com/muster/internal/store/witness"
)

// A Takeover is how a founder comes to own the group's records, which fences every earlier era.
// It reads them all, and then takes each one if that is still as it was read. After any request it
// reads that witness again, and judges afresh.
//
// A set that is not whole rests on an absence, and a record that seems lost may only have yet to be made. So once the founder
// owns such a set, it reads every witness again. Two rivals each write and then read, so at least one sees the other's record.
type Takeover struct {
	// Log is where the founder's log ends, and Founding is the era that it is to begin.
	Log      witness.Position
	Founding witness.Founding
	// Admit returns an error unless the era may be founded on a log by taking a set.
	Admit func(*RecordSet, witness.Position) error
	// Configured are the witnesses that the group's settings name, and Dead those that an operator has said not to wait for.
	Configured, Dead []int
	// Automatic means that no operator has ordered the era. FirstZoneNeeds is then as in [Verdict].
	Automatic      bool
	FirstZoneNeeds int
	// Fresh are the records to create if Admit accepts a set that has none.
	Fresh witness.List
	// Holdings are what those begin with.
	Holdings *witness.Holdings
	// Ceilings are the order's. New records must cover them, since they may outlive a founding that no disk has stored.
	Ceilings witness.Ceilings

	// Set is the last that was admitted. It is nil until enough witnesses have answered.
	Set *RecordSet

	// reread means that every reading began after the last change that this founder made.
	reread bool
}

// A Step is a request for one witness.
type Step struct {
	Witness int
	witness.Request
	// Later means that the witness has just been asked the same.
	Later bool
}

// Next returns what to ask for now, or that the era owns all of List. After an error the era must not be founded.
// When it asks for a Read at once it forgets that witness's reading, and only the reply to a new request may take its place.
func (t *Takeover) Next(readings Readings) (steps []Step, owned bool, err error) {
	set := readings.setWithout(t.Fresh, t.Configured)
	if slices.ContainsFunc(set.Silent, func(w int) bool { return !slices.Contains(t.Dead, w) }) {
		return nil, false, nil
	}
	if t.Set != nil && !t.Set.List().Equal(set.List()) {
		return nil, false, errors.New("the group's list of records has changed")
	}
	if err := t.Admit(set, t.Log); err != nil {
		if t.mayHaveLaterSet(readings, set) {
			return nil, false, nil
		}
		return nil, false, err
	}
	t.Set = set
	if reads := t.awaitFirstZone(readings); len(reads) > 0 {
		return reads, false, nil
	}
	if len(t.List()) == 0 {
		return nil, false, errors.New("no witness is left to keep a record")
	}
	for _, r := range slices.Concat(set.Records, set.Strays) {
		if r.Owner != t.Founding {
			steps = append(steps, t.take(r))
		}
	}
	if len(set.Records) == 0 {
		for _, fresh := range t.Fresh {
			steps = append(steps, t.create(fresh, readings[fresh.Witness])...)
		}
	}
	if len(steps) > 0 {
		t.reread = false
	} else if !set.Whole() && !t.reread {
		t.reread, steps = true, t.readAgain(readings)
	}
	return steps, len(steps) == 0, nil
}

// awaitFirstZone reads again each witness that hears too little of the first zone. So no record is taken without that
// zone, and no era is founded until it has stored the Take.
func (t *Takeover) awaitFirstZone(readings Readings) (steps []Step) {
	for _, r := range t.Set.Records {
		if t.Automatic && !HearsFirstZone(readings[r.Witness], t.FirstZoneNeeds) {
			steps = append(steps, Step{Witness: r.Witness, Request: witness.Request{Op: witness.Read}, Later: true})
		}
	}
	return steps
}

func (t *Takeover) readAgain(readings Readings) (steps []Step) {
	for _, w := range slices.Sorted(maps.Keys(readings)) {
		if !slices.Contains(t.Dead, w) {
			readings[w], steps = nil, append(steps, Step{Witness: w, Request: witness.Request{Op: witness.Read}})
		}
	}
	return steps
}

// mayHaveLaterSet reports whether a witness that has yet to answer could have the records of the log's own era.
// A recover that took a witness for dead has left a whole set there, and that one may answer first.
func (t *Takeover) mayHaveLaterSet(readings Readings, set *RecordSet) bool {
	for w, reading := range readings {
		if reading == nil && !slices.Contains(t.Dead, w) {
			return t.Log.Founding.Era > set.Term
		}
	}
	return false
}

// List returns the new era's records.
func (t *Takeover) List() witness.List {
	if len(t.Set.Records) == 0 {
		return t.Fresh
	}
	return t.Set.List()
}

// Leftovers returns the records of an unfinished enrolment that the era has taken. It may delete them once it has had a receipt.
// Logs may name them, so if the founding is lost before that, only they show that they never gave one.
func (t *Takeover) Leftovers(readings Readings) (refs []witness.Ref) {
	for _, own := range t.List() {
		for _, r := range readings[own.Witness].Records {
			if len(r.List) == 0 && r.Owner == t.Founding && r.ID != own.ID {
				refs = append(refs, witness.Ref{Witness: own.Witness, ID: r.ID})
			}
		}
	}
	return refs
}

func (t *Takeover) take(r Record) Step {
	return Step{Witness: r.Witness, Request: witness.Request{Op: witness.Take, ID: r.ID, Version: r.Version, Owner: t.Founding, From: t.Log.Founding}}
}

// create returns the next step towards a new record, unless that is there. What another form has left
// is taken before it is deleted: that form may be about to finish, and a Take fails if it has had a receipt.
func (t *Takeover) create(fresh witness.Ref, reading *witness.Reply) []Step {
	entry := witness.Position{Founding: t.Founding, Term: t.Founding.Era, Index: t.Log.Index + 1}
	q := witness.Request{Op: witness.Create, ID: fresh.ID, Ticket: reading.Ticket, Base: entry, List: t.Fresh}
	q.Holdings, q.Ceilings = t.Holdings, t.Set.Ceilings.Max(t.Ceilings)
	for i := range reading.Records {
		switch r := (Record{fresh.Witness, &reading.Records[i]}); {
		case r.Closed() && i == 0 && len(reading.Records) >= witness.MaxRecords: // the group has been retired that often
			q = witness.Request{Op: witness.Delete, ID: r.ID, Base: entry}
		case r.Closed():
		case r.Owner != t.Founding:
			return []Step{t.take(r)}
		case r.ID == fresh.ID:
			return nil
		case len(r.List) == 0: // see Leftovers
		default:
			q = witness.Request{Op: witness.Delete, ID: r.ID, Base: entry}
		}
	}
	return []Step{{Witness: fresh.Witness, Request: q}}
}
