package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/sites"
)

type siteCmd struct {
	fleetFlag
	Status siteStatusCmd `cmd:"" help:"Show each zone, and what its loss would cost."`
	Drain  siteDrainCmd  `cmd:"" help:"Move all leadership away from a zone or a host."`
	Lose   siteLoseCmd   `cmd:"" help:"Go on without a zone or a host that is down or cut off. The witnesses' remaining disks must not be copies or backups."`
	Return siteReturnCmd `cmd:"" help:"Put a drained or lost zone or host back in service."`
}

// platformOf returns what starts and stops a fleet's processes.
func platformOf(f *fleet.Config) (sites.Platform, error) {
	if onKubernetes(f) {
		return nil, errors.New("`muster site` is for a fleet on hosts, and this one is on Kubernetes")
	}
	return &sites.Hosts{Config: f, Publisher: publisher{}}, nil
}

type siteStatusCmd struct {
	// JSON gives output that a program can parse. It is off because people read the table more easily. Turn it on in
	// scripts. See journal/sites.md.
	JSON bool `help:"Print JSON."`
}

func (c *siteStatusCmd) Run(ctx context.Context, f *fleet.Config) error {
	platform, err := platformOf(f)
	if err != nil {
		return err
	}
	layout, err := (&sites.Operator{Platform: platform}).Look(ctx)
	if err != nil {
		return err
	}
	costs := layout.Costs()
	if c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(map[string]any{"sites": costs})
	} else {
		sites.PrintCosts(printer(), costs)
	}
	return errors.Join(err, sites.CheckSpread(costs))
}

// siteFlags are those of the commands that change a site's state.
type siteFlags struct {
	Site    string        `arg:"" name:"zone" help:"A zone, or one host."`
	Timeout time.Duration `default:"10m" help:"How long to wait for each voter (default: ${default})."`
}

// run carries out one of those commands, and returns the fleet as it then is.
func (c *siteFlags) run(
	ctx context.Context, folder fleetFlag, verb string, do func(*sites.Operator, context.Context, string) (*sites.Layout, error),
) (*sites.Layout, error) {
	f, err := folder.loadLocked(ctx, (*fleet.Config).LockForRecover, "site "+verb+" "+c.Site) // no backup or restart holds it up
	if err == nil {
		f, err = consult(ctx, f, false)
	}
	if err != nil {
		return nil, err
	} else if !f.HasWitnesses() {
		return nil, errors.New("this fleet has no witnesses yet: run `muster upgrade` first")
	}
	platform, err := platformOf(f)
	if err != nil {
		return nil, err
	}
	began := time.Now()
	report := func(format string, args ...any) {
		fmt.Printf("%5.0f s  %s\n", time.Since(began).Seconds(), fmt.Sprintf(format, args...))
	}
	layout, err := do(&sites.Operator{Platform: platform, Patience: c.Timeout, Report: report, Say: newMover(f, c.Timeout).Say}, ctx, c.Site)
	if ctx.Err() != nil {
		err = resume(ctx.Err())
	}
	return layout, err
}

func (c *siteFlags) returnCommand(folder fleetFlag) string {
	return admin.NewClient(fleet.Folder(folder.Dir)).Command("site return", "%s", c.Site)
}

type siteDrainCmd struct{ siteFlags }

func (c *siteDrainCmd) Run(ctx context.Context, parent *siteCmd) error {
	layout, err := c.run(ctx, parent.fleetFlag, "drain", (*sites.Operator).Drain)
	if err == nil {
		fmt.Printf("Done. %s leads nothing until `%s`. Its voters still vote.\n%s\n", c.Site, c.returnCommand(parent.fleetFlag), layout.CostOf(c.Site).Loss())
	}
	return err
}

type siteLoseCmd struct{ siteFlags }

func (c *siteLoseCmd) Run(ctx context.Context, parent *siteCmd) error {
	_, err := c.run(ctx, parent.fleetFlag, "lose", (*sites.Operator).Lose)
	if err == nil {
		fmt.Printf("Done. Every group serves without %s. Once it is back, run `%s`.\n", c.Site, c.returnCommand(parent.fleetFlag))
	}
	return err
}

type siteReturnCmd struct{ siteFlags }

func (c *siteReturnCmd) Run(ctx context.Context, parent *siteCmd) error {
	_, err := c.run(ctx, parent.fleetFlag, "return", (*sites.Operator).Return)
	if err == nil {
		fmt.Printf("Done. %s is in service, and will lead its share again shortly.\n", c.Site)
	}
	return err
}
