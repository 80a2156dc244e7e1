package health

import (
	"fmt"
	"slices"
	"strings"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/kube"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/store/witness"
)

const witnessesCheck = "witnesses"

// diagnoseWitness is diagnose for a witness. No problem of one is graver than Degraded, since only its groups can say whether they serve.
func diagnoseWitness(c *admin.Client, g *admin.Group, r *Report, lost map[string]bool) []admin.Problem {
	problems := diagnose(c, g, r, lost)
	if !g.Answers() && g.CountSlots(admin.Process.Withholds) == 0 {
		problems = problems[:1] // the rest say the same of each slot
	}
	for i := range problems {
		if problems[i].Health.Severity() < admin.Degraded.Severity() {
			problems[i].Health = admin.Degraded
		}
	}
	return problems
}

// witnessProblem is groupProblem for a witness, among all the fleet's groups and witnesses.
func witnessProblem(c *admin.Client, g *admin.Group, all ...*admin.Group) admin.Problem {
	p := groupProblem(c, g)
	p.Many = admin.Remedy{}
	switch {
	case g.Health == admin.Emptied:
		p.Advice = "Check the mounts. Never restore a witness's disks. To start it again with no records, which its groups then replace:"
	case (g.Health == admin.Latched || g.Health == admin.Unavailable && doubts(g, evidence.SlotDown)) && g.LacksFiveSlots() && !c.Config.Local() && c.Config.Bundle() != nil:
		p.Advice = "Neither a restart nor a recovery can do without processes in five slots: start the missing voters. To go on without their hosts:"
		p.Command = c.Command("site lose", "%s", strings.Join(awaitedSites(c, append(all, g)), " "))
	case !g.Answers() && p.What != "":
		p.What, p.Advice, p.Command = "none of its voters answers", "If they are not running, start them:", c.Command("up", "--witnesses-only")
		if kube.IsPodName(hostsOf(g)[0]) {
			p.Advice, p.Command = podsAdvice, ""
		} else if !c.Config.Local() {
			p.Advice, p.Command = "If they are not running, start `muster up` on "+admin.FirstFew(hostsOf(g))+".", ""
		}
	}
	return p
}

// awaitedSites returns the hosts that keep some witnesses from restarting, or their zone if nothing answers there.
// One command must name them all, since it waits for every witness.
func awaitedSites(c *admin.Client, all []*admin.Group) (sites []string) {
	dark := lostZones(all)
	for _, g := range all {
		for _, p := range g.Slots {
			switch host := fleet.HostOf(p.Addr); {
			case p.Runs() || g.Health.Serving() || !g.IsWitness():
			case c.Config.Sites[p.Zone] == fleet.Lost || dark[p.Zone]:
				sites = append(sites, p.Zone)
			default:
				sites = append(sites, host)
			}
		}
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

func hostsOf(g *admin.Group) (hosts []string) {
	for _, p := range g.Slots {
		hosts = append(hosts, fleet.HostOf(p.Addr))
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

// witnesses checks that the witnesses are whole, and that each group can reach its own and has its records there.
func (in *inspection) witnesses() (Result, []admin.Problem) {
	if !in.Config.HasWitnesses() {
		return notMade, nil
	}
	if slices.ContainsFunc(in.Witnesses, func(w *admin.Group) bool { return w.Health != admin.Healthy }) {
		return Failed, nil
	}
	var problems []admin.Problem
	for _, g := range in.Groups {
		if p := in.recordsProblem(g); p.What != "" {
			p.Group, p.Health = g.Number, admin.Degraded
			problems = append(problems, p)
		}
	}
	return failedBy(problems)
}

func (in *inspection) recordsProblem(g *admin.Group) admin.Problem {
	leader := g.Leader()
	if leader == nil {
		return admin.Problem{}
	}
	for _, link := range leader.Status.WitnessLinks {
		if link.Leader == "" {
			return admin.Problem{
				What:    fmt.Sprintf("its leader cannot reach the leader of witness %d", link.Witness),
				Advice:  "Let the voters reach the witness's peer ports. To see whether it has a leader:",
				Command: in.StatusCommand(witness.Group(link.Witness)),
			}.OrMany(fmt.Sprintf("groups cannot reach witness %d", link.Witness))
		}
	}
	for _, r := range leader.Status.Records {
		if r.Trouble != "" {
			return admin.Problem{What: fmt.Sprintf("its record at witness %d gives no receipts: %s", r.Witness, r.Trouble)}
		}
	}
	var at []int
	for _, ref := range g.Roster.Records {
		if g.Roster.Uses(ref) {
			at = append(at, ref.Witness)
		}
	}
	slices.Sort(at)
	if wanted := in.Config.WitnessesOf(g.Number); !slices.Equal(at, wanted) {
		return admin.Problem{
			What:   fmt.Sprintf("it has records at witnesses %v, and should have them at %v", at, wanted),
			Advice: "A leader mends that within seconds, once those witnesses answer.",
		}.OrMany("groups do not have their records where fleet.toml puts them")
	}
	return admin.Problem{}
}

// printWitnesses writes a line for each witness, or all about one that was asked for alone.
func printWitnesses(p admin.Printer, r *Report) {
	if len(r.Witnesses) == 1 && len(r.Groups) == 0 {
		printGroup(p, r.Witnesses[0])
		return
	} else if len(r.Witnesses) == 0 {
		return
	}
	const row = "%7v  %s  %-11s  %7v  %s\n"
	p.Printf("\n"+row, "WITNESS", "SLOTS", "HEALTH", "RECORDS", "LEADER")
	for _, g := range r.Witnesses {
		addr, records := "-", "-"
		if leader := g.Leader(); leader != nil && leader.Status.Witness != nil {
			addr, records = leader.Addr, fmt.Sprint(leader.Status.Witness.Records)
		}
		p.Printf(row, *g.Witness, printSlots(p, g), g.Health, records, addr)
	}
	switch {
	case r.WitnessesShareVolumes:
		p.Printf("Witnesses share a volume with data, so a restore of that volume could lose writes unnoticed. Copy or restore only data/.\n")
	case r.WitnessesShareHosts:
		p.Printf("Witnesses share machines with data, so restore only the groups' volumes, and never a whole machine.\n")
	}
	p.Printf("\n")
}

// witnessesShare reports whether a running voter of some witness is in the same place as one of a group. An empty place is unknown.
func (r *Report) witnessesShare(place func(admin.Process) string) bool {
	taken := map[string]bool{}
	for _, g := range r.Groups {
		for _, p := range g.Running() {
			taken[place(p)] = place(p) != ""
		}
	}
	return slices.ContainsFunc(r.Witnesses, func(w *admin.Group) bool {
		return slices.ContainsFunc(w.Running(), func(p admin.Process) bool { return taken[place(p)] })
	})
}

func doubts(g *admin.Group, kind evidence.DoubtKind) bool {
	return slices.ContainsFunc(g.Running(), func(p admin.Process) bool { return slices.Contains(p.Status.Doubts, kind) })
}

// awaitingWitnessProblem names a recovery only if one would work, and only as the last resort, since it gives up the
// very evidence that the group waits for.
func awaitingWitnessProblem(c *admin.Client, g *admin.Group, witnesses []*admin.Group) admin.Problem {
	p := admin.Problem{
		Health: g.Health, Evidence: g.Evidence(),
		What:   "it has lost its majority, and cannot restart until its witnesses answer",
		Advice: "Start the witnesses, and let the group's voters reach their peer ports.",
	}
	var silent []string
	anotherServes := false
	for _, w := range witnesses {
		if !w.Answers() && slices.Contains(c.WitnessesAskedBy(g), *w.Witness) {
			silent = append(silent, admin.GroupName(w.Number))
		}
		anotherServes = anotherServes || w.Health.Serving() && slices.Contains(c.Config.WitnessesOf(g.Number), *w.Witness)
	}
	if names := strings.Join(silent, ","); names != "" && anotherServes {
		p.Advice += " Only if " + names + " is gone for good, see what a recovery would lose:"
		p.Command = c.Command("recover", "--all --dead %s", names)
	}
	return p.OrMany("groups have lost their majority, and cannot restart until their witnesses answer")
}

func unwitnessedProblem(c *admin.Client, g *admin.Group) admin.Problem {
	awaited := g.AwaitedWitnesses()
	advice := "Start one of those witnesses, and let the voters reach its peer ports. No other can stand in."
	p := admin.Problem{
		Health: g.Health, Evidence: []string{g.Leader().Reason}, Advice: advice,
		What: "its clients are not served, for lack of receipts from " + awaited,
	}
	many := admin.Remedy{What: "groups serve nobody, for lack of receipts from " + awaited}
	if !strings.Contains(awaited, ",") && len(c.Config.WitnessesOf(g.Number)) > 1 {
		p.Advice = "Start that witness: the record at the other was dropped while that was away. If it is gone for good, and the group has waited for a minute, run:"
		p.Command = c.Command("recover", "--all --dead %s", awaited)
		many.Command = p.Command
	}
	p.Many = many
	return p
}
