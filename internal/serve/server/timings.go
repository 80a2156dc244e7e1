package server

import (
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/protocol/voter"
)

// latencyBounds are closest around 15 ms, the p99 that writes must hold.
var latencyBounds = []float64{
	.00025, .0005, .001, .002, .003, .004, .006, .008, .01, .0125, .015, .02, .03, .05, .1, .25, .5, 1, 2.5,
}

var batchBounds = []float64{1, 2, 4, 8, 16, 32, 64, 128, 256, 512, 1024, 4096}

// timings are what the server measures, since the voter has no clock.
type timings struct {
	reads, writes, syncs, rounds adminapi.Histogram
}

func newTimings() timings {
	return timings{
		reads: adminapi.NewHistogram(latencyBounds), writes: adminapi.NewHistogram(latencyBounds),
		syncs: adminapi.NewHistogram(latencyBounds), rounds: adminapi.NewHistogram(batchBounds),
	}
}

func (t timings) clone() timings {
	t.reads, t.writes, t.syncs, t.rounds = t.reads.Clone(), t.writes.Clone(), t.syncs.Clone(), t.rounds.Clone()
	return t
}

func (s *server) observeRequest(took time.Duration, reads, writes int) {
	s.timings.reads.Observe(took.Seconds(), reads)
	s.timings.writes.Observe(took.Seconds(), writes)
}

func (t *timings) observeEvent(e voter.Event) {
	if e.Kind == voter.RoundBegan && e.Operations > 0 {
		t.rounds.Observe(float64(e.Operations), 1)
	}
}
