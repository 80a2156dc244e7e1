package session

import (
	"errors"
	"iter"
	"math"
	"slices"

	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/keyspace"
)

// A Tenure says which writes to a hash slot its contents include: those in Before, and those
// in this group's own log from the entry at Since. The zero Tenure is that of a hash slot
// which has been here for as long as the log goes back. No op depends on it.
type Tenure struct {
	Before keyspace.Lineage
	Since  uint64
}

// tenures is part of a store's moves.
type tenures struct {
	// of is nil until it is needed. A hash slot that has left keeps its tenure, which shows that it was once here.
	of *[keyspace.HashSlots]*Tenure
	// setbacks counts the hash slots that have come back without what was written to them here.
	setbacks uint64
	// entry is the index of the entry being applied. It is not in snapshots.
	entry uint64
}

// SetEntry gives the index of the entry that is about to be applied.
func (s *Store) SetEntry(index uint64) { s.moves.tenures.entry = index }

// Tenure returns the tenure of a hash slot, and whether the group serves it.
func (s *Store) Tenure(hashSlot int) (t Tenure, served bool) {
	if found := s.moves.tenures.get(hashSlot); found != nil {
		t = *found
	}
	return t, s.moves.servesHashSlot(hashSlot)
}

// Arrivals returns the lineages with which the hash slots that a group claims came to it.
func (s *Store) Arrivals(group int) (all keyspace.Arrivals) {
	endingIn := map[keyspace.Span][]int{} // those of one source differ only there
	for _, r := range s.Claims(group) {
		for run := range s.moves.tenures.runs(r) {
			hashSlots := keyspace.Range{First: run.first, Last: run.last}
			if len(run.Before) == 0 {
				continue
			}
			last := run.Before[len(run.Before)-1]
			alike := endingIn[last]
			if i := slices.IndexFunc(alike, func(i int) bool { return slices.Equal(all[i].Before, run.Before) }); i >= 0 {
				all[alike[i]].HashSlots = append(all[alike[i]].HashSlots, hashSlots)
			} else {
				endingIn[last] = append(alike, len(all))
				all = append(all, keyspace.Arrival{HashSlots: []keyspace.Range{hashSlots}, Before: run.Before})
			}
		}
	}
	return all
}

// Setbacks rises when a hash slot comes back without the writes that it took here. That
// is the only way for a group to serve older state than before without a new era.
func (s *Store) Setbacks() uint64 { return s.moves.tenures.setbacks }

func (ts *tenures) get(hashSlot int) *Tenure {
	if ts.of == nil {
		return nil
	}
	return ts.of[hashSlot]
}

func (ts *tenures) set(hashSlot int, t *Tenure) {
	if ts.of == nil {
		ts.of = new([keyspace.HashSlots]*Tenure)
	}
	ts.of[hashSlot] = t
}

// leave notes that a move's hash slots have been here.
func (ts *tenures) leave(m *keyspace.Move) {
	original := new(Tenure)
	for _, r := range m.HashSlots {
		for hashSlot := r.First; hashSlot <= r.Last; hashSlot++ {
			if ts.get(hashSlot) == nil {
				ts.set(hashSlot, original)
			}
		}
	}
}

// arrive begins the tenure of hash slots that a group is unpacking. except may be nil.
func (ts *tenures) arrive(group int, run tenureRun, except func(hashSlot int) bool) {
	t, continues := &Tenure{Before: run.Before, Since: ts.entry}, run.Before.Reaches(group, math.MaxUint64)
	for hashSlot := run.first; hashSlot <= run.last; hashSlot++ {
		if except != nil && except(hashSlot) {
			continue
		}
		if ts.get(hashSlot) != nil && !continues {
			ts.setbacks++
		}
		ts.set(hashSlot, t)
	}
}

// restart begins a tenure with no lineage, for hash slots that a founding gives to the group empty.
func (ts *tenures) restart(ranges []keyspace.Range) {
	t := &Tenure{Since: ts.entry}
	for _, r := range ranges {
		for hashSlot := r.First; hashSlot <= r.Last; hashSlot++ {
			ts.set(hashSlot, t)
		}
	}
}

// A tenureRun is neighbouring hash slots with one tenure. In a snapshot or a parcel it is:
//
//	first hash slot, last hash slot, since, number of spans, and for each span:
//	group, era, founding, first index, last index, last term
//
// The group of a span that is Accounted has keyspace.HashSlots added to it, which older builds ignore.
type tenureRun struct {
	first, last int
	Tenure
}

// runs yields the tenures within a range. Equal neighbours are joined, so the
// result is the same whether or not the store was loaded from a snapshot.
func (ts *tenures) runs(r keyspace.Range) iter.Seq[tenureRun] {
	return func(yield func(tenureRun) bool) {
		for first := r.First; first <= r.Last && ts.of != nil; {
			t, last := ts.of[first], first
			for last < r.Last && t.equal(ts.of[last+1]) {
				last++
			}
			if t != nil && !yield(tenureRun{first, last, *t}) {
				return
			}
			first = last + 1
		}
	}
}

func (t *Tenure) equal(other *Tenure) bool {
	return t == other || t != nil && other != nil && t.Since == other.Since && slices.Equal(t.Before, other.Before)
}

func (run *tenureRun) appendTo(buf []byte) []byte {
	buf = binfmt.AppendNumbers(buf, itemTenure, uint64(run.first), uint64(run.last), run.Since, uint64(len(run.Before)))
	for _, s := range run.Before {
		group := uint64(s.Group)
		if s.Accounted {
			group += keyspace.HashSlots
		}
		buf = binfmt.AppendBytes(binfmt.AppendNumbers(buf, group, s.Era), s.Founding[:])
		buf = binfmt.AppendNumbers(buf, s.First, s.Last, s.LastTerm)
	}
	return buf
}

func (d *decoder) tenureRun() (run tenureRun) {
	first, last, since, spans := d.Number(), d.Number(), d.Number(), d.Number()
	if first > last || last >= keyspace.HashSlots || spans > keyspace.MaxSpans {
		d.Require(false)
		return run
	}
	run.first, run.last, run.Since = int(first), int(last), since
	for range spans {
		group := d.Number()
		s := keyspace.Span{Group: int(group % keyspace.HashSlots), Accounted: group&keyspace.HashSlots != 0, Era: d.Number()}
		copy(s.Founding[:], d.Bytes())
		s.First, s.Last, s.LastTerm = d.Number(), d.Number(), d.Number()
		run.Before = append(run.Before, s)
	}
	return run
}

func (l *Loader) tenure(run tenureRun) error {
	if l.store.moves.ownership == nil {
		return errors.New("a tenure must follow the moves")
	}
	for hashSlot := run.first; hashSlot <= run.last; hashSlot++ {
		l.store.moves.tenures.set(hashSlot, &run.Tenure)
	}
	return nil
}
