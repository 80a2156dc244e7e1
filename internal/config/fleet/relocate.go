package fleet

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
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
	var moves []Relocation
	for _, p := range c.planners(hosts) {
		if err := p.evacuate(leaving, allowCrowding); err != nil {
			return nil, err
		}
		moves = append(moves, p.moves...)
	}
	return moves, nil
}

func (p *planner) evacuate(leaving []string, allowCrowding bool) error {
	before, after := map[string]bool{}, map[string]bool{}
	for _, at := range p.at {
		before[at.Zone] = true
	}
	for _, to := range p.targets {
		after[to.Zone] = true
	}
	if !allowCrowding && len(after) < FewestDomains && len(before) >= FewestDomains {
		return fmt.Errorf("no group would survive the loss of a zone with only %d left", len(after))
	}
	stranded := func(v Voter) bool { return slices.Contains(leaving, p.at[v].Name) }
	for moved := true; moved; {
		moved = p.moveEach(func(v Voter, to *place) bool { return stranded(v) && p.crowding(v, to) == crowding{} })
	}
	p.moveEach(func(v Voter, _ *place) bool { return stranded(v) && allowCrowding })
	i, kind := slices.IndexFunc(p.voters, stranded), "host"
	if i < 0 {
		return nil
	} else if witness.Is(p.voters[i].Group) && len(p.WitnessHosts) > 0 {
		kind = "host that was added --for-witnesses"
	}
	return fmt.Errorf("no %s is left for %v that would let its group survive the loss of a host or a zone", kind, p.voters[i])
}

// Rebalance plans the moves that take the witnesses to their own hosts, cross a fleet in two zones, spread crowded groups, part the witnesses of each pair,
// and then even out the preferred leaders and the voters over the given hosts. Only to cross it does a move crowd a group.
func (c *Config) Rebalance(hosts []Host) (moves []Relocation) {
	for _, p := range c.planners(hosts) {
		for moved := true; moved; {
			moved = p.moveEach(func(v Voter, to *place) bool { return !c.MayRun(p.at[v].Name, v.Group) && p.harmless(v, to) })
		}
		p.spread()
		for moved := true; moved; {
			moved = p.partPairs()
			for _, gainOf := range []gain{p.leadersGain, p.votersGain} {
				if !moved {
					moved = p.moveBest(gainOf)
				}
			}
		}
		moves = append(moves, p.moves...)
	}
	return moves
}

// Spread plans those of Rebalance's moves that make groups safer.
func (c *Config) Spread(hosts []Host) (moves []Relocation) {
	for _, p := range c.planners(hosts) {
		p.spread()
		moves = append(moves, p.moves...)
	}
	return moves
}

func (p *planner) spread() {
	p.cross()
	p.moveEach(func(v Voter, to *place) bool {
		return p.harmless(v, to) && p.crowding(v, to) != p.crowding(v, p.at[v])
	})
}

// cross gives each of two zones its share, even if a host must take a second voter for that. The preferred leaders move last.
func (p *planner) cross() {
	for rank := p.slots - 1; rank >= 0 && p.crossing.Exists(); rank-- {
		p.moveEach(func(v Voter, to *place) bool {
			then := p.crowding(v, to)
			return rankOf(v) == rank && then.zone < p.crowding(v, p.at[v]).zone && then.host < Spare
		})
	}
}

// CanPartWitnesses reports whether Rebalance would have the witnesses of some pair share less.
func (c *Config) CanPartWitnesses(hosts []Host) bool {
	return newPlanner(c, c.WitnessGroups(), hosts).partPairs()
}

// MoveOne plans the move of one voter, after those that have begun.
func (c *Config) MoveOne(name, to string, hosts []Host) ([]Relocation, error) {
	v, ok := parseVoter(name)
	if !ok || c.HasVoter(v) != nil {
		return nil, fmt.Errorf("the fleet has no voter %q: write its group and slot, as in g0-s4 or w1-s0", name)
	} else if !slices.ContainsFunc(hosts, func(h Host) bool { return h.Name == to }) {
		return nil, fmt.Errorf("the fleet has no host %q: `muster host list` shows those that it has", to)
	}
	p, moves := newPlanner(c, []int{v.Group}, hosts), c.Relocations()
	switch target := slices.IndexFunc(p.targets, func(at *place) bool { return at.Name == to }); {
	case target < 0:
		return nil, fmt.Errorf("the witnesses have hosts of their own, so %v cannot run on %s: choose another host", v, to)
	case !p.harmless(v, p.targets[target]):
		return nil, fmt.Errorf("%s has enough voters on %s or in its zone: choose another host", witness.GroupName(v.Group), to)
	case p.at[v].Name != to:
		moves = append(moves, Relocation{v, p.at[v].Name, to})
	}
	return moves, nil
}

const (
	// Spare is how many voters a group can lose.
	Spare = roster.SpareSlots
	// FewestDomains is how many hosts, or zones, a group needs to survive the loss of any one.
	FewestDomains = (Slots + Spare - 1) / Spare
)

// A planner moves voters on paper. A slot keeps its rank in its group's Preference wherever
// it goes, so to move a preferred leader's slot is to move the work of leading.
type planner struct {
	*Config
	groups  []int
	voters  []Voter // of those groups
	slots   int     // of each
	targets []*place
	at      map[Voter]*place
	// crossing is set if the targets are in just its zones.
	crossing  Crossing
	zoneLimit func(zone string) int
	moves     []Relocation
}

// A place is a host, and how many voters it has, in all and of each rank.
type place struct {
	Host
	voters int
	ranks  [roster.MaxSlots]int
}

// planners returns one for the witnesses and one for the data groups. Each kind is evened out by itself, since their work is unlike.
func (c *Config) planners(hosts []Host) []*planner {
	return []*planner{newPlanner(c, c.WitnessGroups(), hosts), newPlanner(c, c.dataGroups(), hosts)}
}

func (c *Config) dataGroups() []int {
	groups := make([]int, c.Groups)
	for group := range groups {
		groups[group] = group
	}
	return groups
}

// newPlanner is for some groups of one kind, and uses those of the hosts that may run them.
func newPlanner(c *Config, groups []int, hosts []Host) *planner {
	p := &planner{Config: c, groups: groups, at: map[Voter]*place{}, zoneLimit: func(string) int { return roster.MaxSlots }}
	x := c.crossingWith(hosts)
	if len(groups) > 0 {
		p.voters, p.slots = c.VotersIn(groups...), c.Shape(groups[0]).Slots()
	}
	hosts = slices.DeleteFunc(slices.Clone(hosts), func(h Host) bool { return len(groups) == 0 || !c.MayRun(h.Name, groups[0]) })
	if len(hosts) > 0 {
		if witness.Is(groups[0]) {
			x = cmp.Or(x, c.witnessCrossing(hosts))
		}
		limit := x.zoneLimit(groups[0], c.Shape(groups[0]), hosts)
		p.crossing, p.zoneLimit = x.over(hosts), func(zone string) int { return max(Spare, limit(zone)) }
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
	for _, v := range p.voters {
		p.at[v] = find(HostOf(c.Addr(v.Group, v.Slot)))
		p.count(v, +1)
	}
	for _, m := range c.Relocations() {
		if p.at[m.Voter] != nil {
			p.move(m.Voter, find(m.To))
		}
	}
	return p
}

func rankOf(v Voter) int {
	if v.Slot == roster.SixthSlot {
		return v.Slot
	}
	return (v.Slot + Slots - slotOfRank(v.Group, 0)) % Slots
}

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
	for slot := range p.slots {
		other := p.at[Voter{v.Group, slot}]
		if slot != v.Slot && other == to {
			c.host++
		}
		if slot != v.Slot && other.Zone == to.Zone {
			c.zone++
		}
	}
	c.zone = max(0, c.zone+1-p.zoneLimit(to.Zone))
	return c
}

func (p *planner) harmless(v Voter, to *place) bool {
	now, then := p.crowding(v, p.at[v]), p.crowding(v, to)
	return then.host <= now.host && then.zone <= now.zone
}

// sharing says what a witness's voter at a place has in common with the other witness of its pair, the gravest first: the
// zone that leads, its host, and its zone. The last is least when the two have their single voters in different zones.
func (p *planner) sharing(v Voter, to *place) (shared [3]int) {
	w, isWitness := witness.Of(v.Group)
	for slot := 0; isWitness && slot < p.slots; slot++ {
		partner := Voter{witness.Group(w ^ 1), slot}
		other := p.at[partner]
		if other == to {
			shared[1]++
		}
		if other != nil && other.Zone == to.Zone {
			shared[2]++
			if rankOf(v) == 0 && rankOf(partner) == 0 {
				shared[0]++
			}
		}
	}
	return shared
}

// compareSharing is negative if a move would have a pair share less, and positive if more.
func (p *planner) compareSharing(v Voter, to *place) int {
	if !witness.Is(v.Group) {
		return 0
	}
	now, then := p.sharing(v, p.at[v]), p.sharing(v, to)
	return slices.Compare(then[:], now[:])
}

// partPairs makes the harmless moves after which a pair shares less, and reports whether there were any.
func (p *planner) partPairs() bool {
	if !slices.ContainsFunc(p.groups, witness.Is) {
		return false
	}
	return p.moveEach(func(v Voter, to *place) bool { return p.compareSharing(v, to) < 0 && p.harmless(v, to) })
}

// moveEach moves each voter to the best host that is allowed, if there is any. The preferred leaders
// go first, and then their successors, so that those are spread best. It reports whether any has moved.
func (p *planner) moveEach(allowed func(Voter, *place) bool) bool {
	before := len(p.moves)
	for rank := range p.slots {
		for _, group := range p.groups {
			v := Voter{group, slotOfRank(group, rank)}
			cost := func(to *place) []int {
				c, shared := p.crowding(v, to), p.sharing(v, to)
				load := []int{to.voters, to.ranks[rank]}
				if rank == 0 {
					slices.Reverse(load)
				}
				return slices.Concat([]int{p.crossing.breach(c.zone), c.host, c.zone}, shared[:], load)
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
	movesOf := map[int]int{}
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
	for _, v := range p.voters {
		from, rank, moves := p.at[v], rankOf(v), movesOf[v.Group]
		for _, to := range lightestFirst {
			// A group's moves wait for each other, so of equal moves those of other groups are sooner done.
			merit := [3]int{gainOf(v, from, to), -moves, from.ranks[rank] - to.ranks[rank]}
			if merit[0] >= 2 && slices.Compare(merit[:], best.merit[:]) > 0 && p.harmless(v, to) && p.compareSharing(v, to) <= 0 {
				best.Voter, best.to, best.merit = v, to, merit
			}
		}
	}
	if best.to != nil {
		p.move(best.Voter, best.to)
	}
	return best.to != nil
}
