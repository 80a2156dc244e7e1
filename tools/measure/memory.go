package main

import (
	"fmt"
	"time"

	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/lab/bench/report"
)

type memoryCmd struct {
	Rate     float64       `default:"2125" help:"Operations a second."`
	Duration time.Duration `default:"180s"`
	bench.Load
}

func (c *memoryCmd) Run(l *lab) error {
	var b *bench.Bench
	var r *report.Result
	var check report.Check
	l.watchMemory("empty", func() {})
	l.watchMemory("loading", func() { b = l.preload(c.Load) })
	l.watchMemory("under load", func() { r = l.during(b, func() {}, bench.Step{Rate: c.Rate, Length: c.Duration}) })
	l.watchMemory("reading back", func() { check = l.verify(b) })
	fmt.Printf("at %.0f/s for %v: write %v, %d failed\n%v\n", c.Rate, c.Duration, r.Steps[0].Summary().Write, r.Groups[0].Failed, check)
	return check.Err()
}

// watchMemory prints the most that each voter of group 0 has during a phase. It looks far more
// often than the load generator does, since a bulk load is over in a fraction of a second.
func (l *lab) watchMemory(phase string, run func()) {
	began, done := time.Now(), make(chan struct{})
	go func() { run(); close(done) }()
	most := make([]float64, len(l.voters[0]))
	for over := false; !over; {
		select {
		case <-done:
			over = true
		case <-time.After(5 * time.Millisecond):
		}
		for slot, p := range l.voters[0] {
			most[slot] = max(most[slot], float64(p.MemoryKiB("RssAnon"))/1024)
		}
	}
	fmt.Printf("%-12s at most %.1f MiB, in %.2f s\n", phase, most, time.Since(began).Seconds())
}
