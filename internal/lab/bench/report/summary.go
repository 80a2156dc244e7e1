package report

import (
	"slices"
	"time"
)

// Summary is a result's main figures, for programs that would rather not decode histograms.
type Summary struct {
	Steps         []StepSummary `json:"steps"`
	WorstGroupP99 float64       `json:"worst_group_write_p99_ms"`
	// WorstWindowP99 is that of all groups together, in the worst Window that begins on any second.
	WorstWindowP99 float64 `json:"worst_window_write_p99_ms"`
	// WindowsP99 is the same for each Window in turn.
	WindowsP99 []float64 `json:"write_p99_ms_by_window"`
	// LongestCall is the longest that any read or write took.
	LongestCall float64   `json:"longest_call_ms"`
	LongestGap  float64   `json:"longest_gap_ms"`
	SecondsP99  []float64 `json:"write_p99_ms_by_second"`
}

// StepSummary is a step's main figures.
type StepSummary struct {
	Rate    float64     `json:"rate"`
	Seconds float64     `json:"seconds"`
	Goodput float64     `json:"goodput"`
	Holds   bool        `json:"holds"`
	Failed  int64       `json:"failed"`
	Write   Percentiles `json:"write_ms"`
	Read    Percentiles `json:"read_ms"`
	Create  Percentiles `json:"create_with_aliases_ms"`
	Lookup  Percentiles `json:"lookup_ms"`

	Reserved Percentiles `json:"create_reserved_ahead_ms,omitzero"`
}

// Percentiles are in milliseconds.
type Percentiles struct {
	P50  float64 `json:"p50"`
	P99  float64 `json:"p99"`
	P999 float64 `json:"p99.9"`
}

// Summary derives the main figures.
func (r *Result) Summary() Summary {
	all := r.Subset(All)
	s := Summary{WorstGroupP99: ms(all.WorstP99), LongestGap: ms(all.Gap.Length)}
	for _, step := range r.Steps {
		s.Steps = append(s.Steps, step.Summary())
		for _, calls := range []Histogram{step.Writes, step.Reads, step.Creates, step.Lookups, step.Reserved} {
			s.LongestCall = max(s.LongestCall, ms(calls.Percentile(100)))
		}
	}
	length := int(Window / time.Second)
	for from := range max(len(r.Timeline)-length, 0) + 1 {
		s.WorstWindowP99 = max(s.WorstWindowP99, writeP99(r.Timeline[from:min(from+length, len(r.Timeline))]))
	}
	for window := range slices.Chunk(r.Timeline, length) {
		s.WindowsP99 = append(s.WindowsP99, writeP99(window))
	}
	for _, second := range r.Timeline {
		s.SecondsP99 = append(s.SecondsP99, ms(second.Writes.Percentile(99)))
	}
	return s
}

// Summary derives the main figures.
func (s *Step) Summary() StepSummary {
	return StepSummary{
		s.Rate, s.Seconds, s.Goodput(), s.Holds(), total(s.Failed),
		percentiles(s.Writes), percentiles(s.Reads), percentiles(s.Creates), percentiles(s.Lookups),
		percentiles(s.Reserved),
	}
}

func writeP99(seconds []Second) float64 {
	writes := Coarse()
	for _, second := range seconds {
		writes.Add(second.Writes)
	}
	return ms(writes.Percentile(99))
}

func percentiles(h Histogram) Percentiles {
	return Percentiles{ms(h.Percentile(50)), ms(h.Percentile(99)), ms(h.Percentile(99.9))}
}

// Subset is the writes of some groups.
type Subset struct {
	Groups      int
	Failed      int64
	Writes      Histogram
	WorstP99    time.Duration // of any one group in any one Window
	WorstGroup  int
	WorstWindow int
	Gap         Gap
	GapGroup    int
}

// Subset sums up the groups for which chosen is true.
func (r *Result) Subset(chosen func(group int) bool) Subset {
	s := Subset{Writes: Coarse()}
	for _, g := range r.Groups {
		if !chosen(g.Number) {
			continue
		}
		s.Groups++
		s.Failed += g.Failed
		if g.Gap.Length > s.Gap.Length {
			s.Gap, s.GapGroup = g.Gap, g.Number
		}
		for i, window := range g.Windows {
			s.Writes.Add(window)
			if p99 := window.Percentile(99); p99 > s.WorstP99 {
				s.WorstP99, s.WorstGroup, s.WorstWindow = p99, g.Number, i
			}
		}
	}
	return s
}

// All chooses every group.
func All(int) bool { return true }
