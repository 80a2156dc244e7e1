package main

import (
	"fmt"
	"strconv"

	"example.com/muster/internal/lab/bench/report"
)

// The table has a line for each run. It gives thousands of commands answered a second; the writes' p50, p99, and p99 in the
// worst ten seconds; the p99 of creates with aliases; calls that failed; µs of CPU a command; and cores stolen by the host.
const columns = " %-10s %4s %4s %4s %5s %6s %6s %7s %6s %s\n"

var heading = fmt.Sprintf(columns, "ms", "k/s", "p50", "p99", "worst", "create", "failed", "srv+cli", "stolen", "holds")

func line(store string, r *report.Result, failure error) string {
	if failure != nil {
		return fmt.Sprintf(" %-10s no result: %v\n", store, failure)
	}
	whole := r.Whole()
	s, create, cpu, holds := whole.Summary(), "-", "-", "yes"
	if whole.Creates.Count() > 0 {
		create = short(s.Create.P99)
	}
	if whole.Commands > 0 && r.Voters.Unmetered == 0 {
		cpu = fmt.Sprintf("%.0f+%.0f", whole.Micros(r.Voters.Cores), whole.Micros(r.GeneratorCores))
	}
	switch {
	case r.Check.Wrong > 0:
		holds = fmt.Sprintf("no: %d WRONG", r.Check.Wrong)
	case r.Check.Unread > 0:
		holds = "no: keys unread"
	case r.Check.Err() != nil:
		holds = "no: events missing"
	case !s.Holds:
		holds = "no"
	}
	return fmt.Sprintf(columns, store, short(s.Goodput/1000), short(s.Write.P50), short(s.Write.P99), short(r.Summary().WorstWindowP99),
		create, count(s.Failed), cpu, short(r.StolenCores), holds)
}

func short(x float64) string {
	if x < 99.95 {
		return fmt.Sprintf("%.1f", x)
	}
	return fmt.Sprintf("%.0f", x)
}

func count(n int64) string {
	if n < 100_000 {
		return strconv.FormatInt(n, 10)
	}
	return strconv.FormatInt(n/1000, 10) + "k"
}
