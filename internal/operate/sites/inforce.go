package sites

import (
	"cmp"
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

// awaitInForce returns the fleet once every group acts on what the platform has recorded, and those that owe it are proved to be protected.
func (o *Operator) awaitInForce(ctx context.Context, owesProof func(*Group) bool) (*Layout, error) {
	l, err := o.drive(ctx, nil, func(_ *Layout, g *Group) (Step, error) {
		if owesProof(g) {
			return Step{}, cmp.Or(g.Pending, g.Unproved)
		}
		return Step{}, g.Pending
	})
	if err != nil {
		return nil, fmt.Errorf("the change is recorded, but may not be in force: %w", err)
	}
	return l, nil
}

// AwaitChange is for a command that may have given groups far voters. It returns the fleet once the change is in force,
// and each group that had none before is known to wait for them. A command that has changed nothing may be the repeat
// of one that failed here, so it is then each group that serves.
func (o *Operator) AwaitChange(ctx context.Context, before *fleet.Config, isRepeat bool) (*Layout, error) {
	return o.awaitInForce(ctx, func(g *Group) bool {
		return before.FarSite(g.Number) == nil || isRepeat && g.Condition == Serving
	})
}

// inForce follows the last step of a command that gives no group far voters, unless that step has failed.
func (o *Operator) inForce(ctx context.Context, err error) (*Layout, error) {
	if err != nil {
		return nil, err
	}
	return o.awaitInForce(ctx, func(*Group) bool { return false })
}
