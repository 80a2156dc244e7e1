package sites

import (
	"context"
	"maps"
	"slices"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/upkeep"
	"example.com/muster/internal/store/witness"
)

// Hosts is the Platform of a fleet whose hosts each run `muster up`. It keeps everything in fleet.toml.
type Hosts struct {
	Config    *fleet.Config
	Publisher upkeep.Publisher
}

// Layout reads the configuration.
func (h *Hosts) Layout(context.Context) (*Layout, *fleet.Config, error) {
	c := h.Config
	hosts := c.EveryHost()
	for _, idle := range c.Destinations() {
		if !slices.Contains(hosts, idle) {
			hosts = append(hosts, idle)
		}
	}
	untold, err := c.Untold()
	if err != nil {
		return nil, nil, err
	}
	l := &Layout{Sites: c.Sites, Crossing: c.RemainingCrossing(), Groups: groupsIn(c), config: c, untold: untold}
	if b := c.Bundle(); b != nil {
		l.Revision = b.ID()
	}
	for _, host := range hosts {
		l.Places = append(l.Places, Place{host, c.MayRun(host.Name, 0), c.MayRun(host.Name, witness.Group(0))})
	}
	return l, c, nil
}

func groupsIn(c *fleet.Config) (groups []*Group) {
	for v := range c.Everyone() {
		if v.Slot == 0 {
			groups = append(groups, GroupIn(c, v.Group, c.HostAt))
		}
	}
	return groups
}

// GroupIn returns a group with the homes that a configuration gives it. placeOf says where an address is.
func GroupIn(c *fleet.Config, number int, placeOf func(addr string) fleet.Host) *Group {
	g := &Group{Number: number, Slots: make([]Slot, c.Shape(number).Slots())}
	for _, w := range c.WitnessesOf(number) {
		g.Witnesses = append(g.Witnesses, witness.Group(w))
	}
	for slot, addr := range c.Peers(number) {
		g.Slots[slot].Home = Post{Host: placeOf(addr), Addr: addr}
		if second := c.SecondHome(g.voter(slot)); second != "" {
			g.Slots[slot].Second = Post{Host: placeOf(second), Addr: second}
		}
		if heir := c.Heir(g.voter(slot)); heir != "" {
			g.Slots[slot].Heir = Post{Host: placeOf(heir), Addr: heir}
		}
	}
	return g
}

// Apply publishes one change of fleet.toml, if any is needed.
func (h *Hosts) Apply(ctx context.Context, change Change) (err error) {
	next, inUse := h.Config.WithSites(change.Sites).Stayed(change.Stop...).Arrived(change.Arrive...), slices.Concat(slices.Collect(maps.Values(change.Running))...)
	var moves []fleet.Relocation
	for _, s := range change.Start {
		for _, addr := range change.Running[s.Voter] {
			if fleet.HostOf(addr) == s.Place.Name { // a host runs one process for a slot, and stops it only while another serves
				next = next.WithSecondHomeAt(s.Voter, addr)
			}
		}
		moves = append(moves, fleet.Relocation{Voter: s.Voter, To: s.Place.Name})
	}
	next, err = next.WithSecondHomesBeside(inUse, moves...)
	if err != nil || next.HasHomesOf(h.Config) {
		return err
	}
	if err := upkeep.PublishHomes(ctx, h.Publisher, change.Note, h.Config, next); err != nil {
		return err
	}
	h.Config = next
	return nil
}
