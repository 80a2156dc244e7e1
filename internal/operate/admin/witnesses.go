package admin

import (
	"context"
	"fmt"
	"slices"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/witness"
)

const witnessesCheck = "witnesses"

func (g *Group) isWitness() bool { return witness.Is(g.Number) }

// everyGroupAndWitness returns the group numbers of the data groups, and then those of the witnesses.
func (c *Client) everyGroupAndWitness() []int {
	return append(c.everyGroup(), c.fleet.WitnessGroups()...)
}

// splitWitnesses parts the data groups from the witnesses.
func splitWitnesses(all []*Group) (groups, witnesses []*Group) {
	return slices.DeleteFunc(slices.Clone(all), (*Group).isWitness),
		slices.DeleteFunc(slices.Clone(all), func(g *Group) bool { return !g.isWitness() })
}

// formWitnesses is formNew for witnesses. It reports whether all of them have been formed, now or earlier.
func (c *Client) formWitnesses(ctx context.Context, witnesses []*Group, check func(*Group) error) (done bool, err error) {
	found, candidates, err := c.sortByFormed(witnesses)
	if err != nil || len(candidates) == 0 {
		return len(found) == len(witnesses), err
	}
	if err := c.checkCurrent(witnesses); err != nil { // a later bundle may list them as formed
		return false, err
	}
	if check != nil {
		err = check(candidates[0])
	}
	if err != nil {
		return false, err
	}
	return false, forEach(candidates, func(g *Group) error {
		return c.formOne(ctx, g, func(o *orders.Order) { o.Level = session.WitnessLevel })
	})
}

// diagnoseWitness is diagnose for a witness. No problem of one is graver than Degraded, since only its groups can say whether they serve.
func (c *Client) diagnoseWitness(g *Group, r *Report, lost map[string]bool) []Problem {
	problems := c.diagnose(g, r.At, lost)
	if !g.answers() && g.count(Process.withholds) == 0 {
		problems = problems[:1] // the rest say the same of each slot
	}
	for i := range problems {
		if problems[i].Health.severity() < Degraded.severity() {
			problems[i].Health = Degraded
		}
	}
	return problems
}

// witnessProblem is groupProblem for a witness.
func (c *Client) witnessProblem(g *Group) Problem {
	p := c.groupProblem(g)
	p.many = remedy{}
	switch {
	case g.Health == Emptied:
		p.Advice = "Check the mounts. Never restore a witness's disks. To start it again with no records, which its groups then replace:"
	case !g.answers() && p.What != "":
		p.What, p.Advice, p.Command = "none of its voters answers", "If they are not running, start them:", c.Command("up", "--witnesses-only")
		if !c.fleet.Local() {
			p.Advice, p.Command = "If they are not running, start `muster up` on "+FirstFew(hostsOf(g))+".", ""
		}
	}
	return p
}

func hostsOf(g *Group) (hosts []string) {
	for _, p := range g.Slots {
		hosts = append(hosts, fleet.HostOf(p.Addr))
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

// witnesses checks that the witnesses are whole, and that each group can reach its own and has its records there.
func (in *inspection) witnesses() (Result, []Problem) {
	if !in.fleet.HasWitnesses() {
		return notMade, nil
	}
	if slices.ContainsFunc(in.Witnesses, func(w *Group) bool { return w.Health != Healthy }) {
		return Failed, nil
	}
	var problems []Problem
	for _, g := range in.Groups {
		if p := in.recordsProblem(g); p.What != "" {
			p.Group, p.Health = g.Number, Degraded
			problems = append(problems, p)
		}
	}
	return failedBy(problems)
}

func (in *inspection) recordsProblem(g *Group) Problem {
	leader := g.leader()
	if leader == nil {
		return Problem{}
	}
	for _, link := range leader.status.WitnessLinks {
		if link.Leader == "" {
			return Problem{
				What:    fmt.Sprintf("its leader cannot reach the leader of witness %d", link.Witness),
				Advice:  "Let the voters reach the witness's peer ports. To see whether it has a leader:",
				Command: in.statusCommand(witness.Group(link.Witness)),
			}.orMany(fmt.Sprintf("groups cannot reach witness %d", link.Witness))
		}
	}
	for _, r := range leader.status.Records {
		if r.Trouble != "" {
			return Problem{What: fmt.Sprintf("its record at witness %d gives no receipts: %s", r.Witness, r.Trouble)}
		}
	}
	var at []int
	for _, ref := range g.roster.Records {
		if g.roster.Uses(ref) {
			at = append(at, ref.Witness)
		}
	}
	slices.Sort(at)
	if wanted := in.fleet.WitnessesOf(g.Number); !slices.Equal(at, wanted) {
		return Problem{
			What:   fmt.Sprintf("it has records at witnesses %v, and should have them at %v", at, wanted),
			Advice: "A leader mends that within seconds, once those witnesses answer.",
		}.orMany("groups do not have their records where fleet.toml puts them")
	}
	return Problem{}
}

// witnesses writes a line for each witness, or all about one that was asked for alone.
func (p Printer) witnesses(r *Report) {
	if len(r.Witnesses) == 1 && len(r.Groups) == 0 {
		p.group(r.Witnesses[0])
		return
	} else if len(r.Witnesses) == 0 {
		return
	}
	const row = "%7v  %s  %-11s  %7v  %s\n"
	p.printf("\n"+row, "WITNESS", "SLOTS", "HEALTH", "RECORDS", "LEADER")
	for _, g := range r.Witnesses {
		addr, records := "-", "-"
		if leader := g.leader(); leader != nil && leader.status.Witness != nil {
			addr, records = leader.Addr, fmt.Sprint(leader.status.Witness.Records)
		}
		p.printf(row, *g.Witness, p.slots(g), g.Health, records, addr)
	}
	if r.WitnessesShareHosts {
		p.printf("The witnesses have no hosts of their own, so keep the folder witness/ out of any snapshot or restore of data/.\n")
	}
	p.printf("\n")
}
