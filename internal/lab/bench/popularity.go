package bench

import (
	"math"
	"math/rand/v2"
	"slices"

	"example.com/muster/internal/lab/bench/oracle"
)

// popularity holds, for each key of a lane, the share of the group's operations that go to it
// and to the keys before it.
type popularity []float64

// deal hands a group's sessions out to so many parts like cards, the most popular first.
func deal(load *Load, parts int) []popularity {
	weight := func(rank int) float64 { return math.Pow(float64(rank+1), -load.Skew) }
	var total float64
	for rank := range load.Sessions {
		total += weight(rank)
	}
	hands, sums := make([]popularity, parts), make([]float64, parts)
	sums[0] = load.Hot
	for rank := range load.Sessions {
		part := rank % parts
		sums[part] += weight(rank) / total * (1 - load.Hot)
		hands[part] = append(hands[part], sums[part])
	}
	return hands
}

func (p popularity) share() float64 { return p[len(p)-1] }

// draws picks keys by their popularity. It picks many at a time, since among a million keys each step is a miss of the cache.
type draws struct {
	popularity
	// guide has the first key that reaches into each of some equal parts of the share, and then the last key.
	guide []int32
	drawn [32]int
	left  int
}

func newDraws(p popularity) *draws {
	parts, key := len(p)/4+1, 0
	d := &draws{popularity: p, guide: make([]int32, parts+1)}
	for part := range parts {
		for key < len(p)-1 && p[key] < float64(part)/float64(parts)*p.share() {
			key++
		}
		d.guide[part] = int32(key)
	}
	d.guide[parts] = int32(len(p) - 1)
	return d
}

func (d *draws) next(o *oracle.Oracle) int {
	if d.left == 0 {
		var points [len(d.drawn)]float64
		for i := range points {
			points[i] = rand.Float64()
		}
		d.find(&points)
		o.Warm(d.drawn[:])
		d.left = len(d.drawn)
	}
	d.left--
	return d.drawn[d.left]
}

// find gives drawn the key at each of some points, which are from 0 to 1.
func (d *draws) find(points *[32]float64) {
	var first, last [len(d.drawn)]int32
	var reach [len(d.drawn)]float64
	for i, x := range points {
		part := int(x * float64(len(d.guide)-1))
		first[i], last[i] = d.guide[part], d.guide[part+1]
	}
	for i := range points {
		reach[i] = d.popularity[first[i]]
	}
	for i, x := range points {
		d.drawn[i] = int(first[i])
		if at := x * d.share(); reach[i] < at {
			beyond, _ := slices.BinarySearch(d.popularity[first[i]:last[i]], at)
			d.drawn[i] += beyond
		}
	}
}
