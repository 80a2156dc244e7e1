package fleet

import "testing"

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
	for _, groups := range []int{1, 2, 3, 7, 400, 5000, MaxGroups} {
		next := 0
		for group := range groups {
			first, last := HashSlotsOf(group, groups)
			if extra := last - first + 1 - HashSlots/groups; first != next || extra < 0 || extra > 1 {
				t.Fatalf("group %d of %d has %d to %d", group, groups, first, last)
			}
			if GroupOf(first, groups) != group || GroupOf(last, groups) != group {
				t.Fatalf("GroupOf disagrees about group %d of %d", group, groups)
			}
			next = last + 1
		}
		if next != HashSlots {
			t.Fatalf("%d groups cover %d hash slots", groups, next)
		}
	}
}
