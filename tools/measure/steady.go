package main

import (
	"fmt"
	"os"
	"time"

	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/lab/bench/report"
)

type loadCmd struct {
	bench.Plan
	bench.Load
	// Timeline shows in which second a stall came. It is off because it makes the report long. Turn it on to study a fault
	// or a poor p99. See journal/overload.md.
	Timeline bool `help:"First print a line for each second."`
}

func (c *loadCmd) Run(l *lab) error {
	c.Keep = true // the whole fleet is about to be removed
	result, err := bench.Run(l.Ctx, l.store(c.Load), c.Load, c.Plan, l.progress)
	if err != nil || c.PreloadOnly {
		return err
	}
	if c.Timeline {
		result.PrintTimeline(os.Stdout)
	}
	result.Print(os.Stdout)
	fmt.Println(l.target.Summary())
	return result.Check.Err()
}

type ladderCmd struct {
	Rates    []float64     `arg:"" help:"Operations a second, ascending. It stops at the first of which over 1% fail."`
	Duration time.Duration `default:"10s" help:"For each rate."`
	bench.Load
}

func (c *ladderCmd) Run(l *lab) error {
	b := l.preload(c.Load)
	for _, rate := range c.Rates {
		r := l.during(b, func() {}, bench.Step{Rate: rate, Length: c.Duration})
		s := r.Steps[0].Summary()
		fmt.Printf("%.0f/s: write %v, read p99 %.1f ms, %d failed, %.2f+%.2f cores (the client %.1f µs a call), %d MiB, %d elections\n",
			rate, s.Write, s.Read.P99, s.Failed, r.Voters.Cores, r.GeneratorCores, 1e6*r.GeneratorCores/r.Steps[0].Goodput(), r.Voters.MaxBytes>>20, r.Voters.Elections)
		if float64(s.Failed) > rate*s.Seconds/100 {
			break
		}
	}
	return l.printCheck(b)
}

// floodPipeline is deep enough that the generator is not what limits a flood.
const floodPipeline = 1 << 17

type overloadCmd struct {
	Peak     float64       `required:"" help:"The highest rate that holds."`
	Times    float64       `default:"5" help:"The flood, as a multiple of the peak."`
	Duration time.Duration `default:"20s" help:"For each of the three steps."`
	bench.Load
}

func (c *overloadCmd) Run(l *lab) error {
	// Replies keep their order, so even prompt refusals wait behind the requests that were let in.
	c.NoRetry, c.Pipeline = true, max(c.Pipeline, floodPipeline)
	c.Callers = max(c.Callers, c.MaxCalls/4) // twice the bound that the client keeps in an overload
	b := l.preload(c.Load)
	peak, flood := bench.Step{Rate: c.Peak, Length: c.Duration}, bench.Step{Rate: c.Times * c.Peak, Length: c.Duration}
	r := l.during(b, func() {}, peak, flood, peak)
	err := l.conclude(b, r)
	fmt.Printf("overload   goodput was %.0f%% of the peak; %s\n",
		100*r.Steps[1].Goodput()/c.Peak, recovery(r.Timeline[2*c.Duration/time.Second:]))
	return err
}

// recovery tells when the load first held for three seconds on end.
func recovery(seconds []report.Second) string {
	held := 0
	for i, s := range seconds {
		if held++; s.Writes.Percentile(99) >= report.Target {
			held = 0
		}
		if held == 3 {
			return fmt.Sprintf("it held again from %d s after", i-2)
		}
	}
	return "it did not hold again"
}
