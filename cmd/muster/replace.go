package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/operate/upkeep"
	"example.com/muster/internal/store/witness"
)

type replaceCmd struct {
	fleetFlag
	Group   *int   `placeholder:"G" help:"The voter's group."`
	Witness *int   `placeholder:"W" help:"Instead, the voter's witness."`
	Slot    *int   `placeholder:"S" help:"The voter's slot."`
	With    string `placeholder:"HOST:PORT" help:"The client address of the process that is to have the slot (default: its only claimant)."`
	// All saves one command for each refused voter. It is off so that the operator names each process that gets a slot.
	// Turn it on after many volumes have been restored. See journal/bugs/replace-all-succeeds-without-hearing-a-group.md.
	All bool `help:"Instead, seat every refused voter whose slot has no other process, as after a mass restore."`
	timeoutFlag
}

func (c *replaceCmd) Validate() error {
	one := (c.Group != nil) != (c.Witness != nil) && c.Slot != nil && !c.All
	all := c.Group == nil && c.Witness == nil && c.Slot == nil && c.With == "" && c.All
	if !one && !all {
		return errors.New("give either --slot with --group or --witness, or --all")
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
	group, err := groupOrWitness(f, c.Group, c.Witness)
	v := fleet.Voter{Group: group, Slot: *c.Slot}
	if err := cmp.Or(err, f.HasVoter(v)); err != nil {
		return err
	}
	seating, err := upkeep.Replace(ctx, client, v, c.With)
	if err != nil {
		return err
	}
	printSeating(seating)
	fmt.Println("Any other process for that slot is refused from now on, and may be stopped.")
	health.PrintProblems(printer(), health.Crowding(ctx, client, group))
	return nil
}

func replaceAll(ctx context.Context, client *admin.Client) error {
	seated := 0
	err := upkeep.ReplaceStranded(ctx, client, func(s upkeep.Seating) {
		seated++
		printSeating(s)
	})
	fmt.Printf("Replaced %s.\n", admin.Count(seated, "refused voter"))
	if err != nil {
		return err
	}
	report, err := health.Inspect(ctx, client)
	if err == nil {
		health.PrintProblems(printer(), report.Problems)
	}
	return err
}

func printSeating(s upkeep.Seating) {
	fmt.Printf("%s is seated in slot %d of %s, as generation %d.\n", s.Addr, s.Slot, witness.GroupName(s.Group), s.Generation)
}
