package keyspace

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/muster/internal/store/binfmt"
)

// A Move is an operator's signed order to pass hash slots from one group to another.
// It names their next epochs, so it can take effect only once, however often it is sent.
// Once recorded it cannot be cancelled: to undo it, move the hash slots back.
type Move struct {
	Fleet string `json:"fleet"`
	// FirstGroups lets a group that no move has touched work out what it owns.
	FirstGroups int `json:"first_groups"`
	Source      int `json:"source"`
	Target      int `json:"target"`
	// HashSlots are as they will be afterwards: the target's, each at its next epoch.
	HashSlots []Range `json:"hash_slots"`
	// Deed is the target's from the install on. The target is in no other move meanwhile.
	Deed      *Deed  `json:"deed,omitempty"`
	Signature []byte `json:"signature,omitempty"`
}

// NewMove returns the unsigned order that moves hash slots from their owner in m to
// the target. Of the ranges it uses only First and Last. One group must own them all.
func NewMove(fleet string, m Map, target int, hashSlots ...Range) (Move, error) {
	move := Move{Fleet: fleet, FirstGroups: m.firstGroups, Target: target}
	if err := CheckRanges(hashSlots); err != nil {
		return Move{}, err
	}
	for _, bounds := range hashSlots {
		for _, r := range m.Within(bounds) {
			if len(move.HashSlots) > 0 && r.Group != move.Source {
				return Move{}, fmt.Errorf("the hash slots belong to groups %d and %d, and a move has one source", move.Source, r.Group)
			}
			move.Source, move.HashSlots = r.Group, appendRange(move.HashSlots, Range{r.First, r.Last, target, r.Epoch + 1})
		}
	}
	return move, move.Check()
}

// Check verifies that the move is well formed.
func (m *Move) Check() error {
	switch {
	case !isGroup(m.FirstGroups-1) || !isGroup(m.Source) || !isGroup(m.Target) || m.Source == m.Target:
		return errors.New("a move must be from one group to another")
	case len(m.HashSlots) == 0:
		return errors.New("a move must have hash slots")
	case slices.ContainsFunc(m.HashSlots, func(r Range) bool { return r.Group != m.Target || r.Epoch == 0 }):
		return errors.New("a move must give its hash slots to its target, at their next epochs")
	}
	return CheckRanges(m.HashSlots)
}

// Sign signs the move with the operator's credential.
func (m *Move) Sign(key ed25519.PrivateKey) { m.Signature = ed25519.Sign(key, m.signedText()) }

// SignedBy reports whether one of the operators signed the move.
func (m *Move) SignedBy(operators []ed25519.PublicKey) bool {
	text := m.signedText()
	return slices.ContainsFunc(operators, func(key ed25519.PublicKey) bool { return ed25519.Verify(key, text, m.Signature) })
}

func (m *Move) signedText() []byte {
	unsigned := *m
	unsigned.Signature = nil
	return append([]byte("muster move: "), unsigned.Encode()...)
}

// Encode returns the move in JSON.
func (m *Move) Encode() []byte { return binfmt.JSON(m) }

// Equal reports whether two orders are for the same move.
func (m *Move) Equal(other *Move) bool {
	return m.Source == other.Source && slices.Equal(m.HashSlots, other.HashSlots)
}

// before returns the hash slots as they were: the source's, each at its previous epoch.
func (m *Move) before() (hashSlots []Range) {
	for _, r := range m.HashSlots {
		hashSlots = append(hashSlots, Range{r.First, r.Last, m.Source, r.Epoch - 1})
	}
	return hashSlots
}

// Has reports whether a hash slot is part of the move.
func (m *Move) Has(hashSlot int) bool { return m.overlaps(Range{First: hashSlot, Last: hashSlot}) }

// Covers reports whether a range of hash slots lies within one of the move's.
func (m *Move) Covers(r Range) bool {
	i := search(m.HashSlots, r.First)
	return i < len(m.HashSlots) && m.HashSlots[i].First <= r.First && r.Last <= m.HashSlots[i].Last
}

// Overlaps reports whether two moves have a hash slot in common.
func (m *Move) Overlaps(other *Move) bool { return slices.ContainsFunc(other.HashSlots, m.overlaps) }

func (m *Move) overlaps(r Range) bool {
	i := search(m.HashSlots, r.First)
	return i < len(m.HashSlots) && m.HashSlots[i].First <= r.Last
}

func (m Move) String() string {
	var ranges []string
	for _, r := range m.HashSlots {
		ranges = append(ranges, fmt.Sprintf("%d-%d", r.First, r.Last))
	}
	return fmt.Sprintf("hash slots %s from group %d to group %d", strings.Join(ranges, ","), m.Source, m.Target)
}

// A Stage is how far a move has come in one of its two groups.
type Stage string

// The stages of the source, and then those of the target. A move is finished once the
// source has been seen at Dropped and the target at Installed.
const (
	// Draining means that nothing is frozen yet, so order the move again. Either these are the
	// source's last hash slots, and it has expiry events that consumers have yet to
	// acknowledge, or it still remembers replies from a build that recorded no hash slots.
	Draining Stage = "draining"
	// Frozen means that nobody serves the hash slots. The groups now finish the move by themselves.
	Frozen  Stage = "frozen"
	Dropped Stage = "dropped"

	// Awaited means that the target lacks all or part of the parcel.
	Awaited Stage = "awaited"
	// Installing means that it has the whole parcel, and is about to serve it.
	Installing Stage = "installing"
	Installed  Stage = "installed"

	// Barred means that the source has been told that the target is being retired. It has done nothing.
	Barred Stage = "barred"
	// Conflicting means that the group's owners and epochs contradict the order,
	// as when another operator has moved its hash slots first. It has done nothing.
	Conflicting Stage = "conflicting"
)
