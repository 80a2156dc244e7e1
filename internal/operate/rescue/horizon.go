package rescue

import (
	"slices"
	"time"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/store/writeid"
)

// A recover or a restore that loses a write loses its ID too. So it puts behind the group's horizon every birth that such
// an ID may have had, and a repeat then gets TOOLATE. The records have those births, and clocks stand in for one that is lost.

// HorizonLead is for how long [BirthsSoFar] also covers new IDs.
const HorizonLead = writeid.MaxLead + time.Millisecond

// BirthsSoFar covers every ID that the groups' voters can have accepted until now.
func BirthsSoFar(now time.Time, groups []*admin.Group) writeid.Span {
	return writeid.UpTo(writeid.BirthAt(admin.LatestTime(now, groups)).Add(writeid.MaxLead))
}

// FleetDatesIDs reports whether a group that has neither a log nor a record is to keep a horizon. It does as the others do, if any is heard.
func FleetDatesIDs(all []*admin.Group, ifNoneIsHeard bool) bool {
	return slices.ContainsFunc(all, (*admin.Group).DatesIDs) || ifNoneIsHeard && !slices.ContainsFunc(all, (*admin.Group).ToleratesUndatedIDs)
}

// GoesByClocks reports whether the plan takes [BirthsSoFar] for lost.
func (p *Plan) GoesByClocks() bool {
	return slices.ContainsFunc(p.Feasible(), (*GroupPlan).goesByClocks)
}

func (g *GroupPlan) goesByClocks() bool {
	return g.holdings != nil && !g.Survey.Records.Fences() && !g.Attested
}

// checkClocks refuses to guess whether this machine's clock is fast, or most voters' are slow and would reuse lost fences.
func (p *Plan) checkClocks(g *GroupPlan) error {
	if !g.goesByClocks() {
		return nil
	}
	return admin.CheckNotAhead(p.Fleet)
}
