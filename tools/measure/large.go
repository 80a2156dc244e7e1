package main

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/lab/rig"
)

type largeCmd struct {
	Faults   []string      `arg:"" optional:"" enum:"restart,rebuild,three,five" help:"What follows the steady load, in turn: ${enum}."`
	Rate     float64       `default:"32000" help:"Operations a second, throughout."`
	Duration time.Duration `default:"60s" help:"Of the steady load."`
	bench.Load
}

func (c *largeCmd) Run(l *lab) error {
	peakDisk := l.watchDisks()
	b := l.preload(c.Load)
	r := l.during(b, func() {}, slices.Repeat([]bench.Step{{Rate: c.Rate, Length: tick}}, max(1, int(c.Duration/tick)))...)
	var worst float64
	for from := r.Began; from.Sub(r.Began) < c.Duration; from = from.Add(10 * time.Second) {
		worst = max(worst, p99(r, from, from.Add(10*time.Second)))
	}
	fmt.Printf("%d MiB at %.0f/s for %v: write p99 %.1f ms, %.1f in the worst 10 s, %d failed, %d elections; at most %d MiB on a disk\n",
		c.Sessions*c.ValueSize>>20, c.Rate, c.Duration, p99(r, r.Began, r.Began.Add(c.Duration)), worst,
		r.Groups[0].Failed, r.Voters.Elections, peakDisk())
	group := l.voters[0]
	for _, fault := range c.Faults {
		victims := l.Followers(group...)[:1]
		switch fault {
		case "three":
			victims = group[:3]
		case "five":
			victims = group
		}
		peakDisk = l.watchDisks()
		var took time.Duration
		var read, wrote int64
		l.loadUntilDone(b, c.Rate, func() {
			if fault == "rebuild" {
				rig.Kill(victims...)
				l.WipeDisks(victims...)
			}
			took = l.restart(victims)
			for _, p := range victims {
				r, w := transferred(group[p.Slot])
				read, wrote = max(read, r), max(wrote, w)
			}
		})
		fmt.Printf("%-7s ready after %.1f s, having read %d and written %d MiB; at most %d on a disk\n",
			fault, took.Seconds(), read>>20, wrote>>20, peakDisk())
	}
	return l.printCheck(b)
}

// loadUntilDone offers a load, a few seconds at a time, for as long as a script takes.
func (l *lab) loadUntilDone(b *bench.Bench, rate float64, script func()) {
	done := make(chan struct{}, 1)
	time.AfterFunc(2*warmup, func() { script(); done <- struct{}{} })
	for len(done) == 0 {
		_, err := b.Measure(l.Ctx, time.Now(), 0, []bench.Step{{Rate: rate, Length: 3 * warmup}})
		l.Must(err)
	}
}

// transferred returns how many bytes a process has read and written, in files and sockets.
func transferred(p *rig.Process) (read, wrote int64) {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/io", p.Pid()))
	_, _ = fmt.Sscanf(string(text), "rchar: %d\nwchar: %d", &read, &wrote)
	return read, wrote
}

// watchDisks measures the directories of group 0 until stop, which returns the most MiB that any has held.
func (l *lab) watchDisks() (stop func() int64) {
	var dirs []string
	for _, p := range l.voters[0] {
		dirs = append(dirs, p.Data)
	}
	ctx, cancel := context.WithCancel(l.Ctx)
	var watcher sync.WaitGroup
	var most int64
	watcher.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			for _, dir := range dirs {
				most = max(most, diskUse(dir))
			}
		}
	})
	return func() int64 {
		cancel()
		watcher.Wait()
		return most >> 20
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
