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

// Count returns the number of observations.
func (h Histogram) Count() (n uint64) {
	for _, count := range h.Counts {
		n += count
	}
	return n
}

// Since returns what h has gained since an earlier copy of it, or the zero
// Histogram if it has gained nothing or is not a later copy.
func (h Histogram) Since(earlier Histogram) Histogram {
	if !h.matches(earlier) || h.Count() <= earlier.Count() {
		return Histogram{}
	}
	h = h.Clone()
	for i, count := range earlier.Counts {
		h.Counts[i] -= min(count, h.Counts[i])
	}
	h.Sum -= earlier.Sum
	return h
}

// Add adds the observations of another histogram. The zero Histogram takes the
// buckets of the first that it is given, and one with other buckets is left out.
func (h *Histogram) Add(other Histogram) {
	switch {
	case h.Counts == nil && other.matches(other):
		*h = other.Clone()
	case h.matches(other):
		for i, count := range other.Counts {
			h.Counts[i] += count
		}
		h.Sum += other.Sum
	}
}

// matches reports whether both are well formed and have the same buckets.
func (h Histogram) matches(other Histogram) bool {
	return len(h.Counts) == len(h.Bounds)+1 && len(other.Counts) == len(h.Counts) && slices.Equal(h.Bounds, other.Bounds)
}

// Quantile interpolates within a bucket, as Prometheus does. Beyond the last
// bound it returns that bound, and with no observations it returns 0.
func (h Histogram) Quantile(q float64) float64 {
	rank, lower := q*float64(h.Count()), 0.0
	if rank == 0 {
		return 0
	}
	for i, upper := range h.Bounds {
		count := float64(h.Counts[i])
		if rank <= count {
			return lower + (upper-lower)*rank/count
		}
		rank, lower = rank-count, upper
	}
	return lower
}
