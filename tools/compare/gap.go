package main

import (
	"context"
	"errors"
	"time"

	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/lab/bench/report"
)

// loseLeader measures one rate, and kills group 0's leader meanwhile. The members are then polled
// every 10 ms, so that the gap is the store's and not a client's.
func (t trial) loseLeader(ctx context.Context, store cluster, p *processes) (*report.Result, error) {
	if t.Rate == 0 || t.KillLeader >= t.Duration {
		return nil, errors.New("--kill-leader needs a --rate, and must come before the --duration ends")
	}
	b, err := bench.New(store, t.Load, t.progress())
	if err != nil {
		return nil, err
	}
	defer b.Close()
	if err := b.Preload(ctx); err != nil {
		return nil, err
	}
	start, succeeded := time.Now().Add(t.Warmup), make(chan error, 1)
	time.AfterFunc(t.Warmup+t.KillLeader, func() {
		succeeded <- errors.Join(p.running[p.leaders[0].Load()].Process.Kill(), awaitLeader(ctx, store, 0))
	})
	result, err := b.Measure(ctx, start, t.Warmup, []bench.Step{{Rate: t.Rate, Length: t.Duration}})
	if err != nil {
		return nil, err
	}
	if err := <-succeeded; err != nil {
		return nil, err
	}
	result.Check, err = b.Verify(ctx)
	return result, err
}
