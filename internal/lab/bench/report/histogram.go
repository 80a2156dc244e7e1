package report

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"
)

// slowest is the greatest latency that a histogram tells apart.
const slowest = 100 * time.Second

// Histogram counts latencies. A percentile is the upper edge of its bucket, so it errs on the slow
// side. Histograms add up exactly, which percentiles do not.
type Histogram struct{ h *hdr.Histogram }

// Fine returns a histogram that is exact to 1%.
func Fine() Histogram { return withDigits(2) }

// Coarse returns a histogram that is exact to 7% or 64 µs, and small enough to keep by the thousand.
func Coarse() Histogram { return withDigits(1) }

func withDigits(digits int) Histogram {
	unit := int64(1)
	if digits == 1 {
		unit = 64
	}
	return Histogram{hdr.New(unit, slowest.Microseconds(), digits)}
}

// Record counts one latency.
func (h Histogram) Record(d time.Duration) {
	_ = h.h.RecordValue(min(max(d, 0), slowest).Microseconds()) // fails only out of range
}

// Add counts all that other has counted.
func (h Histogram) Add(other Histogram) { h.h.Merge(other.h) }

// Count is how many latencies have been recorded.
func (h Histogram) Count() int64 { return h.h.TotalCount() }

// Percentile returns the latency that p percent did not exceed, or 0 if there are none.
func (h Histogram) Percentile(p float64) time.Duration {
	return time.Duration(h.h.ValueAtPercentile(p)) * time.Microsecond
}

// MarshalText writes the significant digits, then each bucket's count up to the last one in use,
// with -n standing for n empty buckets.
func (h Histogram) MarshalText() ([]byte, error) {
	text := strconv.AppendInt(nil, h.h.SignificantFigures(), 10)
	var empty int64
	for _, n := range h.h.Export().Counts {
		if n == 0 {
			empty++
			continue
		}
		if empty > 0 {
			text = strconv.AppendInt(append(text, ' '), -empty, 10)
			empty = 0
		}
		text = strconv.AppendInt(append(text, ' '), n, 10)
	}
	return text, nil
}

// UnmarshalText reads what MarshalText wrote.
func (h *Histogram) UnmarshalText(text []byte) error {
	digits, counts, _ := strings.Cut(string(text), " ")
	grade := slices.Index([]string{"1", "2"}, digits)
	if grade < 0 {
		return fmt.Errorf("a histogram begins with 1 or 2, not %q", digits)
	}
	snapshot := withDigits(grade + 1).h.Export()
	rest := snapshot.Counts
	for field := range strings.FieldsSeq(counts) {
		n, err := strconv.ParseInt(field, 10, 64)
		if err != nil || len(rest) == 0 || n < -int64(len(rest)) {
			return fmt.Errorf("%q does not fit in a histogram", field)
		}
		rest[0] = max(n, 0)
		rest = rest[max(-n, 1):]
	}
	h.h = hdr.Import(snapshot)
	return nil
}
