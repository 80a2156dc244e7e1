package health

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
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
	if len(hosts) < fleet.FewestDomains && len(zones) < 2 || isCrossed && in.Config.CheckNoneLost() != nil {
		return Unknown, nil
	}
	var problems []admin.Problem
	isSure, err := in.JudgePods(in.everyGroup())
	if err != nil {
		problems = []admin.Problem{{Group: admin.WholeFleet, Health: admin.Degraded, What: err.Error()}}
	} else if isCrossed {
		problems = in.crossing(in.Config.Crossing())
	}
	knowsZones := !in.Config.IsScheduled() && !in.Config.HasUnpinnedPods()
	for _, g := range in.everyGroup() {
		found := crowding(g, "host", func(p admin.Process) string { return p.Machine })
		if len(found) == 0 && !isCrossed && len(zones) > 1 && knowsZones {
			found = crowding(g, "zone", func(p admin.Process) string { return p.Zone })
		}
		if len(found) > 0 && !isCrossed && len(zones) == 2 && knowsZones {
			found[0].Advice = "Add a host in a third zone, with `muster host add`, and run `muster rebalance`."
			found[0].Many.Advice = found[0].Advice
		}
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

// crowding finds the host or zone that a group could not do without. A voter whose zone is not known may be in any.
func crowding(g *admin.Group, kind string, domainOf func(admin.Process) string) []admin.Problem {
	voters := map[string]int{}
	for _, p := range g.Slots {
		voters[domainOf(p)]++
	}
	p := admin.Problem{Group: g.Number, Health: admin.Degraded}
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(voters))) {
		switch {
		case name != "" && voters[name] > fleet.Spare:
			p.What = fmt.Sprintf("%d of its voters are in %s %s, so it would not survive its loss",
				voters[name], kind, name)
			p.Advice = "Move one of them elsewhere, with `muster rebalance`."
			p.Many = admin.Remedy{What: "groups would not survive the loss of " + kind + " " + name}
			return []admin.Problem{p}
		case voters[name]+voters[""] > fleet.Spare && p.What == "":
			p.What = "not all of its voters have a zone, so it may not survive the loss of one"
			p.Advice = "List every host under zones in fleet.toml."
			p.Many = admin.Remedy{What: "groups have voters with no zone, and may not survive the loss of one"}
		}
	}
	if p.What == "" {
		return nil
	}
	return []admin.Problem{p}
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
