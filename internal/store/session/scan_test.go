package session

import (
	"testing"

	"example.com/muster/internal/store/keyspace"
)

func TestAPlainScanIsRefusedAcrossAMove(t *testing.T) {
	s := New()
	s.RaiseLevel(movesLevel)
	for _, key := range []string{"{b}1", "{b}2"} {
		expectStatus(t, s, &Op{Kind: Set, Key: []byte(key)}, OK)
	}
	page := func(cursor uint64, want Status) uint64 {
		t.Helper()
		res := do(s, Op{Kind: Scan, Fence: AnyAnchor, Limit: 1, Cursor: cursor})
		if res.Status != want {
			t.Fatalf("[listing] the cursor %d gave %v, want %v", cursor, res.Status, want)
		}
		return res.Cursor
	}
	first := page(0, OK)
	// Half of the hash slots go to and fro, so the count passes through multiples of every power of two.
	for epoch := range uint32(64) {
		half := keyspace.Range{First: keyspace.HashSlots / 2, Last: keyspace.HashSlots - 1, Group: int(epoch % 2), Epoch: epoch + 1}
		s.moves.ownership = &keyspace.Ownership{Map: keyspace.Even(2).With(half)}
		page(first, Stale)
		page(page(0, OK), OK)
	}
	s.moves.ownership.Frozen = make([]keyspace.Move, 1)
	page(0, Stale)
}

// scanAcross returns how a plain scan goes on once one hash slot of another group has moved so many times.
func scanAcross(layout countLayout, moves uint64) (old, fresh Status) {
	s := New()
	s.RaiseLevel(NewestLevel)
	if layout == besideWideTag {
		s.NumberRestore(0, 1)
	}
	set(s, []byte("{b}1"), 1)
	set(s, []byte("{b}2"), 1)
	page := func(cursor uint64) Result { return do(s, Op{Kind: Scan, Fence: AnyAnchor, Limit: 1, Cursor: cursor}) }
	first, last := page(0), keyspace.HashSlots-1
	s.moves.ownership = &keyspace.Ownership{Map: keyspace.Even(2).With(keyspace.Range{First: last, Last: last, Group: 1, Epoch: uint32(moves)})}
	if page(0).Cursor >= 1<<plainCursorBits {
		panic("JavaScript cannot hold the cursor")
	}
	return page(first.Cursor).Status, page(page(0).Cursor).Status
}

func TestAPlainScanIsRefusedWhenItsCountOfMovesWraps(t *testing.T) {
	for _, layout := range []countLayout{besideNarrowTag, besideWideTag} {
		for _, moves := range []uint64{1, layout.modulus - 1, layout.modulus, 2 * layout.modulus, 1000 * layout.modulus, (1<<layout.tagBits - 1) * layout.modulus} {
			if old, fresh := scanAcross(layout, moves); old != Stale || fresh != OK {
				t.Errorf("with %v, after %d moves an old cursor gave %v, and a new one %v", layout, moves, old, fresh)
			}
		}
	}
}

func TestAPlainScansCursorFitsAgainOnceAllItsBitsHaveWrapped(t *testing.T) {
	for _, layout := range []countLayout{besideNarrowTag, besideWideTag} {
		if old, _ := scanAcross(layout, layout.modulus<<layout.tagBits); old != OK {
			t.Errorf("with %v it gave %v", layout, old)
		}
	}
}
