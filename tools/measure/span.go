package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/muster/internal/config/adminapi"
)

// A span is two or more samples in a row. Its methods say what happened from the first to the last.
type span []sample

func (s span) last() *sample    { return &s[len(s)-1] }
func (s span) seconds() float64 { return s.last().at.Sub(s[0].at).Seconds() }

// until leaves out the samples that are more than so many seconds after the first.
func (s span) until(seconds float64) span {
	for len(s) > 2 && s.seconds() > seconds {
		s = s[:len(s)-1]
	}
	return s
}

// changes visits each voter between each two samples, with the seconds from the span's start to the later one.
func (s span) changes(visit func(before, after *voterSample, at float64)) {
	for i := 1; i < len(s); i++ {
		for v := range s[i].voters {
			visit(&s[i-1].voters[v], &s[i].voters[v], s[:i+1].seconds())
		}
	}
}

// cores divides up the machine, as the kernel counts it.
func (s span) cores() string {
	a, b, t := s[0].cpu, s.last().cpu, s.seconds()
	return fmt.Sprintf("user %.1f, kernel %.1f, interrupts %.1f, idle %.1f, idle for the disk %.1f, stolen %.1f",
		(b.User+b.Nice-a.User-a.Nice)/t, (b.System-a.System)/t, (b.IRQ+b.SoftIRQ-a.IRQ-a.SoftIRQ)/t,
		(b.Idle-a.Idle)/t, (b.Iowait-a.Iowait)/t, (b.Steal-a.Steal)/t)
}

// threads says how many of each role ran on average, and how many waited for a core.
func (s span) threads() string {
	share := 1 / s.seconds()
	used := map[string]cost{"client": cost{}.plus(s.last().own, share).plus(s[0].own, -share)}
	s.changes(func(before, after *voterSample, _ float64) {
		used[after.role()] = used[after.role()].plus(after.cost, share).plus(before.cost, -share)
	})
	return listed(used, func(c cost) string { return fmt.Sprintf("%.1f+%.1f", c.cpuSeconds, c.queuedSeconds) })
}

func (s span) disk() string {
	a, b, t := s[0].disk, s.last().disk, s.seconds()
	requests := func(count, ms uint64) string {
		return fmt.Sprintf("%.0f of %.1f ms", float64(count)/t, float64(ms)/float64(max(count, 1)))
	}
	return fmt.Sprintf("%.0f MB; writes %s, flushes %s, reads %s, discards %s", float64(b.WriteSectors-a.WriteSectors)*512/1e6/t,
		requests(b.WriteIOs-a.WriteIOs, b.WriteTicks-a.WriteTicks),
		requests(b.FlushRequestsCompleted-a.FlushRequestsCompleted, b.TimeSpentFlushing-a.TimeSpentFlushing),
		requests(b.ReadIOs-a.ReadIOs, b.ReadTicks-a.ReadTicks), requests(b.DiscardIOs-a.DiscardIOs, b.DiscardTicks-a.DiscardTicks))
}

// writers says how many MB a second each role wrote to files. A page that is written twice before a sync counts once.
func (s span) writers() string {
	written := map[string]float64{}
	s.changes(func(before, after *voterSample, _ float64) {
		written[after.role()] += float64(after.written - before.written)
	})
	return listed(written, func(bytes float64) string { return fmt.Sprintf("%.0f", bytes/1e6/s.seconds()) })
}

// waits gives the p50 and p99 of a write inside its leader, and of each role's syncs.
func (s span) waits() string {
	waits := map[string]adminapi.Histogram{}
	add := func(name string, h adminapi.Histogram) {
		sum := waits[name]
		sum.Add(h)
		waits[name] = sum
	}
	s.changes(func(before, after *voterSample, _ float64) {
		add(after.role()+"' syncs", after.status.SyncLatency.Since(before.status.SyncLatency))
		if after.status.Witness == nil {
			add("a write in its leader", after.status.WriteLatency.Since(before.status.WriteLatency))
		}
	})
	return listed(waits, func(h adminapi.Histogram) string {
		return fmt.Sprintf("%.1f/%.1f", 1000*h.Quantile(.5), 1000*h.Quantile(.99))
	})
}

// finishes returns when each group had answered all but a hundredth of its commands.
func (s span) finishes() map[string]float64 {
	left, finished := map[int]float64{}, map[string]float64{}
	answered := func(before, after *voterSample) float64 {
		a, b := before.status.Counters, after.status.Counters
		return float64(b.Reads + b.Writes - a.Reads - a.Writes)
	}
	s.changes(func(before, after *voterSample, _ float64) { left[after.Group] += .99 * answered(before, after) })
	s.changes(func(before, after *voterSample, at float64) {
		if after.status.Witness == nil && left[after.Group] > 0 {
			left[after.Group] -= answered(before, after)
			finished[fmt.Sprint("g", after.Group)] = at
		}
	})
	return finished
}

// terms counts the terms that each group began, if it began any.
func (s span) terms() map[string]uint64 {
	terms := map[string]uint64{}
	for i, v := range s.last().voters {
		if began := v.status.Term - s[0].voters[i].status.Term; began > 0 {
			name := fmt.Sprint("g", v.Group)
			terms[name] = max(terms[name], began)
		}
	}
	return terms
}

// checkpoints returns how many seconds each took, by its voter and start.
func (s span) checkpoints() map[string]float64 {
	took, began := map[string]float64{}, map[string]float64{}
	s.changes(func(before, after *voterSample, at float64) {
		if after.status.Witness != nil {
			return
		} else if !before.checkpointing {
			began[after.Name] = at
		} else if !after.checkpointing {
			took[fmt.Sprintf("%s at %.0f s", after.Name, began[after.Name])] = at - began[after.Name]
		}
	})
	return took
}

func (s *sample) checkpointing() (n int) {
	for _, v := range s.voters {
		if v.checkpointing && v.status.Witness == nil {
			n++
		}
	}
	return n
}

// seatings returns how many seconds after the first process's start each was seated, by their logs.
func (s *sample) seatings() map[string]float64 {
	timeOf := func(line string) time.Time {
		stamp, _, _ := strings.Cut(strings.TrimPrefix(line, "time="), " ")
		at, _ := time.Parse(time.RFC3339, stamp)
		return at
	}
	began, seated := timeOf(s.voters[0].Log()), map[string]float64{}
	for _, v := range s.voters {
		if before, _, ok := strings.Cut(v.Log(), " msg=seated "); ok {
			seated[v.Name] = timeOf(before[strings.LastIndex(before, "\n")+1:]).Sub(began).Seconds()
		}
	}
	return seated
}

// tail gives the median, the 90th percentile and the greatest of some figures, and says whose that is.
func tail(figures map[string]float64) string {
	names := slices.SortedFunc(maps.Keys(figures), func(a, b string) int { return cmp.Compare(figures[a], figures[b]) })
	if len(names) == 0 {
		return "none"
	}
	return fmt.Sprintf("half %.1f, 90%% %.1f, the last of %d %.1f (%s)",
		ranked(figures, 50), ranked(figures, 90), len(names), ranked(figures, 100), names[len(names)-1])
}

// ranked returns a percentile. It rounds down, so that of a few figures the 90th is not the greatest.
func ranked(figures map[string]float64, p int) float64 {
	if len(figures) == 0 {
		return 0
	}
	return slices.Sorted(maps.Values(figures))[max(len(figures)*p/100-1, 0)]
}

func listed[V any](figures map[string]V, show func(V) string) string {
	var items []string
	for _, name := range slices.Sorted(maps.Keys(figures)) {
		items = append(items, name+" "+show(figures[name]))
	}
	return cmp.Or(strings.Join(items, ", "), "none")
}
