package recovery

import (
	"fmt"
	"slices"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/keyspace"
)

// fullPlansUpTo is the most groups whose recovery is shown slot by slot.
const fullPlansUpTo = 3

// PrintPlan writes what a recovery would do, and what it could lose.
func PrintPlan(p admin.Printer, r *Plan) {
	for _, g := range r.Groups {
		switch {
		case g.Obstacle != nil:
			p.Printf("Group %d is left out: %v.\n", g.Group, g.Obstacle)
			continue
		case g.Plan.Serving && slices.Contains(r.sources(), g.Group):
			p.Printf("Group %d is serving, and still has the parcel of an earlier move.\n", g.Group)
			printHashSlots(p, g, r.Ownership)
			continue
		case g.Plan.Serving:
			p.Printf("Group %d is serving, but has been rolled back past a move that cannot be made again.\n", g.Group)
			printHashSlots(p, g, r.Ownership)
			continue
		case len(r.Groups) <= fullPlansUpTo:
			printFullPlan(p, g.Plan)
		default:
			printBriefPlan(p, g.Plan)
		}
		printUnseenVoters(p, g.Plan)
		risk := g.Plan.Risk
		printHashSlots(p, g, r.Ownership)
		if !g.None() {
			risk = "what those hash slots held. Apart from that, " + risk
		} else if len(g.Kept) > 0 {
			risk = "the later writes to those hash slots. Apart from that, " + risk
		}
		p.Printf("  %s %s.\n", p.Alarm("Could be lost:"), risk)
	}
	if r.Ownership != nil {
		printAftermath(p, r)
		printOtherGroups(p, r)
	}
	p.Printf("\n")
}

// printUnseenVoters warns of voters that a plan would write off, and that may run.
func printUnseenVoters(p admin.Printer, plan orders.Plan) {
	printRecords(p, plan)
	if plan.Records.Fences() {
		return
	}
	for _, alive := range plan.Alive {
		p.Printf("  %s a voter of slot %d runs at %s, but does not answer the survey. Stop it first, if you can.\n",
			p.Alarm("Still alive:"), alive.Slot, alive.DirectAddr())
	}
	if lacksLastRoster(plan) {
		p.Printf("  %s these disks cannot say where the group's last voters ran, so three may be alive at any address.\n",
			p.Alarm("Unknown voters:"))
	}
}

// printOtherGroups warns of groups outside a plan that may hold the same hash slots as those in it.
func printOtherGroups(p admin.Printer, r *Plan) {
	for _, g := range r.Ownership.Groups {
		if h := r.Ownership.Holdings[g.Number]; h != nil && !r.includes(g.Number) && len(r.Ownership.Losses(h).Deleted) > 0 {
			p.Printf("%s group %d still has hash slots that have moved away, and must be recovered too, "+
				"or stopped if it is retired.\n",
				p.Alarm("Second owner:"), g.Number)
		}
	}
	silent := slices.DeleteFunc(slices.Clone(r.Silent), r.includes)
	if len(silent) > 0 {
		p.Printf("%s %s %v could not be asked. If hash slots have moved there without this folder's "+
			"knowledge, they would have two owners, and sessions that are there may be left behind. "+
			"Bring those groups back first, if you can.\n",
			p.Alarm("Possible second owners:"), admin.Count(len(silent), "group"), silent)
	}
	for _, number := range r.mayHaveLaterCopies() {
		if slices.Contains(r.WrongDisks, number) {
			p.Printf("%s group %d may be on the wrong disks. If hash slots have moved there, its own disks would serve them too. "+
				"Give it those first, or recover it in the same plan, with --all. Name it as dead only if they will never be started again.\n",
				p.Alarm("Possible second owner:"), number)
			continue
		}
		p.Printf("%s group %d has no leader. If it came back on other disks, it could serve later copies of the hash slots that this plan keeps. "+
			"Bring it back or recover it first, if you can.\n", p.Alarm("Possible second owner:"), number)
	}
	if r.Outdated != nil {
		p.Printf("%s groups that this folder does not list have not been asked, and %v\n",
			p.Alarm("Other files:"), r.Outdated)
	}
}

// printHashSlots writes what would become of a group's hash slots.
func printHashSlots(p admin.Printer, g GroupPlan, r *admin.Ownership) {
	own := r.Holdings[g.Group]
	if own == nil && len(r.Ordered().Moved()) > 0 {
		p.Printf("  %s its build cannot list its hash slots. Any that are behind a move would be emptied.\n",
			p.Alarm("Not known:"))
	}
	for _, m := range g.Moves {
		p.Printf("  Goes on with the move of %v", m)
		if source := r.Holdings[m.Source]; source != nil {
			p.Printf(", with %s", admin.Count(source.SessionsIn(m.HashSlots...), "session"))
			printOldParcels(p, g, &m, r)
		} else if own := r.Holdings[g.Group]; own == nil || own.Map(m.FirstGroups).IsBehind(m.HashSlots...) {
			p.Printf(". %s group %d could not be asked. If it has already dropped their sessions, those are lost, "+
				"and nobody serves these hash slots until another recover starts them empty", p.Alarm("May be lost:"), m.Source)
		}
		if r.Holdings[m.Target] == nil {
			p.Printf(". If group %d has them already, it keeps its own, and these are deleted", m.Target)
		}
		p.Printf(".\n")
	}
	for _, source := range g.After {
		p.Printf("  %s group %d, which could otherwise drop the only copy of some hash slots. That is part of this plan.\n",
			p.Alarm("Recovered first:"), source)
	}
	for _, old := range g.Kept {
		p.Printf("  %s hash slots %d-%d, with %s from before they moved away. No later copy was found, so later writes are lost.\n",
			p.Alarm("Old copy kept:"), old.First, old.Last, admin.Count(own.SessionsIn(old), "session"))
	}
	for _, gone := range g.Deleted {
		p.Printf("  %s hash slots %d-%d, with %s from before they last moved. Group %d owns them.\n",
			p.Alarm("Deleted:"), gone.First, gone.Last, admin.Count(own.SessionsIn(gone), "session"), gone.Group)
	}
	for _, missing := range g.Missing {
		p.Printf("  %s hash slots %d-%d, which moved here. Whatever they held is lost.\n",
			p.Alarm("Start empty:"), missing.First, missing.Last)
	}
}

// printOldParcels qualifies the sessions of a move that are in the parcel of an earlier one, until their source is recovered.
func printOldParcels(p admin.Printer, g GroupPlan, m *keyspace.Move, r *admin.Ownership) {
	isOld := func(parcel keyspace.Move) bool {
		return parcel.Source == m.Source && parcel.Overlaps(m) && r.Keeping(m.Source).Unpacks(&parcel)
	}
	if g.Group == m.Source || !slices.ContainsFunc(r.Holdings[m.Source].Moves, isOld) {
		return
	}
	p.Printf(" from an old parcel, which lacks any later writes")
	if !slices.Contains(g.After, m.Source) {
		p.Printf(". Nobody serves them until group %d is recovered too", m.Source)
	}
}

func printFullPlan(p admin.Printer, plan orders.Plan) {
	p.Printf("%s would seat these five, and write off every other process:\n", admin.Title(plan.Group))
	p.Table(func(p admin.Printer) {
		p.Printf("  SLOT\tADDRESS\tSTORAGE\tLOG\n")
		for slot, s := range plan.Slots {
			log := "none"
			if s.Last.Index > 0 {
				log = fmt.Sprintf("to entry %d of term %d", s.Last.Index, s.Last.Term)
				if slot == plan.Winner {
					log += "  <- this log wins"
				}
			}
			p.Printf("  %d\t%s\t%s\t%s\n", slot, describeAddress(s.Process), s.Condition, log)
		}
	})
	for _, doubt := range plan.Doubts {
		p.Printf("  Evidence: %s.\n", doubt)
	}
}

// describeAddress adds the bound address to a name, which other processes may have too.
func describeAddress(p roster.Process) string {
	if direct := p.DirectAddr(); direct != p.Addr {
		return fmt.Sprintf("%s (%s)", p.Addr, direct)
	}
	return p.Addr
}

func printBriefPlan(p admin.Printer, plan orders.Plan) {
	var storage []evidence.Condition
	for _, s := range plan.Slots {
		storage = append(storage, s.Condition)
	}
	p.Printf("Group %d has storage %v, and would go on from slot %d's.\n", plan.Group, storage, plan.Winner)
}
