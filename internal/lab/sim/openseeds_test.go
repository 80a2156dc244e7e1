package sim

import (
	"fmt"
	"strings"
	"testing"

	"example.com/muster/internal/lab/openbug"
)

// Any change to the protocol can send these seeds down other paths. That is no fix: find their causes first.
func TestOpenBugFiveRandomRunsFailForUnknownReasons(t *testing.T) {
	t.Parallel()
	for _, run := range []struct {
		seed    uint64
		script  func(*World)
		symptom string
	}{
		{89200661, randomWithTightLimits, "the group has not recovered beside a disk that hangs"},
		{89210366, RandomMoves, "takes part on storage that was refused"},
	} {
		t.Run(fmt.Sprint(run.seed), func(t *testing.T) {
			t.Parallel()
			_, err := Play(Options{Seed: run.seed}, run.script)
			if err != nil && !strings.Contains(err.Error(), run.symptom) {
				t.Fatalf("it fails in another way: %v", err)
			}
			openbug.Shows(t, err != nil, "%v", err)
		})
	}
}
