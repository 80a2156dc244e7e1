package keyspace

import (
	"cmp"
	"errors"
)

// A Bar forbids a group to move hash slots to the groups that a resize leaves out. A group keeps
// the greatest that it has been given, so a late copy of an order changes nothing. The zero Bar forbids nothing.
type Bar struct {
	Serial uint32 `json:"serial"`
	// From is the first of the barred groups.
	From int `json:"from"`
	// Ended means that the resize to so many groups has been carried out. No group acts on it.
	Ended bool `json:"ended,omitzero"`
}

// Bars reports whether moves to a group are forbidden.
func (b Bar) Bars(group int) bool { return b.Serial > 0 && group >= b.From }

// Compare ranks bars by serial. If two operators have chosen the same, the stricter bar wins.
func (b Bar) Compare(other Bar) int { return cmp.Compare(b.Rank(), other.Rank()) }

// Rank encodes the bar as a number that orders it.
func (b Bar) Rank() (rank uint64) {
	if b.Ended {
		rank = 1
	}
	return uint64(b.Serial)<<17 | uint64(-uint16(b.From))<<1 | rank
}

// BarOfRank is the inverse of [Bar.Rank].
func BarOfRank(rank uint64) Bar { return Bar{uint32(rank >> 17), int(-uint16(rank >> 1)), rank&1 == 1} }

// Max returns the greater of two bars.
func (b Bar) Max(other Bar) Bar {
	if other.Compare(b) > 0 {
		return other
	}
	return b
}

// An Amendment is an operator's change to a group's [Ownership] that moves no hash slot.
type Amendment struct {
	// FirstGroups and Group let a group that no move has touched work out what it owns.
	FirstGroups int `json:"first_groups"`
	Group       int `json:"group"`
	Bar         Bar `json:"bar,omitzero"`
	// Deed replaces the group's, if it covers all that the group claims.
	Deed *Deed `json:"deed,omitempty"`
	// Keep is answered with Frozen if the group still has all of that in its parcels, and otherwise with Dropped.
	Keep *Keep `json:"keep,omitempty"`
}

// A Keep has a source ignore the confirmations that a target's past eras have given for some frozen hash slots.
type Keep struct {
	// HashSlots are as in a [Move].
	HashSlots []Range `json:"hash_slots"`
	// Era is the first of the target's that may confirm them.
	Era uint64 `json:"era"`
}

// Check verifies that the amendment is well formed.
func (a *Amendment) Check() error {
	if !isGroup(a.FirstGroups-1) || !isGroup(a.Group) || a.Bar != (Bar{}) && (a.Bar.Serial == 0 || !isGroup(a.Bar.From-1)) {
		return errors.New("the amendment names a group that cannot exist")
	}
	return cmp.Or(CheckRanges(cmp.Or(a.Deed, new(Deed)).HashSlots), CheckRanges(cmp.Or(a.Keep, new(Keep)).HashSlots))
}

func isGroup(n int) bool { return n >= 0 && n < HashSlots }
