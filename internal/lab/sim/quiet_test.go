//go:build full

package sim

import (
	"testing"

	"example.com/muster/internal/store/session"
)

func TestAQuietGroupDoesNotGatherRecordsOfProgress(t *testing.T) {
	t.Parallel()
	_, err := Play(Options{Seed: 1}, func(w *World) {
		w.Limits.Checkpoint, w.SegmentBytes = 1<<30, 1<<20
		a, _, _, _, _ := idling(w)
		for range 2200 {
			w.Do(session.Op{Kind: session.Set, Key: []byte("k"), Value: []byte("v")})
			w.Run(second)
		}
		w.Require("a checkpoint has dropped them", a.voter.Counters().Checkpoints > 0)
	})
	if err != nil {
		t.Fatal(err)
	}
}
