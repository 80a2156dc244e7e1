package admin

import (
	"context"
	"slices"

	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/keyspace"
)

// A group with no leader is heard through its best log. If that lacks committed entries, it may lack a move to the
// group, of which the folder and the routes need have no trace either. So its word is worth no more than silence.

// findWrongDisks returns the groups outside a plan that were heard through logs which may lack committed entries.
// Nothing shows that a record of moves is complete, so any of them could own any hash slot that the plan would serve.
func (c *Client) findWrongDisks(ctx context.Context, r *Recovery) []int {
	ordered := r.record.Ordered()
	if !slices.ContainsFunc(r.Feasible(), func(g GroupRecovery) bool {
		return len(r.record.Finished.RangesOf(g.Group))+len(ordered.RangesOf(g.Group)) > 0
	}) {
		return nil
	}
	leaderless := r.leaderlessOthers()
	wrong := make([]bool, len(r.record.groups))
	_ = forEach(leaderless, func(number int) error {
		wrong[number] = !c.vouchesFor(ctx, r.record.Holdings[number])
		return nil
	})
	return slices.DeleteFunc(leaderless, func(number int) bool { return !wrong[number] })
}

// vouchesFor surveys a group that was heard through its logs, and reports whether nothing is seen to be missing from them.
func (c *Client) vouchesFor(ctx context.Context, heard *keyspace.Holding) bool {
	plan, _, err := c.planOne(ctx, heard.Group)
	if plan.Serving { // it may have been given other disks since it was heard
		now, _ := c.hearAnyhow(ctx, c.Look(ctx, heard.Group)[0])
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
