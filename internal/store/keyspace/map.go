package keyspace

import (
	"encoding/json"
	"fmt"
	"slices"
	"sort"
)

// A Map gives each hash slot an owner and an epoch, which counts the times that
// it has moved. A Map never changes once made, so it may be copied and shared
// between goroutines.
//
// Every hash slot has exactly one owner. A group's hash slots need not be
// contiguous, and a group may have none.
type Map struct {
	// firstGroups is the fleet's first group count, which decides the owners of epoch 0.
	firstGroups int
	groups      int
	// ranges cover all the hash slots in rising order, with no gap or overlap.
	// Neighbours differ in owner or epoch.
	ranges []Range
	// owners says the same by hash slot, since every command looks one up.
	owners *[HashSlots]uint16
}

// A Range is a run of hash slots with one owner and one epoch. Last is part of it.
type Range struct {
	First int    `json:"first"`
	Last  int    `json:"last"`
	Group int    `json:"group"`
	Epoch uint32 `json:"epoch,omitzero"`
}

// Len returns the number of hash slots in the range.
func (r Range) Len() int { return r.Last - r.First + 1 }

// CheckRanges verifies that ranges from outside are within bounds, in rising order, and disjoint.
func CheckRanges(ranges []Range) error {
	next := 0
	for _, r := range ranges {
		if r.First < next || r.Last < r.First || r.Last >= HashSlots || r.Group < 0 || r.Group >= HashSlots {
			return fmt.Errorf("hash slots %d-%d of group %d are out of bounds or out of order", r.First, r.Last, r.Group)
		}
		next = r.Last + 1
	}
	return nil
}

// Contains reports whether some ranges, in rising order, have a hash slot.
func Contains(ranges []Range, hashSlot int) bool {
	i := search(ranges, hashSlot)
	return i < len(ranges) && ranges[i].First <= hashSlot
}

// Select returns the parts of some ranges whose hash slots pass a test.
func Select(ranges []Range, test func(hashSlot int) bool) (parts []Range) {
	for _, r := range ranges {
		for hashSlot := r.First; hashSlot <= r.Last; hashSlot++ {
			if test(hashSlot) {
				parts = appendRange(parts, Range{hashSlot, hashSlot, r.Group, r.Epoch})
			}
		}
	}
	return parts
}

// Even returns the map of epoch 0, which splits the hash slots evenly over so
// many groups, in order. There must be from 1 to HashSlots groups.
func Even(groups int) Map {
	if groups < 1 || groups > HashSlots {
		panic(fmt.Sprintf("keyspace: the hash slots cannot be split over %d groups", groups))
	}
	m := Map{firstGroups: groups, groups: groups, owners: new([HashSlots]uint16)}
	for group := range groups {
		m.add(m.firstRange(group))
	}
	return m
}

// firstRange returns what one of the first groups owned at epoch 0.
func (m Map) firstRange(group int) Range {
	return Range{First: group * HashSlots / m.firstGroups, Last: (group+1)*HashSlots/m.firstGroups - 1, Group: group}
}

// add appends the next range to a map that is being made.
func (m *Map) add(r Range) {
	m.ranges, m.groups = appendRange(m.ranges, r), max(m.groups, r.Group+1)
	for hashSlot := r.First; hashSlot <= r.Last; hashSlot++ {
		m.owners[hashSlot] = uint16(r.Group)
	}
}

// appendRange appends r, or extends the last range if r continues it.
func appendRange(ranges []Range, r Range) []Range {
	if n := len(ranges) - 1; n >= 0 && ranges[n].Last+1 == r.First && ranges[n].Group == r.Group && ranges[n].Epoch == r.Epoch {
		ranges[n].Last = r.Last
		return ranges
	}
	return append(ranges, r)
}

// With returns the map in which each hash slot of news has its owner from there,
// if its epoch there is higher. The ranges must pass [CheckRanges]. If none of them
// is news, the result is the [Map.Same] as m.
func (m Map) With(news ...Range) Map { return m.Replace(m.Newer(news)) }

// Replace is With for ranges at any epoch.
func (m Map) Replace(newer []Range) Map {
	if len(newer) == 0 {
		return m
	}
	next, from := m, 0
	next.ranges, next.owners = make([]Range, 0, len(m.ranges)+2*len(newer)), new(*m.owners)
	keepUpTo := func(end int) {
		for _, old := range m.Within(Range{First: from, Last: end - 1}) {
			next.ranges = appendRange(next.ranges, old)
		}
	}
	for _, r := range newer {
		keepUpTo(r.First)
		next.add(r)
		from = r.Last + 1
	}
	keepUpTo(HashSlots)
	return next
}

// Newer returns the parts of some ranges that are at a higher epoch than in m.
func (m Map) Newer(ranges []Range) []Range {
	return m.where(ranges, func(own, r Range) bool { return r.Epoch > own.Epoch })
}

// AlignedWith is [Map.With] for another map, except that this also settles an epoch which a rollback has let two groups be given.
func (m Map) AlignedWith(record Map) Map { return m.Replace(m.overruled(record.ranges)) }

// overruled returns the parts of the record's ranges to which m must yield.
func (m Map) overruled(record []Range) []Range {
	return m.where(record, func(own, r Range) bool {
		return r.Epoch > own.Epoch || r.Epoch == own.Epoch && r.Group != own.Group
	})
}

// Agreed returns the parts of some ranges that have the same owner and epoch in m.
func (m Map) Agreed(ranges []Range) []Range {
	return m.where(ranges, func(own, r Range) bool { return own.Group == r.Group && own.Epoch == r.Epoch })
}

// where returns the parts of some ranges that pass a test against what m says of them.
func (m Map) where(ranges []Range, test func(own, r Range) bool) (parts []Range) {
	for _, r := range ranges {
		for _, own := range m.Within(r) {
			if test(own, r) {
				parts = appendRange(parts, Range{own.First, own.Last, r.Group, r.Epoch})
			}
		}
	}
	return parts
}

// Before returns the map as it was before a move, for those of its hash slots that have not moved on.
func (m Map) Before(move *Move) Map {
	last := Move{Source: move.Source, HashSlots: m.Agreed(move.HashSlots)}
	return m.Replace(last.before())
}

// IsBehind reports whether [Map.With] would change the map, without the cost of making another.
func (m Map) IsBehind(ranges ...Range) bool { return len(m.Newer(ranges)) > 0 }

// WithGroups returns the same map for a fleet of at least so many groups. Those that it adds own nothing.
func (m Map) WithGroups(groups int) Map {
	m.groups = max(m.groups, groups)
	return m
}

// Same reports, cheaply, whether one map is a copy of the other. Maps that
// were made separately are not the same, even if they are equal.
func (m Map) Same(other Map) bool { return m.owners == other.owners && m.groups == other.groups }

// Groups returns a number above that of every group in the map.
func (m Map) Groups() int { return m.groups }

// FirstGroups returns the number of groups with which the fleet began.
func (m Map) FirstGroups() int { return m.firstGroups }

// Owner returns the group that owns a hash slot.
func (m Map) Owner(hashSlot int) int { return int(m.owners[hashSlot]) }

// OwnerOfKey returns the group that owns a key's hash slot.
func (m Map) OwnerOfKey(key []byte) int { return m.Owner(HashSlot(key)) }

// Epoch returns the number of times that a hash slot has moved.
func (m Map) Epoch(hashSlot int) uint32 { return m.ranges[search(m.ranges, hashSlot)].Epoch }

// Agrees reports whether two maps give a hash slot the same owner and epoch.
func (m Map) Agrees(other Map, hashSlot int) bool {
	return m.Owner(hashSlot) == other.Owner(hashSlot) && m.Epoch(hashSlot) == other.Epoch(hashSlot)
}

// search returns the index of the first range that does not end before a hash slot.
func search(ranges []Range, hashSlot int) int {
	return sort.Search(len(ranges), func(i int) bool { return ranges[i].Last >= hashSlot })
}

// Ranges returns every range, in the order of their hash slots.
func (m Map) Ranges() []Range { return slices.Clone(m.ranges) }

// RangesOf returns one group's ranges, in the order of their hash slots.
func (m Map) RangesOf(group int) (ranges []Range) {
	for _, r := range m.ranges {
		if r.Group == group {
			ranges = append(ranges, r)
		}
	}
	return ranges
}

// Within returns the map's ranges from bounds.First to bounds.Last, cut to fit.
func (m Map) Within(bounds Range) (ranges []Range) {
	for _, r := range m.ranges[search(m.ranges, bounds.First):] {
		r.First, r.Last = max(r.First, bounds.First), min(r.Last, bounds.Last)
		if r.First > r.Last {
			break
		}
		ranges = append(ranges, r)
	}
	return ranges
}

// Moved returns the ranges that have left epoch 0.
func (m Map) Moved() []Range {
	return slices.DeleteFunc(m.Ranges(), func(r Range) bool { return r.Epoch == 0 })
}

// mapJSON leaves out what follows from the first group count.
type mapJSON struct {
	FirstGroups int     `json:"first_groups"`
	Moved       []Range `json:"moved,omitempty"`
}

// MarshalJSON implements json.Marshaler. Equal maps give the same bytes.
func (m Map) MarshalJSON() ([]byte, error) { return json.Marshal(mapJSON{m.firstGroups, m.Moved()}) }

// UnmarshalJSON implements json.Unmarshaler.
func (m *Map) UnmarshalJSON(text []byte) error {
	var j mapJSON
	if err := json.Unmarshal(text, &j); err != nil {
		return err
	}
	*m = (Map{})
	if j.FirstGroups == 0 {
		return nil
	}
	if j.FirstGroups < 1 || j.FirstGroups > HashSlots {
		return fmt.Errorf("a fleet cannot have begun with %d groups", j.FirstGroups)
	}
	if err := CheckRanges(j.Moved); err != nil {
		return err
	}
	*m = Even(j.FirstGroups).With(j.Moved...)
	return nil
}
