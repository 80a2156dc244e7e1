package fleet

import (
	"fmt"
	"slices"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
)

// WithEnoughWitnesses returns the configuration with as many witnesses as a new fleet of its size would have.
// If the present ones have hosts of their own, the new ones join them there, and otherwise they go on the given hosts.
// If those are too few, they may have the present ones' hosts too.
// They have no groups yet: see [Config.UsingWitnesses].
func (c *Config) WithEnoughWitnesses(hosts []Host) (*Config, error) {
	hostOf := func(addr string) Host { return Host{HostOf(addr), c.ZoneOf(HostOf(addr))} }
	var own, partner []Host
	voters, ports := map[Host]int{}, map[Host]int{}
	for _, addr := range slices.Concat(c.WitnessVoters...) {
		h := hostOf(addr)
		if voters[h] == 0 {
			own = append(own, h)
		}
		_, port, _ := SplitAddr(addr)
		voters[h], ports[h], partner = voters[h]+1, min(ports[h], port-c.BasePort()), append(partner, h)
	}
	for _, addr := range c.heirAddrs() {
		_, port, _ := SplitAddr(addr)
		ports[hostOf(addr)] = min(ports[hostOf(addr)], port-c.BasePort())
	}
	leaders := map[Host]int{}
	for w, row := range c.WitnessVoters {
		leaders[hostOf(row[slotOfRank(witness.Group(w), 0)])]++
	}
	rows, shape := slices.Clone(c.WitnessVoters), c.Shape(witness.Group(0))
	if x := c.RemainingCrossing(); !c.WitnessesShareHosts() {
		hosts = own
	} else if x.CheckLayout(witness.Group(0), hosts, own) != nil || shape == roster.Six && x.CheckSixSlots(hosts) != nil {
		hosts = slices.Concat(hosts, slices.DeleteFunc(own, func(h Host) bool { return slices.Contains(hosts, h) }))
	}
	for w := len(rows); w < c.WitnessesFor(c.Groups); w++ {
		partner = c.witnessCrossing(hosts).chooseWitnessHosts(shape, nil, hosts, partner[len(partner)-w%2*shape.Slots():], voters, leaders)
		row := make([]string, shape.Slots())
		for slot := range row {
			h := partner[rankOf(Voter{witness.Group(w), slot})]
			voters[h], ports[h] = voters[h]+1, min(ports[h], witnessCeiling(c.BasePort())-c.BasePort())-PortsPerVoter
			row[slot] = JoinAddr(h.Name, c.BasePort()+ports[h])
		}
		rows = append(rows, row)
	}
	next, err := c.WithWitnessesAt(rows)
	return next.UsingWitnesses(c.WitnessesInUse()), err
}

// UsingWitnesses returns the configuration in which so many have groups. They must have been formed, since a group that restarts waits for all its own.
func (c *Config) UsingWitnesses(count int) *Config {
	next := *c
	next.FormedWitnesses = count
	if count >= len(c.WitnessVoters) {
		next.FormedWitnesses = 0
	}
	return &next
}

const formedWitnessesHeading = "# Only so many witnesses have groups, until `muster resize` has formed the others."

func (c *Config) renderFormedWitnesses() string {
	if c.FormedWitnesses == 0 {
		return ""
	}
	return fmt.Sprintf("%s\nformed_witnesses = %d\n", formedWitnessesHeading, c.FormedWitnesses)
}

// WithWitnessesAt returns the configuration with the witnesses that it lacks of some rows.
func (c *Config) WithWitnessesAt(rows [][]string) (*Config, error) {
	next := *c
	next.WitnessVoters = slices.Concat(c.WitnessVoters, rows[min(len(rows), len(c.WitnessVoters)):])
	return &next, next.check()
}
