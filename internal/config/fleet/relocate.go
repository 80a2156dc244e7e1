package fleet

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/muster/internal/protocol/roster"
)

// A Relocation moves one slot to another host.
type Relocation struct {
	Voter
	From, To string
}

// Evacuate plans the moves that take the voters of some hosts to others. Unless crowding is allowed, none
// puts a second voter of a group on a host, or more in a zone than the group can lose.
//
// Like Rebalance, it begins with the moves that have begun. A group's moves must be made in order, one at a time.
func (c *Config) Evacuate(leaving []string, hosts []Host, allowCrowding bool) ([]Relocation, error) {
	p := newPlanner(c, hosts)
	if !allowCrowding && len(Zones(hosts)) < FewestDomains && len(Zones(c.Hosts())) >= FewestDomains {
		return nil, fmt.Errorf("no group would survive the loss of a zone with only %d left", len(Zones(hosts)))
	}
	stranded := func(v Voter) bool { return slices.Contains(leaving, p.at[v].Name) }
	for moved := true; moved; {
		moved = p.moveEach(func(v Voter, to *place) bool { return stranded(v) && p.crowding(v, to) == crowding{} })
	}
	p.moveEach(func(v Voter, _ *place) bool { return stranded(v) && allowCrowding })
	for v := range c.All() {
		if stranded(v) {
			return nil, fmt.Errorf("no host is left for %v that would let its group survive the loss of a host or a zone", v)
		}
	}
	return p.moves, nil
}

// Rebalance plans the moves that spread crowded groups, and then even out the preferred
// leaders and the voters over the given hosts. No move leaves its group more crowded than it was.
func (c *Config) Rebalance(hosts []Host) []Relocation {
	p := newPlanner(c, hosts)
	p.moveEach(func(v Voter, to *place) bool {
		return p.harmless(v, to) && p.crowding(v, to) != p.crowding(v, p.at[v])
	})
	for moved := true; moved; {
		moved = p.moveBest(p.leadersGain)
		if !moved {
			moved = p.moveBest(p.votersGain)
		}
	}
	return p.moves
}

// MoveOne plans the move of one voter, after those that have begun.
func (c *Config) MoveOne(name, to string, hosts []Host) ([]Relocation, error) {
	p := newPlanner(c, hosts)
	target := slices.IndexFunc(p.targets, func(at *place) bool { return at.Name == to })
	for v, at := range p.at {
		switch {
		case v.String() != name:
			continue
		case target < 0:
			return nil, fmt.Errorf("the fleet has no host %q: `muster host list` shows those that it has", to)
		case !p.harmless(v, p.targets[target]):
			return nil, fmt.Errorf("group %d has enough voters on %s or in its zone: choose another host", v.Group, to)
		case at.Name != to:
			p.move(v, p.targets[target])
		}
		return p.moves, nil
	}
	return nil, fmt.Errorf("the fleet has no voter %q: write its group and slot, as in g0-s4", name)
}

const (
	// Spare is how many voters a group can lose.
	Spare = Slots - roster.Quorum
	// FewestDomains is how many hosts, or zones, a group needs to survive the loss of any one.
	FewestDomains = (Slots + Spare - 1) / Spare
)

// A planner moves voters on paper. A slot keeps its rank in its group's Preference wherever
// it goes, so to move a preferred leader's slot is to move the work of leading.
type planner struct {
	*Config
	targets   []*place
	at        map[Voter]*place
	zoneLimit int
	moves     []Relocation
}

// A place is a host, and how many voters it has, in all and of each rank.
type place struct {
	Host
	voters int
	ranks  [Slots]int
}

func newPlanner(c *Config, hosts []Host) *planner {
	p := &planner{Config: c, at: map[Voter]*place{}, zoneLimit: Slots}
	if len(hosts) > 0 {
		p.zoneLimit = max(Spare, zoneShare(hosts))
	}
	places := map[string]*place{}
	find := func(name string) *place {
		if places[name] == nil {
			places[name] = &place{Host: Host{name, c.ZoneOf(name)}}
		}
		return places[name]
	}
	for _, h := range hosts {
		p.targets = append(p.targets, find(h.Name))
	}
	for v := range c.All() {
		p.at[v] = find(HostOf(c.Addr(v.Group, v.Slot)))
		p.count(v, +1)
	}
	for _, m := range c.Relocations() {
		p.move(m.Voter, find(m.To))
	}
	return p
}

func rankOf(v Voter) int { return (v.Slot + Slots - v.Group%Slots) % Slots }

func (p *planner) count(v Voter, n int) {
	p.at[v].voters += n
	p.at[v].ranks[rankOf(v)] += n
}

func (p *planner) move(v Voter, to *place) {
	p.moves = append(p.moves, Relocation{v, p.at[v].Name, to.Name})
	p.count(v, -1)
	p.at[v] = to
	p.count(v, +1)
}

// crowding is how many voters too many a group has on one host, and in that host's zone.
type crowding struct{ host, zone int }

// crowding returns what that would be with a voter at a place.
func (p *planner) crowding(v Voter, to *place) (c crowding) {
	for slot := range Slots {
		other := p.at[Voter{v.Group, slot}]
		if slot != v.Slot && other == to {
			c.host++
		}
		if slot != v.Slot && other.Zone == to.Zone {
			c.zone++
		}
	}
	c.zone = max(0, c.zone+1-p.zoneLimit)
	return c
}

func (p *planner) harmless(v Voter, to *place) bool {
	now, then := p.crowding(v, p.at[v]), p.crowding(v, to)
	return then.host <= now.host && then.zone <= now.zone
}

// moveEach moves each voter to the best host that is allowed, if there is any. The preferred leaders
// go first, and then their successors, so that those are spread best. It reports whether any has moved.
func (p *planner) moveEach(allowed func(Voter, *place) bool) bool {
	before := len(p.moves)
	for rank := range Slots {
		for group := range p.Groups {
			v := Voter{group, slotOfRank(group, rank)}
			cost := func(to *place) []int {
				c := p.crowding(v, to)
				if rank == 0 {
					return []int{c.host, c.zone, to.ranks[0], to.voters}
				}
				return []int{c.host, c.zone, to.voters, to.ranks[rank]}
			}
			choices := slices.DeleteFunc(slices.Clone(p.targets), func(to *place) bool { return !allowed(v, to) })
			if len(choices) > 0 {
				p.move(v, slices.MinFunc(choices, func(a, b *place) int { return slices.Compare(cost(a), cost(b)) }))
			}
		}
	}
	return len(p.moves) > before
}

// A gain is how many more of something a voter's host has than another. A move evens them out if that is at least 2.
type gain func(v Voter, from, to *place) int

func (*planner) leadersGain(v Voter, from, to *place) int {
	if rankOf(v) != 0 {
		return 0
	}
	return from.ranks[0] - to.ranks[0]
}

func (*planner) votersGain(v Voter, from, to *place) int {
	if rankOf(v) == 0 && from.ranks[0] <= to.ranks[0] {
		return 0
	}
	return from.voters - to.voters
}

// moveBest makes the harmless move with the greatest gain, and reports whether there was one. Each lowers the
// variance of the leaders, or keeps it and lowers that of the voters, so there is an end to them.
func (p *planner) moveBest(gainOf gain) bool {
	movesOf := make([]int, p.Groups)
	for _, m := range p.moves {
		movesOf[m.Group]++
	}
	var best struct {
		Voter
		to    *place
		merit [3]int
	}
	lightestFirst := slices.SortedStableFunc(slices.Values(p.targets), func(a, b *place) int {
		return cmp.Compare(a.voters, b.voters)
	})
	for v := range p.All() {
		from, rank := p.at[v], rankOf(v)
		for _, to := range lightestFirst {
			// A group's moves wait for each other, so of equal moves those of other groups are sooner done.
			merit := [3]int{gainOf(v, from, to), -movesOf[v.Group], from.ranks[rank] - to.ranks[rank]}
			if merit[0] >= 2 && slices.Compare(merit[:], best.merit[:]) > 0 && p.harmless(v, to) {
				best.Voter, best.to, best.merit = v, to, merit
			}
		}
	}
	if best.to != nil {
		p.move(best.Voter, best.to)
	}
	return best.to != nil
}
