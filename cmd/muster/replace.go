package main

import (
	"context"
	"errors"
	"fmt"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
)

type replaceCmd struct {
	fleetFlag
	Group *int   `placeholder:"G" help:"The voter's group."`
	Slot  *int   `placeholder:"S" help:"The voter's slot."`
	With  string `placeholder:"HOST:PORT" help:"The client address of the process that is to have the slot (default: its only claimant)."`
	// All saves one command for each refused voter. That gain was not measured. It is off so that the operator names each
	// process that gets a slot. Turn it on after many volumes have been restored. See
	// journal/bugs/replace-all-succeeds-without-hearing-a-group.md.
	All bool `help:"Instead, seat every refused voter whose slot has no other process, as after a mass restore."`
	timeoutFlag
}

func (c *replaceCmd) Validate() error {
	one := c.Group != nil && c.Slot != nil && !c.All
	all := c.Group == nil && c.Slot == nil && c.With == "" && c.All
	if !one && !all {
		return errors.New("give either --group and --slot, or --all")
	}
	return nil
}

func (c *replaceCmd) Run(ctx context.Context, f *fleet.Config) error {
	f = catchUpIfPossible(ctx, f)
	ctx, cancel := c.bound(ctx)
	defer cancel()
	client := admin.NewClient(f)
	if c.All {
		return replaceAll(ctx, client)
	}
	if err := f.Has(*c.Group, *c.Slot); err != nil {
		return err
	}
	seating, err := client.Replace(ctx, fleet.Voter{Group: *c.Group, Slot: *c.Slot}, c.With)
	if err != nil {
		return err
	}
	printSeating(seating)
	fmt.Println("Any other process for that slot is refused from now on, and may be stopped.")
	printer().Problems(client.Crowding(ctx, *c.Group))
	return nil
}

func replaceAll(ctx context.Context, client *admin.Client) error {
	seated := 0
	err := client.ReplaceStranded(ctx, func(s admin.Seating) {
		seated++
		printSeating(s)
	})
	fmt.Printf("Replaced %s.\n", admin.Count(seated, "refused voter"))
	if err != nil {
		return err
	}
	report, err := client.Report(ctx)
	if err == nil {
		printer().Problems(report.Problems)
	}
	return err
}

func printSeating(s admin.Seating) {
	fmt.Printf("%s is seated in slot %d of group %d, as generation %d.\n", s.Addr, s.Slot, s.Group, s.Generation)
}
