package keyspace

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestBalanceMovesTheFewestHashSlots(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := Even(rapid.IntRange(1, 50).Draw(t, "first"))
		for range 4 {
			first := rapid.IntRange(0, HashSlots-1).Draw(t, "hot")
			m = m.After(m.Gather(0, []Range{{First: first, Last: min(first+100, HashSlots-1)}}))
			groups := rapid.IntRange(1, 50).Draw(t, "groups")
			transfers, moved := m.Balance(groups), 0
			for _, transfer := range transfers {
				moved += Count(transfer.HashSlots)
			}
			after := m.After(transfers)
			// At best each group keeps its share, and as many as there are spare hash slots keep one more.
			kept, larger := 0, 0
			for group := range groups {
				had, has := Count(m.RangesOf(group)), Count(after.RangesOf(group))
				if has != HashSlots/groups && has != (HashSlots+groups-1)/groups {
					t.Fatalf("group %d of %d has %d hash slots", group, groups, has)
				}
				if kept += min(had, HashSlots/groups); had > HashSlots/groups {
					larger++
				}
			}
			if least := HashSlots - kept - min(larger, HashSlots%groups); moved != least {
				t.Fatalf("it moves %d hash slots, and %d would do", moved, least)
			}
			if slices.ContainsFunc(after.Ranges(), func(r Range) bool { return r.Group >= groups }) || len(after.Balance(groups)) > 0 {
				t.Fatalf("it leaves %v", after.Ranges())
			}
			m = after
		}
	})
}
