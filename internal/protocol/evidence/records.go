package evidence

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/witness"
)

// Readings has each witness's reply to a Read of the group's records, or nil for one that was asked and is silent.
// It is empty if the group has no witnesses.
type Readings map[int]*witness.Reply

// A Record is one that a witness has shown.
type Record struct {
	Witness int
	*witness.Record
}

// Ref says where the record is.
func (r Record) Ref() witness.Ref { return witness.Ref{Witness: r.Witness, ID: r.ID} }

// showsService is false only for what an unfinished form has left.
func (r Record) showsService() bool { return r.Noted || r.Base.Index > 1 }

// A RecordSet is the records that a founder must take. Disks and settings only say where to look for them.
type RecordSet struct {
	// Records each list exactly one another. If no records do, this is the latest survivor, if there
	// is one, and Lost is the rest of its list. Only an operator can make do with that.
	Records []Record
	Lost    witness.List
	// InDoubt means that the witness of the lost one has it still, in doubt. That only changes what an operator is told.
	InDoubt bool
	// Strays are the other records that may still give receipts. Beside a whole set those are the ones that a later era
	// has taken, since a recover may have founded that era on one. Beside a survivor, they are all the rest.
	Strays []Record
	// Silent are the witnesses whose answers could yet change the set.
	Silent []int

	// The rest covers every record that was read. Served means that the group has existed, and has not been closed.
	Served bool
	// Noted means that some record, open or closed, has given a receipt.
	Noted    bool
	Ceilings witness.Ceilings
	// RetiredAt and RetiredBy are the base and the bar of the latest closed record.
	RetiredAt witness.Position
	RetiredBy keyspace.Bar
	// Term is what a new era must be above.
	Term uint64
	// Quiet is the time since the last receipt, which may only decide when.
	Quiet time.Duration
}

// IsRetired reports whether a shrink has closed the group's records, and it has had none since.
func (s *RecordSet) IsRetired() bool { return len(s.Records) == 0 && s.RetiredAt != witness.Position{} }

// linkedQuiet returns the time since the last receipt to any process of a slot that is still connected.
func (rs Readings) linkedQuiet(slot int) time.Duration {
	quiet := witness.Never
	for _, r := range rs {
		if r != nil && slot < len(r.LinkedQuiet) {
			quiet = min(quiet, r.LinkedQuiet[slot])
		} else if r != nil {
			quiet = min(quiet, r.Quiet)
		}
	}
	return quiet
}

// Set finds the group's set of records. Even a whole set does not excuse the silence of a configured witness:
// an operator may have founded another era on the record that this set has dropped there.
func (rs Readings) Set(configured ...int) *RecordSet { return rs.setWithout(nil, configured) }

func (rs Readings) setWithout(ignored witness.List, configured []int) *RecordSet {
	s := &RecordSet{Quiet: witness.Never}
	var open []Record
	for _, w := range slices.Sorted(maps.Keys(rs)) {
		if rs[w] == nil {
			s.Silent = append(s.Silent, w)
			continue
		}
		s.Quiet = min(s.Quiet, rs[w].Quiet)
		for i := range rs[w].Records {
			r := Record{w, &rs[w].Records[i]}
			s.Ceilings, s.Noted = s.Ceilings.Max(r.Ceilings), s.Noted || r.Noted
			if r.Closed() && r.Base.Compare(s.RetiredAt) > 0 {
				s.RetiredAt, s.RetiredBy = r.Base, r.Holdings.Bar
			}
			if !ignored.Has(r.ID) {
				open, s.Term = append(open, r), max(s.Term, r.Owner.Era, r.Base.Term)
			}
		}
	}
	// A record whose witness was silent during a shrink is still open, and must not bring the group back.
	open = slices.DeleteFunc(open, func(r Record) bool { return r.Closed() || r.Base.Compare(s.RetiredAt) <= 0 })
	s.Served = slices.ContainsFunc(open, Record.showsService)
	slices.SortStableFunc(open, func(a, b Record) int { return b.Base.Compare(a.Base) })
	s.Records, s.Lost = chooseSet(open)
	s.InDoubt = len(s.Lost) > 0 && slices.ContainsFunc(open, func(r Record) bool { return r.Witness == s.Lost[0].Witness && r.IsInDoubt() })
	s.Strays = slices.DeleteFunc(open, func(r Record) bool {
		return len(s.Records) == 0 || s.List().Has(r.ID) || s.Whole() && r.Owner.Era <= s.Records[0].Base.Founding.Era
	})
	if s.Whole() && slices.ContainsFunc(s.Records, Record.showsService) {
		s.Silent = slices.DeleteFunc(s.Silent, func(w int) bool { return !slices.Contains(configured, w) })
	}
	return s
}

// chooseSet takes the open records, latest first. One that has been dropped, or has yet
// to be joined, lists a partner that does not list it. So it is in no set.
// One with no list is an enrolment's, and has had no note. It goes with a partner that lists it.
func chooseSet(open []Record) (set []Record, lost witness.List) {
	for _, r := range open {
		agreeing := slices.DeleteFunc(slices.Clone(open), func(other Record) bool {
			return !slices.Contains(r.List, other.Ref()) || len(other.List) > 0 && !other.List.Equal(r.List)
		})
		if len(agreeing) > 0 && len(agreeing) == len(r.List) {
			return agreeing, nil
		}
	}
	survivors := slices.DeleteFunc(slices.Clone(open), func(r Record) bool { return !r.showsService() || !r.List.Has(r.ID) })
	if len(survivors) == 0 {
		return nil, nil
	}
	// A record in doubt and its partner both survive. The later is chosen, and of equals the sound one.
	r := survivors[0]
	for _, other := range survivors[1:] {
		if order := cmp.Or(other.Base.Compare(r.Base), other.End().Compare(r.End())); order > 0 || order == 0 && r.IsInDoubt() && !other.IsInDoubt() {
			r = other
		}
	}
	return []Record{r}, r.List.Without(r.ID)
}

// Whole reports whether every receipt that counts has come from one of the set's records.
func (s *RecordSet) Whole() bool { return len(s.Records) > 0 && len(s.Lost) == 0 }

// Tails returns the records whose tails may continue a log. Beside a survivor, any that the founder takes may have writes which that lacks.
func (s *RecordSet) Tails() (records []*witness.Record) {
	for _, r := range s.Records {
		records = append(records, r.Record)
	}
	for i := 0; !s.Whole() && i < len(s.Strays); i++ {
		records = append(records, s.Strays[i].Record)
	}
	return records
}

// List names the set's records.
func (s *RecordSet) List() (list witness.List) {
	for _, r := range s.Records {
		list = list.With(r.Ref())
	}
	return list
}

// Fits reports whether there are records, and a log that ends here fits every one.
func (s *RecordSet) Fits(log witness.Position) bool {
	return s != nil && len(s.Records) > 0 && s.Beyond(log) == witness.Position{}
}

// Beyond returns the last entry of the records that a log does not fit, or zero if there are none.
func (s *RecordSet) Beyond(log witness.Position) (end witness.Position) {
	for _, r := range s.Records {
		if !r.Fits(log) && r.End().Compare(end) > 0 {
			end = r.End()
		}
	}
	return end
}

// Holdings returns those of the record with the latest base, or nil if there is none.
func (s *RecordSet) Holdings() *witness.Holdings {
	if len(s.Records) == 0 {
		return nil
	}
	return slices.MaxFunc(s.Records, func(a, b Record) int { return a.Base.Compare(b.Base) }).Holdings.Unannounced()
}
