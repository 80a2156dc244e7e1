package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/witness"
)

// Form forms every witness and then every group that never was, and waits until all groups serve.
//
// It is safe to repeat. A group is left alone if any of its five disks shows a
// trace of it, or if the fleet's folder or a host has it on record as formed: then
// five empty disks are a disaster, and only a confirmed recovery starts it afresh.
func (c *Client) Form(ctx context.Context, progress Progress) error {
	return c.form(ctx, progress, nil)
}

// newFor is how long after `muster init` a fleet is taken to be new, if nothing shows that it has served.
const newFor = 24 * time.Hour

// FormIfRecent is Form for a caller that does not know the fleet to be new. Every record of a forming can be
// lost with the disks, and then only the age of the fleet's files tells that disaster from a first start.
func (c *Client) FormIfRecent(ctx context.Context, progress Progress) error {
	return c.form(ctx, progress, func(g *Group) error {
		made, err := c.fleet.Made()
		if err != nil || time.Since(made) < newFor {
			return err
		}
		return fmt.Errorf("this fleet's files were made on %s, so %s may have served, and have lost its disks and "+
			"the record of its forming. It has not been formed. Check the mounts, or restore a backup. "+
			"If it has never served, run `%s`", made.Format(time.DateOnly), witness.GroupName(g.Number), c.Command("form", "--new"))
	})
}

func (c *Client) form(ctx context.Context, progress Progress, check func(*Group) error) error {
	return c.await(ctx, nil, progress, func(pending []*Group) ([]*Group, error) {
		groups, witnesses := splitWitnesses(pending)
		done, err := c.formWitnesses(ctx, witnesses, check)
		if err != nil || !done { // a group's founding needs its witnesses
			return pending, err
		}
		if err := c.formNew(ctx, groups, check); err != nil {
			return nil, err
		}
		groups = slices.DeleteFunc(groups, (*Group).settled)
		if len(groups) == 0 { // one that is down is no reason to wait, once its groups serve
			witnesses = slices.DeleteFunc(witnesses, func(w *Group) bool { return w.settled() || !w.Health.Serving() })
		}
		return append(groups, witnesses...), nil
	})
}

// formNew records the groups that turn out to be formed, and makes one attempt
// at each of the others that has a process in every slot, unless a check, which may be nil, objects.
func (c *Client) formNew(ctx context.Context, groups []*Group, check func(*Group) error) error {
	found, candidates, err := c.sortByFormed(groups)
	if err != nil || len(candidates) == 0 {
		return err
	}
	if err := c.checkCurrent(groups); err != nil { // a later bundle may list them as formed
		return err
	}
	r, err := c.rebuild(ctx, groups, (*Client).hearQuorum)
	if err != nil {
		return err
	}
	for _, moved := range r.Finished.Moved() { // the folder may have lost its list too
		found = append(found, moved.Group)
	}
	if err := c.fleet.RecordFormed(found...); err != nil {
		return err
	}
	candidates = slices.DeleteFunc(candidates, func(g *Group) bool { return slices.Contains(found, g.Number) })
	if check != nil && len(candidates) > 0 {
		if err := check(candidates[0]); err != nil {
			return err
		}
	}
	formed, err := c.fleet.Formed()
	if err != nil {
		return err
	}
	all, isNew := c.lookAtAll(ctx), len(formed) == 0 || c.fleet.HasWitnesses() // groups lacks those that serve already
	return forEach(candidates, func(g *Group) error {
		return c.formOne(ctx, g, func(o *orders.Order) {
			o.Ledger, o.Lossless, o.Level = c.ledgerFor(r, g), true, foundingLevel(all, g, isNew)
			orderHorizon(o, g, fleetDatesIDs(all, o.Level >= session.DatedIDsLevel), c.firstHorizon(all))
		})
	})
}

// sortByFormed records and returns the numbers of the groups that have been formed. It also returns those that could be formed now.
func (c *Client) sortByFormed(groups []*Group) (found []int, candidates []*Group, err error) {
	formed, err := c.fleet.Formed()
	if err != nil {
		return nil, nil, err
	}
	for _, g := range groups {
		idle := g.count(func(p Process) bool { return p.is(voter.Unformed) || p.is(voter.Waiting) })
		switch {
		case formed[g.Number] || g.Era != 0 || g.hasServed():
			found = append(found, g.Number)
		case idle == fleet.Slots:
			candidates = append(candidates, g)
		}
	}
	return found, candidates, c.fleet.RecordFormed(found...)
}

// hasServed reports whether a host remembers that the group has been formed.
func (g *Group) hasServed() bool {
	return slices.ContainsFunc(g.running(), func(p Process) bool { return p.status.HasServed })
}

// formOne returns only errors that another attempt would meet again.
func (c *Client) formOne(ctx context.Context, g *Group, complete func(*orders.Order)) error {
	ctx, cancel := context.WithTimeout(ctx, askTimeout) // the disks are empty
	defer cancel()
	plan, coordinator, err := c.survey(ctx, g)
	if err == nil {
		var order orders.Order
		order, err = plan.Order(orders.Form, time.Now())
		if err == nil {
			complete(&order)
			err = c.deliver(ctx, coordinator, order)
		}
	}
	if forbidden(err) {
		return err
	}
	return nil
}
