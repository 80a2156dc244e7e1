//go:build ignore

// Recorder runs a fleet under load and faults, records every client's calls, and judges the record. See run.sh.
package main

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
)

var (
	seconds   = flag.Float64("seconds", 100, "for how long random faults begin")
	scale     = flag.Int("scale", 2, "how many clients")
	parallel  = flag.Int("parallel", 3, "the most faults at once")
	nHosts    = flag.Int("hosts", 7, "hosts")
	control   = flag.Bool("control", false, "leave the scenario's trigger out")
	noIDs     = flag.Bool("no-ids", false, "resend pushes without IDs, as stock libraries do")
	sick      = flag.Bool("sick", false, "with -loops, also make disks hang and fill")
	long      = flag.Float64("long", 0, "the share of faults that last 11 to 40 s")
	rawFences = flag.Bool("raw-fences", false, "fence no owner through the Go client")
	lie       = flag.Bool("falsify", false, "also judge falsified copies of the record")
)

func main() {
	flag.IntVar(&groups, "groups", 3, "data groups")
	flag.IntVar(&bulk, "bulk", bulk, "the mean size of the standing sessions")
	flag.Float64Var(&pause, "pause", pause, "seconds between a client's calls")
	flag.BoolVar(&useLoops, "loops", false, "give each host an ext4 of its own, so that a power cut loses what was not synced")
	flag.StringVar(&top, "dir", "", "an empty folder")
	flag.Parse()
	muster = os.Getenv("MUSTER")
	run := scenarios[flag.Arg(0)]
	if run == nil || top == "" || os.Getpid() != 1 {
		fmt.Println("use run.sh, with one of", slices.Sorted(maps.Keys(scenarios)))
		os.Exit(2)
	}
	run()
	loading.Store(false)
	for _, s := range allSeats() {
		s.signal(9)
	}
	recMu.Lock()
	v := judge(&rec)
	count := func(l []string) map[string]int {
		m := map[string]int{}
		for _, s := range l {
			m[s]++
		}
		return m
	}
	var kinds []string
	calls, _ := os.Create(top + "/calls.log")
	for _, e := range rec.Events {
		fmt.Fprintf(calls, "%.2f 0 event %s ok\n", e.T, e.Consumer)
	}
	for _, o := range rec.Ops {
		fmt.Fprintf(calls, "%.2f %.2f %s %s %s %.300s\n", o.T0, o.T1-o.T0, o.Load, o.Via, o.Out, fmt.Sprint(o))
		kinds = append(kinds, o.Load+"/"+o.Out)
	}
	fmt.Printf("%s: %d calls, %d events, %d listings, %d ready answers, %d faults, in %.0f s; %d keys undecided\n  %v\n  %v\n", flag.Arg(0),
		len(rec.Ops), len(rec.Events), len(rec.Passes), len(rec.Probes), len(rec.Faults), now(), v.undecided, count(kinds), count(rec.Faults))
	held, broken := map[int64]int{}, map[int64]int{}
	for promises, n := range v.checks {
		for _, p := range strings.Fields(promises) {
			if held[atoi(p)] += n; v.broken[promises] > 0 {
				broken[atoi(p)] += v.broken[promises]
			}
		}
	}
	fmt.Println("  checks:", held)
	for _, e := range v.examples {
		fmt.Println("  " + e)
	}
	fooled := *lie && !falsify(&rec)
	switch {
	case len(broken) > 0:
		fmt.Println("BROKEN (promise:times):", broken)
		os.Exit(1)
	case readBack == 0 && !readBackless || fooled:
		fmt.Println("the check did not finish")
		os.Exit(2)
	}
	fmt.Println("every promise that was checked held")
}
