package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/pmezard/go-difflib/difflib"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/bundles"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/operate/sites"
)

type applyCmd struct {
	fleetFlag
	// DryRun shows what would change, at no risk. It is off because the command is run in order to publish an edit. Turn
	// it on to review that first. See journal/bundle.md.
	DryRun bool       `help:"Only show the difference, and check it."`
	Keep   fleet.Side `enum:",mine,theirs" default:"" placeholder:"mine|theirs" help:"In a split, whose version to keep of what both operators have changed (default: mine, except for the voters' addresses)."`
	// Force publishes an edit that the checks refuse. It is off because such an edit can stop a group, or undo another
	// operator's change. Turn it on once you have read the refusal and mean that edit, as when many hosts have new
	// addresses. See journal/stolen-keys.md.
	Force bool `help:"Accept an edit that moves several voters of a group at once, crowds a host or a zone, or leaves a group no room; and a change of keys that may undo other changes."`

	Timeout time.Duration `default:"1m" help:"After the end of second_site = \"async\", how long to wait until each write is saved in both zones (default: ${default})."`
}

func (c *applyCmd) Run(ctx context.Context, f *fleet.Config) error {
	if onKubernetes(f) {
		return errors.New("on Kubernetes the manifests carry the fleet's files: use `muster manifests`")
	} else if _, err := f.OperatorKey(); err != nil && f.JoinedAs() != "" {
		return fmt.Errorf("%s is the folder of the host %s: edit and apply an operator's", f.Dir, f.JoinedAs())
	} else if err != nil {
		return err
	}
	exchange := bundles.NewExchange(f, "")
	splits, kept, err := takeFromFleet(ctx, f, exchange, false)
	if err != nil {
		return err
	} else if len(kept) > 0 {
		return errors.New("the fleet had a later version of what was edited here, so nothing has been published: " +
			"make the edit again, and then run this again")
	}
	f, err = c.load()
	if err != nil {
		return err
	}
	before, published := f.Bundle(), cmp.Or(f.Published(), f)
	if before == nil {
		fmt.Println("This fleet has no bundle yet. Its first has the files as they are in this folder.")
	}
	for _, other := range splits {
		tellChanges("Merging another operator's changes", other.Beyond(before))
	}
	if !c.Force && f.LowersStoreLimit() {
		if err := moves.CheckStoreLimit(ctx, admin.NewClient(f)); err != nil {
			return fmt.Errorf("%w, or pass --force. Nothing has been published", err)
		}
	}
	if err := checkMayRetire(ctx, published, f); err != nil {
		return err
	}
	dropsOperator := f.DropsOperator()
	if !c.Force && dropsOperator {
		if err := exchange.CheckHeard(); err != nil {
			return fmt.Errorf("%w. The removal of an operator's key would undo every change that it lacks, "+
				"so nothing has been published: try again, or pass --force", err)
		}
	}
	options := fleet.ApplyOptions{Splits: splits, Keep: c.Keep, Force: c.Force, DryRun: c.DryRun, Show: c.show}
	if !c.Force {
		options.CheckMerge = func(side, merged *fleet.Config) error {
			return moves.CheckKeepsSeats(ctx, admin.NewClient(side), merged)
		}
	}
	if err := f.Apply(ctx, options); err != nil {
		return err
	}
	if c.DryRun {
		fmt.Println("Nothing has been changed.")
		return nil
	}
	if exchange.FoundBehind() || len(splits) > 0 {
		if _, err := keepGroupsInUse(ctx, f, exchange); err != nil {
			return err
		}
	}
	if err := spreadOrOverrule(ctx, published, c.Force); err != nil {
		return err
	}
	if dropsOperator {
		signAfresh(ctx, f)
	}
	if before == nil {
		return nil
	}
	isRepeat := before.ID() == f.Bundle().ID()
	if !isRepeat {
		fmt.Printf("`%s` shows what waits for a restart.\n", admin.NewClient(f).Command("status", ""))
	}
	return c.awaitFarVoters(ctx, published, isRepeat)
}

// awaitFarVoters follows an edit that gives groups far voters, as the end of "async" does. A leader that lacks it still saves writes in one zone.
func (c *applyCmd) awaitFarVoters(ctx context.Context, before *fleet.Config, isRepeat bool) error {
	f, err := fleet.Load(before.Dir)
	if err != nil {
		return err
	}
	formed, err := f.Formed()
	for group := range f.Groups {
		if formed[group] && f.FarSite(group) != nil && (isRepeat || before.FarSite(group) == nil) {
			o := sites.Operator{Platform: &sites.Hosts{Config: f}, Patience: c.Timeout, Say: newMover(f, c.Timeout).Say}
			_, err = o.AwaitChange(ctx, before, isRepeat)
			return resume(err)
		}
	}
	return err
}

func (c *applyCmd) show(d fleet.Difference) {
	if d.Before == d.After {
		fmt.Println("fleet.toml is as the fleet has it.")
	}
	_ = difflib.WriteUnifiedDiff(os.Stdout, difflib.UnifiedDiff{
		A: difflib.SplitLines(d.Before), FromFile: "the fleet's fleet.toml",
		B: difflib.SplitLines(d.After), ToFile: "this folder's",
	})
	for _, name := range d.Edited {
		fmt.Printf("%s has been edited.\n", name)
	}
	whose := "this folder's"
	if c.Keep == fleet.Theirs {
		whose = "the other's"
	}
	for _, item := range d.Conflicts {
		fmt.Printf("Both operators changed %s, and %s change stands. Tell them.\n", item, whose)
	}
}
