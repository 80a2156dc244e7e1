package health

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/witness"
)

// crossing is the part of placement that is about the zones of a fleet in two. It names one step at a time.
func (in *inspection) crossing(placement fleet.Placement) (problems []admin.Problem) {
	x := in.Config.Crossing()
	add := func(g *admin.Group, p admin.Problem) {
		p.Group, p.Health = g.Number, admin.Degraded
		g.Problems, problems = append(g.Problems, p), append(problems, p)
	}
	planned := cmp.Or(in.Config.PlannedCrossing(), x)
	for _, g := range in.everyGroup() {
		if p := in.uncrossed(planned, g, placement[g.Number]); p.What != "" {
			add(g, p)
		}
	}
	if len(problems) > 0 {
		return problems
	}
	want := admin.WantedOf(in.Config)
	lacksFiles := func(p admin.Process) bool { return p.Runs() && p.HasOtherLayout(want.Layout) } // it may lead next
	for _, g := range in.Groups {
		if placement.Without(x.First, g.Number).TakesWrites {
			add(g, admin.Problem{What: "it could lose saved writes with zone " + x.First, Advice: lostHostsAdvice}.
				OrMany("groups could lose saved writes with zone "+x.First))
		} else if leader := g.Leader(); leader != nil && leader.Serves() && (g.CheckProtected(want) != nil || slices.ContainsFunc(g.Slots, lacksFiles)) {
			add(g, admin.Problem{
				What: "zone " + x.Second + " is not yet known to have all its writes", Advice: "That passes once a voter there has caught up, and its voters have the fleet's latest files. While any is of release 7, all five must answer.",
			}.OrMany("groups are not yet known to have all their writes in zone "+x.Second))
		}
	}
	return problems
}

// uncrossed finds a majority in the wrong zone. A witness that is spread over three zones has none.
func (in *inspection) uncrossed(x fleet.Crossing, g *admin.Group, row *fleet.Row) admin.Problem {
	lacksZone := slices.ContainsFunc(row.Seats, func(s fleet.Seat) bool { return s.Zone == "" })
	if !lacksZone && !x.Overfills(g.Number, row) {
		return admin.Problem{}
	}
	p := admin.Problem{
		What: fmt.Sprintf("it should have %d voters in zone %s and %d in %s, so that neither zone's loss takes saved writes along",
			x.Share(g.Number, g.Shape(), x.First), x.First, x.Share(g.Number, g.Shape(), x.Second), x.Second),
		Advice: "To move them:", Command: in.Command("rebalance", ""),
	}
	hosts := slices.DeleteFunc(in.Config.Destinations(), func(h fleet.Host) bool { return !in.Config.MayRun(h.Name, g.Number) })
	switch err := x.CheckHosts(g.Number, g.Shape(), hosts); {
	case in.Config.CheckNoneLost() != nil:
		p.Advice, p.Command = lostHostsAdvice, ""
	case len(in.Config.PodZones) > 0:
		p.Advice, p.Command = "Replace the pods with `muster upgrade --manifests`. If one then waits because its volume is in the other zone, delete its claim and the pod.", ""
	case lacksZone:
		p.Advice, p.Command = "List every host under zones in fleet.toml.", ""
	case err != nil && witness.Is(g.Number) && len(in.Config.WitnessHosts) > 0:
		p.Advice = fmt.Sprintf("First, %v, with `muster host add --for-witnesses`. Then:", err)
	case err != nil:
		p.Advice = fmt.Sprintf("First, %v, with `muster host add`. Then:", err)
	}
	if g.IsWitness() {
		return p.OrMany("witnesses lack their majority in zone " + x.Second + ", so a zone's loss could take saved writes along")
	}
	return p.OrMany("groups lack their majority in zone " + x.First + ", so a zone's loss could take saved writes along")
}

// fencedProblems is only advice.
func (in *inspection) fencedProblems() (problems []admin.Problem) {
	if err := in.Config.CheckFenced(); err != nil {
		problems = append(problems, admin.Problem{
			Group: admin.WholeFleet, Health: admin.Healthy, What: err.Error(), Advice: "The voters do so already. Edit fleet.toml, and run:", Command: in.Command("apply", ""),
		})
	}
	return problems
}

// farProblem is for a group whose leader lacks a far voter. It can refuse no claimant either, so none asks to be replaced.
func farProblem(c *admin.Client, g *admin.Group) admin.Problem {
	leader := g.Leader()
	p := admin.Problem{
		Health: g.Health, Evidence: []string{leader.Reason}, What: "its clients are not served, since no voter in its second zone stores its writes",
		Advice: "Start its voters there, and let the others reach them. To go on without their zone or their hosts, run `muster site lose`.",
	}
	for _, claimant := range g.Slots {
		if claimant.Runs() && slices.ContainsFunc(leader.Status.RefusedCopies, func(r voter.RefusedCopy) bool { return r.Boot == claimant.Status.Self.Boot }) {
			p.Advice = fmt.Sprintf("Slot %d is not on its latest disk. Start it on that, or have it rebuilt from the other voters:", claimant.Slot)
			p.Command = c.ReplaceCommand(g, claimant)
			return p
		}
	}
	return p.OrMany("groups serve nobody, since no voter in their second zone stores their writes")
}
