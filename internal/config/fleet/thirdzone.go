package fleet

import (
	"maps"
	"slices"

	"example.com/muster/internal/store/witness"
)

// A voter in a third zone ends a fleet's [Config.Crossing], but each group that still has three voters in the first zone depends on it as before.

// RemainingCrossing is [Config.Crossing], or else the one that protects such groups.
// Its second zone is the one with the most of their witnesses' other voters, and then of their own.
func (c *Config) RemainingCrossing() Crossing {
	if x := c.Crossing(); x.Exists() {
		return x
	}
	first, voters := "", map[string][2]int{}
	for group := range c.Groups {
		near := c.crossedAt(group)
		if near == "" || first != "" && near != first {
			continue
		}
		first = near
		for number, row := range c.placementOf([]int{group}) {
			for _, seat := range row.Seats {
				if n := voters[seat.Zone]; isFarFrom(first, seat.Host) && witness.Is(number) {
					voters[seat.Zone] = [2]int{n[0] + 1, n[1]}
				} else if isFarFrom(first, seat.Host) {
					voters[seat.Zone] = [2]int{n[0], n[1] + 1}
				}
			}
		}
	}
	if len(voters) == 0 {
		return Crossing{}
	}
	return Crossing{first, slices.MaxFunc(slices.Sorted(maps.Keys(voters)), func(a, b string) int {
		inA, inB := voters[a], voters[b]
		return slices.Compare(inA[:], inB[:])
	})}
}

// witnessCrossing is for a witness on some hosts. If they are in two zones, one must have its majority,
// and that is never the first zone of the remaining crossing.
func (c *Config) witnessCrossing(hosts []Host) Crossing {
	x := c.RemainingCrossing()
	if i := slices.IndexFunc(hosts, func(h Host) bool { return h.Zone != x.First }); i >= 0 && x.Exists() {
		x.Second = hosts[i].Zone
	}
	return x.over(hosts)
}
