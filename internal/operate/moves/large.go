package moves

import (
	"cmp"
	"maps"
	"slices"

	"example.com/muster/internal/operate/owners"
	"example.com/muster/internal/store/keyspace"
)

// A hash slot moves as one parcel, and is frozen until all of that has arrived. One that holds a pool's reservations,
// or the keys of one hash tag, can take many seconds. So a resize leaves it in place if another will do.

// A hash slot is large if it holds more than largeBytes, and more than largeFactor times the median of its group's.
const largeBytes, largeFactor = 4 << 20, 8

// large returns the bytes of each large hash slot that a group has in a map, and of all its hash slots.
func (rs Reports) large(m keyspace.Map, group int) (large map[int]int64, total int64) {
	sizes := map[int]int64{}
	for _, r := range m.RangesOf(group) {
		for hashSlot := r.First; hashSlot <= r.Last; hashSlot++ {
			sizes[hashSlot] = rs[group].Bytes[hashSlot]
			total += sizes[hashSlot]
		}
	}
	sorted := slices.Sorted(maps.Values(sizes))
	maps.DeleteFunc(sizes, func(_ int, size int64) bool {
		return size <= largeBytes || size/largeFactor <= sorted[(len(sorted)-1)/2]
	})
	return sizes, total
}

// spared returns each group's largest hash slot, if that is large, and further ones up to a quarter of the group's bytes.
// If it spared more, a grow could leave a full group as full as it was.
func (rs Reports) spared(m keyspace.Map) map[int]bool {
	spared := map[int]bool{}
	for group := range rs {
		large, total := rs.large(m, group)
		room := total / 4
		largestFirst := func(a, b int) int { return cmp.Or(cmp.Compare(large[b], large[a]), a-b) }
		for i, hashSlot := range slices.SortedFunc(maps.Keys(large), largestFirst) {
			room -= large[hashSlot]
			spared[hashSlot] = i == 0 || room >= 0
		}
	}
	return spared
}

// planResize spares large hash slots, unless that would cut the map into too many ranges.
// The reports decide only which hash slots a group gives away, and not how many, so a resize can be resumed with other reports.
func planResize(c *owners.Census, goal int, homes []keyspace.Range, reports Reports) (*Plan, error) {
	spared := reports.spared(c.Map)
	p, err := PlanFrom(c, goal, func(m keyspace.Map) []keyspace.Transfer {
		return m.BalanceSparing(goal, homes, func(hashSlot int) bool { return spared[hashSlot] })
	})
	if err == nil {
		return p, nil
	}
	return PlanFrom(c, goal, func(m keyspace.Map) []keyspace.Transfer { return m.BalanceWithin(goal, homes) })
}

// LargeHashSlots returns the bytes of those that the plan moves.
func (p *Plan) LargeHashSlots() map[int]int64 {
	large := map[int]int64{}
	for group := range p.reports {
		its, _ := p.reports.large(p.Before, group)
		maps.Copy(large, its)
	}
	maps.DeleteFunc(large, func(hashSlot int, _ int64) bool { return p.After.Agrees(p.Before, hashSlot) })
	return large
}
