package fleet

import (
	"cmp"
	"slices"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/witness"
)

// Leadership says who should lead a witness, or a data group with these hash slots. Slots at sites that are out of
// service come last, and those in the zones that lead its home first. Otherwise they are in the order of slotOfRank.
func (c *Config) Leadership(group int, hashSlots []keyspace.Range) roster.Preference {
	return c.LeadershipAt(group, hashSlots, roster.BySlot[string]{})
}

// LeadershipAt is Leadership for a caller that knows some voters' addresses. A slot
// that is away from its home is out of service if either place is.
func (c *Config) LeadershipAt(group int, hashSlots []keyspace.Range, seated roster.BySlot[string]) (p roster.Preference) {
	lead := c.KeyHomes[c.HomeOf(hashSlots)].Lead
	if w, ok := witness.Of(group); ok {
		lead = c.witnessLead(w)
	}
	distance := make([]int, c.Shape(group).Slots())
	for rank := range distance {
		slot := slotOfRank(group, rank)
		p.Order = append(p.Order, slot)
		if len(lead) == 0 && len(c.Sites) == 0 {
			continue
		}
		home, h := c.HostAt(c.Addr(group, slot)), c.HostAt(cmp.Or(seated[slot], c.Addr(group, slot)))
		states := []SiteState{InService, Drained, Lost}
		state := max(slices.Index(states, c.Sites.Of(home)), slices.Index(states, c.Sites.Of(h)))
		distance[slot], p.Shunned[slot] = len(lead)+state, state > 0
		if i := slices.Index(lead, cmp.Or(h.Zone, home.Zone)); i >= 0 && !p.Shunned[slot] {
			distance[slot] = i
		}
	}
	slices.SortStableFunc(p.Order, func(a, b int) int { return distance[a] - distance[b] })
	for slot, d := range distance {
		p.AtHome[slot] = d < len(lead) && d == distance[p.Order[0]]
	}
	return p
}

// Preference lists a group's slots, the likeliest leader first, for a caller that does not know its hash slots.
func (c *Config) Preference(group int) []int {
	if !witness.Is(group) && group >= len(c.Voters) { // it was added after this file was read
		return new(Config).Leadership(group, nil).Order
	}
	return c.Leadership(group, nil).Order
}

// witnessLead returns the zones that should lead witness w. A pair is led from the two zones in service
// that lead most hash slots, so that their groups' notes cross between sites only once.
// In a crossed fleet both are led from their majority, for the same reason.
func (c *Config) witnessLead(w int) (zones []string) {
	if x := c.Crossing(); x.Exists() {
		return []string{x.Second, x.First}
	}
	led := map[string]int{}
	for _, name := range c.HomeNames() {
		hashSlots := c.KeyHomes[name].Range().Len()
		for _, zone := range c.KeyHomes[name].Lead {
			if c.Sites[zone] != InService {
				continue
			} else if !slices.Contains(zones, zone) {
				zones = append(zones, zone)
			}
			led[zone] += hashSlots
			hashSlots = 0
		}
	}
	slices.SortStableFunc(zones, func(a, b string) int { return cmp.Compare(led[b], led[a]) })
	switch {
	case w%2 == 0 || len(zones) == 0:
	case len(zones) == 1:
		others := slices.DeleteFunc(c.ZoneNames(), func(zone string) bool { return zone == zones[0] })
		zones = append(others, zones[0])
	default:
		zones[0], zones[1] = zones[1], zones[0]
	}
	return zones
}
