package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/keyspace"
)

// mayLose is false if the plan expects to keep every write.
func (g *GroupRecovery) mayLose() bool {
	return !g.None() || len(g.Kept) > 0 || !strings.HasPrefix(g.Plan.Risk, "nothing")
}

// Suspect returns the hash slots in which the plan may lose writes, wherever they are afterwards. They may overlap.
func (r *Recovery) Suspect() (hashSlots []keyspace.Range) {
	for _, g := range r.Feasible() {
		if g.mayLose() {
			hashSlots = slices.Concat(hashSlots, r.record.Finished.RangesOf(g.Group), g.Deleted)
			for _, m := range g.Moves {
				hashSlots = append(hashSlots, m.HashSlots...)
			}
		}
	}
	return hashSlots
}

// leftWithEvents returns the groups that the plan may leave with expiry events, and no hash slot to read them by.
func (r *Recovery) leftWithEvents() (groups []int) {
	for _, g := range r.Feasible() {
		if h := r.record.Holdings[g.Group]; h != nil && h.Events > 0 && len(r.record.Ordered().RangesOf(g.Group)) == 0 {
			groups = append(groups, g.Group)
		}
	}
	return groups
}

// aftermath writes what a plan means beyond its own groups' sessions.
func (p Printer) aftermath(r *Recovery) {
	if len(r.Suspect()) > 0 {
		p.printf("%s look-ups may miss sessions of any group until this command has reserved their aliases again. "+
			"If two sessions then carry one alias, it takes that from one of them, and says so.\n", p.alarm("Aliases:"))
	}
	for _, group := range r.leftWithEvents() {
		p.printf("%s group %d gives away its last hash slots, and has %s. Consumers get them during the next `muster resize` or `muster move --finish`.\n",
			p.alarm("Unread events:"), group, Count(r.record.Holdings[group].Events, "expiry event"))
	}
}

// MapIfAllServe returns the owners of the hash slots once the ordered moves are over,
// or an error if one of those groups is down. It waits out an election.
func (c *Client) MapIfAllServe(ctx context.Context) (keyspace.Map, error) {
	for began := time.Now(); ; {
		r, err := c.rebuildFromLeaders(ctx)
		if err != nil {
			return keyspace.Map{}, err
		}
		i := slices.IndexFunc(r.groups, func(g *Group) bool { return !r.serves(g.Number) && len(r.Ordered().RangesOf(g.Number)) > 0 })
		if i < 0 {
			return r.Ordered(), nil
		}
		g := r.groups[i]
		if g.Health == Latched || len(g.running()) < roster.Quorum || time.Since(began) > checkPatience || !pause(ctx, pollEvery) {
			return keyspace.Map{}, fmt.Errorf("group %d is %s", g.Number, g.Health)
		}
	}
}
