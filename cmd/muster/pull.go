package main

import (
	"context"
	"errors"
	"fmt"

	"example.com/muster/internal/config/bundle"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/bundles"
)

type pullCmd struct {
	fleetFlag
	From string `placeholder:"HOST:PORT" help:"A voter's client address (default: those in the folder's bundle)."`
}

func (c *pullCmd) Run(ctx context.Context) error {
	folder := fleet.Folder(c.Dir)
	if folder.BundleLogin("", nil) == "" || folder.JoinedAs() != "" && !folder.HasAuthority() {
		return fmt.Errorf("this needs the operator's keys: put the operator/ folder back in %s", c.Dir)
	}
	if c.From != "" {
		if err := c.fetch(ctx, folder); err != nil {
			return err
		}
	}
	// The folder's own fleet.toml may be old or lost, and is needed to find the other hosts.
	kept, err := folder.Unpack(ctx)
	tellKept(kept)
	if err != nil && c.From == "" {
		return fmt.Errorf("%s has no bundle to go on from: say which voter to ask, with --from HOST:PORT", c.Dir)
	} else if err != nil {
		return err
	}
	f, err := c.load()
	if err != nil {
		return err
	}
	exchange := bundles.NewExchange(f, "")
	splits, _, err := takeNewer(ctx, f, exchange.FindNewer(ctx, false)...)
	if err != nil {
		return err
	} else if len(splits) > 0 {
		return errSplit(f)
	}
	if answered, err := exchange.Answered(); err != nil {
		return err
	} else if !answered {
		fmt.Println("No host answered, so the fleet may have a later version. --from HOST:PORT asks at another address.")
	}
	fmt.Printf("%s has version %d of the files of %s.\n", c.Dir, f.Bundle().Version(), f.Name)
	return nil
}

func (c *pullCmd) fetch(ctx context.Context, folder *fleet.Config) error {
	if _, _, err := fleet.SplitAddr(c.From); err != nil {
		return err
	}
	b, err := bundles.NewExchange(folder, "").Fetch(ctx, c.From)
	if err != nil {
		return err
	}
	switch folder.Compare(b) {
	case bundle.Foreign:
		if folder.Bundle() == nil && folder.Authorities() == nil && !folder.HasAuthority() {
			return fmt.Errorf("another operator has signed the bundle at %s, so it is not believed without the fleet's ca.pem. "+
				"Copy that from a host or a client to %s, and run this again", c.From, folder.TrustPath())
		}
		return fmt.Errorf("the bundle at %s is not signed with this folder's keys, so it is not believed", c.From)
	case bundle.Older:
		fmt.Printf("The voter at %s is behind this folder.\n", c.From)
	}
	_, _, err = takeNewer(ctx, folder, b)
	if errors.Is(err, bundle.ErrNoPacket) {
		return fmt.Errorf("%w, as that host has only just joined: try again, or ask another", err)
	}
	return err
}
