package admin

import (
	"context"
	"crypto/ed25519"
	"slices"
	"time"

	"example.com/muster/internal/fleet"
	"example.com/muster/internal/voter"
)

// Progress is told how the groups stand after each look. An error ends the wait.
type Progress func(*Report) error

// Await waits until the given groups, or with none all groups, are healthy.
func (c *Client) Await(ctx context.Context, progress Progress, numbers ...int) error {
	return c.await(ctx, numbers, progress, func(pending []*Group) ([]*Group, error) {
		return slices.DeleteFunc(pending, func(g *Group) bool { return g.Health == Healthy }), nil
	})
}

// Form forms every group that never was, and waits until all groups serve.
//
// It is safe to repeat. A group is left alone if any of its five disks shows a
// trace of it, or if the fleet's folder has it on record as formed: then five
// empty disks are a disaster, and only a confirmed recovery starts it afresh.
func (c *Client) Form(ctx context.Context, progress Progress) error {
	return c.await(ctx, nil, progress, func(pending []*Group) ([]*Group, error) {
		if err := c.formNew(ctx, pending); err != nil {
			return nil, err
		}
		return slices.DeleteFunc(pending, (*Group).settled), nil
	})
}

// await looks at groups again and again, until step leaves none pending.
func (c *Client) await(ctx context.Context, numbers []int, progress Progress, step func([]*Group) ([]*Group, error)) error {
	if len(numbers) == 0 {
		numbers = c.everyGroup()
	}
	latest := make([]*Group, c.fleet.Groups)
	for {
		began := time.Now()
		pending := c.Look(ctx, numbers...)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		for _, g := range pending {
			latest[g.Number] = g
		}
		// Resting as long as the look took leaves a crowded machine to the voters.
		rest := max(pollEvery, min(time.Since(began), time.Second))
		pending, err := step(pending)
		if err != nil {
			return err
		}
		report, err := c.report(began, slices.DeleteFunc(slices.Clone(latest), func(g *Group) bool { return g == nil }))
		if err != nil {
			return err
		}
		if err := progress(report); err != nil || len(pending) == 0 {
			return err
		}
		numbers = nil
		for _, g := range pending {
			numbers = append(numbers, g.Number)
		}
		pause(ctx, rest)
	}
}

// formNew records the groups that turn out to be formed, and makes one attempt
// at each of the others that has a process in every slot.
func (c *Client) formNew(ctx context.Context, groups []*Group) error {
	formed, err := c.fleet.Formed()
	if err != nil {
		return err
	}
	var found []int
	var candidates []*Group
	for _, g := range groups {
		idle := g.count(func(p Process) bool { return p.is(voter.Unformed) || p.is(voter.Waiting) })
		switch {
		case formed[g.Number]:
		case g.Era != 0:
			found = append(found, g.Number)
		case idle == fleet.Slots:
			candidates = append(candidates, g)
		}
	}
	if err := c.fleet.RecordFormed(found...); err != nil || len(candidates) == 0 {
		return err
	}
	key, err := c.fleet.OperatorKey()
	if err != nil {
		return err
	}
	return forEach(candidates, func(g *Group) error { return c.formOne(ctx, g, key) })
}

// formOne returns only errors that another attempt would meet again.
func (c *Client) formOne(ctx context.Context, g *Group, key ed25519.PrivateKey) error {
	plan, caller, err := c.survey(ctx, g)
	if err == nil {
		var order voter.Order
		if order, err = plan.Order(voter.Form, time.Now()); err == nil {
			err = c.deliver(ctx, caller, order, key)
		}
	}
	if forbidden(err) {
		return err
	}
	return nil
}
