package sites

import (
	"context"
	"fmt"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/voter"
)

// A change that a Platform has recorded reaches the voters later, on Kubernetes by a minute or more. A leader that still takes its far
// places for lost saves writes in one zone, and any voter may lead next. So nothing is reported as done or safe from the record alone.

// checkInForce returns an error unless a group acts on the layout with this digest. Only a lost site's processes are excused.
func checkInForce(c *fleet.Config, digest string, g *admin.Group) error {
	for _, p := range g.Slots {
		if p.Runs() && p.HasOtherLayout(digest) && !c.IsLost(fleet.HostOf(p.Addr)) {
			return fmt.Errorf("the fleet's latest files have yet to reach %v, at %s", fleet.Voter{Group: g.Number, Slot: p.Slot}, p.Addr)
		}
	}
	if c.FarSite(g.Number) == nil {
		return nil
	} else if leader := g.Leader(); g.IsElecting() || leader != nil && leader.Status.SecondSite != voter.Protected {
		return fmt.Errorf("%s is not yet known to have all its writes in both zones", admin.GroupName(g.Number))
	}
	return nil
}

// AwaitInForce returns the fleet once every group acts on what the platform has recorded.
func (o *Operator) AwaitInForce(ctx context.Context) (*Layout, error) {
	l, err := o.drive(ctx, nil, func(_ *Layout, g *Group) (Step, error) { return Step{}, g.Pending })
	if err != nil {
		return nil, fmt.Errorf("the change is recorded, but may not be in force: %w", err)
	}
	return l, nil
}

// inForce is AwaitInForce after a command's last step, unless that has failed.
func (o *Operator) inForce(ctx context.Context, err error) (*Layout, error) {
	if err != nil {
		return nil, err
	}
	return o.AwaitInForce(ctx)
}
