package adminapi

import "slices"

// A Histogram counts observations since the process started. Unlike
// Prometheus's own it takes a whole batch in one step, and has no atomics.
type Histogram struct {
	// Bounds are the buckets' upper ends, in seconds if they are times.
	Bounds []float64 `json:"bounds"`
	// Counts has each bucket's own count, and then that of anything greater.
	Counts []uint64 `json:"counts"`
	Sum    float64  `json:"sum"`
}

// NewHistogram returns an empty histogram. It keeps bounds, which must ascend.
func NewHistogram(bounds []float64) Histogram {
	return Histogram{Bounds: bounds, Counts: make([]uint64, len(bounds)+1)}
}

// Observe counts a value some number of times.
func (h *Histogram) Observe(value float64, times int) {
	if times > 0 {
		bucket, _ := slices.BinarySearch(h.Bounds, value)
		h.Counts[bucket] += uint64(times)
		h.Sum += value * float64(times)
	}
}

// Clone returns a copy that later observations leave alone.
func (h Histogram) Clone() Histogram {
	h.Counts = slices.Clone(h.Counts)
	return h
}
