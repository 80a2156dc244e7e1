package health

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/store/witness"
)

// placement judges where the voters run now, whatever fleet.toml says. It gives no verdict on a fleet with fewer
// than three hosts, and passes none with only one zone. One of two zones has a majority, so such a fleet must be crossed.
func (in *inspection) placement() (Result, []admin.Problem) {
	hosts, zones := map[string]bool{}, in.ZonesOf(in.everyGroup())
	for _, machines := range in.Config.Zones {
		for _, machine := range machines {
			hosts[machine] = true
		}
	}
	for _, g := range in.everyGroup() {
		for _, p := range g.Slots {
			hosts[p.Machine] = true
		}
	}
	isCrossed := in.Config.IsCrossed()
	if len(hosts) < fleet.FewestDomains && len(zones) < 2 || isCrossed && slices.ContainsFunc(in.Config.Sites.That(fleet.Lost), in.Config.Crossing().Has) {
		return Unknown, nil
	}
	var problems []admin.Problem
	placement := in.PlacementOf(in.everyGroup()...)
	isSure, err := in.JudgePods(in.everyGroup())
	if err != nil {
		problems = []admin.Problem{{Group: admin.WholeFleet, Health: admin.Degraded, What: err.Error()}}
	} else if isCrossed {
		problems = in.crossing(placement)
	}
	knowsZones := !in.Config.IsScheduled() && !in.Config.HasUnpinnedPods()
	for _, g := range in.everyGroup() {
		found := hostCrowding(placement, g.Number)
		if len(found) == 0 && !isCrossed && len(zones) > 1 && knowsZones {
			found = zoneCrowding(placement, g.Number)
		}
		if len(found) > 0 && !isCrossed && len(zones) == 2 && knowsZones {
			found[0].Advice = "Add a host in a third zone, with `muster host add`, and run `muster rebalance`."
			found[0].Many.Advice = found[0].Advice
		}
		if len(found) > 0 && in.Config.CheckNoneLost() != nil {
			found[0].Advice, found[0].Many.Advice = lostHostsAdvice, lostHostsAdvice
		}
		found = append(found, in.unlisted(g)...)
		g.Problems, problems = append(g.Problems, found...), append(problems, found...)
	}
	if len(problems) > 0 {
		return Failed, problems
	} else if len(zones) == 1 || !isSure {
		return Unknown, in.entangledWitnesses()
	}
	return Passed, in.entangledWitnesses()
}

// entangledWitnesses is only advice, since each witness survives the loss of a host or a zone by itself.
func (in *inspection) entangledWitnesses() []admin.Problem {
	if len(in.Witnesses) < 2 || len(in.Config.Sites) > 0 || in.Config.IsScheduled() || !in.Config.CanPartWitnesses(in.Config.Destinations()) {
		return nil
	}
	return asAdvice([]admin.Problem{{
		Group: admin.WholeFleet, What: "The witnesses of a pair share more hosts or zones than they must", Advice: "To part them:",
	}}, in.Command("rebalance", ""))
}

// lostHostsAdvice takes the place of a rebalance, which is refused while a site is lost.
const lostHostsAdvice = "Return the lost hosts, or add others and remove the lost ones."

// unlisted finds the voters that `muster up` keeps running though fleet.toml has dropped them. It would not start them again.
func (in *inspection) unlisted(g *admin.Group) (problems []admin.Problem) {
	for _, p := range g.Slots {
		v, host := fleet.Voter{Group: g.Number, Slot: p.Slot}, fleet.HostOf(p.Addr)
		if !p.Serves() || !p.Status.Supervised || in.Config.HasVoter(v) != nil || fleet.HostOf(in.Config.AddrOn(v, host)) == host {
			continue
		}
		problems = append(problems, admin.Problem{
			Group: g.Number, Health: admin.Degraded,
			What:    fmt.Sprintf("slot %d serves on %s, where fleet.toml does not put it, so that host would not start it again", p.Slot, host),
			Advice:  "If a command that moves it has stopped, run that again. Otherwise start the slot's home, and give it the slot:",
			Command: in.Command("replace", "%s --slot %d --with %s", witness.GroupFlag(g.Number), p.Slot, in.Config.Addr(g.Number, p.Slot)),
			Many:    admin.Remedy{What: "voters serve where fleet.toml does not put them", Advice: "To see a group's:", Command: in.Command("status", "--group G")},
		})
	}
	return problems
}

// hostCrowding finds the host that a group could not do without.
func hostCrowding(placement fleet.Placement, group int) []admin.Problem {
	for _, host := range placement[group].Hosts() {
		if loss := placement.Without(host, group); loss.LacksQuorum {
			return crowded(placement, group, "host", host)
		} else if loss.LacksFarVoter && !placement.Without("", group).LacksFarVoter {
			return []admin.Problem{{
				Group: group, Health: admin.Degraded, What: "host " + host + " has all its voters in the second zone, so it would not survive its loss",
				Advice: "Give that zone another host, with `muster host add`, and run `muster rebalance`.",
				Many:   admin.Remedy{What: "groups would not survive the loss of host " + host},
			}}
		}
	}
	return nil
}

// zoneCrowding is like hostCrowding. A voter whose zone is not known may be in any.
func zoneCrowding(placement fleet.Placement, group int) []admin.Problem {
	row, fullest := placement[group], 0
	unknown := len(row.Seats)
	for _, zone := range row.Zones() {
		if placement.Without(zone, group).LacksQuorum {
			return crowded(placement, group, "zone", zone)
		}
		fullest, unknown = max(fullest, row.In(zone)), unknown-row.In(zone)
	}
	if unknown+fullest <= fleet.Spare {
		return nil
	}
	return []admin.Problem{{
		Group: group, Health: admin.Degraded, What: "not all of its voters have a zone, so it may not survive the loss of one",
		Advice: "List every host under zones in fleet.toml.",
		Many:   admin.Remedy{What: "groups have voters with no zone, and may not survive the loss of one"},
	}}
}

func crowded(placement fleet.Placement, group int, kind, site string) []admin.Problem {
	return []admin.Problem{{
		Group: group, Health: admin.Degraded,
		What:   fmt.Sprintf("%d of its voters are in %s %s, so it would not survive its loss", placement[group].In(site), kind, site),
		Advice: "Move one of them elsewhere, with `muster rebalance`.",
		Many:   admin.Remedy{What: "groups would not survive the loss of " + kind + " " + site},
	}}
}

// Crowding returns the problems of one group's placement.
func Crowding(ctx context.Context, c *admin.Client, group int) []admin.Problem {
	g := c.Look(ctx, group)[0]
	c.Locate(g.Slots)
	_, problems := (&inspection{Client: c, Report: &Report{Groups: []*admin.Group{g}}}).placement()
	return problems
}

// lostZones returns the zones in which no voter answers, if there are others in which some do.
func lostZones(groups []*admin.Group) map[string]bool {
	lost, heard := map[string]bool{}, map[string]bool{}
	for _, g := range groups {
		for _, p := range g.Slots {
			if p.Condition != admin.Down || admin.Forbidden(p.Err) || g.HearsUnreached(p) {
				heard[p.Zone] = true
			} else if p.Zone != "" {
				lost[p.Zone] = true
			}
		}
	}
	maps.DeleteFunc(lost, func(zone string, _ bool) bool { return heard[zone] || len(heard) == 0 })
	return lost
}
