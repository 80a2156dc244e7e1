package fleet

import (
	"slices"

	"example.com/muster/internal/store/witness"
)

// A commit must cross between zones once, and so must a witness's. A note that goes to a
// leader in another zone crosses twice. So a group should be led beside one of its witnesses.

// leadingZone returns the zone that should lead a group or a witness, homes apart.
func (c *Config) leadingZone(group int) string {
	return c.HostAt(c.Addr(group, c.Preference(group)[0])).Zone
}

// NearWitnesses returns those of a group's witnesses that should be led from a zone.
func (c *Config) NearWitnesses(group int, zone string) []int {
	return slices.DeleteFunc(c.WitnessesOf(group), func(w int) bool { return c.leadingZone(witness.Group(w)) != zone })
}

// numberBesideWitnesses renumbers the groups of a new fleet, since a number decides which witnesses a group has. Each keeps
// its hosts, in the same order of succession, so leaders are spread as evenly as before. One pair leaves nothing to choose.
func (c *Config) numberBesideWitnesses(basePort int) {
	if c.WitnessesInUse() <= 2 {
		return
	}
	unused, rows := make([]int, c.Groups), make([][]string, c.Groups)
	for group := range unused {
		unused[group] = group
	}
	for _, suits := range []func(group int, zone string) bool{
		func(group int, zone string) bool {
			return c.leadingZone(witness.Group(group%c.WitnessesInUse())) == zone
		},
		func(group int, zone string) bool { return len(c.NearWitnesses(group, zone)) > 0 },
		func(int, string) bool { return true },
	} {
		for group := range rows {
			if rows[group] != nil {
				continue
			}
			i := slices.IndexFunc(unused, func(was int) bool { return suits(group, c.leadingZone(was)) })
			if i < 0 {
				continue
			}
			rows[group] = make([]string, Slots)
			for rank := range Slots {
				rows[group][slotOfRank(group, rank)] = HostOf(c.Addr(unused[i], slotOfRank(unused[i], rank)))
			}
			unused = slices.Delete(unused, i, i+1)
		}
	}
	placed := map[string]int{}
	for _, row := range rows {
		for slot, host := range row {
			row[slot] = JoinAddr(host, basePort+placed[host]*PortsPerVoter)
			placed[host]++
		}
	}
	c.Voters = rows
}
