package bench

import (
	"time"

	"example.com/muster/internal/lab/bench/oracle"
)

// A lane hands its samples to the tally when it has this many, or has had them this long.
const (
	sampleBatch = 1024
	sampleDelay = 100 * time.Millisecond
)

// sample is a finished operation, or else the news of a retry.
type sample struct {
	due, took time.Duration
	commands  int
	kind      oracle.Kind
	outcome   oracle.Outcome
	retry     bool
	reserved  bool // a create whose aliases were reserved ahead
}

// samples saves a lane from taking the tally's lock for every operation.
type samples struct {
	tally   *tally // nil while nothing is being measured
	group   int
	pending []sample
	handed  time.Duration
}

func (s *samples) add(x sample) { s.pending = append(s.pending, x) }

func (s *samples) wrote(now time.Duration) {
	if s.tally != nil {
		s.tally.endGap(s.group, min(now, s.tally.end)-s.tally.start)
	}
}

func (s *samples) handOverIfDue(now time.Duration) {
	if len(s.pending) >= sampleBatch || now-s.handed >= sampleDelay {
		s.handed = now
		s.handOver()
	}
}

func (s *samples) handOver() {
	if s.tally != nil {
		s.tally.add(s.group, s.pending)
	}
	s.pending = s.pending[:0]
}
