package admin

import (
	"context"
	"slices"
	"time"

	"example.com/muster/internal/adminapi"
)

// A Sample is the fleet's load between two reports.
type Sample struct {
	At time.Time `json:"at"`
	// Reads and Writes are per second.
	Reads  float64 `json:"reads"`
	Writes float64 `json:"writes"`
	// P99 is in milliseconds, from a write's arrival at its leader to its
	// reply. It is zero if there was no write.
	P99 float64 `json:"p99_ms,omitzero"`
}

// Watch reports on the given groups, or with none on all, again and again until
// ctx ends or show fails. The first report comes without a load.
func (c *Client) Watch(ctx context.Context, every time.Duration, numbers []int, show func(*Report, *Sample) error) error {
	var m meter
	for {
		report, err := c.Report(ctx, numbers...)
		if err != nil || ctx.Err() != nil {
			return err
		}
		if err := show(report, m.sample(report)); err != nil {
			return err
		}
		pause(ctx, every)
	}
}

// A meter turns the voters' counters into rates. The zero value is ready.
type meter struct {
	at   time.Time
	last map[processID]*adminapi.Status
}

// processID outlives a boot key, as the counters do.
type processID struct {
	addr string
	pid  int
}

// sample returns the load since the last report, or nil for the first.
// A process counts only if both reports have it, and the latencies of all are
// put in one histogram, since an average of percentiles means nothing.
func (m *meter) sample(r *Report) *Sample {
	sample, seconds := &Sample{At: r.At}, r.At.Sub(m.at).Seconds()
	var latency adminapi.Histogram
	current := map[processID]*adminapi.Status{}
	for _, g := range r.Groups {
		for _, p := range g.running() {
			id, now := processID{p.Addr, p.PID}, p.status
			current[id] = now
			// In containers a restarted process has the same pid, but smaller counts.
			if was, ok := m.last[id]; ok && now.Counters.Reads >= was.Counters.Reads && now.Counters.Writes >= was.Counters.Writes {
				sample.Reads += float64(now.Counters.Reads-was.Counters.Reads) / seconds
				sample.Writes += float64(now.Counters.Writes-was.Counters.Writes) / seconds
				addGrowth(&latency, was.WriteLatency, now.WriteLatency)
			}
		}
	}
	const percentile, msPerSecond = 0.99, 1000
	sample.P99 = quantile(latency, percentile) * msPerSecond
	if m.last == nil {
		sample = nil
	}
	m.at, m.last = r.At, current
	return sample
}

// addGrowth adds to sum what a histogram gained, unless its buckets differ.
func addGrowth(sum *adminapi.Histogram, was, now adminapi.Histogram) {
	if sum.Counts == nil {
		sum.Bounds, sum.Counts = now.Bounds, make([]uint64, len(now.Bounds)+1)
	}
	if !slices.Equal(sum.Bounds, now.Bounds) || len(now.Counts) != len(sum.Counts) || len(was.Counts) != len(sum.Counts) {
		return
	}
	for i, count := range now.Counts {
		sum.Counts[i] += count - min(count, was.Counts[i])
	}
}

// quantile interpolates within a bucket. Beyond the last bound it returns that.
func quantile(h adminapi.Histogram, q float64) float64 {
	var rank, lower float64
	for _, count := range h.Counts {
		rank += q * float64(count)
	}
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
