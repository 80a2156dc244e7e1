package main

import (
	"context"
	crand "crypto/rand"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/bench"
)

type waveCmd struct {
	Rate     float64       `default:"50000" help:"Commands a second, over all groups."`
	Wave     int           `default:"100000" help:"Sessions that expire at one moment."`
	Lead     time.Duration `default:"8s" help:"From the first of their creates until then."`
	Duration time.Duration `default:"15s" help:"Of the timed load, which begins a second before."`
	bench.Load
}

func (c *waveCmd) Run(l *lab) error {
	const prefix, before = "wave:", time.Second
	b := l.preload(c.Load)
	side := l.dial()
	defer side.Close()
	l.Must(side.Subscribe(l.Ctx, "wave"))
	ctx, stop := context.WithCancel(l.Ctx)
	defer stop()
	var heard, heardAt atomic.Int64
	go func() {
		err := client.Bytes(side).Consume(ctx, client.Consumer[[]byte]{Name: "wave", Prefix: prefix,
			Expired: func(context.Context, client.Session[[]byte]) error {
				heard.Add(1)
				heardAt.Store(time.Now().UnixNano())
				return nil
			}})
		if ctx.Err() == nil {
			l.Must(err)
		}
	}()

	due := time.Now().Add(c.Lead)
	var next atomic.Int64
	var callers sync.WaitGroup
	for range 1000 {
		callers.Go(func() {
			value := make([]byte, c.ValueSize)
			for i := next.Add(1); i <= int64(c.Wave); i = next.Add(1) {
				_, _ = crand.Read(value) // it cannot fail
				_, err := client.Bytes(side).Create(ctx, prefix+strconv.FormatInt(i, 10), "smf", value, client.TTL(max(time.Until(due), time.Millisecond)))
				l.Must(err)
			}
		})
	}
	callers.Wait()
	idle := time.Until(due) - warmup - before
	if idle < 0 {
		return fmt.Errorf("the creates took too long: give a --lead above %v", (c.Lead - idle).Round(time.Second))
	}
	l.sleep(idle)
	r := l.during(b, func() {}, slices.Repeat([]bench.Step{{Rate: c.Rate, Length: tick}}, int(c.Duration/tick))...)
	s := r.Whole().Summary()
	fmt.Printf("wave       %d of %d events heard, the last after %.1f s; write p99 %.1f ms, and %.1f in the first second; longest call %.0f ms; %d failed\n",
		heard.Load(), c.Wave, time.Unix(0, heardAt.Load()).Sub(due).Seconds(), s.Write.P99, p99(r, due, due.Add(time.Second)), r.Summary().LongestCall, s.Failed)
	return l.printCheck(b)
}
