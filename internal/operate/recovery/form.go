package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/operate/owners"
	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/witness"
)

// Form forms every witness and then every group that never was, and waits until all groups serve.
//
// It is safe to repeat. A group is left alone if any of its five disks shows a
// trace of it, or if the fleet's folder or a host has it on record as formed: then
// five empty disks are a disaster, and only a confirmed recovery starts it afresh.
func Form(ctx context.Context, c *admin.Client, progress health.Progress) error {
	return form(ctx, c, progress, nil)
}

// newFor is how long after `muster init` a fleet is taken to be new, if nothing shows that it has served.
const newFor = 24 * time.Hour

// FormIfRecent is Form for a caller that does not know the fleet to be new. Every record of a forming can be
// lost with the disks, and then only the age of the fleet's files tells that disaster from a first start.
func FormIfRecent(ctx context.Context, c *admin.Client, progress health.Progress) error {
	return form(ctx, c, progress, func(g *admin.Group) error { return checkRecent(c, g) })
}

// A TooOldError refuses to form a fleet that may have served.
type TooOldError struct{ error }

func checkRecent(c *admin.Client, g *admin.Group) error {
	made, err := c.Config.Made()
	if err != nil || time.Since(made) < newFor {
		return err
	}
	return TooOldError{fmt.Errorf("this fleet's files were made on %s, so %s may have served, and have lost its disks and "+
		"the record of its forming. It has not been formed. Check the mounts, or restore a backup. "+
		"If it has never served, run `%s`", made.Format(time.DateOnly), witness.GroupName(g.Number), c.Command("form", "--new"))}
}

// FormUnasked is FormIfRecent for `muster up`, which also finishes a forming, a grow or a migration that was cut short.
// So it goes by the files' age only if nothing shows that a data group has been formed.
func FormUnasked(ctx context.Context, c *admin.Client, progress health.Progress) error {
	return form(ctx, c, progress, func(g *admin.Group) error {
		formed, err := c.Config.Formed()
		isKnown := func(g *admin.Group) bool {
			return formed[g.Number] || g.Era != 0 || g.HasServed() || g.AwaitsEnrolment()
		}
		if err != nil || slices.ContainsFunc(c.LookAtAll(ctx), isKnown) {
			return err
		}
		return checkRecent(c, g)
	})
}

func form(ctx context.Context, c *admin.Client, progress health.Progress, check func(*admin.Group) error) error {
	return health.AwaitEach(ctx, c, nil, progress, func(pending []*admin.Group) ([]*admin.Group, error) {
		groups, witnesses := admin.SplitWitnesses(pending)
		done, err := FormNewWitnesses(ctx, c, witnesses, check)
		if err != nil || !done { // a group's founding needs its witnesses
			return pending, err
		}
		if err := FormNew(ctx, c, groups, check); err != nil {
			return nil, err
		}
		groups = slices.DeleteFunc(groups, (*admin.Group).Settled)
		if len(groups) == 0 { // one that is down is no reason to wait, once its groups serve
			witnesses = slices.DeleteFunc(witnesses, func(w *admin.Group) bool { return w.Settled() || !w.Health.Serving() })
		}
		return append(groups, witnesses...), nil
	})
}

// FormNew records the groups that turn out to be formed, and makes one attempt
// at each of the others that has a process in every slot, unless a check, which may be nil, objects.
func FormNew(ctx context.Context, c *admin.Client, groups []*admin.Group, check func(*admin.Group) error) error {
	found, candidates, err := sortByFormed(c, groups)
	if err != nil || len(candidates) == 0 {
		return err
	}
	if err := moves.CheckCurrent(c, groups); err != nil { // a later bundle may list them as formed
		return err
	}
	all, census := c.LookAtAll(ctx), c.Census(ctx) // groups lacks those that serve already
	for _, g := range all {
		if known := census.Groups[g.Number]; known.Set.Served || known.Closed || g.Era != 0 { // the folder may have lost its list
			found = append(found, g.Number)
		}
	}
	if err := c.Config.RecordFormed(found...); err != nil {
		return err
	}
	candidates = slices.DeleteFunc(candidates, func(g *admin.Group) bool { return slices.Contains(found, g.Number) })
	for _, g := range candidates {
		if check == nil {
			break
		} else if err := check(g); err != nil {
			return err
		}
	}
	formed, err := c.Config.Formed()
	if err != nil {
		return err
	}
	if len(census.Silent) > 0 || census.CheckKnown(slices.DeleteFunc(c.EveryGroup(), func(group int) bool { return !formed[group] })...) != nil {
		return nil // a new group could be given another's hash slots
	}
	return admin.ForEach(candidates, func(g *admin.Group) error {
		step := moves.Step{Found: census.HoldingsFor(g.Number, nil), RetiredAt: census.Groups[g.Number].Set.RetiredAt}
		return forbidden(Found(ctx, c, all, g, step, false))
	})
}

// Found makes one attempt to begin the first era of one of all the data groups, with a step's hash slots.
// With retired, its disks may be from before it was retired, and whatever sessions they hold are set aside.
func Found(ctx context.Context, c *admin.Client, all []*admin.Group, g *admin.Group, step moves.Step, retired bool) error {
	key, err := c.Config.OperatorKey()
	if err != nil {
		return admin.Permanent(err)
	}
	var again *moves.Step
	if retired {
		again = &step
		// The voters would found it at the level that they have, and it could not take the hash slots that it is made for.
		if err := admin.CheckUpgraded([]*admin.Group{g}, admin.UsedLevel(all...)); err != nil {
			return err
		}
	}
	return formOne(ctx, c, all, g, again, func(o *orders.Order) {
		o.Grant, o.RetiredAt = orders.NewGrant(c.Config.Name, c.Config.FirstGroups, g.Number, step.Found, key), &step.RetiredAt
		o.Lossless, o.Level = true, admin.FoundingLevel(c.Config.Level(), all, g)
		o.DatedIDs, o.Horizon = rescue.FleetDatesIDs(all, true), firstHorizon(c, all)
	})
}

// forbidden keeps only an error that another attempt would meet again.
func forbidden(err error) error {
	if _, final := errors.AsType[admin.PermanentError](err); final || admin.Forbidden(err) {
		return err
	}
	return nil
}

// sortByFormed records and returns the numbers of the groups that have been formed. It also returns those that could be formed now.
func sortByFormed(c *admin.Client, groups []*admin.Group) (found []int, candidates []*admin.Group, err error) {
	formed, err := c.Config.Formed()
	if err != nil {
		return nil, nil, err
	}
	for _, g := range groups {
		idle := g.CountSlots(func(p admin.Process) bool { return p.Is(voter.Unformed) || p.Is(voter.Waiting) })
		switch {
		case formed[g.Number] || g.Era != 0 || g.HasServed():
			found = append(found, g.Number)
		case idle == len(g.Slots):
			candidates = append(candidates, g)
		}
	}
	return found, candidates, c.Config.RecordFormed(found...)
}

// formOne takes a step only for a group that may have been retired.
func formOne(ctx context.Context, c *admin.Client, all []*admin.Group, g *admin.Group, step *moves.Step, complete func(*orders.Order)) error {
	if err := c.CheckPlaced(ctx, append(slices.Clip(all), g)); err != nil {
		return err
	}
	retired := step != nil
	ctx, cancel := context.WithTimeout(ctx, admin.AskTimeout) // the disks are empty, or nearly
	defer cancel()
	plan, coordinator, err := c.Survey(ctx, g)
	if err == nil && retired && len(plan.Sides) > 0 { // none of their sessions is kept, so any history will do
		plan, coordinator, err = c.SurveySide(ctx, g, plan.Sides[0].Name)
	}
	if err != nil {
		return err
	}
	order, err := plan.Order(orders.Form, time.Now())
	if retired {
		var later *owners.Census
		if moves.LacksARecord(plan) {
			later = c.Census(ctx)
		}
		order, err = step.FoundingOrder(plan, later, time.Now())
		err = cmp.Or(err, checkAtHome(c.Config, plan))
	}
	if err != nil {
		return err
	}
	complete(&order)
	return c.Deliver(ctx, coordinator, order)
}

// checkAtHome refuses to seat a process that fleet.toml does not name. A survey prefers those with logs, and so
// the voters that a shrink has retired, whose directories the operator has been told hold no sessions.
func checkAtHome(f *fleet.Config, plan orders.Plan) error {
	for slot, s := range plan.Slots.All() {
		if v := (fleet.Voter{Group: plan.Group, Slot: slot}); s.Present && !slices.Contains(f.Homes(v), s.Process.Addr) {
			return fmt.Errorf("a process for %v runs at %s, perhaps from before a shrink: stop it, since fleet.toml has that voter at %s",
				v, s.Process.Addr, f.Addr(v.Group, slot))
		}
	}
	return nil
}

// FormNewWitnesses is formNew for witnesses. It reports whether all of them have been formed, now or earlier.
func FormNewWitnesses(ctx context.Context, c *admin.Client, witnesses []*admin.Group, check func(*admin.Group) error) (done bool, err error) {
	found, candidates, err := sortByFormed(c, witnesses)
	if err != nil || len(candidates) == 0 {
		return len(found) == len(witnesses), err
	}
	if err := moves.CheckCurrent(c, witnesses); err != nil { // a later bundle may list them as formed
		return false, err
	}
	if check != nil {
		err = check(candidates[0])
	}
	if err != nil {
		return false, err
	}
	groups := c.LookAtAll(ctx)
	return false, admin.ForEach(candidates, func(w *admin.Group) error {
		return forbidden(formOne(ctx, c, slices.Concat(groups, witnesses), w, nil, func(o *orders.Order) { o.Level = admin.FoundingLevel(c.Config.Level(), groups, w) }))
	})
}

// FormWitnesses forms those that never were, and waits until all serve.
func FormWitnesses(ctx context.Context, c *admin.Client) error {
	for {
		pending := slices.DeleteFunc(c.Look(ctx, c.Config.WitnessGroups()...), func(w *admin.Group) bool { return w.Health.Serving() })
		if len(pending) == 0 {
			return c.Config.RecordFormed(c.Config.WitnessGroups()...)
		}
		if _, err := FormNewWitnesses(ctx, c, pending, nil); err != nil {
			return err
		}
		if !admin.Pause(ctx, admin.PollEvery) {
			return fmt.Errorf("%s is not serving: see `%s`", witness.GroupName(pending[0].Number), c.StatusCommand(pending[0].Number))
		}
	}
}
