package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/operate/sites"
)

type siteCmd struct {
	fleetFlag
	// Relayed lets the command in a pod use the kubectl of one outside. It is off because it then waits for replies on its
	// input. Only relaySite should turn it on. See journal/kubernetes-sites.md.
	Relayed bool `hidden:"" help:"Ask the command outside the cluster for whatever takes kubectl."`

	Status siteStatusCmd `cmd:"" help:"Show each zone, and what its loss would cost."`
	Drain  siteDrainCmd  `cmd:"" help:"Move all leadership away from a zone or a host."`
	Lose   siteLoseCmd   `cmd:"" help:"Go on without a zone or a host that is down or cut off."`
	Return siteReturnCmd `cmd:"" help:"Put a drained or lost zone or host back in service."`
}

// mustRelay reports whether this is the half of the command that runs outside a cluster.
func (c *siteCmd) mustRelay(f *fleet.Config) bool { return onKubernetes(f) && !c.Relayed }

// platformOf returns what starts and stops a fleet's processes, and the context in which to use it.
func platformOf(ctx context.Context, f *fleet.Config) (context.Context, sites.Platform) {
	if onKubernetes(f) {
		return sites.NewPods(ctx, f, os.Stdin, os.Stdout)
	}
	return ctx, &sites.Hosts{Config: f, Publisher: publisher{}}
}

type siteStatusCmd struct {
	// JSON gives output that a program can parse. It is off because people read the table more easily. Turn it on in
	// scripts. See journal/sites.md.
	JSON bool `help:"Print JSON."`
}

func (c *siteStatusCmd) Run(ctx context.Context, parent *siteCmd, f *fleet.Config) error {
	if parent.mustRelay(f) {
		return relaySite(ctx, f, "status", fmt.Sprint("--json=", c.JSON))
	}
	ctx, platform := platformOf(ctx, f)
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
	return errors.Join(err, layout.CheckSpread())
}

// siteFlags are those of the commands that change a site's state.
type siteFlags struct {
	Site    string        `arg:"" name:"zone" help:"A zone, or one host."`
	Timeout time.Duration `default:"10m" help:"How long to wait for each voter (default: ${default})."`

	// Only lose has these.
	confirm string
	more    []string
}

// run carries out one of those commands, and then prints what done says of the fleet.
func (c *siteFlags) run(
	ctx context.Context, parent *siteCmd, verb string,
	do func(*sites.Operator, context.Context, string) (*sites.Layout, error), done func(*sites.Layout) string,
) error {
	f, err := parent.loadLocked(ctx, (*fleet.Config).LockForRecover, "site "+verb+" "+c.Site) // no backup or restart holds it up
	if err != nil {
		return err
	} else if parent.mustRelay(f) && f.HasWitnesses() {
		args := []string{verb, "--timeout=" + c.Timeout.String()}
		if c.confirm != "" {
			args = append(args, "--confirm="+c.confirm)
		}
		return relaySite(ctx, f, slices.Concat(args, []string{"--", c.Site}, c.more)...)
	}
	f, err = consult(ctx, f, false)
	if err != nil {
		return err
	} else if !f.HasWitnesses() {
		return errors.New("this fleet has no witnesses yet: run `muster migrate` first")
	}
	began := time.Now()
	report := func(format string, args ...any) {
		fmt.Printf("%5.0f s  %s\n", time.Since(began).Seconds(), fmt.Sprintf(format, args...))
	}
	ctx, platform := platformOf(ctx, f)
	o := &sites.Operator{Platform: platform, Patience: c.Timeout, Report: report, Say: newMover(f, c.Timeout).Say, Confirm: c.confirm}
	o.Recovered = func(ctx context.Context, client *admin.Client, plan *rescue.Plan) {
		fmt.Printf("%5.0f s  ", time.Since(began).Seconds())
		(&recoverCmd{All: true, timeoutFlag: timeoutFlag{c.Timeout}}).finishGroups(ctx, client, plan, func() {})
	}
	layout, err := do(o, ctx, c.Site)
	if ctx.Err() != nil {
		return resume(ctx.Err())
	} else if err == nil {
		fmt.Println("Done.", done(layout)+layout.Warning())
	}
	return err
}

// command returns the line that runs a subcommand on the same site.
func (c *siteFlags) command(parent *siteCmd, verb string) string {
	if parent.Relayed { // the folder outside has another name
		return "muster site " + verb + " " + c.Site
	}
	return admin.NewClient(fleet.Folder(parent.Dir)).Command("site "+verb, "%s", c.Site)
}

type siteDrainCmd struct{ siteFlags }

func (c *siteDrainCmd) Run(ctx context.Context, parent *siteCmd) error {
	return c.run(ctx, parent, "drain", (*sites.Operator).Drain, func(l *sites.Layout) string {
		return fmt.Sprintf("%s leads nothing until `%s`. Its voters still vote.\n%s", c.Site, c.command(parent, "return"), l.CostOf(c.Site).Loss())
	})
}

type siteLoseCmd struct {
	siteFlags
	More    []string `arg:"" optional:"" name:"others" help:"More zones or hosts that are down too."`
	Confirm string   `placeholder:"PLAN" help:"For one of two zones, carry out the plan with this name. Without it the command shows the plan, and changes nothing."`
}

func (c *siteLoseCmd) Run(ctx context.Context, parent *siteCmd) error {
	c.confirm, c.more = c.Confirm, c.More
	all := append([]string{c.Site}, c.More...)
	lose := func(o *sites.Operator, ctx context.Context, _ string) (*sites.Layout, error) {
		return o.LoseAll(ctx, all...)
	}
	err := c.run(ctx, parent, "lose", lose, func(*sites.Layout) string {
		if len(c.More) > 0 {
			return fmt.Sprintf("Every group serves without %s. Run `muster site return` for each, once it is back.", strings.Join(all, " and "))
		}
		return fmt.Sprintf("Every group serves without %s. Once it is back, run `%s`.", c.Site, c.command(parent, "return"))
	})
	plan, unconfirmed := errors.AsType[*sites.TakeOver](err)
	if !unconfirmed {
		return err
	}
	plan.Print(printer())
	why := "the groups stay stopped until this plan is confirmed"
	if c.Confirm != "" {
		why = "this is not the plan that was confirmed"
	}
	return fmt.Errorf("%s. To carry it out:\n  %s --confirm %s", why, c.command(parent, "lose"), plan.ID)
}

type siteReturnCmd struct{ siteFlags }

func (c *siteReturnCmd) Run(ctx context.Context, parent *siteCmd) error {
	bringBack := func(o *sites.Operator, ctx context.Context, site string) (*sites.Layout, error) {
		l, err := o.Return(ctx, site)
		if err != nil {
			return nil, err
		}
		return l, spreadToUntold(ctx, parent.Dir)
	}
	return c.run(ctx, parent, "return", bringBack, func(*sites.Layout) string {
		return c.Site + " is in service, and will lead its share again shortly."
	})
}
