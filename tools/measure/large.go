package main

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/lab/bench/report"
	"example.com/muster/internal/lab/rig"
)

type largeCmd struct {
	Faults   []string      `arg:"" optional:"" enum:"restart,rebuild,three,five,pause" help:"What follows the steady load, in turn: ${enum}."`
	Rate     float64       `default:"32000" help:"Operations a second, throughout."`
	Duration time.Duration `default:"60s" help:"Of the steady load."`
	Pause    time.Duration `default:"30s" help:"How long that fault freezes a follower."`
	Down     time.Duration `help:"How long the victims of the other faults stay down."`
	Span     time.Duration `default:"15s" help:"Of each fault's load. It begins again, after a short gap, until the fault is over."`
	bench.Load
}

func (c *largeCmd) Run(l *lab) error {
	peaks := l.watchPeaks()
	b := l.preload(c.Load)
	checkpoints := l.sumOf("checkpoints_total")
	r := l.during(b, func() {}, slices.Repeat([]bench.Step{{Rate: c.Rate, Length: tick}}, max(1, int(c.Duration/tick)))...)
	var worst float64
	for from := r.Began; from.Sub(r.Began) < c.Duration; from = from.Add(10 * time.Second) {
		worst = max(worst, p99(r, from, from.Add(10*time.Second)))
	}
	fmt.Printf("%d MiB stored, at %.0f/s for %v: write p99 %.1f ms, %.1f in the worst 10 s, %d failed, %d elections, %d checkpoints; %s\n",
		l.sumOf("store_bytes")/fleet.Slots>>20, c.Rate, c.Duration, p99(r, r.Began, r.Began.Add(c.Duration)), worst,
		r.Groups[0].Failed, r.Voters.Elections, l.sumOf("checkpoints_total")-checkpoints, peaks())
	for _, fault := range c.Faults {
		peaks = l.watchPeaks()
		var outcome string
		var began, ready time.Time
		r := l.loadUntilDone(b, c.Rate, c.Span, func() { outcome, began = c.inflict(l, fault); ready = time.Now() })
		fmt.Printf("%-7s ready after %.1f s, %s; write p50/p99 before %.1f/%.1f ms, and meanwhile %.1f/%.1f; %s\n",
			fault, ready.Sub(began).Seconds(), outcome, percentile(r, 50, r.Began, began), p99(r, r.Began, began),
			percentile(r, 50, began, ready), p99(r, began, ready), peaks())
	}
	return l.printCheck(b)
}

// inflict returns once the victims are ready again. It says what that took, and when they began to return.
func (c *largeCmd) inflict(l *lab, fault string) (outcome string, began time.Time) {
	group := l.voters[0]
	victims := l.Followers(group...)[:1]
	switch fault {
	case "three":
		victims = group[:3]
	case "five":
		victims = group
	case "pause":
		snapshots := func() int { return strings.Count(victims[0].Log(), "installed a snapshot") }
		rig.Pause(victims...)
		l.sleep(c.Pause)
		before, resumed := snapshots(), time.Now()
		rig.Resume(victims...)
		l.AwaitReady(victims...)
		return fmt.Sprintf("with %d snapshots", snapshots()-before), resumed
	}
	rig.Kill(victims...)
	if fault == "rebuild" {
		l.WipeDisks(victims...)
	}
	l.sleep(c.Down)
	began = time.Now()
	l.restart(victims)
	var read, wrote int64
	for _, p := range victims {
		r, w := transferred(group[p.Slot])
		read, wrote = max(read, r), max(wrote, w)
	}
	return fmt.Sprintf("having read %d and written %d MiB (%s)", read>>20, wrote>>20, phases(group[victims[0].Slot], began)), began
}

var phaseLine = regexp.MustCompile(`(?m)^time=(\S+) .*msg="?(claiming|started|installed|kept|seated)\b`)

// phases lists the steps that a voter has logged since a time, and the seconds until each.
func phases(p *rig.Process, since time.Time) string {
	var steps []string
	for _, line := range phaseLine.FindAllStringSubmatch(p.Log(), -1) {
		if at, err := time.Parse(time.RFC3339, line[1]); err == nil && at.After(since) {
			steps = append(steps, fmt.Sprintf("%s %.1f", line[2], at.Sub(since).Seconds()))
		}
	}
	return strings.Join(steps, ", ")
}

// sumOf adds up a metric over the voters of group 0.
func (l *lab) sumOf(metric string) (sum int64) {
	line := regexp.MustCompile(`(?m)^muster_` + metric + `\b.* (\S+)$`)
	for _, p := range l.voters[0] {
		text, err := l.Get(p.Addr(), "/metrics")
		l.Must(err)
		if match := line.FindSubmatch(text); match != nil {
			value, err := strconv.ParseFloat(string(match[1]), 64)
			l.Must(err)
			sum += int64(value)
		}
	}
	return sum
}

// loadUntilDone offers a load, a span at a time, for as long as a script takes. It returns the result of the first span.
func (l *lab) loadUntilDone(b *bench.Bench, rate float64, span time.Duration, script func()) (first *report.Result) {
	done := make(chan struct{}, 1)
	time.AfterFunc(2*warmup, func() { script(); done <- struct{}{} })
	for len(done) == 0 {
		r, err := b.Measure(l.Ctx, time.Now(), 0, slices.Repeat([]bench.Step{{Rate: rate, Length: tick}}, max(1, int(span/tick))))
		l.Must(err)
		first = cmp.Or(first, r)
	}
	return first
}

// transferred returns how many bytes a process has read and written, in files and sockets.
func transferred(p *rig.Process) (read, wrote int64) {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/io", p.Pid()))
	_, _ = fmt.Sscanf(string(text), "rchar: %d\nwchar: %d", &read, &wrote)
	return read, wrote
}

// watchPeaks watches the voters of group 0 until stop, which describes the memory and disk that they have held.
// The memory is the kernel's own high-water mark, and includes the program's text.
func (l *lab) watchPeaks() (stop func() string) {
	const resetHighWaterMark = "5"
	var dirs []string
	for _, p := range l.voters[0] {
		dirs = append(dirs, p.Data)
		l.Must(os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", p.Pid()), []byte(resetHighWaterMark), 0))
	}
	ctx, cancel := context.WithCancel(l.Ctx)
	var watcher sync.WaitGroup
	var disk int64
	watcher.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			for _, dir := range dirs {
				disk = max(disk, diskUse(dir))
			}
		}
	})
	return func() string {
		cancel()
		watcher.Wait()
		var memory []int64
		for _, p := range l.voters[0] {
			memory = append(memory, p.MemoryKiB("VmHWM")>>10)
		}
		slices.Sort(memory)
		return fmt.Sprintf("peak MiB: memory %v, disk %d", memory, disk>>20)
	}
}

// diskUse counts a file that has several names once.
func diskUse(dir string) (bytes int64) {
	counted := map[uint64]bool{}
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err != nil {
			return nil // it has just been renamed or removed
		}
		if inode := info.Sys().(*syscall.Stat_t).Ino; !counted[inode] {
			bytes, counted[inode] = bytes+info.Size(), true
		}
		return nil
	})
	return bytes
}
