package fleet

import (
	"slices"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
)

// RollCallPlaces returns what a group's roll calls need to know of the layout.
func (c *Config) RollCallPlaces(group int) roster.Places {
	inService := map[int][]string{} // by slot
	for slot := range c.row(group) {
		v := Voter{group, slot}
		inService[slot] = slices.DeleteFunc(c.Places(v), func(addr string) bool { return addr == "" || c.IsLost(HostOf(addr)) })
	}
	places := roster.Places{InService: func(p roster.Process) bool { return slices.Contains(inService[p.Slot], p.Addr) }}
	x := c.RemainingCrossing()
	if zone, _ := c.majorityZone(group); !x.Exists() || witness.Is(group) && zone != x.Second {
		return places
	}
	isThere := func(addr string) bool { zone := c.HostAt(addr).Zone; return zone != "" && zone != x.Second }
	for _, addrs := range inService { // an operator who marks them all lost has told the second zone to go on
		if slices.ContainsFunc(addrs, isThere) {
			places.InFirstZone = func(p roster.Process) bool { return isThere(p.Addr) && !c.IsLost(HostOf(p.Addr)) }
		}
	}
	return places
}
