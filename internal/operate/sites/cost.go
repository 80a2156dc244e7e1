package sites

import (
	"fmt"
	"slices"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/store/witness"
)

// A Cost is what one site holds, and what its loss would do to the fleet as it is now.
type Cost struct {
	Site   string          `json:"site"`
	State  fleet.SiteState `json:"state,omitzero"`
	Places int             `json:"hosts"`
	// Slots have their homes there. Of those, Serving serve there, and StandIns serve at second homes while it is lost.
	Slots    int `json:"slots"`
	Serving  int `json:"serving"`
	StandIns int `json:"stand_ins"`
	// Leaders would be replaced. Stopped would stop serving, and Bare would be left with three voters, one restart from that.
	Leaders Count `json:"leaders"`
	Stopped Count `json:"would_stop"`
	Bare    Count `json:"would_have_three_voters"`
	// Majorities have three or more homes there, and so would stop even in a healthy fleet.
	Majorities Count `json:"majorities"`
}

// A Count is of data groups and of witnesses.
type Count struct {
	Groups    int `json:"groups"`
	Witnesses int `json:"witnesses"`
}

func (c *Count) add(g *Group, counts bool) {
	if witness.Is(g.Number) {
		c.Witnesses += oneIf(counts)
	} else {
		c.Groups += oneIf(counts)
	}
}

// Costs returns the cost of each zone, and then of each host that is out of service. In a fleet without zones, each host is a site.
func (l *Layout) Costs() (costs []Cost) {
	for _, site := range slices.Concat(l.sites(), l.Sites.That(fleet.Lost), l.Sites.That(fleet.Drained)) {
		if !slices.ContainsFunc(costs, func(c Cost) bool { return c.Site == site }) {
			costs = append(costs, l.CostOf(site))
		}
	}
	return costs
}

// CostOf counts a data group as stopped also if none of its witnesses would serve.
func (l *Layout) CostOf(site string) Cost {
	c, stops := Cost{Site: site, State: l.Sites[site]}, map[int]bool{}
	for _, p := range l.Places {
		c.Places += oneIf(p.In(site))
	}
	for _, g := range l.Groups {
		homes := g.count(func(s Slot) bool { return s.Home.In(site) })
		c.Slots += homes
		c.Serving += g.count(func(s Slot) bool { return s.Home.In(site) && s.Voter.In(site) })
		c.StandIns += g.count(func(s Slot) bool { return s.Home.In(site) && l.isLost(s.Home) && s.Second.serves() })

		left := g.count(func(s Slot) bool { return s.Voter.exists() && !s.Voter.In(site) })
		witnessed := len(g.Witnesses) == 0 || slices.ContainsFunc(g.Witnesses, func(w int) bool { return !stops[w] })
		stops[g.Number] = !g.shape().Commits(left) || !witnessed
		c.Leaders.add(g, g.count(func(s Slot) bool { return s.Voter.Activity == Leading && s.Voter.In(site) }) > 0)
		c.Stopped.add(g, stops[g.Number])
		c.Bare.add(g, left == g.shape().Quorum() && witnessed)
		c.Majorities.add(g, g.shape().Blocks(homes))
	}
	return c
}

// CheckSpread returns an error if some site has the homes of a majority of any group, other than as a crossing wants.
func (l *Layout) CheckSpread() error {
	for _, c := range l.Costs() {
		switch x := l.Crossing; {
		case x.Has(c.Site) && !slices.ContainsFunc(l.Groups, func(g *Group) bool {
			return g.count(func(s Slot) bool { return s.Home.In(c.Site) }) > x.Share(g.Number, g.shape(), c.Site)
		}):
		case x.Has(c.Site):
			return fmt.Errorf("the fleet's two zones are not crossed, so the loss of one could lose saved writes: `muster status` says what to do")
		case c.Majorities != (Count{}) && l.Unpinned != nil:
			return l.Unpinned
		case c.Majorities != (Count{}):
			return fmt.Errorf("%s has a majority of the voters of %v, so its loss could lose saved writes: "+
				"spread the hosts over three zones or more, and run `muster rebalance`", c.Site, c.Majorities)
		}
	}
	return nil
}
