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
	err = form(ctx, client, func(r *health.Report) error {
		emptied := 0
		for _, g := range r.Groups {
			if g.Health == admin.Emptied || health.RolledBack(g) {
				emptied++
			}
		}
		if emptied > 0 && emptied+r.Totals.GroupsServing == r.Totals.Groups {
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
