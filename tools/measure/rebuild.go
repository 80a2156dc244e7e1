package main

import (
	"fmt"
	"slices"
	"time"

	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/lab/rig"
)

type rebuildCmd struct {
	Rate     float64       `default:"10000" help:"Commands a second."`
	Full     float64       `default:"0.67" help:"The share of its leader's link that the load fills."`
	Duration time.Duration `default:"40s" help:"Of the load, from the follower's loss."`
	bench.Load
}

// Run finds what group 0's leader sends under the load, and gives all its hosts links to match.
func (c *rebuildCmd) Run(l *lab) error {
	const calm = 5 * time.Second
	b := l.preload(c.Load)
	group := l.voters[0]
	sent := func() int64 {
		bytes, err := l.Network.Sent(l.Leader(group...).Host)
		l.Must(err)
		return bytes
	}
	var link float64
	l.during(b, func() {
		before := sent()
		l.sleep(calm)
		link = 8 * float64(sent()-before) / calm.Seconds() / c.Full
	}, bench.Step{Rate: c.Rate, Length: calm})
	for _, p := range group {
		l.Must(l.Network.Limit(p.Host, int64(link)))
	}
	var began, ready time.Time
	r := l.during(b, func() {
		l.sleep(calm)
		victims := l.Followers(group...)[:1]
		rig.Kill(victims...)
		l.WipeDisks(victims...)
		began = time.Now()
		ready = began.Add(l.restart(victims))
	}, slices.Repeat([]bench.Step{{Rate: c.Rate, Length: tick}}, int((calm+c.Duration)/tick))...)
	fmt.Printf("rebuild on links of %.0f Mbit/s: ready after %.1f s; write p50/p99 before %.1f/%.1f ms, and meanwhile %.1f/%.1f; %d failed\n",
		link/1e6, ready.Sub(began).Seconds(), percentile(r, 50, r.Began, began), p99(r, r.Began, began),
		percentile(r, 50, began, ready), p99(r, began, ready), r.Groups[0].Failed)
	if err := l.printCheck(b); err != nil || ready.Sub(began) <= c.Duration {
		return err
	}
	return fmt.Errorf("the load ended before the rebuild did: give a longer --duration")
}
