package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"example.com/muster/internal/lab/bench/report"
)

const (
	// standardRate is one group's share of 850,000 operations a second over 400 groups.
	standardRate = 2125
	// A search ends when the rates that held and failed are within searchPrecision of each other,
	// or when not even searchFloor holds.
	searchPrecision, searchFloor = 1.06, 100
)

// Plan says how much of a Load to offer, and when. Its fields are flags of muster bench.
type Plan struct {
	Rate     float64       `xor:"rate" help:"Commands a second, over all chosen groups and all shards (default: 2125 for each group)."`
	Duration time.Duration `default:"10s" help:"How long to measure; in a search, for each trial."`
	Steps    []Step        `xor:"rate,search" placeholder:"RATE:DURATION" help:"Offer these rates one after another, such as 50000:10s,250000:20s,50000:20s."`
	// Search finds the peak without trials by hand. It is off because it takes many runs, and overloads the fleet. Turn it
	// on to size a fleet that serves nobody else. See journal/load-generator.md.
	Search  bool          `xor:"search,start" help:"Starting from --rate, find the highest rate at which writes and creates have a p99 under 15 ms."`
	Warmup  time.Duration `default:"2s" help:"Checked but untimed load before the measurement."`
	StartAt int64         `xor:"start" placeholder:"UNIX-TIME" help:"Begin to measure at this second, as date +%s counts. Give all shards the same."`
	// PreloadOnly and Keep spare later runs the creation of the sessions. They are off because they leave sessions in the
	// fleet. Turn them on for a series of runs on a large fleet. See journal/load-generator.md.
	PreloadOnly bool `help:"Create the sessions and stop. A later run finds them, and so starts sooner."`
	Keep        bool `help:"Leave the sessions in the fleet. A later run without this deletes them."`
}

// Run carries out a plan from preload to read-back, and then deletes the sessions, even
// after an interrupt, unless the plan keeps them. A wrong answer is no error: see Result.Check.
// With PreloadOnly there is no result. If only the deleting fails, there is a result and an error.
func Run(ctx context.Context, store Store, load Load, plan Plan, progress io.Writer) (*report.Result, error) {
	if plan.Search && load.Shard.Of > 1 {
		return nil, errors.New("shards cannot search together; give them the same --steps instead")
	}
	b, err := New(store, load, progress)
	if err != nil {
		return nil, err
	}
	defer b.Close()
	if plan.Keep || plan.PreloadOnly {
		return b.carryOut(ctx, plan)
	}
	result, err := b.carryOut(ctx, plan)
	fmt.Fprintln(progress, "deleting the sessions")
	// Deleting takes about as long as loading did, so it gets a limit only once we are told to stop.
	removing, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(sweepDeadline, cancel) })()
	if failure := b.Remove(removing); failure != nil {
		err = errors.Join(err, fmt.Errorf("some sessions named bench:* are left; run again with the same load to delete them: %w", failure))
	}
	return result, err
}

func (b *Bench) carryOut(ctx context.Context, plan Plan) (*report.Result, error) {
	if err := b.Preload(ctx); err != nil || plan.PreloadOnly {
		return nil, err
	}
	plan.Rate = cmp.Or(plan.Rate, standardRate*float64(len(b.load.Groups)))
	measure := b.follow
	if plan.Search {
		measure = b.search
	}
	result, err := measure(ctx, plan)
	if err != nil {
		return nil, err
	}
	fmt.Fprintln(b.progress, "reading every session back")
	result.Check, err = b.Verify(ctx)
	return result, err
}

func (b *Bench) follow(ctx context.Context, plan Plan) (*report.Result, error) {
	start := time.Now().Add(plan.Warmup)
	if plan.StartAt != 0 {
		start = time.Unix(plan.StartAt, 0)
		if late := time.Since(start); late > 0 {
			return nil, fmt.Errorf("ready %.1fs after --start-at; choose a later time, or run --preload-only first", late.Seconds())
		}
	}
	if len(plan.Steps) == 0 {
		plan.Steps = []Step{{plan.Rate, plan.Duration}}
	}
	return b.Measure(ctx, start, plan.Warmup, plan.Steps)
}

// search doubles or halves the rate until it has seen one hold and one fail, then closes in.
// It returns the best trial that held, or else the last.
func (b *Bench) search(ctx context.Context, plan Plan) (*report.Result, error) {
	var best *report.Result
	var trials []report.StepSummary
	for held, failed := 0.0, math.Inf(1); failed > max(held*searchPrecision, searchFloor); plan.Rate = between(held, failed) {
		fmt.Fprintf(b.progress, "trying %.0f/s\n", plan.Rate)
		trial, err := b.follow(ctx, plan)
		if err != nil {
			return nil, err
		}
		trials = append(trials, trial.Steps[0].Summary())
		if trial.Steps[0].Holds() {
			held, best = plan.Rate, trial
		} else if failed = plan.Rate; held == 0 {
			best = trial
		}
	}
	slices.SortFunc(trials, func(a, b report.StepSummary) int { return cmp.Compare(a.Rate, b.Rate) })
	best.Trials = trials
	return best, nil
}

func between(held, failed float64) float64 {
	switch {
	case held == 0:
		return failed / 2
	case math.IsInf(failed, 1):
		return held * 2
	default:
		return math.Round(math.Sqrt(held * failed))
	}
}
