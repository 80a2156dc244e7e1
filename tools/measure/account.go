package main

import (
	"fmt"
	"path/filepath"
	"time"

	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/lab/bench/report"
)

// An account says where the time of each phase of a load went. See journal/where-the-time-goes.md.
type account struct {
	sampler
	phases []phase
}

type phase struct {
	name string
	span
	stacks string         // the file of recordStacks
	result *report.Result // nil if the phase goes as fast as it can
	// checkpoints is as of the end of the phase.
	checkpoints checkpointCounts
}

// runAccounted offers each rate to one loaded fleet, which may drain between them.
func (c *loadCmd) runAccounted(l *lab) error {
	a, stop := &account{sampler: sampler{lab: l}}, make(chan struct{})
	go a.run(stop)
	var b *bench.Bench
	a.record("loading", func() *report.Result { b = l.preload(c.Load); return nil })
	for _, rate := range c.Account {
		a.record(fmt.Sprintf("%.0f a second", rate), func() *report.Result {
			return l.during(b, func() {}, bench.Step{Rate: rate, Length: c.Duration})
		})
	}
	var check report.Check
	a.record("reading back", func() *report.Result { check = l.verify(b); return nil })
	close(stop)
	whole := span(a.take())

	fmt.Printf("forming\n  seated, s: %s\n", tail(whole.last().seatings()))
	for _, p := range a.phases {
		p.print(c.Timeline)
	}
	fmt.Printf("checkpoints\n  took, s: %s\n", tail(whole.checkpoints()))
	fmt.Printf("check %v\n", check)
	return check.Err()
}

func (a *account) record(name string, run func() *report.Result) {
	p := phase{name: name, stacks: filepath.Join(a.lab.Root, fmt.Sprint(len(a.phases), ".perf"))}
	defer recordStacks(p.stacks)()
	first := len(a.take()) - 1
	p.result = run()
	p.span, p.checkpoints = a.take()[first:], a.lab.checkpoints
	a.phases = append(a.phases, p)
}

func (p phase) print(timeline bool) {
	fmt.Printf("%s, %.0f s\n", p.name, p.seconds())
	line := func(name, figures string) { fmt.Printf("  %s: %s\n", name, figures) }
	var busy span // without the tail
	if r := p.result; r == nil {
		finishes := p.finishes()
		line("groups finished, s", tail(finishes))
		busy = p.until(ranked(finishes, 90))
	} else {
		s, p99 := r.Steps[0].Summary(), map[string]float64{}
		for _, g := range r.Groups {
			writes := r.Subset(func(group int) bool { return group == g.Number }).Writes
			p99[fmt.Sprint("g", g.Number)] = 1000 * writes.Percentile(99).Seconds()
		}
		line("answered", fmt.Sprintf("%.0f a second, %d failed; writes %v ms, creates %v, reads %v", s.Goodput, s.Failed, s.Write, s.Create, s.Read))
		line("write p99 of each 10 s", fmt.Sprintf("%.0f", r.Summary().WindowsP99))
		line("write p99 of groups", tail(p99))
		line("checkpoints finished while timed", p.checkpoints.String())
		busy = p.until((warmup + time.Duration(s.Seconds*float64(time.Second))).Seconds())
	}
	line("cores", busy.cores())
	line("busy with", usesOfCores(p.stacks, p.seconds()))
	line("threads running+queued", busy.threads())
	line("disk, a second", busy.disk())
	line("written, MB a second", busy.writers())
	line("p50/p99 ms", busy.waits())
	line("checkpoints under way", fmt.Sprint(p.span[0].checkpointing(), " at first, and then ", busy.last().checkpointing()))
	line("new terms", listed(p.terms(), func(n uint64) string { return fmt.Sprint(n) }))
	for i := 2; timeline && i <= len(p.span); i++ {
		s := p.span[i-2 : i]
		fmt.Printf("%4.0fs %s | %s | %s | %d checkpoints | %d groups with new terms\n",
			p.span[:i].seconds(), s.cores(), s.disk(), s.waits(), s.last().checkpointing(), len(s.terms()))
	}
}
