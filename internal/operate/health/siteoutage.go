package health

import (
	"slices"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/evidence"
)

// twoZoneOutage returns the one cause of an outage in a fleet of two zones, if that is the loss of either, or of the link between them.
// Each stopped group would advise something else, such as a recover that counts as a loss.
func twoZoneOutage(c *admin.Client, r *Report) (p admin.Problem, silent string) {
	x := c.Config.RemainingCrossing()
	if !x.Exists() || r.Totals.GroupsServing == len(r.Groups) {
		return p, ""
	}
	p = admin.Problem{Group: admin.WholeFleet, Health: admin.Unavailable}
	if slices.ContainsFunc(r.everyGroup(), func(g *admin.Group) bool { return !g.Health.Serving() && doubts(g, evidence.Forked) }) {
		p.What = "The fleet has forked, as when " + x.First + " and " + x.Second + " have each gone on alone. Each may have saved writes that the other lacks"
		p.Advice = "Choose a zone to keep, and switch the other's hosts off, as docs/operate/two-zones.md says. Then run, in the folder that lost the other:"
		p.Command = c.Command("recover", "--all")
		return p, ""
	}
	for _, zone := range []string{x.First, x.Second} {
		if c.Config.Sites[zone] == fleet.Lost {
			p.What, p.Advice = "Zone "+zone+" is lost, and not every group serves without it", "Start the other zone's hosts, and run:"
			p.Command = c.Command("site lose", "%s", zone)
			return p, zone
		}
	}
	for zone := range lostZones(r.everyGroup()) {
		if x.Has(zone) {
			p.What = "Zone " + zone + " does not answer, and neither of two zones serves alone"
			p.Advice = "The fleet goes on by itself if it returns. To do without it, make sure that nobody is doing the opposite there, and run:"
			p.Command = c.Command("site lose", "%s", zone)
			return p, zone
		}
	}
	if r.Totals.GroupsServing > 0 || !areApart(r.everyGroup()) {
		return admin.Problem{}, ""
	}
	p.What = "Zones " + x.First + " and " + x.Second + " answer this machine but not each other, and neither serves alone"
	p.Advice = "The fleet goes on by itself once their link is back. To go on in one, switch the other's hosts off. For " + x.Second + ", then run:"
	p.Command = c.Command("site lose", "%s", x.Second)
	return p, ""
}

// areApart reports whether there are leaders with a voter running in another zone, and none of them hears one.
func areApart(groups []*admin.Group) (apart bool) {
	for _, g := range groups {
		leader := g.Leader()
		for slot, p := range g.Slots {
			if leader == nil || !p.Runs() || p.Zone == leader.Zone || p.Status.Self.Boot != g.Roster.Seats[slot].Voter.Boot {
				continue
			} else if slices.Contains(leader.Status.Hears, slot) {
				return false
			}
			apart = true
		}
	}
	return apart
}

// tellRootCause puts such a cause in the place of the problems that follow from it. Each group keeps its own.
func (r *Report) tellRootCause(c *admin.Client) {
	if cause, silent := twoZoneOutage(c, r); cause.What != "" {
		r.Problems = append(slices.DeleteFunc(r.Problems, func(p admin.Problem) bool { return p.IsStop || silent != "" && p.Zone == silent }), cause)
	}
}
