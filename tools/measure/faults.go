package main

import (
	"context"
	crand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/lab/bench/report"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/operate/admin"
)

type gapCmd struct {
	Faults   []string      `arg:"" enum:"kill,stop,stop-two,term,replace,none" help:"What befalls group 0's leader: ${enum}."`
	Rate     float64       `default:"20000" help:"Operations a second."`
	Trials   int           `default:"3" help:"How often each fault happens in its run."`
	Duration time.Duration `default:"60s" help:"Of each fault's run."`
	Age      time.Duration `help:"Untimed load before the first run. After 125s the remembered replies are at their largest."`
	Large    int           `help:"Also put so many values of 256 KiB a second."`
	bench.Load
}

// outage is how long a fault goes unrepaired: enough to show a gap far beyond any target.
const outage = 2 * time.Second

// Run keeps the load on throughout a run. So a trial's gap is the longest of the fault, the
// repair, and any return of leadership to the repaired voter.
func (c *gapCmd) Run(l *lab) error {
	b := l.preload(c.Load)
	defer l.putLargeValues(c.Large)()
	l.age(b, c.Rate, c.Age)
	trial := bench.Step{Rate: c.Rate, Length: c.Duration / time.Duration(c.Trials)}
	for _, fault := range c.Faults {
		r := l.during(b, func() {
			for range c.Trials {
				end := time.Now().Add(trial.Length)
				l.sleep(outage/8 + rand.N(outage/8)) // out of step with any timer
				leader := l.Leader(l.voters[0]...)
				repair := l.strike(leader, fault)
				l.sleep(outage)
				l.voters[0][leader.Slot] = repair()
				l.AwaitReady(l.voters[0]...)
				l.sleep(time.Until(end))
			}
		}, slices.Repeat([]bench.Step{trial}, c.Trials)...)
		var gaps, sinceElection []int64
		for _, s := range r.Steps {
			gaps = append(gaps, s.Gap.Length.Milliseconds())
			if elected, ok := l.election(r.Began.Add(s.Gap.From), s.Gap.Length); ok {
				sinceElection = append(sinceElection, (s.Gap.Length - elected).Milliseconds())
			}
			fmt.Fprintf(l.progress, "%v from %s; failed: %v\n", s.Gap.Length, r.Began.Add(s.Gap.From).Format(time.StampMilli), s.Failed)
		}
		fmt.Printf("%-8s at %.0f/s for %v: longest gaps %v ms, of which %v after the election; %d failed, %d elections\n",
			fault, c.Rate, c.Duration, gaps, sinceElection, r.Groups[0].Failed, r.Voters.Elections)
		fmt.Printf("%-8s longest call %.0f ms; the last trial's writes %v ms; slot %d leads\n",
			"", r.Summary().LongestCall, r.Steps[c.Trials-1].Summary().Write, l.Leader(l.voters[0]...).Slot)
	}
	return l.printCheck(b)
}

// putLargeValues rewrites one key of group 0 at a rate, until stop is called.
func (l *lab) putLargeValues(perSecond int) (stop func()) {
	ctx, stop := context.WithCancel(l.Ctx)
	if perSecond <= 0 {
		return stop
	}
	c := l.dial()
	key, value := "{"+admin.OwnersOf(ctx, l.Config).Tags()[0]+"}large", make([]byte, 256<<10)
	_, _ = crand.Read(value) // it cannot fail
	go func() {
		defer c.Close()
		for ; ctx.Err() == nil; time.Sleep(time.Second / time.Duration(perSecond)) {
			if _, _, err := client.Bytes(c).Put(ctx, key, value); ctx.Err() == nil {
				l.Must(err)
			}
		}
	}()
	return stop
}

var electedLine = regexp.MustCompile(`time=(\S+) .*"elected leader" group=0 `)

// election returns how far into a gap group 0 elected a leader, if it did.
func (l *lab) election(from time.Time, length time.Duration) (after time.Duration, found bool) {
	logs, _ := filepath.Glob(filepath.Join(l.LogDir(), "*"))
	for _, path := range logs {
		text, _ := os.ReadFile(path)
		for _, match := range electedLine.FindAllSubmatch(text, -1) {
			if at, err := time.Parse(time.RFC3339, string(match[1])); err == nil && at.After(from) && at.Sub(from) < length {
				after, found = max(after, at.Sub(from)), true
			}
		}
	}
	return after, found
}

// strike does a fault to a voter. Repair returns the process that has its slot afterwards.
func (l *lab) strike(p *rig.Process, fault string) (repair func() *rig.Process) {
	switch fault {
	case "none":
		return func() *rig.Process { return p }
	case "kill":
		p.Kill()
	case "term":
		p.Term()
	case "stop":
		p.Pause()
		return func() *rig.Process { p.Resume(); return p }
	case "stop-two": // with the most preferred follower, which in group 0 has the lowest slot
		follower := l.Followers(l.voters[0]...)[0]
		rig.Pause(p, follower)
		return func() *rig.Process { rig.Resume(p, follower); return p }
	case "replace":
		successor := l.Start(l.Beside(p.Place).On(l.EmptyDir()))
		l.Await("the successor is held off", rig.AreHeldOff(successor))
		l.Must(l.Replace(successor))
		return func() *rig.Process { p.Kill(); return successor }
	}
	return p.Restart
}

type followerCmd struct {
	Turns []time.Duration `arg:"" help:"For how long each follower of group 0 in turn is frozen, such as 1s 30s."`
	Rate  float64         `required:"" help:"Operations a second."`
	// Slow tests a follower that lags but still answers. It is off because a frozen one is the simpler fault. Turn it on
	// to imitate a starved machine. See journal/rounds.md.
	Slow bool          `help:"Let it run for 20 ms in every 100, instead of freezing it."`
	Rest time.Duration `default:"10s" help:"After each turn, for the follower to catch up."`
	Age  time.Duration `help:"Untimed load before the run. After 125s the remembered replies are at their largest."`
	bench.Load
}

// tick is the length of a step, and so how closely a catch-up's own latency is picked out.
const tick = 100 * time.Millisecond

func (c *followerCmd) Run(l *lab) error {
	b := l.preload(c.Load)
	l.age(b, c.Rate, c.Age)
	var length time.Duration
	for _, turn := range c.Turns {
		length += turn + c.Rest
	}
	type turn struct {
		began, freed, ready time.Time
		means               string
	}
	var turns []turn
	followers := l.Followers(l.voters[0]...)
	r := l.during(b, func() {
		for i, length := range c.Turns {
			p, t := followers[i%len(followers)], turn{began: time.Now(), means: "log"}
			logged := len(p.Log())
			c.hinder(l, p, length)
			t.freed = time.Now()
			l.AwaitReady(p)
			t.ready = time.Now()
			if strings.Contains(p.Log()[logged:], "installed a snapshot") {
				t.means = "snapshot"
			}
			turns = append(turns, t)
			l.sleep(time.Until(t.began.Add(length + c.Rest)))
		}
	}, slices.Repeat([]bench.Step{{Rate: c.Rate, Length: tick}}, int(length/tick))...)
	for i, t := range turns {
		fmt.Printf("hindered for %v: write p99 %.1f ms; caught up by %s in %.1f s: p99 %.1f ms\n",
			c.Turns[i], p99(r, t.began, t.freed), t.means, t.ready.Sub(t.freed).Seconds(), p99(r, t.freed, t.ready))
	}
	fmt.Printf("at %.0f/s for %v: write p99 %.1f ms, %d failed, %d elections, at most %d MiB\n",
		c.Rate, length, p99(r, r.Began, r.Began.Add(length)), r.Groups[0].Failed, r.Voters.Elections, r.Voters.MaxBytes>>20)
	return l.printCheck(b)
}

// p99 is that of the writes in the ticks that overlap a stretch of time, in milliseconds.
func p99(r *report.Result, from, to time.Time) float64 { return percentile(r, 99, from, to) }

func percentile(r *report.Result, percent float64, from, to time.Time) float64 {
	writes := report.Fine()
	for i := max(from.Sub(r.Began)/tick, 0); i <= to.Sub(r.Began)/tick && int(i) < len(r.Steps); i++ {
		writes.Add(r.Steps[i].Writes)
	}
	return writes.Percentile(percent).Seconds() * 1000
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
	Rate   float64       `default:"2125" help:"Operations a second meanwhile."`
	Trials int           `default:"3" help:"For each kind of restart."`
	Age    time.Duration `help:"Untimed load before the first restart. After 125s the remembered replies are at their largest."`
	Hurry  float64       `default:"1" help:"Offer that load this many times as fast, and for that much less time."`
	bench.Load
}

func (c *readyCmd) Run(l *lab) error {
	b := l.preload(c.Load)
	l.age(b, c.Rate*c.Hurry, time.Duration(float64(c.Age)/c.Hurry))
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
			}, bench.Step{Rate: c.Rate, Length: 3 * time.Second})
		}
		fmt.Printf("kill -9 of %s at %.0f/s: ready after %v ms\n", restart.of, c.Rate, times)
	}
	return l.printCheck(b)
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
