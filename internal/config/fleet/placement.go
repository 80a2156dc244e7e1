package fleet

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
)

// A slot's voter need not be at its home: an heir or a stand-in may hold the slot. So whatever depends on where voters are
// is read from a Placement, and whatever depends on the loss of a site from [Placement.Without]. See journal/placement-table.md.

// A Placement says where the voters of each data group and witness are, by group number.
// [Config.Placement] has them at their homes, and a caller that has looked at the fleet puts in what it has seen.
type Placement map[int]*Row

// A Row is one group's part of a Placement.
type Row struct {
	// Seats are by slot.
	Seats []Seat
	// Witnesses are the group numbers of those that keep its records.
	Witnesses []int
	// Near is the zone outside of which some voter must store what the group answers, or "". See [Config.FarSite].
	Near string
}

// A Seat is where a slot's voter runs, or last ran.
type Seat struct {
	Host
	Down bool
}

// Placement returns the one in which every voter serves at its home.
func (c *Config) Placement() Placement {
	return c.placementOf(slices.Concat(c.WitnessGroups(), c.dataGroups()))
}

// placementOf has only the rows of some groups, and of their witnesses.
func (c *Config) placementOf(groups []int) Placement {
	p := Placement{}
	for groups = slices.Clone(groups); len(groups) > 0; groups = groups[1:] {
		if group := groups[0]; p[group] == nil {
			p[group] = c.NewRow(group)
			for _, addr := range c.row(group) {
				p[group].Seats = append(p[group].Seats, Seat{Host: c.HostAt(addr)})
			}
			groups = append(groups, p[group].Witnesses...)
		}
	}
	return p
}

// NewRow returns a group's row, with no seats yet.
func (c *Config) NewRow(group int) *Row {
	r := &Row{Near: c.nearZone(group)}
	for _, w := range c.WitnessesOf(group) {
		r.Witnesses = append(r.Witnesses, witness.Group(w))
	}
	return r
}

// Shape returns the group's.
func (r *Row) Shape() roster.Shape { return roster.ShapeOf(len(r.Seats)) }

// In counts the group's voters in a zone or on a host, whether or not they are down.
func (r *Row) In(site string) int { return r.count(func(s Seat) bool { return s.In(site) }) }

func (r *Row) count(test func(Seat) bool) (n int) {
	for _, s := range r.Seats {
		if test(s) {
			n++
		}
	}
	return n
}

// Hosts returns the names of those that have the group's voters, in order.
func (r *Row) Hosts() []string { return r.sites(func(s Seat) string { return s.Name }) }

// Zones is like Hosts.
func (r *Row) Zones() []string { return r.sites(func(s Seat) string { return s.Zone }) }

func (r *Row) sites(nameOf func(Seat) string) (names []string) {
	for _, s := range r.Seats {
		if name := nameOf(s); name != "" && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// A Loss is what the destruction of one host or zone would do to one group.
type Loss struct {
	// Left counts the voters that would still serve.
	Left int
	// Each of these would stop the group.
	LacksQuorum, LacksFarVoter, LacksWitness bool
	// TakesWrites means that the site can save a write which nothing outside it has.
	TakesWrites bool
}

// Stops reports whether the group would stop answering.
func (l Loss) Stops() bool { return l.LacksQuorum || l.LacksFarVoter || l.LacksWitness }

// Without returns what the loss of a zone or a host would do to a data group or a witness. A witness that has no row counts as unharmed.
func (p Placement) Without(site string, group int) Loss {
	r := p[group]
	isLeft := func(s Seat) bool { return !s.Down && !s.In(site) }
	isFar := func(s Seat) bool { return isFarFrom(r.Near, s.Host) }
	l := Loss{Left: r.count(isLeft)}
	l.LacksQuorum = !r.Shape().Commits(l.Left)
	l.LacksFarVoter = r.Near != "" && r.count(func(s Seat) bool { return isLeft(s) && isFar(s) }) == 0
	l.LacksWitness = len(r.Witnesses) > 0 && !slices.ContainsFunc(r.Witnesses, func(w int) bool { return p[w] == nil || !p.Without(site, w).Stops() })

	// A site that commits alone keeps nothing to itself if each answer waits for a far voter and a witness outside it.
	isCovered := r.Near != "" && r.count(func(s Seat) bool { return s.In(site) && isFar(s) }) == 0 &&
		!slices.ContainsFunc(r.Witnesses, func(w int) bool { return p[w] != nil && p[w].Shape().Commits(p[w].In(site)) })
	l.TakesWrites = !witness.Is(group) && r.Shape().Commits(r.In(site)) && !isCovered
	return l
}

// A Risk is a way in which the loss of one site would harm a group. The zero value is none.
type Risk struct {
	Group int
	Site  string
	Kind  RiskKind
}

// A RiskKind is greater if it is graver.
type RiskKind int

const (
	ZoneStopsIt RiskKind = iota + 1
	HostStopsIt
	ZoneTakesWrites
	HostTakesWrites
)

// TakesWrites reports whether saved writes are at stake.
func (r Risk) TakesWrites() bool { return r.Kind >= ZoneTakesWrites }

// Harm says what could happen, as in "lose saved writes with zone east".
func (r Risk) Harm() string {
	return [...]string{"", "stop with zone ", "stop with host ", "lose saved writes with zone ", "lose saved writes with host "}[r.Kind] + r.Site
}

func (r Risk) String() string { return witness.GroupName(r.Group) + " could " + r.Harm() }

// Risks returns a group's, at most one of each kind, the gravest first. A witness's stop is its own risk, and not its groups'.
func (p Placement) Risks(group int) (risks []Risk) {
	takesWrites, stops := func(l Loss) bool { return l.TakesWrites }, func(l Loss) bool { return l.LacksQuorum || l.LacksFarVoter }
	find := func(kind RiskKind, sites []string, harms func(Loss) bool) {
		if i := slices.IndexFunc(sites, func(site string) bool { return harms(p.Without(site, group)) }); i >= 0 {
			risks = append(risks, Risk{group, sites[i], kind})
		}
	}
	hosts, zones := p[group].Hosts(), p[group].Zones()
	find(HostTakesWrites, hosts, takesWrites)
	find(ZoneTakesWrites, zones, takesWrites)
	find(HostStopsIt, hosts, stops)
	find(ZoneStopsIt, zones, stops)
	return risks
}

// AddedRisk returns the gravest risk that a group has in the next placement and lacks in this one, or none.
// A group may trade a risk for lesser ones, as when its crossing puts both far voters on one host.
func (p Placement) AddedRisk(next Placement, group int) Risk {
	had := append(p.Risks(group), Risk{})
	for i, risk := range next.Risks(group) {
		if risk.Kind > had[i].Kind {
			return risk
		} else if risk.Kind < had[i].Kind {
			break
		}
	}
	return Risk{}
}

// CheckAsSafe returns an error if some group would be less safe at the homes of the next configuration than at those of c.
func (c *Config) CheckAsSafe(next *Config) error {
	var gravest Risk
	before, after := c.Placement(), next.Placement()
	for _, group := range slices.Sorted(maps.Keys(before)) {
		if after[group] == nil {
			continue
		} else if risk := before.AddedRisk(after, group); risk.Kind > gravest.Kind {
			gravest = risk
		}
	}
	if gravest.Kind != 0 {
		return fmt.Errorf("%s could then %s", witness.GroupName(gravest.Group), gravest.Harm())
	}
	return nil
}

// Overfills reports whether a data group or a witness has more voters in some zone than the crossing allows.
func (x Crossing) Overfills(group int, r *Row) bool {
	return slices.ContainsFunc(r.Zones(), func(zone string) bool { return r.In(zone) > cmp.Or(x.Share(group, r.Shape(), zone), Spare) })
}
