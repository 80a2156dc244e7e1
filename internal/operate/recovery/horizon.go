package recovery

import (
	"context"
	"slices"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/witness"
	"example.com/muster/internal/store/writeid"
)

// A recover or a restore that loses a write loses its ID too. So it puts behind the group's horizon
// every birth that such an ID may have had, and a repeat then gets TOOLATE. See session/horizon.go.

// FleetDatesIDs reports whether a group that begins from no log is to keep a horizon. It does as the others do, if any is heard.
func FleetDatesIDs(all []*admin.Group, ifNoneIsHeard bool) bool {
	return slices.ContainsFunc(all, (*admin.Group).DatesIDs) ||
		ifNoneIsHeard && !slices.ContainsFunc(all, (*admin.Group).ToleratesUndatedIDs) && admin.LowestLevel(all) >= session.DatedIDsLevel
}

// OrderHorizon adds to a group's order what it is to do about IDs, if its processes can read that.
func OrderHorizon(order *orders.Order, g *admin.Group, datedIDs bool, lost writeid.Span) {
	isOlder := func(p admin.Process) bool { return p.Status.FeatureLevel < session.DatedIDsLevel }
	if !witness.Is(g.Number) && !slices.ContainsFunc(g.Running(), isOlder) {
		order.DatedIDs, order.Horizon = datedIDs, lost
	}
}

// BirthsSoFar covers every ID that the groups' voters can have accepted until now.
func BirthsSoFar(groups []*admin.Group) writeid.Span {
	return writeid.UpTo(writeid.BirthAt(admin.LatestTime(groups)).Add(writeid.MaxLead))
}

// firstHorizon gives a new group the horizon of one that has been serving. A client whose clock
// is far behind is then refused from its first write, and not only once some ID has been forgotten.
func firstHorizon(c *admin.Client, groups []*admin.Group) writeid.Span {
	forgotten := writeid.BirthAt(admin.LatestTime(groups).Add(-session.IDMemory(c.Config.IDWindow())))
	return writeid.Span{First: forgotten, Last: forgotten}
}

// RaiseHorizon puts some births behind the horizon of a group that has a leader.
func RaiseHorizon(ctx context.Context, c *admin.Client, g *admin.Group, lost ...writeid.Span) error {
	if g.ToleratesUndatedIDs() {
		return nil
	}
	return postToLeader(ctx, c, g, adminapi.HorizonPath, lost, nil)
}

// OutwaitHorizon returns once a new ID is beyond what birthsSoFar returned at some time.
func OutwaitHorizon(ctx context.Context, at time.Time) {
	admin.Pause(ctx, time.Until(at.Add(writeid.MaxLead+time.Millisecond)))
}

// lostBirths covers the IDs that the recovery may lose.
func (r *Plan) lostBirths() writeid.Span {
	lost := BirthsSoFar(r.Ownership.Groups)
	r.horizonAt.Store(new(time.Now()))
	return lost
}

// AwaitNewIDs returns once the recovered groups no longer take a new dated ID for one that they may have lost.
func (r *Plan) AwaitNewIDs(ctx context.Context) {
	if at := r.horizonAt.Load(); at != nil {
		OutwaitHorizon(ctx, *at)
	}
}
