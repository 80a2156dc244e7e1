package keyspace

import (
	"cmp"
	"slices"
)

// A Transfer is a plan to pass hash slots from one group to another, by one or more moves.
type Transfer struct {
	Source, Target int
	// HashSlots are in rising order, as they are before the transfer.
	HashSlots []Range
}

// Count returns the number of hash slots in some ranges.
func Count(ranges []Range) (n int) {
	for _, r := range ranges {
		n += r.Len()
	}
	return n
}

// Split returns the first n hash slots of some ranges, and the rest.
func Split(ranges []Range, n int) (head, tail []Range) {
	for _, r := range ranges {
		taken := min(n, r.Len())
		n -= taken
		if taken > 0 {
			head = append(head, Range{r.First, r.First + taken - 1, r.Group, r.Epoch})
		}
		r.First += taken
		if r.Len() > 0 {
			tail = append(tail, r)
		}
	}
	return head, tail
}

// Balance returns the transfers that give the first so many groups equal numbers of hash
// slots, to within one, and the other groups none. No other plan moves fewer hash slots.
func (m Map) Balance(groups int) []Transfer { return m.BalanceWithin(groups, nil) }

// spread is Balance for the hash slots within some bounds, and for some groups, which are in rising order.
func (m Map) spread(bounds Range, groups []int, spared func(hashSlot int) bool) (transfers []Transfer) {
	owned := make([][]Range, max(slices.Max(groups)+1, m.groups))
	for _, r := range m.Within(bounds) {
		owned[r.Group] = append(owned[r.Group], r)
	}
	// excess is negative for a group that needs more.
	excess, byCount := make([]int, len(owned)), slices.Clone(groups)
	for group := range owned {
		excess[group] = Count(owned[group])
	}
	// The remainder goes to the groups that have most, since they need not be sent it.
	slices.SortStableFunc(byCount, func(a, b int) int { return excess[b] - excess[a] })
	for rank, group := range byCount {
		excess[group] -= bounds.Len() / len(groups)
		if rank < bounds.Len()%len(groups) {
			excess[group]--
		}
	}
	target := 0
	for source, ranges := range owned {
		// Giving away the shortest ranges first keeps the map, and so every route, short.
		slices.SortStableFunc(ranges, func(a, b Range) int { return a.Len() - b.Len() })
		others := Select(ranges, func(hashSlot int) bool { return !spared(hashSlot) })
		surplus, _ := Split(append(others, Select(ranges, spared)...), max(excess[source], 0))
		slices.SortFunc(surplus, func(a, b Range) int { return a.First - b.First })
		surplus = Select(surplus, func(int) bool { return true }) // which joins neighbours
		for len(surplus) > 0 {
			for excess[target] >= 0 {
				target++
			}
			t := Transfer{Source: source, Target: target}
			t.HashSlots, surplus = Split(surplus, -excess[target])
			excess[target] += Count(t.HashSlots)
			transfers = append(transfers, t)
		}
	}
	return transfers
}

// Gather returns the transfers that give one group some hash slots, whoever owns them. Of
// the ranges it uses only First and Last. They must pass [CheckRanges].
func (m Map) Gather(target int, hashSlots []Range) (transfers []Transfer) {
	for _, bounds := range hashSlots {
		for _, r := range m.Within(bounds) {
			if r.Group == target {
				continue
			}
			i, found := slices.BinarySearchFunc(transfers, r.Group, func(t Transfer, source int) int { return cmp.Compare(t.Source, source) })
			if !found {
				transfers = slices.Insert(transfers, i, Transfer{Source: r.Group, Target: target})
			}
			transfers[i].HashSlots = appendRange(transfers[i].HashSlots, r)
		}
	}
	return transfers
}

// After returns the map as it will be after some transfers that were planned from it.
func (m Map) After(transfers []Transfer) Map {
	var news []Range
	for _, t := range transfers {
		for _, r := range t.HashSlots {
			news = append(news, Range{r.First, r.Last, t.Target, r.Epoch + 1})
		}
	}
	slices.SortFunc(news, func(a, b Range) int { return a.First - b.First })
	return m.With(news...)
}
