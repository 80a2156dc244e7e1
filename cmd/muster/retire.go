package main

import (
	"context"
	"fmt"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/config/users"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/store/session"
)

// checkMayRetire returns an error if a change would list retired credentials, which some voter could not read.
func checkMayRetire(ctx context.Context, from, next *fleet.Config) error {
	if !from.RetiresCredentialsIn(next) {
		return nil
	}
	if err := checkReadRetired(ctx, from); err != nil {
		return fmt.Errorf("the witnesses would leave the groups' hosts, and %w", err)
	}
	return nil
}

func checkReadRetired(ctx context.Context, f *fleet.Config) error {
	c := admin.NewClient(f)
	defer c.Close()
	return admin.CheckUpgraded(c.Look(ctx, c.EveryGroupAndWitness()...), session.SeventhLevel)
}

// userRetireCmd is for a fleet that an earlier release migrated or parted, since its files do not show that.
type userRetireCmd struct{}

func (c *userRetireCmd) Run(ctx context.Context, parent *userCmd, f *fleet.Config) error {
	if err := checkReadRetired(ctx, f); err != nil {
		return err
	}
	if err := parent.change(ctx, "retire", "Every credential that old snapshots may know is retired. Each works until it is rotated.", credential{}, func(list *users.List) error {
		list.BeginRetiring()
		return nil
	}); err != nil {
		return err
	}
	return tellRotationsDue(f.Dir)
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
