package report

import (
	"testing"
	"time"
)

func TestHistogramsSurviveText(t *testing.T) {
	for _, h := range []Histogram{Fine(), Coarse()} {
		for _, d := range []time.Duration{0, time.Millisecond, time.Millisecond, 14 * time.Millisecond, time.Hour} {
			h.Record(d)
		}
		text, _ := h.MarshalText()
		var back Histogram
		if err := back.UnmarshalText(text); err != nil || !back.h.Equals(h.h) {
			t.Errorf("%s came back different: %v", text, err)
		}
	}
	for _, text := range []string{"", "3 1", "1 x", "1 -100000 1"} {
		if new(Histogram).UnmarshalText([]byte(text)) == nil {
			t.Errorf("accepted %q", text)
		}
	}
}

// The mean of these two p99s would be half a second.
func TestSumsAreNotAverages(t *testing.T) {
	busy, idle := Fine(), Fine()
	for range 1000 {
		busy.Record(time.Millisecond)
	}
	idle.Record(time.Second)
	busy.Add(idle)
	if p99 := busy.Percentile(99); p99 < time.Millisecond || p99 > 1010*time.Microsecond {
		t.Fatalf("p99 is %v", p99)
	}
}
