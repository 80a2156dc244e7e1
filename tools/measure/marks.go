package main

import (
	"fmt"
	"slices"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/lab/rig"
)

// marksCmd measures whatever marks could make dearer. Compare it with a build that has none.
type marksCmd struct {
	Rate     float64       `default:"2125" help:"Operations a second for each group, or 0 to measure only the idle fleet."`
	Duration time.Duration `default:"10s" help:"For each reading of the voters' CPU."`
	Trials   int           `default:"2" help:"For each kind of restart."`
	bench.Load
}

func (c *marksCmd) Run(l *lab) error {
	l.sleep(warmup)
	if c.Rate == 0 {
		return c.measureIdle(l)
	}
	b := l.preload(c.Load)
	var cores float64
	r := l.during(b, func() { cores = l.voterCores(c.Duration) }, bench.Step{Rate: c.Rate * float64(l.Groups), Length: c.Duration})
	fmt.Printf("under load: %.4f cores, write %v\n", cores, r.Steps[0].Summary().Write)

	others := slices.Concat(l.voters[1:]...)
	c.timeRestarts(l, "up")
	rig.Pause(others...)
	c.timeRestarts(l, "frozen")
	rig.Resume(others...)
	return l.verify(b).Err()
}

// measureIdle also gives each group a session that can expire. That keeps log time moving, and so the marks too.
func (c *marksCmd) measureIdle(l *lab) error {
	fmt.Printf("idle and empty: %.3f cores\n", l.voterCores(c.Duration))
	fleet, err := dialFleet(l.Ctx, l.Config)
	l.Must(err)
	for _, anchor := range l.Config.Keyspace().Anchors() {
		_, err := client.Bytes(fleet).Create(l.Ctx, anchor, "smf", nil, client.TTL(time.Hour))
		l.Must(err)
	}
	l.Must(fleet.Close())
	l.sleep(warmup)
	fmt.Printf("idle, with sessions that can expire: %.3f cores\n", l.voterCores(c.Duration))
	return nil
}

func (c *marksCmd) timeRestarts(l *lab, holders string) {
	var times []int64
	for range c.Trials {
		times = append(times, l.restart(l.voters[0]).Milliseconds())
	}
	fmt.Printf("kill -9 of all five, with the other groups %s: ready after %v ms\n", holders, times)
}

// voterCores returns how many cores the voters use on average over the next while.
func (l *lab) voterCores(d time.Duration) float64 {
	seconds := func() (total float64) {
		for _, p := range slices.Concat(slices.Concat(l.voters, l.Witnesses)...) {
			total += scheduled(p).cpuSeconds
		}
		return total
	}
	began, before := time.Now(), seconds()
	l.sleep(time.Until(began.Add(d)))
	return (seconds() - before) / d.Seconds()
}
