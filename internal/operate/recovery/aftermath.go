package recovery

import (
	"slices"
	"strings"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/store/keyspace"
)

// mayLose is false if the plan expects to keep every write of a group, or the group has nothing to lose.
func (r *Plan) mayLose(g GroupPlan) bool {
	idle := len(r.Ownership.Finished.RangesOf(g.Group)) == 0 && len(g.Moves) == 0 && len(g.Kept) == 0 && g.Sessions == 0
	return !idle && (!g.None() || len(g.Kept) > 0 || !strings.HasPrefix(g.Plan.Risk, "nothing"))
}

// Suspect returns the hash slots in which the plan may lose writes, wherever they are afterwards. They may overlap.
func (r *Plan) Suspect() (hashSlots []keyspace.Range) {
	for _, g := range r.Feasible() {
		if r.mayLose(g) {
			hashSlots = slices.Concat(hashSlots, r.Ownership.Finished.RangesOf(g.Group), g.Deleted)
			for _, m := range g.Moves {
				hashSlots = append(hashSlots, m.HashSlots...)
			}
		}
	}
	return hashSlots
}

// leftWithEvents returns the groups that the plan may leave with expiry events, and no hash slot to read them by.
func (r *Plan) leftWithEvents() (groups []int) {
	for _, g := range r.Feasible() {
		if h := r.Ownership.Holdings[g.Group]; h != nil && h.Events > 0 && len(r.Ownership.Ordered().RangesOf(g.Group)) == 0 {
			groups = append(groups, g.Group)
		}
	}
	return groups
}

// printAftermath writes what a plan means beyond its own groups' sessions.
func printAftermath(p admin.Printer, r *Plan) {
	if len(r.Suspect()) > 0 {
		p.Printf("%s a group that may lose writes refuses commands on aliases until this command has repaired them, for which every group must serve. "+
			"If two sessions then carry one alias, it takes that from one of them and says so, or asks you which.\n", p.Alarm("Aliases:"))
	}
	for _, group := range r.leftWithEvents() {
		p.Printf("%s group %d gives away its last hash slots, and has %s. Consumers get them during the next `muster resize` or `muster move --finish`.\n",
			p.Alarm("Unread events:"), group, admin.Count(r.Ownership.Holdings[group].Events, "expiry event"))
	}
}
