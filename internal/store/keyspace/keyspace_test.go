package keyspace

import (
	"slices"
	"testing"
)

// The expected slots are redis-server's answers to CLUSTER KEYSLOT.
func TestHashSlotAgreesWithRedis(t *testing.T) {
	for key, want := range map[string]int{
		"":                     0,
		"123456789":            12739,
		"imsi-001010000000001": 13193,
		"{ue7}:pdu5":           403,
		"a{ue7}{b}":            403,
		"a{}{ue7}":             528,
		"a{{ue7}}":             7673,
		"a{ue7":                11892,
		"}a{":                  11710,
	} {
		if got := HashSlot([]byte(key)); got != want {
			t.Errorf("HashSlot(%q) = %d, want %d", key, got, want)
		}
	}
}

func TestGroupsSplitHashSlotsEvenlyInOrder(t *testing.T) {
	for _, groups := range []int{1, 2, 3, 7, 400, 5000, HashSlots} {
		m, next := Even(groups), 0
		for group := range groups {
			ranges := m.RangesOf(group)
			if len(ranges) != 1 {
				t.Fatalf("group %d of %d has %v", group, groups, ranges)
			}
			first, last := ranges[0].First, ranges[0].Last
			if extra := last - first + 1 - HashSlots/groups; first != next || extra < 0 || extra > 1 {
				t.Fatalf("group %d of %d has %d to %d", group, groups, first, last)
			}
			if m.Owner(first) != group || m.Owner(last) != group {
				t.Fatalf("Owner disagrees about group %d of %d", group, groups)
			}
			next = last + 1
		}
		if next != HashSlots {
			t.Fatalf("%d groups cover %d hash slots", groups, next)
		}
	}
}

// Stored sessions and clients' anchors depend on these, so they can never change.
func TestTheEvenSplitIsPinned(t *testing.T) {
	if got, want := Even(3).Ranges(), []Range{{0, 5460, 0, 0}, {5461, 10921, 1, 0}, {10922, 16383, 2, 0}}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	if got, want := Even(2).Anchors(), []string{"2", "0"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestEachGroupOwnsItsAnchor(t *testing.T) {
	for _, groups := range []int{1, 400, HashSlots} {
		m := Even(groups)
		for group, anchor := range m.Anchors() {
			if owner := m.OwnerOfKey([]byte(anchor)); owner != group || anchor == "" {
				t.Fatalf("the anchor %q of group %d of %d belongs to group %d", anchor, group, groups, owner)
			}
		}
	}
}
