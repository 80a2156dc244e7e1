package main

import (
	"context"
	"errors"
	"fmt"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/health"
)

// finishFlags are those of an upgrade's last step.
type finishFlags struct {
	// Finish keeps a late repeat from being applied twice. It is off because it breaks the programs that send undated IDs, and
	// closes the way back to the last release. Turn it on once `muster status` shows no such program. See journal/dated-ids.md.
	Finish bool `help:"Instead, end an upgrade that every voter has made: use the newest feature level, and refuse undated IDs, from now on. This cannot be undone."`
	// Force protects the other users without waiting for the last. It is off because that one's writes would be refused.
	// Turn it on if its program has just been changed, or does not matter. See journal/dated-ids.md.
	Force bool `help:"With --finish, go on though some user has sent undated IDs in the last minute."`
}

func (c *upgradeCmd) finish(ctx context.Context) error {
	if !c.Finish {
		return errors.New("--force goes with --finish")
	}
	f, err := c.loadLocked(ctx, (*fleet.Config).LockForBackup, "upgrade")
	if err == nil {
		f, err = consult(ctx, f, c.DryRun)
	}
	if err != nil {
		return err
	}
	client := admin.NewClient(f)
	groups, err := health.PlanFinish(ctx, client, c.Force)
	switch {
	case err != nil:
		return err
	case len(groups) == 0:
		fmt.Println("There is nothing to finish: every group has the newest feature level, and refuses undated IDs.")
		if c.DryRun {
			return nil
		}
		return recordLevel(ctx, f)
	case c.DryRun:
		groups, witnesses := admin.SplitWitnesses(groups)
		fmt.Printf("The plan for %s: have %s and %d of the witnesses use the newest feature level, and refuse undated IDs.\nNothing has been changed.\n",
			f.Name, admin.Count(len(groups), "group"), len(witnesses))
		return nil
	}
	if err := health.FinishUpgrade(ctx, client, groups); err != nil {
		return fmt.Errorf("%w\nOther groups may have finished: run this again", err)
	}
	fmt.Println("The upgrade is finished: every group has the newest feature level, and refuses undated IDs.")
	return recordLevel(ctx, f)
}

// recordLevel writes the level that every group has reached into fleet.toml, from which a recovery takes it if the logs are lost.
func recordLevel(ctx context.Context, f *fleet.Config) error {
	next := f.AtNewestLevel()
	if next.Level() == f.Level() {
		return nil
	} else if onKubernetes(f) { // the manifests carry the file
		fmt.Printf("So that a fleet which has lost every disk keeps that level, add `feature_level = %d` to the fleet.toml from which you make the manifests.\n", next.Level())
		return nil
	}
	if err := f.Publish(ctx, "upgrade --finish", next); err != nil {
		return fmt.Errorf("fleet.toml does not have the new feature level yet: %w\nRun this again", err)
	}
	return spread(ctx, f)
}
