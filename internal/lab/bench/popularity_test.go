package bench

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTheGuideFindsTheKeysThatAPlainSearchDoes(t *testing.T) {
	for _, load := range []Load{{Sessions: 3}, {Sessions: 5000, Skew: 0.9}, {Sessions: 5000, Skew: 2, Hot: 0.5}} {
		for _, hand := range deal(&load, 3) {
			d := newDraws(hand)
			for range 1000 {
				var points [len(d.drawn)]float64
				for i := range points[1:] {
					points[i] = rand.Float64()
				}
				d.find(&points)
				for i, x := range points {
					if want, _ := slices.BinarySearch(hand, x*hand.share()); d.drawn[i] != want {
						t.Fatalf("of %d keys, it found %d at %v, want %d", len(hand), d.drawn[i], x, want)
					}
				}
			}
		}
	}
}
