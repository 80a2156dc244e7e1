package fleet

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
)

// A witness of six slots restarts without any one of them, and one of five needs them all. See journal/six-slots.md.

// CheckSixSlots returns an error unless a witness can have six of some hosts, and still lose any zone that one of five could.
func (x Crossing) CheckSixSlots(hosts []Host) error {
	zones, room := Zones(hosts), 0
	for _, size := range zones {
		room += min(size, Spare)
	}
	switch {
	case x.Exists() && len(zones) < FewestDomains:
		return x.CheckHosts(witness.Group(0), roster.Six, hosts)
	case len(hosts) < roster.MaxSlots:
		return fmt.Errorf("a witness of six slots needs six hosts, and there are %d", len(hosts))
	case len(zones) > 1 && room < roster.MaxSlots:
		return fmt.Errorf("a witness of six slots may have only %d in a zone: it needs two hosts in each of three zones, or more zones", Spare)
	}
	return nil
}

// WitnessShape is that of a new fleet's witnesses.
func (o Options) WitnessShape() roster.Shape {
	if o.WitnessSlots == 0 && o.Crossing().CheckSixSlots(o.WitnessHosts) == nil {
		return roster.Six
	}
	return roster.ShapeOf(o.WitnessSlots)
}

// WithSixthSlots returns the configuration in which each witness has a sixth slot, on one of the fleet's hosts or of some new ones.
// No other slot moves.
func (c *Config) WithSixthSlots(added ...Host) (*Config, error) {
	hosts := c.Destinations()
	if c.Bundle() == nil {
		hosts = c.EveryHost()
	}
	c, err := c.withZones(added...)
	for _, h := range added {
		if err == nil && len(c.WitnessHosts) > 0 {
			c, err = c.withWitnessHost(h.Name)
		}
		if !slices.Contains(hosts, h) {
			hosts = append(hosts, h)
		}
	}
	if err != nil {
		return nil, err
	}
	hosts = slices.DeleteFunc(hosts, func(h Host) bool { return !c.MayRun(h.Name, witness.Group(0)) })
	if err := c.RemainingCrossing().CheckSixSlots(hosts); err != nil {
		return nil, err
	}
	x, voters, ports := c.witnessCrossing(hosts), map[Host]int{}, map[string]int{}
	for _, h := range added { // of hosts that suit alike, these come first
		voters[h] = -len(c.WitnessVoters)
	}
	for _, addr := range c.everyAddr() {
		host, port, _ := SplitAddr(addr)
		ports[host] = min(port, cmp.Or(ports[host], port))
	}
	var places [][]Host
	for _, row := range c.WitnessVoters {
		places = append(places, nil)
		for _, addr := range row {
			places[len(places)-1] = append(places[len(places)-1], c.HostAt(addr))
			voters[c.HostAt(addr)]++
		}
	}
	var sixths []string
	for w := range places {
		partner := places[min(w^1, len(places)-1)]
		places[w] = x.chooseWitnessHosts(roster.Six, places[w], hosts, partner, voters, map[Host]int{})
		h := places[w][roster.SixthSlot]
		if onHost, inZone := CountNear(h, places[w]); onHost > 1 || inZone > max(x.zoneLimit(witness.Group(w), roster.Six, hosts)(h.Zone), Spare) {
			return nil, fmt.Errorf("witness %d has no host left that would let it survive the loss of a host or a zone: run `muster rebalance` first", w)
		}
		ceiling := witnessCeiling(c.BasePort())
		voters[h], ports[h.Name] = voters[h]+1, min(cmp.Or(ports[h.Name], ceiling), ceiling)-PortsPerVoter
		sixths = append(sixths, JoinAddr(h.Name, ports[h.Name]))
	}
	for _, h := range added {
		if !slices.ContainsFunc(sixths, func(addr string) bool { return HostOf(addr) == h.Name }) {
			return nil, fmt.Errorf("the fleet's hosts suit the sixth slots better than %s does", h.Name)
		}
	}
	return c.WithSixthSlotsAt(sixths)
}

// WithSixthSlotsAt is WithSixthSlots with an address for each witness.
func (c *Config) WithSixthSlotsAt(addrs []string) (*Config, error) {
	next := *c
	next.WitnessVoters = nil
	for w, row := range c.WitnessVoters {
		if isPrivileged(addrs[w]) && !isPrivileged(row[0]) {
			return nil, fmt.Errorf("the sixth slot of witness %d would be at %s, and ports below %d are the system's", w, addrs[w], firstUnprivilegedPort)
		}
		next.WitnessVoters = append(next.WitnessVoters, slices.Concat(row, addrs[w:w+1]))
	}
	return &next, next.check()
}

// Widen is Publish for a configuration that WithSixthSlots returned.
func (c *Config) Widen(ctx context.Context, next *Config) error {
	if c.rotatingAuthority() {
		return fmt.Errorf("the authority is being rotated: run `muster rotate authority finish --dir %s` first", c.Dir)
	}
	return c.Publish(ctx, "widen", next)
}
