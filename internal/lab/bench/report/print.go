package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

func (p Percentiles) String() string { return fmt.Sprintf("%.1f / %.1f / %.1f", p.P50, p.P99, p.P999) }

// Print writes the result for people to read.
func (r *Result) Print(w io.Writer) {
	fmt.Fprintf(w, "%d groups, %d clients; %s\n\n", len(r.Groups), r.Clients, r.Load)
	table := tabwriter.NewWriter(w, 0, 0, 3, ' ', 0)
	fmt.Fprintln(table, "offered/s\tfor\tgoodput/s\twrite ms p50 / p99 / p99.9\tread ms p50 / p99 / p99.9\tfailed\tholds")
	rows := r.Trials
	if rows == nil {
		rows = r.Summary().Steps
	}
	for _, s := range rows {
		fmt.Fprintf(table, "%.0f\t%gs\t%.0f\t%v\t%v\t%d\t%s\n",
			s.Rate, s.Seconds, s.Goodput, s.Write, s.Read, s.Failed, yesNo(s.Holds))
	}
	table.Flush()
	fmt.Fprintln(w)
	if r.Trials != nil && r.Steps[0].Holds() {
		fmt.Fprintf(w, "holds      %.0f/s\n", r.Steps[0].Rate)
	}
	for i := range r.Steps {
		r.Steps[i].printExceptions(w)
	}
	fmt.Fprintf(w, "groups     %v\n", r.Subset(All))
	summary := r.Summary()
	fmt.Fprintf(w, "worst      write p99 of all groups in any %v %.1f ms; longest call %.0f ms\n", Window, summary.WorstWindowP99, summary.LongestCall)
	fmt.Fprintf(w, "windows    write p99 in each %v: %.1f ms\n", Window, summary.WindowsP99)
	if r.Voters.Count > 0 {
		fmt.Fprintf(w, "voters     %v\n", r.Voters)
	}
	if r.Voters.Unmetered > 0 {
		fmt.Fprintf(w, "UNMETERED  %d voters did not answer, so the figures for CPU and memory are too low\n", r.Voters.Unmetered)
	}
	fmt.Fprintf(w, "generator  %.2f cores\n", r.GeneratorCores)
	fmt.Fprintf(w, "stolen     %.2f cores, by the host of the generator's machine\n", r.StolenCores)
	r.printCosts(w)
	fmt.Fprintf(w, "check      %v\n", r.Check)
}

func (r *Result) printCosts(w io.Writer) {
	if whole := r.Whole(); whole.Commands > 0 {
		fmt.Fprintf(w, "a command  took %.0f µs in voters and %.0f in the generator, whose machines sent %.2f packets\n",
			whole.Micros(r.Voters.Cores), whole.Micros(r.GeneratorCores), float64(r.Packets)/float64(whole.Commands))
	}
}

func (s *Step) printExceptions(w io.Writer) {
	if s.Creates.Count()+s.Lookups.Count() > 0 {
		fmt.Fprintf(w, "two steps  at %.0f/s: creates with aliases %v ms, look-ups %v ms\n",
			s.Rate, percentiles(s.Creates), percentiles(s.Lookups))
	}
	if s.Reserved.Count() > 0 {
		fmt.Fprintf(w, "reserved   at %.0f/s: creates whose aliases were reserved ahead %v ms, not counting that step\n",
			s.Rate, percentiles(s.Reserved))
	}
	if len(s.Unmet) > 0 {
		fmt.Fprintf(w, "unmet      conditions at %.0f/s, which are right answers: %s\n", s.Rate, list(s.Unmet))
	}
	if len(s.Failed) > 0 {
		fmt.Fprintf(w, "failed     at %.0f/s: %s\n", s.Rate, list(s.Failed))
	}
	if s.Refusals.Count() > 0 {
		fmt.Fprintf(w, "refusals   at %.0f/s took %v ms\n", s.Rate, percentiles(s.Refusals))
	}
	if s.Retries > 0 {
		fmt.Fprintf(w, "retries    at %.0f/s: %d\n", s.Rate, s.Retries)
	}
}

// PrintTimeline writes a line for each second.
func (r *Result) PrintTimeline(w io.Writer) {
	for i, second := range r.Timeline {
		fmt.Fprintf(w, "%4ds %v\n", i, second)
	}
}

func (s Second) String() string {
	return fmt.Sprintf("%8d answered %8d failed   write %v ms", s.Answered, s.Failed, percentiles(s.Writes))
}

func (s Subset) String() string {
	return fmt.Sprintf("%d: write %v ms, %d failed; worst p99 in %v %.1f ms (group %d from %v); longest gap %.0f ms (group %d at %.1fs)",
		s.Groups, percentiles(s.Writes), s.Failed, Window, ms(s.WorstP99), s.WorstGroup, time.Duration(s.WorstWindow)*Window,
		ms(s.Gap.Length), s.GapGroup, s.Gap.From.Seconds())
}

func (v Voters) String() string {
	return fmt.Sprintf("%d: %.2f cores; private memory %.0f MiB in all, at most %.1f MiB each; %d elections",
		v.Count, v.Cores, float64(v.TotalBytes)/(1<<20), float64(v.MaxBytes)/(1<<20), v.Elections)
}

func (c Check) String() string {
	verdict := fmt.Sprintf("%d wrong of %d answers; %d IDs repeated; %d keys read back, %d of them live",
		c.Wrong, c.Answers, c.Repeats, c.ReadBack, c.Live)
	switch e := c.Events; {
	case e.Whole():
		verdict += fmt.Sprintf("; %d events for %d expiries, %d missing", len(e.Heard), len(e.Owed), e.Missing())
	case e.Share > 0:
		verdict += fmt.Sprintf("; %d events (merge a whole run to see if any is missing)", len(e.Heard))
	}
	if c.Unread > 0 {
		verdict += fmt.Sprintf("; %d COULD NOT BE READ BACK", c.Unread)
	}
	return strings.Join(append([]string{verdict}, c.Examples...), "\n  ")
}

// Err is nil only if every answer was right and every key was read back.
func (c Check) Err() error {
	switch {
	case c.Wrong > 0:
		return fmt.Errorf("the store gave %d wrong answers; unless another client wrote to the same keys, that is a bug: keep its data and logs", c.Wrong)
	case c.Unread > 0:
		return fmt.Errorf("%d keys could not be read back, so the run is not fully checked; see muster status", c.Unread)
	case c.Events.Whole() && c.Events.Missing() > 0:
		return fmt.Errorf("%d sessions expired with no event; unless another run took their events, that is a bug",
			c.Events.Missing())
	}
	return nil
}

func list(counts map[string]int64) string {
	var items []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		items = append(items, fmt.Sprintf("%d %s", counts[name], name))
	}
	return strings.Join(items, ", ")
}

func ms(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

func yesNo(b bool) string {
	if b {
		return "yes"
	}
	return "no"
}
