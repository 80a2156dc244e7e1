// Package report holds what a benchmark measured, in a form that can be saved, merged with the
// results of other client machines, and printed. Percentiles are only ever derived, last of all.
package report

import (
	"slices"
	"time"
)

const (
	// Window is the stretch of time over which each group's latency is judged.
	Window = 10 * time.Second
	// Target is the p99 of writes, and of creates, under which a load is said to hold.
	Target = 15 * time.Millisecond
	// maxExamples bounds the wrong answers that are kept in words.
	maxExamples = 10
)

// Result is one run. An operation belongs to the step, second and window in which it was due.
// A failed one is in the histograms too, as having taken at least the deadline.
type Result struct {
	Load     string    `json:"load"` // in words
	Began    time.Time `json:"began"`
	Shards   []string  `json:"shards"`
	Clients  int       `json:"clients"`
	Steps    []Step    `json:"steps"`
	Timeline []Second  `json:"timeline"`
	Groups   []Group   `json:"groups"` // by ascending number
	Check    Check     `json:"check"`
	Voters   Voters    `json:"voters"`
	// GeneratorCores is the CPU time that the generator itself used, for each second of the run.
	GeneratorCores float64 `json:"generator_cores"`
	// StolenCores is what the host of the generator's machine kept from it. Above about one, the tails are the host's.
	StolenCores float64 `json:"stolen_cores"`
	// Packets is how many TCP segments its machine sent. With voters on that machine, it includes theirs.
	Packets int64 `json:"packets"`
	// Trials lists every rate that a search tried. The rest then describes the best of them.
	Trials []StepSummary `json:"trials,omitempty"`
}

// Step is a stretch of the run at one rate.
type Step struct {
	Rate     float64   `json:"rate"`
	Seconds  float64   `json:"seconds"`
	Commands int64     `json:"commands"` // of the calls that were answered in time
	Writes   Histogram `json:"writes"`   // of one step, as in every other histogram of writes
	Reads    Histogram `json:"reads"`    // by key
	Creates  Histogram `json:"creates"`  // with aliases, which take two steps
	Lookups  Histogram `json:"lookups"`  // by alias, likewise
	Reserved Histogram `json:"reserved"` // creates whose aliases were reserved ahead, which are not among Creates
	Refusals Histogram `json:"refusals"` // how long the store took to say no

	Answered map[string]int64 `json:"answered"` // by kind of operation
	Unmet    map[string]int64 `json:"unmet"`    // those of the answered whose condition failed
	Failed   map[string]int64 `json:"failed"`   // by kind of operation and reason
	Retries  int64            `json:"retries"`
	Gap      Gap              `json:"longest_gap"` // of those that began in it, in any group
}

// Second is one second of the timeline.
type Second struct {
	Answered int64     `json:"answered"`
	Failed   int64     `json:"failed"`
	Writes   Histogram `json:"writes"`
}

// Group is one group's share of the run.
type Group struct {
	Number  int         `json:"group"`
	Failed  int64       `json:"failed"`
	Gap     Gap         `json:"longest_gap"`
	Windows []Histogram `json:"write_windows"`
}

// Gap is a time during which no write of a group was answered.
type Gap struct {
	From   time.Duration `json:"from_ns"`
	Length time.Duration `json:"length_ns"`
}

// OrLonger returns the longer of two gaps.
func (g Gap) OrLonger(other Gap) Gap {
	if other.Length > g.Length {
		return other
	}
	return g
}

// Check is the verdict on the answers, those of the preload and the warm-up included.
type Check struct {
	Answers  int64    `json:"answers"`
	Repeats  int64    `json:"repeated_ids"`
	ReadBack int64    `json:"keys_read_back"`
	Live     int64    `json:"live_sessions"`
	Unread   int64    `json:"keys_not_read_back"`
	Wrong    int64    `json:"wrong"`
	Examples []string `json:"examples,omitempty"`
	Events   Events   `json:"events"`
}

// Events is the record of expiry events. An event may go to any machine's
// clients, so only the merged results of a whole run show whether one is missing.
type Events struct {
	// Owed has a fingerprint of each session that must have expired, and Heard one for each event.
	Owed  []uint32 `json:"owed"`
	Heard []uint32 `json:"heard"`
	// Share is how much of the run this covers, from 0 to 1.
	Share float64 `json:"share"`
}

// Whole reports whether the record covers the whole run.
func (e Events) Whole() bool { return e.Share > 0.9999 }

// Missing counts the sessions that are owed an event and have had none. It means nothing unless the record is whole.
func (e Events) Missing() (missing int) {
	heard := slices.Sorted(slices.Values(e.Heard))
	for _, owed := range e.Owed {
		if _, found := slices.BinarySearch(heard, owed); !found {
			missing++
		}
	}
	return missing
}

// Voters is what the store's processes used during the run.
type Voters struct {
	Count      int     `json:"count"`
	Unmetered  int     `json:"unmetered,omitempty"` // further ones, which did not answer and are in none of these figures
	Cores      float64 `json:"cores"`
	MaxBytes   int64   `json:"max_private_bytes"` // of any one, before or after
	TotalBytes int64   `json:"total_private_bytes"`
	Elections  int64   `json:"elections"`
}

// NewStep returns a step in which nothing has been counted yet.
func NewStep(rate, seconds float64) Step {
	return Step{
		Rate: rate, Seconds: seconds,
		Writes: Fine(), Reads: Fine(), Creates: Fine(), Lookups: Fine(), Reserved: Fine(), Refusals: Fine(),
		Answered: map[string]int64{}, Unmet: map[string]int64{}, Failed: map[string]int64{},
	}
}

// Whole returns all the steps as one, at their mean rate.
func (r *Result) Whole() *Step {
	whole, offered := NewStep(0, 0), 0.0
	for _, s := range r.Steps {
		whole.add(&s)
		whole.Seconds, offered = whole.Seconds+s.Seconds, offered+s.Rate*s.Seconds
	}
	whole.Rate = offered / whole.Seconds
	return &whole
}

// Micros returns the CPU time for each command that was answered, if so many cores were in use.
func (s *Step) Micros(cores float64) float64 { return 1e6 * cores / s.Goodput() }

// Goodput is the commands answered in time, for each second.
func (s *Step) Goodput() float64 { return float64(s.Commands) / s.Seconds }

// Holds reports whether the store kept up. Failed reads count too: a store may not starve them to pass.
func (s *Step) Holds() bool {
	slowest := max(s.Writes.Percentile(99), s.Creates.Percentile(99), s.Reserved.Percentile(99))
	return slowest < Target && total(s.Failed)*100 < total(s.Answered)
}

// Add takes in the verdict on other answers.
func (c *Check) Add(other Check) {
	c.Answers += other.Answers
	c.Repeats += other.Repeats
	c.ReadBack += other.ReadBack
	c.Live += other.Live
	c.Unread += other.Unread
	c.Wrong += other.Wrong
	c.Events.Owed = append(c.Events.Owed, other.Events.Owed...)
	c.Events.Heard = append(c.Events.Heard, other.Events.Heard...)
	c.Events.Share += other.Events.Share
	c.Examples = append(c.Examples, other.Examples[:min(len(other.Examples), maxExamples-len(c.Examples))]...)
}

func total(counts map[string]int64) (sum int64) {
	for _, n := range counts {
		sum += n
	}
	return sum
}
