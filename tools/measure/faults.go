package main

import (
	"fmt"
	"math/rand/v2"
	"time"

	"example.com/muster/internal/bench"
	"example.com/muster/internal/rig"
)

type gapCmd struct {
	Faults []string `arg:"" enum:"kill,stop,term,replace" help:"What befalls the leader of group 0: kill, stop, term or replace."`
	Rate   float64  `default:"20000" help:"Operations a second."`
	Trials int      `default:"5" help:"For each fault."`
	bench.Load
}

// gapTrial is long enough to show a gap far beyond any target.
const gapTrial = 3 * time.Second

func (c *gapCmd) Run(l *lab) error {
	b := l.preload(c.Load)
	for _, fault := range c.Faults {
		var gaps []int64
		var failed int64
		for range c.Trials {
			leader := l.Leader(l.voters[0]...)
			var repair func() *rig.Process
			r := l.during(b, func() {
				l.sleep(rand.N(gapTrial / 10)) // out of step with any timer
				repair = l.strike(leader, fault)
			}, bench.Step{Rate: c.Rate, Length: gapTrial})
			gaps, failed = append(gaps, r.Groups[0].Gap.Length.Milliseconds()), failed+r.Groups[0].Failed
			l.voters[0][leader.Slot] = repair()
			l.AwaitReady(l.voters[0]...)
		}
		fmt.Printf("%-8s at %.0f/s: longest gaps %v ms, %d failed\n", fault, c.Rate, gaps, failed)
	}
	check := l.verify(b)
	fmt.Println(check)
	return check.Err()
}

// strike does a fault to a voter. Repair returns the process that has its slot afterwards.
func (l *lab) strike(p *rig.Process, fault string) (repair func() *rig.Process) {
	switch fault {
	case "kill":
		p.Kill()
	case "term":
		p.Term()
	case "stop":
		p.Pause()
		return func() *rig.Process { p.Resume(); return p }
	case "replace":
		successor := l.Start(l.Beside(p.Place).On(l.EmptyDir()))
		l.AwaitState(rig.Refused, successor)
		l.must(l.Replace(successor))
		return func() *rig.Process { p.Kill(); return successor }
	}
	return p.Restart
}

type followerCmd struct {
	Rate     float64       `required:"" help:"Operations a second."`
	Duration time.Duration `default:"60s"`
	Slow     bool          `help:"Let it run for 20 ms in every 100, instead of freezing it."`
	Turns    int           `default:"1" help:"How many followers of group 0 take a turn, one after another."`
	bench.Load
}

func (c *followerCmd) Run(l *lab) error {
	b := l.preload(c.Load)
	followers := l.Followers(l.voters[0]...)
	result := l.during(b, func() {
		for turn := range c.Turns {
			c.hinder(l, followers[turn%len(followers)], c.Duration/time.Duration(c.Turns))
		}
	}, bench.Step{Rate: c.Rate, Length: c.Duration})
	return l.conclude(b, result)
}

func (c *followerCmd) hinder(l *lab, p *rig.Process, length time.Duration) {
	paused, running := length, time.Duration(0)
	if c.Slow {
		paused, running = 80*time.Millisecond, 20*time.Millisecond
	}
	for end := time.Now().Add(length); time.Now().Before(end); l.sleep(running) {
		p.Pause()
		l.sleep(paused)
		p.Resume()
	}
}

type readyCmd struct {
	Rate   float64 `default:"2125" help:"Operations a second meanwhile."`
	Trials int     `default:"3" help:"For each kind of restart."`
	bench.Load
}

func (c *readyCmd) Run(l *lab) error {
	b := l.preload(c.Load)
	group := l.voters[0]
	for _, restart := range []struct {
		of     string
		choose func() []*rig.Process
	}{
		{"a follower", func() []*rig.Process { return l.Followers(group...)[:1] }},
		{"the leader", func() []*rig.Process { return []*rig.Process{l.Leader(group...)} }},
		{"all five", func() []*rig.Process { return group }},
	} {
		var times []int64
		for range c.Trials {
			l.during(b, func() {
				times = append(times, l.restart(restart.choose()).Milliseconds())
			}, bench.Step{Rate: c.Rate, Length: gapTrial})
		}
		fmt.Printf("kill -9 of %s at %.0f/s: ready after %v ms\n", restart.of, c.Rate, times)
	}
	check := l.verify(b)
	fmt.Println(check)
	return check.Err()
}

// restart kills some voters of group 0, starts them again at once, and times how long the group
// takes to have five that are ready.
func (l *lab) restart(victims []*rig.Process) time.Duration {
	rig.Kill(victims...)
	began := time.Now()
	for _, p := range victims {
		l.voters[0][p.Slot] = p.Restart()
	}
	l.AwaitReady(l.voters[0]...)
	return time.Since(began)
}
