package keyspace

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// A home is a range of hash slots that one site leads. Of such a Range, only First and Last count.

// ParseRange reads one hash slot, as in 42, or a range, as in 100-199.
func ParseRange(text string) (Range, error) {
	from, to, isRange := strings.Cut(text, "-")
	if !isRange {
		to = from
	}
	first, badFirst := strconv.Atoi(from)
	last, badLast := strconv.Atoi(to)
	if badFirst != nil || badLast != nil || first > last || last >= HashSlots {
		return Range{}, fmt.Errorf("%q is no hash slot or range: write numbers from 0 to %d, as in 42 or 100-199", text, HashSlots-1)
	}
	return Range{First: first, Last: last}, nil
}

// Shares returns how many of some hash slots are in each home.
func Shares(hashSlots, homes []Range) []int {
	shares := make([]int, len(homes))
	for i, home := range homes {
		for _, r := range hashSlots {
			shares[i] += max(0, min(r.Last, home.Last)-max(r.First, home.First)+1)
		}
	}
	return shares
}

// BalanceWithin is like Balance, but gives each group hash slots of only one home, and equal numbers within that.
// The homes must cover all hash slots, in order. With none, or with more than there are groups, it is Balance.
func (m Map) BalanceWithin(groups int, homes []Range) []Transfer {
	return m.BalanceSparing(groups, homes, func(int) bool { return false })
}

// BalanceSparing is like BalanceWithin, but a group gives a spared hash slot away only if it has too few others.
func (m Map) BalanceSparing(groups int, homes []Range, spared func(hashSlot int) bool) (transfers []Transfer) {
	if len(homes) == 0 || len(homes) > groups {
		homes = []Range{{Last: HashSlots - 1}}
	}
	for i, members := range m.allot(groups, homes) {
		transfers = append(transfers, m.spread(homes[i], members, spared)...)
	}
	return transfers
}

// allot returns the groups of each home, in rising order. A group stays in the home in which it has most, if that has room.
func (m Map) allot(groups int, homes []Range) [][]int {
	type claim struct{ group, home, share int }
	var claims []claim
	for group := range groups {
		for home, share := range Shares(m.RangesOf(group), homes) {
			claims = append(claims, claim{group, home, share})
		}
	}
	slices.SortStableFunc(claims, func(a, b claim) int { return b.share - a.share })
	members, placed, room := make([][]int, len(homes)), make([]bool, groups), quotas(groups, homes)
	for _, c := range claims {
		if !placed[c.group] && len(members[c.home]) < room[c.home] {
			members[c.home], placed[c.group] = append(members[c.home], c.group), true
		}
	}
	for _, groups := range members {
		slices.Sort(groups)
	}
	return members
}

// quotas gives each home one group, and each further group to the home whose groups have most hash slots.
func quotas(groups int, homes []Range) []int {
	quota := slices.Repeat([]int{1}, len(homes))
	for range groups - len(homes) {
		fullest := 0
		for i := range homes {
			if homes[i].Len()*quota[fullest] > homes[fullest].Len()*quota[i] {
				fullest = i
			}
		}
		quota[fullest]++
	}
	return quota
}
