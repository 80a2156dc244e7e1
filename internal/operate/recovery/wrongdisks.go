package recovery

import (
	"context"
	"slices"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/keyspace"
)

// A group with no leader is heard through its best log. If that lacks committed entries, it may lack a move to the
// group, of which the folder and the routes need have no trace either. So its word is worth no more than silence.

// findWrongDisks returns the groups outside a plan that were heard through logs which may lack committed entries.
// Nothing shows that a record of moves is complete, so any of them could own any hash slot that the plan would serve.
func findWrongDisks(ctx context.Context, c *admin.Client, r *Plan) []int {
	ordered := r.Ownership.Ordered()
	if !slices.ContainsFunc(r.Feasible(), func(g GroupPlan) bool {
		return len(r.Ownership.Finished.RangesOf(g.Group))+len(ordered.RangesOf(g.Group)) > 0
	}) {
		return nil
	}
	leaderless := r.leaderlessOthers()
	wrong := make([]bool, len(r.Ownership.Groups))
	_ = admin.ForEach(leaderless, func(number int) error {
		wrong[number] = !vouchesFor(ctx, c, r.Ownership.Holdings[number])
		return nil
	})
	return slices.DeleteFunc(leaderless, func(number int) bool { return !wrong[number] })
}

// vouchesFor surveys a group that was heard through its logs, and reports whether nothing is seen to be missing from them.
func vouchesFor(ctx context.Context, c *admin.Client, heard *keyspace.Holding) bool {
	plan, _, err := planOne(ctx, c, heard.Group)
	if plan.Serving { // it may have been given other disks since it was heard
		now, _ := c.HearAnyhow(ctx, c.Look(ctx, heard.Group)[0])
		return now != nil && slices.Equal(now.Moved, heard.Moved)
	}
	return err == nil && !mayLackEntries(plan)
}

// mayLackEntries reports whether a mark or a refusal shows a plan's best log to be old, or a whole quorum has no log.
func mayLackEntries(plan orders.Plan) bool {
	bare := 0
	for _, s := range plan.Slots {
		if s.Last.Index == 0 {
			bare++
		}
	}
	return bare >= roster.Quorum || lacksLastRoster(plan)
}
