package main

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/lab/rig"
)

type togetherCmd struct {
	Rate     float64       `default:"2125" help:"Operations a second, for each group."`
	Machines int           `default:"2" help:"How many of the five fail."`
	Age      time.Duration `default:"10s" help:"Untimed load first, which lengthens the logs to replay."`
	Down     time.Duration `default:"4s"`
	After    time.Duration `default:"15s" help:"How long to go on after the restart. Leaders move back after ten seconds."`
	bench.Load
}

// machineCores is how many processors the voters of one slot share.
const machineCores = 2

// Run treats each slot as a machine, with processors of its own. They still share one disk.
func (c *togetherCmd) Run(l *lab) error {
	b := l.preload(c.Load)
	machines := l.splitProcessors()
	var victims []*rig.Process
	for _, p := range slices.Concat(l.voters...) {
		if l.pin(p.Pid(), &machines[p.Slot]); p.Slot < c.Machines {
			victims = append(victims, p)
		}
	}
	rate := c.Rate * float64(len(l.voters))
	l.age(b, rate, c.Age)
	const calm = 2 * time.Second
	var killed, restarted, ready time.Time
	r := l.during(b, func() {
		l.sleep(calm)
		killed = time.Now()
		rig.Kill(victims...)
		l.sleep(c.Down)
		restarted = time.Now()
		for i, p := range victims {
			victims[i] = p.Restart()
			l.pin(victims[i].Pid(), &machines[p.Slot])
		}
		l.AwaitReady(victims...)
		ready = time.Now()
	}, slices.Repeat([]bench.Step{{Rate: rate, Length: tick}}, int((calm+c.Down+c.After)/tick))...)
	fmt.Printf("%d voters ready in %.1f s; write p99 in ms: before %.1f, while down %.1f, while returning %.1f, after %.1f\n",
		len(victims), ready.Sub(restarted).Seconds(), p99(r, r.Began, killed.Add(-tick)),
		p99(r, killed, restarted), p99(r, restarted, ready), p99(r, ready, restarted.Add(c.After)))
	return l.verify(b).Err()
}

// splitProcessors returns a set for each slot, out of the last that this process may use.
func (l *lab) splitProcessors() (machines [fleet.Slots]unix.CPUSet) {
	var all unix.CPUSet
	l.Must(unix.SchedGetaffinity(0, &all))
	if all.Count() <= fleet.Slots*machineCores {
		l.Fatalf("this needs more than %d processors, and no --cores", fleet.Slots*machineCores)
	}
	for cpu, skip, given := 0, all.Count()-fleet.Slots*machineCores, 0; given < fleet.Slots*machineCores; cpu++ {
		if all.IsSet(cpu) {
			if skip--; skip < 0 {
				machines[given/machineCores].Set(cpu)
				given++
			}
		}
	}
	return machines
}
