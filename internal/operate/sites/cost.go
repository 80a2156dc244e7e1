package sites

import (
	"cmp"
	"errors"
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
	// Majorities have three or more voters there, and so would stop even in a healthy fleet.
	Majorities Count `json:"majorities"`
	// Exposed could lose saved writes.
	Exposed Count `json:"could_lose_writes,omitzero"`
	// Pending says why, if the layout would protect some of those once it was in force.
	Pending string `json:"pending,omitzero"`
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

// placement has each voter where it is, or last was.
func (l *Layout) placement() fleet.Placement {
	p := l.config.WithSites(l.Sites).Placement()
	for _, g := range l.Groups {
		p[g.Number].Seats = nil
		for _, s := range g.Slots {
			p[g.Number].Seats = append(p[g.Number].Seats, fleet.Seat{Host: s.place().Host, Down: !s.Voter.exists()})
		}
	}
	return p
}

// CostOf returns that of a zone or a host.
func (l *Layout) CostOf(site string) Cost {
	c, placement := Cost{Site: site, State: l.Sites[site]}, l.placement()
	for _, p := range l.Places {
		c.Places += oneIf(p.In(site))
	}
	for _, g := range l.Groups {
		c.Slots += g.count(func(s Slot) bool { return s.Home.In(site) })
		c.Serving += g.count(func(s Slot) bool { return s.Home.In(site) && s.Voter.In(site) })
		c.StandIns += g.count(func(s Slot) bool { return s.Home.In(site) && l.isLost(s.Home) && s.Second.serves() })
		c.Leaders.add(g, g.count(func(s Slot) bool { return s.Voter.Activity == Leading && s.Voter.In(site) }) > 0)

		loss := placement.Without(site, g.Number)
		c.Stopped.add(g, loss.Stops())
		c.Bare.add(g, !loss.Stops() && loss.Left == g.shape().Quorum())
		c.Majorities.add(g, g.shape().Blocks(placement[g.Number].In(site)))
		doubt := g.Pending
		if g.Condition == Serving {
			doubt = cmp.Or(doubt, g.Unproved)
		}
		if row := placement[g.Number]; doubt != nil && row.Near != "" && !loss.TakesWrites && row.Shape().Commits(row.In(site)) {
			loss.TakesWrites, c.Pending = true, doubt.Error()
		}
		c.Exposed.add(g, loss.TakesWrites)
	}
	return c
}

// AddedRisks returns the gravest risk of each group that is less safe where its voters are than it would be at their homes.
// Only the voters at lost sites count as down, since others may just be between two leaders.
func (l *Layout) AddedRisks() (risks []fleet.Risk) {
	homes, now := l.config.WithSites(nil).Placement(), l.placement()
	for _, g := range l.Groups {
		for slot, s := range g.Slots {
			now[g.Number].Seats[slot].Down = l.isLost(s.place())
		}
		if risk := homes.AddedRisk(now, g.Number); risk.Kind != 0 {
			risks = append(risks, risk)
		}
	}
	return risks
}

// CheckSpread returns an error if some site has a majority of any group, other than as a crossing wants.
// While a zone is lost it goes by the homes, since the stand-ins must go wherever they can.
func (l *Layout) CheckSpread() error {
	x, placement := l.config.Crossing(), l.placement()
	if slices.ContainsFunc(l.sites(), l.isLostZone) {
		placement = l.config.WithSites(nil).Placement()
	}
	for _, site := range l.sites() {
		var majorities Count
		for _, g := range l.Groups {
			row := placement[g.Number]
			if x.Has(site) && (x.Overfills(g.Number, row) || placement.Without(site, g.Number).TakesWrites) {
				return errors.New("the fleet's two zones are not crossed, so the loss of one could lose saved writes: `muster status` says what to do")
			}
			majorities.add(g, !x.Has(site) && g.shape().Blocks(row.In(site)))
		}
		if majorities != (Count{}) {
			return cmp.Or(l.Unpinned, fmt.Errorf("%s has a majority of the voters of %v, so its loss could lose saved writes: "+
				"spread the hosts over three zones or more, and run `muster rebalance`", site, majorities))
		}
	}
	return nil
}
