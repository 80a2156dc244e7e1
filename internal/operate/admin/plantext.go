package admin

import (
	"fmt"
	"slices"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/keyspace"
)

// fullPlansUpTo is the most groups whose recovery is shown slot by slot.
const fullPlansUpTo = 3

// Recovery writes what a recovery would do, and what it could lose.
func (p Printer) Recovery(r *Recovery) {
	for _, g := range r.Groups {
		switch {
		case g.Obstacle != nil:
			p.printf("Group %d is left out: %v.\n", g.Group, g.Obstacle)
			continue
		case g.Plan.Serving && slices.Contains(r.sources(), g.Group):
			p.printf("Group %d is serving, and still has the parcel of an earlier move.\n", g.Group)
			p.hashSlots(g, r.record)
			continue
		case g.Plan.Serving:
			p.printf("Group %d is serving, but has been rolled back past a move that cannot be made again.\n", g.Group)
			p.hashSlots(g, r.record)
			continue
		case len(r.Groups) <= fullPlansUpTo:
			p.fullPlan(g.Plan)
		default:
			p.briefPlan(g.Plan)
		}
		p.unseenVoters(g.Plan)
		risk := g.Plan.Risk
		p.hashSlots(g, r.record)
		if !g.None() {
			risk = "what those hash slots held. Apart from that, " + risk
		} else if len(g.Kept) > 0 {
			risk = "the later writes to those hash slots. Apart from that, " + risk
		}
		p.printf("  %s %s.\n", p.alarm("Could be lost:"), risk)
	}
	if r.record != nil {
		p.aftermath(r)
		p.otherGroups(r)
	}
	p.printf("\n")
}

// unseenVoters warns of voters that a plan would write off, and that may run.
func (p Printer) unseenVoters(plan orders.Plan) {
	p.records(plan)
	if plan.Records.Fences() {
		return
	}
	for _, alive := range plan.Alive {
		p.printf("  %s a voter of slot %d runs at %s, but does not answer the survey. Stop it first, if you can.\n",
			p.alarm("Still alive:"), alive.Slot, alive.DirectAddr())
	}
	if lacksLastRoster(plan) {
		p.printf("  %s these disks cannot say where the group's last voters ran, so three may be alive at any address.\n",
			p.alarm("Unknown voters:"))
	}
}

// otherGroups warns of groups outside a plan that may hold the same hash slots as those in it.
func (p Printer) otherGroups(r *Recovery) {
	for _, g := range r.record.groups {
		if h := r.record.Holdings[g.Number]; h != nil && !r.includes(g.Number) && len(r.record.Losses(h).Deleted) > 0 {
			p.printf("%s group %d still has hash slots that have moved away, and must be recovered too, "+
				"or stopped if it is retired.\n",
				p.alarm("Second owner:"), g.Number)
		}
	}
	silent := slices.DeleteFunc(slices.Clone(r.Silent), r.includes)
	if len(silent) > 0 {
		p.printf("%s %s %v could not be asked. If hash slots have moved there without this folder's "+
			"knowledge, they would have two owners, and sessions that are there may be left behind. "+
			"Bring those groups back first, if you can.\n",
			p.alarm("Possible second owners:"), Count(len(silent), "group"), silent)
	}
	for _, number := range r.mayHaveLaterCopies() {
		if slices.Contains(r.WrongDisks, number) {
			p.printf("%s group %d may be on the wrong disks. If hash slots have moved there, its own disks would serve them too. "+
				"Give it those first, or recover it in the same plan, with --all. Name it as dead only if they will never be started again.\n",
				p.alarm("Possible second owner:"), number)
			continue
		}
		p.printf("%s group %d has no leader. If it came back on other disks, it could serve later copies of the hash slots that this plan keeps. "+
			"Bring it back or recover it first, if you can.\n", p.alarm("Possible second owner:"), number)
	}
	if r.Outdated != nil {
		p.printf("%s groups that this folder does not list have not been asked, and %v\n",
			p.alarm("Other files:"), r.Outdated)
	}
}

// hashSlots writes what would become of a group's hash slots.
func (p Printer) hashSlots(g GroupRecovery, r *record) {
	own := r.Holdings[g.Group]
	if own == nil && len(r.Ordered().Moved()) > 0 {
		p.printf("  %s its build cannot list its hash slots. Any that are behind a move would be emptied.\n",
			p.alarm("Not known:"))
	}
	for _, m := range g.Moves {
		p.printf("  Goes on with the move of %v", m)
		if source := r.Holdings[m.Source]; source != nil {
			p.printf(", with %s", Count(source.SessionsIn(m.HashSlots...), "session"))
			p.oldParcels(g, &m, r)
		} else if own := r.Holdings[g.Group]; own == nil || own.Map(m.FirstGroups).IsBehind(m.HashSlots...) {
			p.printf(". %s group %d could not be asked. If it has already dropped their sessions, those are lost, "+
				"and nobody serves these hash slots until another recover starts them empty", p.alarm("May be lost:"), m.Source)
		}
		if r.Holdings[m.Target] == nil {
			p.printf(". If group %d has them already, it keeps its own, and these are deleted", m.Target)
		}
		p.printf(".\n")
	}
	for _, source := range g.After {
		p.printf("  %s group %d, which could otherwise drop the only copy of some hash slots. That is part of this plan.\n",
			p.alarm("Recovered first:"), source)
	}
	for _, old := range g.Kept {
		p.printf("  %s hash slots %d-%d, with %s from before they moved away. No later copy was found, so later writes are lost.\n",
			p.alarm("Old copy kept:"), old.First, old.Last, Count(own.SessionsIn(old), "session"))
	}
	for _, gone := range g.Deleted {
		p.printf("  %s hash slots %d-%d, with %s from before they last moved. Group %d owns them.\n",
			p.alarm("Deleted:"), gone.First, gone.Last, Count(own.SessionsIn(gone), "session"), gone.Group)
	}
	for _, missing := range g.Missing {
		p.printf("  %s hash slots %d-%d, which moved here. Whatever they held is lost.\n",
			p.alarm("Start empty:"), missing.First, missing.Last)
	}
}

// oldParcels qualifies the sessions of a move that are in the parcel of an earlier one, until their source is recovered.
func (p Printer) oldParcels(g GroupRecovery, m *keyspace.Move, r *record) {
	isOld := func(parcel keyspace.Move) bool {
		return parcel.Source == m.Source && parcel.Overlaps(m) && r.keeping(m.Source).Unpacks(&parcel)
	}
	if g.Group == m.Source || !slices.ContainsFunc(r.Holdings[m.Source].Moves, isOld) {
		return
	}
	p.printf(" from an old parcel, which lacks any later writes")
	if !slices.Contains(g.After, m.Source) {
		p.printf(". Nobody serves them until group %d is recovered too", m.Source)
	}
}

func (p Printer) fullPlan(plan orders.Plan) {
	p.printf("%s would seat these five, and write off every other process:\n", title(plan.Group))
	p.table(func(p Printer) {
		p.printf("  SLOT\tADDRESS\tSTORAGE\tLOG\n")
		for slot, s := range plan.Slots {
			log := "none"
			if s.Last.Index > 0 {
				log = fmt.Sprintf("to entry %d of term %d", s.Last.Index, s.Last.Term)
				if slot == plan.Winner {
					log += "  <- this log wins"
				}
			}
			p.printf("  %d\t%s\t%s\t%s\n", slot, describeAddress(s.Process), s.Condition, log)
		}
	})
	for _, doubt := range plan.Doubts {
		p.printf("  Evidence: %s.\n", doubt)
	}
}

// describeAddress adds the bound address to a name, which other processes may have too.
func describeAddress(p roster.Process) string {
	if direct := p.DirectAddr(); direct != p.Addr {
		return fmt.Sprintf("%s (%s)", p.Addr, direct)
	}
	return p.Addr
}

func (p Printer) briefPlan(plan orders.Plan) {
	var storage []evidence.Condition
	for _, s := range plan.Slots {
		storage = append(storage, s.Condition)
	}
	p.printf("Group %d has storage %v, and would go on from slot %d's.\n", plan.Group, storage, plan.Winner)
}
