package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/store/witness"
)

type statusCmd struct {
	fleetFlag
	Group   []int `placeholder:"G" help:"Only these groups. One alone is shown in full."`
	Witness []int `placeholder:"W" help:"Likewise, these witnesses."`
	// JSON gives output that a program can parse. It is off because people read the table more easily. Turn it on in
	// scripts. See journal/health.md.
	JSON bool `help:"Print JSON; with --watch, an object a line."`
	// Watch shows changes and the load as they happen. It is off because the command then never ends. Turn it on to follow
	// a fault or a resize. See journal/health.md.
	Watch bool          `xor:"repeat" help:"Refresh the status continually, and show the load too."`
	Every time.Duration `default:"2s" help:"The time between refreshes with --watch (default: ${default})."`
	Wait  time.Duration `xor:"repeat" placeholder:"DURATION" help:"Wait this long at most for the fleet to be healthy, and fail if it is not."`
	Only  []string      `enum:"voters,hash-slots,moves,routes,witnesses,sharing,credentials,placement,sites,aliases,events,layout,bundle,revocations" placeholder:"CHECK" help:"With --wait, wait only for these checks: ${enum}."`
}

func (c *statusCmd) Run(ctx context.Context, f *fleet.Config) error {
	for _, group := range c.Group {
		if err := f.Has(group, 0); err != nil {
			return err
		}
	}
	for _, w := range c.Witness {
		if err := f.HasWitness(w); err != nil {
			return err
		}
		c.Group = append(c.Group, witness.Group(w))
	}
	client := admin.NewClient(f)
	if c.Watch {
		return c.watch(ctx, client)
	}
	report, err := health.AwaitChecks(ctx, client, c.Wait, c.Only, c.Group...)
	switch {
	case err != nil:
		return err
	case ctx.Err() != nil:
		return ctx.Err()
	case c.JSON:
		err = printJSON(report)
	default:
		health.PrintReport(printer(), report)
	}
	if failed := report.Failed(c.Only...); c.Wait > 0 && len(failed) > 0 {
		return fmt.Errorf("after %v, %s", c.Wait, strings.Join(failed, ", and "))
	}
	return err
}

func (c *statusCmd) watch(ctx context.Context, client *admin.Client) error {
	return health.Watch(ctx, client, c.Every, c.Group, func(report *health.Report, load *health.Sample) error {
		if c.JSON {
			return json.NewEncoder(os.Stdout).Encode(struct {
				*health.Report
				Load *health.Sample `json:"load,omitempty"`
			}{report, load})
		}
		// One write for the whole screen, so that it does not flicker.
		var screen bytes.Buffer
		if onTerminal() {
			const homeAndClear = "\x1b[H\x1b[J"
			screen.WriteString(homeAndClear)
		}
		screen.WriteString(report.At.Format(time.TimeOnly))
		if load != nil {
			fmt.Fprintf(&screen, "  %.0f reads and %.0f writes a second", load.Reads, load.Writes)
		}
		if load != nil && load.P99 > 0 {
			fmt.Fprintf(&screen, ", write p99 %.1f ms inside the leaders", load.P99)
		}
		screen.WriteString("\n")
		health.PrintReport(admin.Printer{Writer: &screen, Colour: printer().Colour}, report)
		_, err := fmt.Println(screen.String())
		return err
	})
}
