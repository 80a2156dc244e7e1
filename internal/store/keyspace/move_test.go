package keyspace

import (
	"encoding/json"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// Some clients refuse to connect if CLUSTER SLOTS has a gap or an overlap.
func TestAMapHasNoGapOrOverlapWhateverItHearsAndTheHighestEpochWins(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := Even(rapid.IntRange(1, 5).Draw(t, "groups"))
		var want [HashSlots]Range
		for hashSlot := range want {
			want[hashSlot].Group = m.Owner(hashSlot)
		}
		for range rapid.IntRange(0, 8).Draw(t, "claims") {
			r := Range{First: rapid.IntRange(0, HashSlots-1).Draw(t, "first"), Group: rapid.IntRange(0, 7).Draw(t, "group")}
			r.Last, r.Epoch = rapid.IntRange(r.First, HashSlots-1).Draw(t, "last"), rapid.Uint32Range(0, 3).Draw(t, "epoch")
			for hashSlot := r.First; hashSlot <= r.Last; hashSlot++ {
				if r.Epoch > want[hashSlot].Epoch {
					want[hashSlot] = r
				}
			}
			m = m.With(r)
		}
		next := 0
		for _, r := range m.Ranges() {
			for ; next <= r.Last; next++ {
				if w := want[next]; next < r.First || r.Group != w.Group || m.Owner(next) != w.Group || m.Epoch(next) != w.Epoch {
					t.Fatalf("hash slot %d is in %+v, and should be as in %+v", next, r, w)
				}
			}
		}
		var decoded Map
		text, _ := json.Marshal(m)
		if err := json.Unmarshal(text, &decoded); err != nil || next != HashSlots || CheckRanges(m.Ranges()) != nil || !slices.Equal(decoded.Ranges(), m.Ranges()) {
			t.Fatalf("%s covers %d hash slots, and decodes to %v: %v", text, next, decoded.Ranges(), err)
		}
		for group, anchor := range m.Anchors() {
			if owns := len(m.RangesOf(group)) > 0; owns != (anchor != "") || owns && (m.OwnerOfKey([]byte(anchor)) != group || DigestOf([]byte(anchor)) != m.Digest(group)) {
				t.Fatalf("group %d has the anchor %q", group, anchor)
			}
		}
	})
}

func TestAGroupClaimsAFrozenHashSlotUntilTheDrop(t *testing.T) {
	m, err := NewMove("test", Even(1), 1, Range{First: 5, Last: 9})
	if err != nil {
		t.Fatal(err)
	}
	o := &Ownership{Map: Even(1).With(m.HashSlots...), Frozen: []Move{m}}
	if !slices.Equal(o.Claims(), Even(1).Ranges()) || o.Serves(5) || !o.IsFrozen(5) || o.HasDropped(&m) {
		t.Errorf("a frozen source claims %v", o.Claims())
	}
	if o.Frozen = nil; len(o.Claims()) != 2 || !o.HasDropped(&m) {
		t.Errorf("after the drop it claims %v", o.Claims())
	}
}
