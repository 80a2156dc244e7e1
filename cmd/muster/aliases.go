package main

import (
	"context"
	"fmt"

	"example.com/muster/client"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/aliases"
	"example.com/muster/internal/operate/fleet"
	"example.com/muster/internal/store/keyspace"
)

// repairAliases is the last step of a recover that may have lost writes in some hash slots.
// Its length grows with the fleet, so only each of its calls is bounded.
func (c *recoverCmd) repairAliases(ctx context.Context, f *fleet.Config, suspect func(*admin.AliasRepair) []keyspace.Range) (failure error) {
	looking, cancel := c.bound(ctx)
	defer cancel()
	now, err := admin.NewClient(f).BeginAliasRepair(looking)
	if err != nil {
		return err
	}
	options := client.Options{RepairsAliases: true}
	if err := optionsFromFolder(f, &options); err != nil {
		return err
	}
	if _, lacking := f.Password(); options.Credentials != nil && lacking != nil {
		login, err := f.RepairLogin()
		if err != nil {
			return err
		}
		options.Credentials, options.Username, options.Password = nil, login.User, login.Password
		defer func() {
			if failure != nil {
				failure = fmt.Errorf("%w (if a voter is not upgraded, or TLS is off, set MUSTER_PASSWORD to the default user's password)", failure)
			}
		}()
	}
	fleetClient, err := client.Dial(ctx, options)
	if err != nil {
		return err
	}
	defer fleetClient.Close()
	repair := aliases.Repair{Client: fleetClient, Map: now.Map, Suspect: suspect(now), Heirs: now.Heirs, Taken: func(alias, from, keeper string) {
		fmt.Printf("Session %q lost alias %q, which session %q carries.\n", from, alias, keeper)
	}}
	repair.TokensAreVoid, err = now.RevokeTokens(ctx, repair.Suspect)
	if err != nil {
		return fmt.Errorf("revoking old tokens: %w", err)
	}
	if err := repair.Run(ctx); err != nil {
		return err
	}
	if err := now.Reopen(ctx); err != nil {
		return err
	}
	fmt.Println("Every alias is on one session, and a look-up finds it.")
	return nil
}

// repairAliasesAlone is `recover --aliases`.
func (c *recoverCmd) repairAliasesAlone(ctx context.Context, f *fleet.Config) error {
	return c.repairAliases(ctx, f, func(now *admin.AliasRepair) []keyspace.Range {
		if c.All {
			return now.Map.Ranges()
		}
		return append(now.Closed(), now.Map.RangesOf(c.Group)...)
	})
}

// which returns the flag that chose the groups.
func (c *recoverCmd) which() string {
	if c.All {
		return "--all"
	}
	return fmt.Sprint("--group ", c.Group)
}
