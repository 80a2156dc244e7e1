package fleet

import (
	"maps"
	"slices"

	"example.com/muster/internal/protocol/roster"
)

// A voter's fleet.toml may be older than its roster. A move always gives its voter a new address, so a process at an address that
// the file does not list may have come by a move that this voter has not read of. If its host is unknown too, it may be in any zone.
// But a moved voter's own file has its host. So a process whose file does not says so, and is not taken for a move.

// Occupants has the addresses of each slot's voter and learner. Either may be empty.
type Occupants = roster.BySlot[[2]string]

// IsByHand reports whether a slot's process at an address is on a host that this file of a fleet with zones does not know.
func (c *Config) IsByHand(v Voter, addr string) bool {
	return len(c.Zones) > 0 && c.HostAt(addr).Zone == "" && !slices.Contains(c.Places(v), addr)
}

// OccupantsOf returns a seat's addresses. A process that was started by hand counts as being at its home, until the file gives its host a zone.
func (c *Config) OccupantsOf(group int, seat *roster.Seat) [2]string {
	addrOf := func(o *roster.Occupant) string {
		if o.ByHand && c.HostAt(o.Addr).Zone == "" && o.Slot < len(c.row(group)) {
			return c.Addr(group, o.Slot)
		}
		return o.Addr
	}
	return [2]string{addrOf(&seat.Voter), addrOf(&seat.Learner)}
}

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
