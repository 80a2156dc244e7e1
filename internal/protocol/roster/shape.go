package roster

import (
	"encoding/json"

	"example.com/muster/internal/store/witness"
)

// A Shape is how many slots a group has, and so how many of them each decision takes.
type Shape uint8

const (
	// Five is the shape of every data group.
	Five Shape = iota
	// Six is that of a witness which can restart without one of its slots.
	Six
)

const (
	// DataSlots is the number of voter positions in a data group, and MaxSlots the most in any group.
	DataSlots, MaxSlots = 5, 6
	// SpareSlots is how many slots a group of either shape can serve without.
	SpareSlots = 2
	// RollCallSlots is how many a witness of either shape needs in order to restart, and CurrentSlots how many of those must have current storage.
	RollCallSlots, CurrentSlots = 5, 4
	// SixthSlot is the one that only a group of six has.
	SixthSlot = MaxSlots - 1
	// Ballast is the Raft id of a seventh voter in a group of six, which no process ever is. Raft counts
	// majorities, and with it one is four slots even while a slot is vacant. Otherwise three would commit during every handoff.
	Ballast = 1<<slotBits - 1
)

// ShapeOf returns the shape of a group with so many slots.
func ShapeOf(slots int) Shape {
	if slots == MaxSlots {
		return Six
	}
	return Five
}

// Widest returns the widest shape that a data group or a witness can have.
func Widest(group int) Shape {
	if witness.Is(group) {
		return Six
	}
	return Five
}

// Slots returns the number of voter positions.
func (s Shape) Slots() int { return DataSlots + int(s) }

func (s Shape) String() string { return [...]string{"five", "six"}[s] }

// Has reports whether there is such a slot.
func (s Shape) Has(slot int) bool { return slot >= 0 && slot < s.Slots() }

// Quorum returns the number of slots that a vote or a commit needs. It is the same
// between a retire and a seat, when Raft's configuration has one voter fewer.
func (s Shape) Quorum() int { return s.Slots() - SpareSlots }

// QuorumInWords is Quorum for a message.
func (s Shape) QuorumInWords() string { return [...]string{"three", "four"}[s] }

// Commits reports whether so many slots can elect, commit and seat without the rest.
func (s Shape) Commits(slots int) bool { return slots >= s.Quorum() }

// Blocks reports whether every quorum has one of so many slots.
func (s Shape) Blocks(slots int) bool { return !s.Commits(s.Slots() - slots) }

// A BySlot has a value for each slot of a group of either shape. The last is zero if the group has
// five, and is then left out of the JSON. Range over [BySlot.All], and not over the array.
type BySlot[T comparable] [MaxSlots]T

// Shape goes by whether the sixth value is set.
func (b *BySlot[T]) Shape() Shape {
	var zero T
	if b[SixthSlot] == zero {
		return Five
	}
	return Six
}

// All returns the values of the slots that exist. They are not copies.
func (b *BySlot[T]) All() []T {
	slots := b.Shape().Slots()
	return b[:slots:slots]
}

func (b BySlot[T]) MarshalJSON() ([]byte, error) { return json.Marshal(b.All()) }
