package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
)

// report prints a verdict for each promise, and returns 1 if one is broken, or else 2 if the run was not whole.
func report(paths []string, finished bool) int {
	checks, brokenIn := map[int]int{}, map[int][]string{}
	var honest []*Record
	details := ""
	verdicts, turns := make([]*verdict, len(paths)), make(chan struct{}, 4)
	var all sync.WaitGroup
	for i, path := range paths {
		all.Go(func() {
			turns <- struct{}{}
			if r, err := loadRecord(path); err == nil {
				verdicts[i] = judge(r)
			}
			<-turns
		})
	}
	all.Wait()
	for _, v := range verdicts {
		if v == nil {
			finished = false
			continue
		}
		r := v.Record
		faults := 0
		for _, n := range r.Faults {
			faults += n
		}
		details += fmt.Sprintf("\n%s, seed %d: %d calls, %d answers from /readyz, %d random faults, %d breaches\n", r.Scenario, r.Seed, len(r.Ops), len(r.Probes), faults, len(v.examples))
		if v.undecided > 0 {
			finished = false
			details += fmt.Sprintf("    The search for an order gave up on %d keys.\n", v.undecided)
		}
		if !r.Complete && len(v.examples) > 0 {
			details += fmt.Sprintf("    It ended at %.3fs with no whole reading back. Any call that was then in flight is missing, which can raise a false alarm.\n", r.Ended)
		}
		if missed := v.unreached(); len(missed) > 0 {
			finished = false
			details += fmt.Sprintf("    It never reached the promises %v.\n", missed)
		}
		if len(r.Unmoved) > 0 {
			finished = false
			details += fmt.Sprintf("    No voter's %v ever rose.\n", r.Unmoved)
		}
		for _, what := range distinct(r.Skipped) {
			details += fmt.Sprintf("    Left out: %s.\n", what)
		}
		for what, n := range v.excused {
			details += fmt.Sprintf("    Excused: %d %s.\n", n, what)
		}
		shown := map[string]int{}
		for _, e := range v.examples {
			kind := fmt.Sprint(e.Promises, strings.Contains(e.Text, "no order"), strings.Contains(e.Text, "was ready"))
			if shown[kind]++; shown[kind] <= 2 && !strings.Contains(e.Text, "no prefix") || len(v.examples) < 6 {
				details += fmt.Sprintf("    %v %s\n", e.Promises, e.Text)
			}
		}
		for n, count := range v.checks {
			if checks[n] += count; v.broken[n] > 0 {
				brokenIn[n] = append(brokenIn[n], r.Scenario)
			}
		}
		if options.forge && len(v.examples) == 0 && r.Complete && (honest == nil || r.Wide || r.Scenario == "proxy" || slices.Contains([]string{"crashes", "features", "owners", "overload", "pools", "reserve", "udsf"}, r.Scenario)) {
			honest = append(honest, r)
		}
	}
	fmt.Println(details)
	fmt.Printf("%7s %9s  %s\n", "PROMISE", "CHECKS", "VERDICT")
	for _, n := range slices.Sorted(maps.Keys(checks)) {
		result := "held"
		if len(brokenIn[n]) > 0 {
			result = "BROKEN in " + strings.Join(brokenIn[n], ", ")
		}
		fmt.Printf("%7d %9d  %s\n", n, checks[n], result)
	}
	fmt.Println()
	tried := map[string]bool{}
	for _, r := range honest {
		finished = falsify(r, tried) && finished
	}
	switch {
	case len(brokenIn) > 0:
		fmt.Println("BROKEN:", slices.Sorted(maps.Keys(brokenIn)))
		return 1
	case !finished:
		fmt.Println("No promise was seen broken, but the check did not finish.")
		return 2
	}
	fmt.Println("Every promise that was checked held.")
	return 0
}

// unreached returns the promises that were the scenario's duty, and that it never checked.
func (v *verdict) unreached() []int {
	return those(v.Due, func(n int) bool { return v.checks[n] == 0 })
}
