//go:build full

package sim

import (
	"testing"
)

func playSearches(t *testing.T, script func(*World)) {
	count := seedsByTier(5, 60)
	tally := play(t, count, WithSearches(script))
	if *seeds == "" && (tally["client: sessions found"] == 0 || tally["client: lookups swept"] == 0) {
		t.Error("no search found anything, or no lookup was swept")
	}
	printIfVerbose(tally)
}

func TestRandomSearches(t *testing.T) { playSearches(t, Random) }

func TestRandomSearchesDuringMoves(t *testing.T) { playSearches(t, RandomMoves) }
