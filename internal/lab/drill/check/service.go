package check

import (
	"slices"
	"time"

	"example.com/muster/internal/lab/drill/record"
)

// timelinePoints is about how many intervals a run is cut into.
const timelinePoints = 400

// Service is how the fleet looked to the stock client. It decides no verdict.
// Recorders' samples are pooled before any percentile is taken, and each
// record's time counts from its own start.
type Service struct {
	Length        time.Duration
	Writes, Reads Latency
	// Gaps has, for each group, the longest that a recorder went without a
	// saved write. That includes the client's own timeouts and pace.
	Gaps     []time.Duration
	Step     time.Duration `json:"-"`
	Timeline []Interval    `json:"-"`
}

// An Interval holds the requests first sent in one Step of the run.
type Interval struct {
	Latency
	Retried int // sendings that brought no answer
}

// Latency is from the first sending of a request to its answer. A request that
// was never answered counts until the client gave up.
type Latency struct {
	Count         int
	P50, P99, Max time.Duration
}

func newLatency(samples []time.Duration) Latency {
	if len(samples) == 0 {
		return Latency{}
	}
	slices.Sort(samples)
	n := len(samples)
	return Latency{n, samples[n/2], samples[n*99/100], samples[n-1]}
}

func measure(records []*record.Record) Service {
	var s Service
	for _, r := range records {
		s.addGaps(r)
		for _, e := range r.Exchanges {
			s.Length = max(s.Length, e.Until)
		}
	}
	s.Step = (s.Length/timelinePoints + 100*time.Millisecond).Truncate(100 * time.Millisecond)
	s.Timeline = make([]Interval, s.Length/s.Step+1)

	var writes, reads []time.Duration
	intervals := make([][]time.Duration, len(s.Timeline))
	for _, r := range records {
		for _, op := range s.routed(r) {
			took := op.Until - op.From
			intervals[op.From/s.Step] = append(intervals[op.From/s.Step], took)
			if op.request.Command.Writes() {
				writes = append(writes, took)
			} else {
				reads = append(reads, took)
			}
		}
	}
	s.Writes, s.Reads = newLatency(writes), newLatency(reads)
	for i, samples := range intervals {
		s.Timeline[i].Latency = newLatency(samples)
	}
	return s
}

// routed returns the span of each request of the steady load, and counts retries.
func (s *Service) routed(r *record.Record) map[string]operation {
	ops := map[string]operation{}
	for _, e := range r.Exchanges {
		if e.Aimed {
			continue
		}
		op, again := ops[e.Request.ID]
		if !again {
			op = operation{request: &e.Request, Span: e.Span}
		}
		op.Until = e.Until
		ops[e.Request.ID] = op
		if !e.Reply.Outcome.Answered() {
			s.Timeline[e.From/s.Step].Retried++
		}
	}
	return ops
}

func (s *Service) addGaps(r *record.Record) {
	if missing := r.Header.Groups - len(s.Gaps); missing > 0 {
		s.Gaps = append(s.Gaps, make([]time.Duration, missing)...)
	}
	lastSaved := map[int]time.Duration{}
	for _, e := range r.Exchanges {
		if e.Aimed || !e.Request.Command.Writes() {
			continue
		}
		group := e.Request.Group
		if _, begun := lastSaved[group]; !begun {
			lastSaved[group] = e.From
		}
		s.Gaps[group] = max(s.Gaps[group], e.Until-lastSaved[group])
		if e.Reply.Outcome == record.OK {
			lastSaved[group] = max(lastSaved[group], e.Until)
		}
	}
}
