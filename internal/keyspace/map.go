package keyspace

import (
	"fmt"
	"slices"
	"strconv"
)

// A Map says which group owns each hash slot. It never changes once made, so
// it may be copied and shared between goroutines.
//
// Every hash slot has exactly one owner. Callers must not assume that a group's
// hash slots are contiguous, although Even makes them so.
type Map struct {
	groups int
	// ranges cover all the hash slots in rising order, with no gap or overlap.
	ranges []Range
	// owners says the same by hash slot, since every command looks one up.
	owners *[HashSlots]uint16
}

// A Range is a run of hash slots with one owner. Last is part of it.
type Range struct {
	First, Last int
	Group       int
}

// Even returns the map that splits the hash slots evenly over so many groups,
// in order. There must be from 1 to HashSlots groups.
func Even(groups int) Map {
	if groups < 1 || groups > HashSlots {
		panic(fmt.Sprintf("keyspace: the hash slots cannot be split over %d groups", groups))
	}
	m := Map{groups: groups, owners: new([HashSlots]uint16)}
	for group := range groups {
		r := Range{First: group * HashSlots / groups, Last: (group+1)*HashSlots/groups - 1, Group: group}
		m.ranges = append(m.ranges, r)
		for hashSlot := r.First; hashSlot <= r.Last; hashSlot++ {
			m.owners[hashSlot] = uint16(group)
		}
	}
	return m
}

// Groups returns the number of groups.
func (m Map) Groups() int { return m.groups }

// Owner returns the group that owns a hash slot.
func (m Map) Owner(hashSlot int) int { return int(m.owners[hashSlot]) }

// OwnerOfKey returns the group that owns a key's hash slot.
func (m Map) OwnerOfKey(key []byte) int { return m.Owner(HashSlot(key)) }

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

// Anchors returns, for each group, a short key that the group owns. A command
// about a whole group takes one, so that clients route it like any other.
func (m Map) Anchors() []string {
	owning := map[int]bool{}
	for _, r := range m.ranges {
		owning[r.Group] = true
	}
	anchors := make([]string, m.groups)
	for n := 0; len(owning) > 0; n++ {
		key := strconv.Itoa(n)
		if group := m.OwnerOfKey([]byte(key)); owning[group] {
			anchors[group] = key
			delete(owning, group)
		}
	}
	return anchors
}
