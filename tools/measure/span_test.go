package main

import (
	"maps"
	"testing"
	"time"

	"example.com/muster/internal/lab/rig"
)

func TestASpanFindsItsTailAndItsCheckpoints(t *testing.T) {
	var s span
	for second := range uint64(10) {
		quick := voterSample{Process: &rig.Process{Name: "quick"}, checkpointing: second >= 2 && second < 5}
		slow := voterSample{Process: &rig.Process{Name: "slow", Place: rig.Place{Group: 1}}, checkpointing: second >= 8}
		quick.status.Counters.Writes, slow.status.Counters.Reads = 1000*min(second, 3)+second, 1000*min(second, 7)
		s = append(s, sample{at: time.Unix(int64(second), 0), voters: []voterSample{quick, slow}})
	}
	if got, want := tail(s.finishes()), "half 3.0, 90% 3.0, the last of 2 7.0 (g1)"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	if got, want := s.checkpoints(), map[string]float64{"quick at 2 s": 3}; !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
