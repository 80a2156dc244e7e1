package fleet

import (
	"slices"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
)

// RollCallPlaces returns what a group's roll calls need to know of the layout.
func (c *Config) RollCallPlaces(group int) roster.Places {
	c = c.asIfSync()                // that setting moves no voter, and a zone can be given up before it or after it
	inService := map[int][]string{} // by slot
	for slot := range c.row(group) {
		v := Voter{group, slot}
		inService[slot] = slices.DeleteFunc(c.Places(v), func(addr string) bool { return addr == "" || c.IsLost(HostOf(addr)) })
	}
	places := roster.Places{InService: func(p roster.Process) bool { return slices.Contains(inService[p.Slot], p.Addr) }}
	x := c.RemainingCrossing()
	inSecond := slices.DeleteFunc(slices.Clone(c.row(group)), func(addr string) bool { return c.HostAt(addr).Zone != x.Second })
	if !x.Exists() || witness.Is(group) && len(inSecond) <= Spare { // such a witness keeps its quorum, and so is never given up
		return places
	}
	// A take-over needs each of a witness's voters outside the second zone. Of a group that is still crossed, it needs only those in the first.
	onlyFirst := c.crossedAt(group) == x.First
	isThere := func(addr string) bool {
		zone := c.HostAt(addr).Zone
		return zone == x.First || !onlyFirst && zone != "" && zone != x.Second
	}
	for _, addrs := range inService { // an operator who marks them all lost has told the second zone to go on
		if slices.ContainsFunc(addrs, isThere) {
			places.InFirstZone = func(p roster.Process) bool { return isThere(p.Addr) && !c.IsLost(HostOf(p.Addr)) }
			places.Unlisted = func(p roster.Process) bool { return !places.InService(p) }
		}
	}
	return places
}

func (c *Config) asIfSync() *Config {
	same := *c
	same.SecondSite = "sync"
	return &same
}
