package main

import (
	"context"
	"fmt"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/store/session"
)

// checkMayRetire returns an error if a change would list retired credentials, which some voter could not read.
func checkMayRetire(ctx context.Context, from, next *fleet.Config) error {
	if !from.RetiresCredentialsIn(next) {
		return nil
	}
	c := admin.NewClient(from)
	defer c.Close()
	if err := admin.CheckUpgraded(c.Look(ctx, c.EveryGroupAndWitness()...), session.SeventhLevel); err != nil {
		return fmt.Errorf("the witnesses would leave the groups' hosts, and %w", err)
	}
	return nil
}

// tellRotationsDue says what is left of a migration, or of a parting of the witnesses.
func tellRotationsDue(dir string) error {
	f, err := fleet.Load(dir)
	if err != nil {
		return err
	}
	c := admin.NewClient(f)
	defer c.Close()
	due := health.RotationsDue(c)
	if len(due) > 0 {
		fmt.Printf("This is not finished. Earlier snapshots of the hosts would serve their old data to whoever has a credential from then. "+
			"So `%s` fails until every user has a new one, and names each step. The first:\n", c.Command("status", ""))
	}
	for _, p := range due {
		fmt.Println(" ", p.Command)
	}
	return nil
}
