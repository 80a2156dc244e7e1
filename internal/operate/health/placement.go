package health

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
)

// placement judges where the voters run now, whatever fleet.toml says. It
// asks nothing of a fleet that has too few hosts, or too few zones, to do better.
func (in *inspection) placement() (Result, []admin.Problem) {
	hosts, zones := map[string]bool{}, map[string]bool{}
	for zone, machines := range in.Config.Zones {
		zones[zone] = true
		for _, machine := range machines {
			hosts[machine] = true
		}
	}
	for _, g := range in.Groups {
		for _, p := range g.Slots {
			hosts[p.Machine], zones[p.Zone] = true, true
		}
	}
	delete(zones, "")
	if len(hosts) < fleet.FewestDomains {
		return Unknown, nil
	}
	var problems []admin.Problem
	for _, g := range in.Groups {
		found := crowding(g, "host", func(p admin.Process) string { return p.Machine })
		if len(found) == 0 && len(zones) >= fleet.FewestDomains {
			found = crowding(g, "zone", func(p admin.Process) string { return p.Zone })
		}
		g.Problems, problems = append(g.Problems, found...), append(problems, found...)
	}
	return failedBy(problems)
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
	locate(c, g.Slots[:])
	_, problems := (&inspection{Client: c, Report: &Report{Groups: []*admin.Group{g}}}).placement()
	return problems
}

// lostZones returns the zones in which no voter answers, if there are others in which some do.
func lostZones(groups []*admin.Group) map[string]bool {
	lost, heard := map[string]bool{}, map[string]bool{}
	for _, g := range groups {
		for _, p := range g.Slots {
			if p.Condition != admin.Down || admin.Forbidden(p.Err) {
				heard[p.Zone] = true
			} else if p.Zone != "" {
				lost[p.Zone] = true
			}
		}
	}
	maps.DeleteFunc(lost, func(zone string, _ bool) bool { return heard[zone] || len(heard) == 0 })
	return lost
}
