package fleet

import (
	"maps"
	"slices"

	"example.com/muster/internal/protocol/roster"
)

// A voter's fleet.toml may be older than its roster. A move always gives its voter a new address, so a process at an address that
// the file does not list may have come by a move that this voter has not read of. If its host is unknown too, it may be in any zone.

// Occupants has the addresses of each slot's voter and learner. Either may be empty.
type Occupants = roster.BySlot[[2]string]

// FarSites returns what tells the far voters from each zone that has, or may be getting, the third of a group's voters. Its notes wait for all.
func (c *Config) FarSites(group int, seats Occupants) (all []func(roster.Process) bool) {
	all = append(all, c.FarSite(group), c.NextFarSite(group))
	for _, near := range slices.Sorted(maps.Keys(c.Zones)) {
		if c.mayHaveArrivedIn(near, group, seats) {
			all = append(all, c.farFrom(group, near))
		}
	}
	return slices.DeleteFunc(all, func(isFar func(roster.Process) bool) bool { return isFar == nil })
}

// mayHaveArrivedIn reports whether processes that the file does not list may cross a group at a zone where its homes do not.
func (c *Config) mayHaveArrivedIn(near string, group int, seats Occupants) bool {
	if !c.mayBeCrossedAt(near, group) {
		return false
	}
	largest, _ := c.majorityZone(group)
	if near == largest {
		return false
	}
	var known, possible int
	var hasArrival, hasFarVoter bool
	for v := range VotersOf(group, group+1) {
		mayBeNear := false
		for _, addr := range seats[v.Slot] {
			if addr == "" {
				continue
			}
			h := c.HostAt(addr)
			arrived := !slices.Contains(c.Places(v), addr) && !isFarFrom(near, h)
			hasArrival, mayBeNear = hasArrival || arrived, mayBeNear || arrived || h.Zone == near
			hasFarVoter = hasFarVoter || isFarFrom(near, h) && c.Sites.Of(h) != Lost
		}
		if mayBeNear {
			possible++
		}
		if c.HostAt(seats[v.Slot][0]).Zone == near {
			known++
		}
	}
	quorum := roster.Five.Quorum()
	return hasArrival && hasFarVoter && known <= quorum && quorum <= possible
}
