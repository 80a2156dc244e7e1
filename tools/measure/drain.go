package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/lab/rig"
)

type drainCmd struct {
	Voters   int           `default:"30" help:"How many are drained, at random, with at most two in a group or a witness."`
	Rate     float64       `default:"2125" help:"Commands a second, for each group."`
	Calm     time.Duration `default:"10s" help:"Timed load before the drain."`
	Down     time.Duration `default:"2s" help:"From the last exit until all start again."`
	Duration time.Duration `default:"40s" help:"Of the whole run. Leaders move back ten seconds after their return."`
	bench.Load
}

// Run sends the voters SIGTERM all at once, and starts each again on its own disk, at another address.
func (c *drainCmd) Run(l *lab) error {
	victims := drawMinorities(slices.Concat(l.voters, l.Witnesses))
	if c.Voters < 0 || c.Voters > len(victims) {
		return fmt.Errorf("--voters must be from 0 to %d, which is two in every group and witness", len(victims))
	}
	victims = victims[:c.Voters]
	b := l.preload(c.Load)
	var began, exited, ready time.Time
	r := l.during(b, func() {
		l.sleep(c.Calm)
		began = time.Now()
		l.Term(victims...)
		exited = time.Now()
		l.sleep(c.Down)
		for i, p := range victims {
			victims[i] = l.Start(l.Beside(p.Place))
		}
		l.AwaitReady(victims...)
		ready = time.Now()
	}, bench.Step{Rate: c.Rate * float64(len(l.voters)), Length: c.Duration})
	err := l.conclude(b, r)
	fmt.Printf("drain      %d voters at %.1f s, gone at %.1f s, ready at %.1f s; write p99 in each second: %.0f ms\n", len(victims),
		began.Sub(r.Began).Seconds(), exited.Sub(r.Began).Seconds(), ready.Sub(r.Began).Seconds(), r.Summary().SecondsP99)
	if err == nil && ready.Sub(r.Began) > c.Duration {
		return fmt.Errorf("the load ended before the drain did: give a --duration above %v", ready.Sub(r.Began).Round(time.Second))
	}
	return err
}

// drawMinorities returns two voters of each group, all in random order.
func drawMinorities(groups [][]*rig.Process) (drawn []*rig.Process) {
	for _, group := range groups {
		for _, slot := range rand.Perm(len(group))[:2] {
			drawn = append(drawn, group[slot])
		}
	}
	rand.Shuffle(len(drawn), func(i, j int) { drawn[i], drawn[j] = drawn[j], drawn[i] })
	return drawn
}
