package admin

import (
	"context"
	"fmt"
	"slices"

	"example.com/muster/internal/fleet"
	"example.com/muster/internal/keyspace"
	"example.com/muster/internal/routes"
	"example.com/muster/internal/voter"
)

// Enlist brings the targets that own nothing yet into service, and waits until they are healthy.
//
// A new group is formed. One that was retired may come back on its old disks, on empty ones
// or on a mixture. It holds nothing that could be lost, so it is recovered with no confirmation.
func (m *Mover) Enlist(ctx context.Context, p *MovePlan) error {
	var numbers []int
	for _, group := range p.groups() {
		if len(p.Before.RangesOf(group)) == 0 {
			numbers = append(numbers, group)
		}
	}
	if len(numbers) == 0 {
		return nil
	}
	return m.until(ctx, "the new groups", func(ctx context.Context) error {
		groups := m.Look(ctx, numbers...)
		if err := m.formNew(ctx, groups); err != nil {
			return permanentError{err}
		}
		if err := m.recoverIdle(ctx, groups); err != nil {
			return err
		}
		if t := total(groups); t.Health != Healthy {
			return fmt.Errorf("%d of their %d voters are running, and %d serving", t.VotersRunning, t.Voters, t.VotersServing)
		}
		return ctx.Err()
	})
}

// recoverIdle recovers those of some groups that own nothing which need it, and have all five processes.
func (c *Client) recoverIdle(ctx context.Context, groups []*Group) error {
	formed, err := c.fleet.Formed()
	if err != nil {
		return err
	}
	var numbers []int
	for _, g := range groups {
		running := g.count(func(p Process) bool { return p.Condition != Down })
		if running == fleet.Slots && (g.Health == Latched || g.Health == Unformed && formed[g.Number]) {
			numbers = append(numbers, g.Number)
		}
		// An old disk may meet a group that has gone on without it.
		for _, p := range g.stranded() {
			key, err := c.fleet.OperatorKey()
			if err == nil {
				err = c.deliver(ctx, p.Addr, voter.ReplaceOrder(c.fleet.Name, g.Number, p.status.Self.Boot), key)
			}
			if err != nil {
				return err
			}
		}
	}
	if len(numbers) == 0 {
		return nil
	}
	return c.Recover(ctx, c.PlanRecovery(ctx, numbers...))
}

// Settle gives the last moves' routes time to reach the other groups. No promise depends on it.
func (m *Mover) Settle(ctx context.Context) { pause(ctx, 2*routes.ClaimsSettle) }

// AwaitUnused waits until no group's map sends clients to a group from the given one on.
func (m *Mover) AwaitUnused(ctx context.Context, first int) error {
	unused := func(r keyspace.Range) bool { return r.Group >= first }
	if record, err := m.fleet.Moves(); err != nil {
		return err
	} else if len(record.Unfinished) > 0 || slices.ContainsFunc(record.Finished.Ranges(), unused) {
		return fmt.Errorf("the groups from %d on cannot be retired, since they have not been emptied", first)
	}
	return m.until(ctx, "the routing map", func(ctx context.Context) error {
		for group, hint := range m.maps(ctx, m.lookGently(ctx, m.everyGroup()[:first])) {
			if slices.ContainsFunc(hint.Ranges(), unused) {
				return fmt.Errorf("group %d still sends clients to an emptied group; check that UDP passes between the peer ports", group)
			}
		}
		return ctx.Err()
	})
}

// Running counts the processes of some groups that answer.
func (c *Client) Running(ctx context.Context, numbers ...int) (n int) {
	for _, g := range c.Look(ctx, numbers...) {
		n += len(g.running())
	}
	return n
}
