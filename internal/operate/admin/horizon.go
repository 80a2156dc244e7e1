package admin

import (
	"context"
	"slices"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/witness"
	"example.com/muster/internal/store/writeid"
)

// A recover or a restore that loses a write loses its ID too. So it puts behind the group's horizon
// every birth that such an ID may have had, and a repeat then gets TOOLATE. See session/horizon.go.

// datesIDs reports whether a group is known to keep a horizon.
func (g *Group) datesIDs() bool { return g.latest != nil && g.latest.DatedIDs }

// toleratesUndatedIDs reports whether it is known to keep none.
func (g *Group) toleratesUndatedIDs() bool { return g.latest != nil && !g.latest.DatedIDs }

// fleetDatesIDs reports whether a group that begins from no log is to keep a horizon. It does as the others do, if any is heard.
func fleetDatesIDs(all []*Group, ifNoneIsHeard bool) bool {
	return slices.ContainsFunc(all, (*Group).datesIDs) ||
		ifNoneIsHeard && !slices.ContainsFunc(all, (*Group).toleratesUndatedIDs) && lowestLevel(all) >= session.DatedIDsLevel
}

// orderHorizon adds to a group's order what it is to do about IDs, if its processes can read that.
func orderHorizon(order *orders.Order, g *Group, datedIDs bool, lost writeid.Span) {
	isOlder := func(p Process) bool { return p.status.FeatureLevel < session.DatedIDsLevel }
	if !witness.Is(g.Number) && !slices.ContainsFunc(g.running(), isOlder) {
		order.DatedIDs, order.Horizon = datedIDs, lost
	}
}

// birthsSoFar covers every ID that the groups' voters can have accepted until now.
func birthsSoFar(groups []*Group) writeid.Span {
	return writeid.UpTo(writeid.BirthAt(latestTime(groups)).Add(writeid.MaxLead))
}

// firstHorizon gives a new group the horizon of one that has been serving. A client whose clock
// is far behind is then refused from its first write, and not only once some ID has been forgotten.
func (c *Client) firstHorizon(groups []*Group) writeid.Span {
	forgotten := writeid.BirthAt(latestTime(groups).Add(-session.IDMemory(c.fleet.IDWindow())))
	return writeid.Span{First: forgotten, Last: forgotten}
}

// raiseHorizon puts some births behind the horizon of a group that has a leader.
func (c *Client) raiseHorizon(ctx context.Context, g *Group, lost ...writeid.Span) error {
	if g.toleratesUndatedIDs() {
		return nil
	}
	return c.postToLeader(ctx, g, adminapi.HorizonPath, lost, nil)
}

// outwaitHorizon returns once a new ID is beyond what birthsSoFar returned at some time.
func outwaitHorizon(ctx context.Context, at time.Time) {
	pause(ctx, time.Until(at.Add(writeid.MaxLead+time.Millisecond)))
}

// lostBirths covers the IDs that the recovery may lose.
func (r *Recovery) lostBirths() writeid.Span {
	lost := birthsSoFar(r.record.groups)
	r.horizonAt.Store(new(time.Now()))
	return lost
}

// AwaitNewIDs returns once the recovered groups no longer take a new dated ID for one that they may have lost.
func (r *Recovery) AwaitNewIDs(ctx context.Context) {
	if at := r.horizonAt.Load(); at != nil {
		outwaitHorizon(ctx, *at)
	}
}
