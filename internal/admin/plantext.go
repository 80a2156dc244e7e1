package admin

import (
	"fmt"

	"example.com/muster/internal/roster"
	"example.com/muster/internal/voter"
	"example.com/muster/internal/voter/evidence"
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
		case len(r.Groups) <= fullPlansUpTo:
			p.fullPlan(g.Plan)
		default:
			p.briefPlan(g.Plan)
		}
		for _, alive := range g.Plan.Alive {
			p.printf("  %s a voter of slot %d runs at %s, but does not answer the survey. Stop it first, if you can.\n",
				p.paint("1;31", "Still alive:"), alive.Slot, alive.DirectAddr())
		}
		p.printf("  %s %s.\n", p.paint("1;31", "Could be lost:"), g.Plan.Risk)
	}
	p.printf("\n")
}

func (p Printer) fullPlan(plan voter.Plan) {
	p.printf("Group %d would seat these five, and write off every other process:\n", plan.Group)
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

func (p Printer) briefPlan(plan voter.Plan) {
	var storage []evidence.Condition
	for _, s := range plan.Slots {
		storage = append(storage, s.Condition)
	}
	p.printf("Group %d has storage %v, and would go on from slot %d's.\n", plan.Group, storage, plan.Winner)
}
