package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/lab/bench/report"
	"example.com/muster/internal/lab/bench/target"
)

type benchCmd struct {
	Offer benchRunCmd   `cmd:"" name:"run" default:"withargs" help:"Offer a running fleet an open-loop load through the Go client, and check every answer (the default)."`
	Merge benchMergeCmd `cmd:"" help:"Merge the results of several client machines into one, or print one again."`
}

type benchRunCmd struct {
	fleetFlag
	bench.Plan `group:"How much"`
	bench.Load `group:"Of what"`
	benchOutput
	// Quiet leaves only the results in the output. It is off because a long run would seem to hang. Turn it on in scripts.
	// See journal/load-generator.md.
	Quiet bool `help:"Print no progress."`
}

type benchMergeCmd struct {
	Results []string `arg:"" type:"existingfile" help:"Files written by muster bench --json."`
	benchOutput
}

type benchOutput struct {
	JSON string `placeholder:"FILE" help:"Also write the whole result as JSON; compressed if FILE ends in .gz."`
	// Timeline shows in which second a stall came. It is off because it makes the report long. Turn it on to study a fault
	// or a poor p99. See journal/overload.md.
	Timeline bool          `help:"Also print a line for each second."`
	Subset   bench.Numbers `placeholder:"0-9,12" help:"Also print figures for these groups, and for all the others."`
}

func (c *benchRunCmd) Run(ctx context.Context, config *fleet.Config) error {
	store, err := target.Dial(ctx, config, c.Load)
	if err != nil {
		return err
	}
	defer store.Close()
	var progress io.Writer = os.Stderr
	if c.Quiet {
		progress = io.Discard
	}
	if os.Getenv("GOMAXPROCS") == "" {
		bench.LimitThreads(c.Pacers)
	}
	if c.Keep || c.PreloadOnly {
		defer fmt.Fprintln(os.Stderr, "the sessions named bench:* stay in the fleet; a run without --keep deletes them")
	}
	result, err := bench.Run(ctx, store, c.Load, c.Plan, progress)
	if result == nil || ctx.Err() != nil {
		return err
	}
	defer fmt.Println(store.Summary())
	return errors.Join(c.show(result), err)
}

func (c *benchMergeCmd) Run() error {
	merged, err := report.Load(c.Results[0])
	if err != nil {
		return err
	}
	for _, path := range c.Results[1:] {
		result, err := report.Load(path)
		if err != nil {
			return err
		}
		if err := merged.Merge(result); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return c.show(merged)
}

func (o *benchOutput) show(result *report.Result) error {
	if o.Timeline {
		result.PrintTimeline(os.Stdout)
	}
	result.Print(os.Stdout)
	if len(o.Subset) > 0 {
		fmt.Printf("subset     %v\n", result.Subset(func(g int) bool { return slices.Contains(o.Subset, g) }))
		fmt.Printf("others     %v\n", result.Subset(func(g int) bool { return !slices.Contains(o.Subset, g) }))
	}
	if o.JSON != "" {
		if err := result.Save(o.JSON); err != nil {
			return err
		}
	}
	return result.Check.Err()
}
