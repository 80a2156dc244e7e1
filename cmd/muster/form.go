package main

import (
	"context"
	"errors"
	"fmt"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/operate/recovery"
)

type formCmd struct {
	fleetFlag
	// New lets a fleet be formed long after its files were made. It is off because a fleet that has lost every disk looks
	// the same, and would start empty. Turn it on only if the fleet has never served. See
	// journal/bugs/form-over-a-formed-fleet.md.
	New bool `help:"Say that the fleet has never served, though its files were made more than a day ago."`
	timeoutFlag
}

func (c *formCmd) Run(ctx context.Context, f *fleet.Config) error {
	if _, err := f.OperatorKey(); err != nil {
		return err
	}
	f, err := consult(ctx, f, false)
	if err != nil {
		return err
	}
	// Even if some groups are not formed in time, other folders must learn of those that are.
	defer publishRecords(ctx, f, "form")
	ctx, cancel := c.bound(ctx)
	defer cancel()
	progress := newProgress()
	client := admin.NewClient(f)
	form := recovery.FormIfRecent
	if c.New {
		form = recovery.Form
	}
	var losses lossWatch
	err = form(ctx, client, func(r *health.Report) error {
		losses.see(r)
		if losses.confirmed() {
			health.PrintProblems(printer(), r.Problems)
			return errors.New("a group is formed only once")
		}
		return progress.show(r)
	})
	if err != nil && ctx.Err() != nil {
		progress.explain()
		return errors.New("not every group is serving yet; it is safe to run this again")
	}
	if err == nil {
		fmt.Printf("%s formed and serving.\n", admin.Count(f.Groups, "group"))
	}
	return err
}

// A lossWatch counts the reports in a row by which every group that does not serve has lost its data.
type lossWatch int

func (w *lossWatch) see(r *health.Report) {
	lost := 0
	for _, g := range r.Groups {
		// A stalled process repeats an earlier status, which may be from before the group was formed.
		current := g.CountSlots(func(p admin.Process) bool { return p.Stalled }) == 0
		if g.Health == admin.Emptied && current || health.RolledBack(g) {
			lost++
		}
	}
	if lost > 0 && lost+r.Totals.GroupsServing == r.Totals.Groups {
		*w++
	} else {
		*w = 0
	}
}

// confirmed takes two reports, since a group may be formed, and go on record, just after a look at it.
func (w lossWatch) confirmed() bool { return w >= 2 }
