package main

import (
	"fmt"
	"slices"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/lab/rig"
)

type rollingCmd struct {
	Rate float64       `default:"2125" help:"Commands a second, for each group."`
	Turn time.Duration `default:"10s" help:"The load's length for each slot."`
	bench.Load
}

// Run treats each slot as a machine, whose voters and witnesses get SIGTERM together and start again at once.
func (c *rollingCmd) Run(l *lab) error {
	b := l.preload(c.Load)
	turn := bench.Step{Rate: c.Rate * float64(len(l.voters)), Length: c.Turn}
	groups := slices.Concat(l.voters, l.Witnesses)
	var took []time.Duration
	r := l.during(b, func() {
		for slot := range fleet.Slots {
			end := time.Now().Add(c.Turn)
			l.sleep(c.Turn / 10)
			var voters []*rig.Process
			for _, group := range groups {
				voters = append(voters, group[slot])
			}
			began := time.Now()
			l.Term(voters...)
			rig.RestartAll(voters)
			l.AwaitReady(voters...)
			for i, group := range groups {
				group[slot] = voters[i]
			}
			took = append(took, time.Since(began).Round(100*time.Millisecond))
			l.sleep(time.Until(end))
		}
	}, slices.Repeat([]bench.Step{turn}, fleet.Slots)...)
	var gaps []int64
	for _, s := range r.Steps {
		gaps = append(gaps, s.Gap.Length.Milliseconds())
		fmt.Fprintf(l.progress, "%v from %s; failed: %v\n", s.Gap.Length, r.Began.Add(s.Gap.From).Format(time.StampMilli), s.Failed)
	}
	err := l.conclude(b, r)
	fmt.Printf("rolling    ready after %v; longest gaps %v ms; write p99 in the worst ten seconds %.1f ms\n", took, gaps, r.Summary().WorstWindowP99)
	return err
}
