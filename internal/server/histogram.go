package server

import (
	"slices"
	"time"

	"example.com/muster/internal/voter"
)

// latencyBounds are closest around 15 ms, the p99 that writes must hold.
var latencyBounds = []float64{
	.00025, .0005, .001, .002, .003, .004, .006, .008, .01, .0125, .015, .02, .03, .05, .1, .25, .5, 1, 2.5,
}

var batchBounds = []float64{1, 2, 4, 8, 16, 32, 64, 128, 256, 512, 1024, 4096}

// A Histogram counts observations since the process started. Unlike
// Prometheus's own it takes a whole batch in one step, and has no atomics.
type Histogram struct {
	// Bounds are the buckets' upper ends, in seconds if they are times.
	Bounds []float64 `json:"bounds"`
	// Counts has each bucket's own count, and then that of anything greater.
	Counts []uint64 `json:"counts"`
	Sum    float64  `json:"sum"`
}

func newHistogram(bounds []float64) Histogram {
	return Histogram{Bounds: bounds, Counts: make([]uint64, len(bounds)+1)}
}

func (h *Histogram) observe(value float64, times int) {
	if times > 0 {
		bucket, _ := slices.BinarySearch(h.Bounds, value)
		h.Counts[bucket] += uint64(times)
		h.Sum += value * float64(times)
	}
}

func (h Histogram) clone() Histogram {
	h.Counts = slices.Clone(h.Counts)
	return h
}

// timings are what the server measures, since the voter has no clock.
type timings struct {
	reads, writes, syncs, rounds Histogram
}

func newTimings() timings {
	return timings{
		reads: newHistogram(latencyBounds), writes: newHistogram(latencyBounds),
		syncs: newHistogram(latencyBounds), rounds: newHistogram(batchBounds),
	}
}

func (t timings) clone() timings {
	t.reads, t.writes, t.syncs, t.rounds = t.reads.clone(), t.writes.clone(), t.syncs.clone(), t.rounds.clone()
	return t
}

func (t *timings) observeRequest(took time.Duration, reads, writes int) {
	t.reads.observe(took.Seconds(), reads)
	t.writes.observe(took.Seconds(), writes)
}

func (t *timings) observeEvent(e voter.Event) {
	if e.Kind == voter.RoundBegan && e.Operations > 0 {
		t.rounds.observe(float64(e.Operations), 1)
	}
}
