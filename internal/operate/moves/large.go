package moves

import (
	"maps"
	"slices"

	"example.com/muster/internal/operate/owners"
	"example.com/muster/internal/store/keyspace"
)

// A hash slot moves as one parcel, and is frozen until all of that has arrived. One that holds a pool's reservations,
// or the keys of one hash tag, can take many seconds. So a resize leaves it in place if another will do.

// A hash slot is large if it holds more than largeBytes, and more than largeFactor times the median of its group's.
const largeBytes, largeFactor = 4 << 20, 8

// large returns the bytes of each large hash slot of a map.
func (rs Reports) large(m keyspace.Map) map[int]int64 {
	large := map[int]int64{}
	for group, h := range rs {
		sizes := map[int]int64{}
		for _, r := range m.RangesOf(group) {
			for hashSlot := r.First; hashSlot <= r.Last; hashSlot++ {
				sizes[hashSlot] = h.Bytes[hashSlot]
			}
		}
		sorted := slices.Sorted(maps.Values(sizes))
		for hashSlot, size := range sizes {
			if size > largeBytes && size/largeFactor > sorted[(len(sorted)-1)/2] {
				large[hashSlot] = size
			}
		}
	}
	return large
}

// planResize spares the large hash slots, unless that would cut the map into too many ranges.
// The reports decide only which hash slots a group gives away, and not how many, so a resize can be resumed with other reports.
func planResize(c *owners.Census, goal int, homes []keyspace.Range, reports Reports) (*Plan, error) {
	large := reports.large(c.Map)
	p, err := PlanFrom(c, goal, func(m keyspace.Map) []keyspace.Transfer {
		return m.BalanceSparing(goal, homes, func(hashSlot int) bool { return large[hashSlot] > 0 })
	})
	if err == nil {
		return p, nil
	}
	return PlanFrom(c, goal, func(m keyspace.Map) []keyspace.Transfer { return m.BalanceWithin(goal, homes) })
}

// LargeHashSlots returns the bytes of those that the plan moves.
func (p *Plan) LargeHashSlots() map[int]int64 {
	large := p.reports.large(p.Before)
	maps.DeleteFunc(large, func(hashSlot int, _ int64) bool { return p.After.Agrees(p.Before, hashSlot) })
	return large
}
