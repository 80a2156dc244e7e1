package recovery

import (
	"slices"
	"time"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/witness"
	"example.com/muster/internal/store/writeid"
)

// OrderHorizon adds to a group's order what it is to do about IDs, if its processes can read that.
func OrderHorizon(order *orders.Order, g *admin.Group, datedIDs bool, lost writeid.Span) {
	isOlder := func(p admin.Process) bool { return p.Status.FeatureLevel < session.DatedIDsLevel }
	if !witness.Is(g.Number) && !slices.ContainsFunc(g.Running(), isOlder) {
		order.DatedIDs, order.Horizon = datedIDs, lost
	}
}

// firstHorizon gives a new group the horizon of one that has been serving. A client whose clock
// is far behind is then refused from its first write, and not only once some ID has been forgotten.
func firstHorizon(c *admin.Client, groups []*admin.Group) writeid.Span {
	forgotten := writeid.BirthAt(admin.LatestTime(time.Now(), groups).Add(-session.IDMemory(c.Config.IDWindow())))
	return writeid.Span{First: forgotten, Last: forgotten}
}
