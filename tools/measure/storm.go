package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/lab/bench/oracle"
	"example.com/muster/internal/lab/bench/report"
)

type overloadCmd struct {
	Peak      float64       `required:"" help:"The highest rate that holds."`
	Times     float64       `default:"5" help:"The storm, as a multiple of the peak."`
	Duration  time.Duration `default:"30s" help:"Of the storm, in whole seconds."`
	Calm      time.Duration `default:"6s" help:"At the peak, before the storm and after it, in whole seconds."`
	Emergency float64       `default:"0.02" help:"Emergency calls, which come on top from the same clients, as a share of the peak."`
	bench.Load
}

func (c *overloadCmd) Validate() error {
	if c.Duration%time.Second != 0 || c.Calm%time.Second != 0 {
		return errors.New("--duration and --calm must be whole seconds")
	}
	return nil
}

func (c *overloadCmd) Run(l *lab) error {
	// A call that found no goroutine would wait in the generator, and not be offered.
	c.NoRetry, c.Callers = true, max(c.Callers, int(2*c.Times*c.Peak*c.Deadline.Seconds()))
	c.Pipeline = max(c.Pipeline, 1<<17)
	b := l.preload(c.Load)
	few := c.Load
	few.Plain, few.Sessions, few.Clients = true, min(c.Sessions, 1000), c.ClientCount()
	urgent, err := bench.New(l.target.Apart("emergency:", func(ctx context.Context) context.Context {
		return client.WithPriority(ctx, client.PriorityEmergency)
	}), few, io.Discard)
	l.Must(err)
	l.Must(urgent.Preload(l.Ctx))

	steps := func(calm, storm float64) []bench.Step {
		return []bench.Step{{Rate: calm, Length: c.Calm}, {Rate: storm, Length: c.Duration}, {Rate: calm, Length: c.Calm}}
	}
	var beside sync.WaitGroup
	var emergencies *report.Result
	beside.Go(func() { emergencies = l.during(urgent, func() {}, steps(c.Emergency*c.Peak, c.Emergency*c.Peak)...) })
	r := l.during(b, func() {}, steps(c.Peak, c.Times*c.Peak)...)
	beside.Wait()
	err = cmp.Or(l.verify(urgent).Err(), l.conclude(b, r))

	storm, top := &r.Steps[1], emergencies.Steps[1].Summary()
	fmt.Printf("storm      goodput was %.0f/s, or %.0f%% of the peak; %.3f%% of writes unknown; %d elections\n",
		storm.Goodput(), 100*storm.Goodput()/c.Peak, 100*unknownShare(storm), r.Voters.Elections)
	fmt.Printf("emergency  write p99 %.1f ms, read p99 %.1f ms, %d failed; write p99 in each second %.0f\n",
		top.Write.P99, top.Read.P99, top.Failed, emergencies.Summary().SecondsP99[c.Calm/time.Second:][:c.Duration/time.Second])
	fmt.Printf("calm       write p99 was %.1f ms before; %s\n",
		r.Steps[0].Summary().Write.P99, recovery(r.Timeline[(c.Calm+c.Duration)/time.Second:]))
	return err
}

// unknownShare is the share of a step's writes whose outcome was left in doubt.
func unknownShare(s *report.Step) float64 {
	var unknown int64
	for what, n := range s.Failed {
		if strings.HasSuffix(what, oracle.Unknown.String()) {
			unknown += n
		}
	}
	return float64(unknown) / float64(max(s.Writes.Count()+s.Creates.Count()+s.Reserved.Count(), 1))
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
