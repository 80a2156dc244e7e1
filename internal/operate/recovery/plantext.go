package recovery

import (
	"fmt"
	"math"
	"strings"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/keyspace"
)

// fullPlansUpTo is the most groups whose recovery is shown slot by slot.
const fullPlansUpTo = 3

// PrintPlan writes what a recovery would do, what it could lose, and what it takes on the operator's word.
func PrintPlan(p admin.Printer, plan *rescue.Plan) {
	closesAliases := false
	for _, g := range plan.Groups {
		switch {
		case g.Obstacle != nil:
			p.Printf("%s is left out: %v.\n", admin.Title(g.Group.Number), g.Obstacle)
			continue
		case len(plan.Groups) <= fullPlansUpTo:
			printSlots(p, g.Survey)
		default:
			printSlotsBriefly(p, g.Survey)
		}
		if g.Group.IsWitness() {
			printWitness(p, g)
			continue
		}
		printRecords(p, g)
		if len(g.Forks) > 0 {
			printForks(p, g.Forks)
			continue
		}
		printLosses(p, g)
		closesAliases = closesAliases || g.Lossy
	}
	for _, u := range plan.Unused {
		p.Printf("%s %s. The groups that own those have lost nothing since their last recovery, and take no copy. Keep the folder unless that recovery used it.\n",
			p.Alarm("Not used:"), describeUnkept(u))
	}
	for _, c := range plan.Unneeded() {
		p.Printf("%s %s. This plan takes nothing from it.\n", p.Alarm("Not used:"), describeCopy(c))
	}
	if level := plan.RaisesLevelTo(); level > 0 {
		p.Printf("%s a salvaged copy needs feature level %d, which this fleet has not used. Builds below that level are refused from then on.\n",
			p.Alarm("No rollback:"), level)
	}
	if closesAliases {
		p.Printf("%s a group that may lose writes refuses commands on aliases until this command has repaired them, for which every group must serve. "+
			"If two sessions then carry one alias, it takes that from one of them and says so, or asks you which.\n", p.Alarm("Aliases:"))
	}
	p.Printf("\n")
}

// printWitness writes which voters a witness's recovery would write off, and what it would do to the records.
func printWitness(p admin.Printer, g *rescue.GroupPlan) {
	for _, alive := range g.Survey.Alive {
		p.Printf("  %s a voter of slot %d runs at %s, but does not answer the survey. Stop it first, if you can.\n",
			p.Alarm("Still alive:"), alive.Slot, alive.DirectAddr())
	}
	if rescue.LacksLastRoster(g.Survey) {
		p.Printf("  %s these disks cannot say where its last voters ran, so three may be alive at any address.\n", p.Alarm("Unknown voters:"))
	}
	if g.Lossy {
		fate := p.Alarm("Will be deleted:") + " all its records"
		if g.InDoubt {
			fate = p.Alarm("Will be in doubt:") + " all its records, since a restored disk could have taken them back unnoticed"
		}
		p.Printf("  %s. A group that serves with a record at another witness replaces its own by itself. "+
			"Any other group of this witness will need `muster recover`.\n", fate)
		if g.InDoubt && g.Survey.SharedHosts {
			p.Printf("  If you are sure that no host has been restored or cloned, plan again with --not-restored.\n")
		}
		return
	}
	p.Printf("  %s its records, on your word that no disk marked current is a copy or a backup. If one is, "+
		"a group could later lose saved writes unnoticed. If you are not sure, plan again with --forget-records.\n", p.Alarm("Will be kept:"))
}

// printRecords writes what a data group's recovery rests on.
func printRecords(p admin.Printer, g *rescue.GroupPlan) {
	switch terms := g.Survey.Records; {
	case terms.Fences():
		p.Printf("  It takes the group's records from every earlier voter, so those can answer nothing more, wherever they run.\n")
		return
	case terms != nil && len(terms.Take) > 0 && len(terms.Lost) == 0:
		p.Printf("  %s it rests on your word that no voter of witnesses %v will ever run again. "+
			"Other voters of this group could serve on their receipts.\n", p.Alarm("Silent witness:"), terms.Silent)
		return
	case terms != nil && len(terms.Take) > 0 && g.Survey.InDoubt:
		p.Printf("  %s it goes on with the one at witness %d, which may be stale.\n", p.Alarm("Record in doubt:"), terms.Take[0].Witness)
	case terms != nil && len(terms.Take) > 0:
		p.Printf("  %s it goes on with the one at witness %d, which may be stale. It rests on your word that no voter of witness %d "+
			"that has the other will ever run again. Earlier voters of this group could serve on its receipts.\n",
			p.Alarm("Lost record:"), terms.Take[0].Witness, terms.Lost[0].Witness)
	default:
		p.Printf("  %s it makes new ones. It rests on your word that the old ones are gone for good or, if the group never had any, "+
			"that no three of its earlier voters run. Otherwise those go on serving.\n", p.Alarm("No records:"))
	}
	source := "its log and the other groups' records leave"
	if g.Pledged {
		source = "an earlier recover or restore has pledged"
	}
	p.Printf("  Its hash slots are what %s to it. Only clocks keep new fences above lost ones.\n", source)
	if len(g.Unchecked) > 0 {
		p.Printf("  %s groups %v have lost records too. If only their logs show that hash slots have moved to them, this group "+
			"would keep an old copy, and theirs would be lost. Start their voters first if you can.\n", p.Alarm("Not checked:"), g.Unchecked)
	}
}

func printLosses(p admin.Printer, g *rescue.GroupPlan) {
	if g.Ownership != nil {
		for _, m := range g.Ownership.Frozen {
			p.Printf("  Goes on with the move of %v, with %s.\n", m, admin.Count(g.Log.SessionsIn(m.HashSlots...), "session"))
		}
		if g.Log.Events > 0 && len(g.Ownership.Map.RangesOf(g.Group.Number)) == 0 {
			p.Printf("  %s it is left with no hash slots, and has %s. Consumers get them during the next `muster resize` or `muster move --finish`.\n",
				p.Alarm("Unread events:"), admin.Count(g.Log.Events, "expiry event"))
		}
	}
	if g.IsHalfRestored() {
		p.Printf("  %s its disks are from the middle of a restore, so it stays closed until that has been run again, and takes no copy. "+
			"To give it one, move those disks away, start its voters on empty ones, and plan again.\n", p.Alarm("Half restored:"))
	}
	if g.AwaitsParcel() {
		p.Printf("  %s it gets the hash slots of a move that its log lacks as their source's log has them, without any later write.\n", p.Alarm("Moved again:"))
	}
	for _, old := range g.Carried {
		p.Printf("  %s hash slots %d-%d keep %s from before they left this group, without any later write.\n",
			p.Alarm("Older copy:"), old.First, old.Last, admin.Count(g.Log.SessionsIn(old), "session"))
	}
	for _, s := range g.Salvaged {
		printSalvaged(p, s)
	}
	if len(g.Salvaged) > 0 {
		p.Printf("  That also brings back the sessions, fenced owners and consumers that have been removed since. See OWNER.FENCES afterwards.\n")
	}
	if g.AwaitsBuild {
		p.Printf("  %s there is a copy for this group, which an earlier release cannot take. Start its voters "+
			"on this release, and plan again. The upgrade need not be finished.\n", p.Alarm("Upgrade first:"))
	}
	for _, gone := range g.Deleted {
		p.Printf("  %s hash slots %d-%d, with %s from before they last moved.\n",
			p.Alarm("Deleted:"), gone.First, gone.Last, admin.Count(g.Log.SessionsIn(gone), "session"))
	}
	for _, missing := range g.Missing {
		p.Printf("  %s hash slots %d-%d, which moved here. Whatever they held is lost.\n", p.Alarm("Start empty:"), missing.First, missing.Last)
	}
	for _, u := range g.GivenUp {
		printGivenUp(p, g, u)
	}
	if len(g.Forgone) > 0 {
		p.Printf("  %s the disks of groups %v may have hash slots that this log lacks, from before they moved here.\n", p.Alarm("Not salvaged:"), g.Forgone)
	} else if len(g.Missing) > 0 && len(g.GivenUp) == 0 {
		p.Printf("  If you have older disks of the groups that they came from, `muster salvage --data` reads those for --salvaged.\n")
	}
	if len(g.NeededBy) > 0 {
		p.Printf("  %s groups %v may lack the sessions that this would delete. One plan for all of them may keep those.\n", p.Alarm("Not salvaged:"), g.NeededBy)
	}
	if absent := g.Survey.Absent(); len(absent) > 0 && g.Lossy {
		p.Printf("  %s the disks of slots %v may have what this plan would lose. Start those voters first, if you can.\n", p.Alarm("Not heard:"), absent)
	}
	risk := g.Survey.Risk
	if len(g.Missing) > 0 {
		risk = "what those hash slots held. Apart from that, " + risk
	}
	p.Printf("  %s %s.\n", p.Alarm("Could be lost:"), risk)
}

func printSalvaged(p admin.Printer, s rescue.Salvage) {
	source := describeCopy(s.From)
	for _, r := range s.HashSlots {
		sessions := "their sessions"
		if s.From.Contents != nil {
			sessions = admin.Count(s.From.Contents.SessionsIn(r), "session")
		}
		p.Printf("  %s hash slots %d-%d get %s from %s, with new fences, and without any later write.\n", p.Alarm("Salvaged:"), r.First, r.Last, sessions, source)
	}
}

func describeCopy(c *rescue.Copy) string {
	if c.Saved == "" {
		return fmt.Sprintf("the log of group %d", c.Group)
	}
	return fmt.Sprintf("the saved log of group %d in %s, to entry %d of term %d", c.Group, c.Path, c.Last.Index, c.Last.Term)
}

func printGivenUp(p admin.Printer, g *rescue.GroupPlan, u rescue.Unkept) {
	p.Printf("  %s %s.", p.Alarm("Not salvaged:"), describeUnkept(u))
	switch c := u.From; {
	case c.Saved == "":
		p.Printf(" That log may have writes that this plan would lose. `muster salvage` saves it for --salvaged.\n")
		return
	case c.Group != g.Group.Number:
		p.Printf(" That log may have writes that this plan would lose.")
	case c.Descent.Log.Continues(g.Survey.Lineage):
		p.Printf(" That log goes further than its disks.")
	default:
		p.Printf(" That log is not known to be of the same history as its disks, so each may have writes that the other lacks.")
	}
	p.Printf(" To keep it, start its voters on the disks that it was read from. "+
		"If those are gone, save the present disks of group %d with `muster salvage`, move them away, start its voters on empty ones, and give both folders.\n", g.Group.Number)
}

func describeUnkept(u rescue.Unkept) string {
	sessions := "the sessions"
	if u.From.Contents != nil {
		sessions = admin.Count(u.From.Contents.SessionsIn(u.HashSlots...), "session")
	}
	return fmt.Sprintf("%s of hash slots %s in %s", sessions, describeRanges(u.HashSlots), describeCopy(u.From))
}

// rangesShown is the most ranges of hash slots that one line lists.
const rangesShown = 16

func describeRanges(hashSlots []keyspace.Range) string {
	var ranges []string
	for _, r := range hashSlots[:min(len(hashSlots), rangesShown)] {
		ranges = append(ranges, fmt.Sprintf("%d-%d", r.First, r.Last))
	}
	text := strings.Join(ranges, ",")
	if rest := hashSlots[len(ranges):]; len(rest) > 0 {
		text += fmt.Sprintf(" and %d more up to %d", keyspace.Count(rest), rest[len(rest)-1].Last)
	}
	return text
}

func printForks(p admin.Printer, forks []*rescue.Fork) {
	for _, f := range forks {
		doubt := "each of these copies of hash slots %s may have writes that the others lack"
		if len(f.Copies) == 1 {
			doubt = "the only copy of hash slots %s may not be the one that clients wrote to"
		}
		p.Printf("  %s "+doubt+".\n", p.Alarm("Forked:"), describeRanges(f.HashSlots))
		for _, c := range f.Copies {
			p.Printf("    %s is %s", c.Name(), describeCopy(c))
			if c.Contents != nil {
				p.Printf(", with %s there", admin.Count(c.Contents.SessionsIn(f.HashSlots...), "session"))
			}
			if c.Unproved {
				p.Printf(". No record shows that its last era was this fleet's, so it may be from a trial")
			}
			p.Printf(".%s\n", describeEras(c.Descent.Log))
		}
	}
}

// describeEras shows where two logs part, if that was lately.
func describeEras(log keyspace.Lineage) (text string) {
	for _, s := range log[max(0, len(log)-3):] {
		text += fmt.Sprintf(" Era %d-%x from entry %d", s.Era, s.Founding[:2], s.First)
		if s.Last < math.MaxUint64 {
			text += fmt.Sprintf(" to %d", s.Last)
		}
		text += "."
	}
	return text
}

func printSlots(p admin.Printer, survey *orders.Plan) {
	p.Printf("%s would seat these %s, and write off every other process:\n", admin.Title(survey.Group), []string{"six", "five", "four", "three"}[roster.MaxSlots-survey.Shape().Slots()+len(survey.Absent())])
	p.Table(func(p admin.Printer) {
		p.Printf("  SLOT\tADDRESS\tSTORAGE\tLOG\n")
		for slot, s := range survey.Slots.All() {
			log := "none"
			if s.Last.Index > 0 {
				log = fmt.Sprintf("to entry %d of term %d", s.Last.Index, s.Last.Term)
				if slot == survey.Winner {
					log += "  <- this log wins"
				}
			}
			if s.Present {
				p.Printf("  %d\t%s\t%s\t%s\n", slot, describeAddress(s.Process), s.Condition, log)
			}
		}
	})
	for _, doubt := range survey.Doubts {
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

func printSlotsBriefly(p admin.Printer, survey *orders.Plan) {
	var storage []any
	for _, s := range survey.Slots.All() {
		if s.Present {
			storage = append(storage, s.Condition)
		} else {
			storage = append(storage, "absent")
		}
	}
	p.Printf("%s has storage %v, and would go on from slot %d's.\n", admin.Title(survey.Group), storage, survey.Winner)
}
