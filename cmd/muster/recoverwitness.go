package main

import (
	"context"
	"errors"
	"fmt"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/recovery"
	"example.com/muster/internal/store/witness"
)

// groupOrWitness returns the number of the group that --group or --witness names, of which one must be given.
func groupOrWitness(f *fleet.Config, group, w *int) (int, error) {
	if w != nil {
		return witness.Group(*w), f.HasWitness(*w)
	}
	return *group, f.HasGroup(*group)
}

// recoverWitness is `muster recover --witness`.
func (c *recoverCmd) recoverWitness(ctx context.Context, f *fleet.Config) error {
	if c.Aliases {
		return errors.New("a witness has no aliases, so use --aliases with --group or --all")
	}
	if err := f.HasWitness(*c.Witness); err != nil {
		return err
	}
	ctx, cancel := c.bound(ctx)
	defer cancel()
	client, which := admin.NewClient(f), fmt.Sprint("--witness ", *c.Witness)
	if c.Side != "" {
		recovery.ChooseSide(client, witness.Group(*c.Witness), c.Side)
		which += " --side " + c.Side
	}
	if c.ForgetRecords {
		which += " --forget-records"
	}
	plan, err := recovery.NewWitnessPlan(ctx, client, *c.Witness, c.ForgetRecords)
	if err != nil {
		return err
	}
	which += plan.MustBeDead().Flag()
	if !c.Dead.Covers(plan.MustBeDead()) {
		recovery.PrintWitnessPlan(printer(), plan)
		return refuseUnlessDead(client.Command("recover", "%s", which))
	}
	if c.Confirm != plan.ID {
		recovery.PrintWitnessPlan(printer(), plan)
		return c.askToConfirm(client, which, plan.ID)
	}
	if err := recovery.RecoverWitness(ctx, client, plan); err != nil {
		return err
	}
	fmt.Printf("Witness %d is recovered and serving.\n", *c.Witness)
	return nil
}
