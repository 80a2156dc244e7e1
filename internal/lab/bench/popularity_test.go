package bench

import (
	"math"
	"sort"
	"testing"
)

func TestEachKeyIsDrawnAsOftenAsZipfsLawSays(t *testing.T) {
	for _, load := range []Load{{Sessions: 3}, {Sessions: 5000, Skew: 0.9}, {Sessions: 5000, Skew: 2, Hot: 0.5}} {
		const parts = 3
		drawn := make([]float64, load.Sessions) // by rank
		for part, hand := range deal(&load, parts) {
			// The random numbers of one cell give first one key and then another.
			width := math.MaxUint64 / uint64(len(hand.cells))
			for key := range hand.cells {
				const steps, margin = 1 << 30, 1 << 16
				at := func(step int) int { return hand.keyAt(uint64(key)*width + margin + uint64(step)*(width/steps)) }
				first, last := at(0), at(steps-1)
				change := float64(sort.Search(steps, func(step int) bool { return at(step) != first })) / steps
				drawn[part+first*parts] += hand.share / float64(len(hand.cells)) * change
				drawn[part+last*parts] += hand.share / float64(len(hand.cells)) * (1 - change)
			}
		}
		var total float64
		for rank := range drawn {
			total += math.Pow(float64(rank+1), -load.Skew)
		}
		drawn[0] -= load.Hot
		for rank, got := range drawn {
			if want := math.Pow(float64(rank+1), -load.Skew) / total * (1 - load.Hot); math.Abs(got/want-1) > 1e-4 {
				t.Fatalf("with the skew %v, rank %d has the share %v, want %v", load.Skew, rank, got, want)
			}
		}
	}
}
