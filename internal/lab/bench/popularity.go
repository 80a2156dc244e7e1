package bench

import (
	"math"
	"math/bits"
	"math/rand/v2"

	"example.com/muster/internal/lab/bench/oracle"
)

// popularity says how a lane's operations are divided among its keys. It is the table of Walker's alias
// method: a draw takes any cell with the same chance, and then either that cell's own key or its other.
type popularity struct {
	share float64 // of the group's operations
	cells []cell  // by key
}

type cell struct {
	own   uint32 // its own key's chance, out of 1<<32
	other int32
}

// deal hands a group's sessions out to so many parts like cards, the most popular first.
func deal(load *Load, parts int) (hands []popularity) {
	weight := func(rank int) float64 { return math.Pow(float64(rank+1), -load.Skew) }
	var total float64
	for rank := range load.Sessions {
		total += weight(rank)
	}
	shares := make([][]float64, parts)
	for rank := range load.Sessions {
		shares[rank%parts] = append(shares[rank%parts], weight(rank)/total*(1-load.Hot))
	}
	shares[0][0] += load.Hot
	for _, hand := range shares {
		hands = append(hands, popularityOf(hand))
	}
	return hands
}

// popularityOf takes each key's share of the group's operations, and overwrites them.
func popularityOf(shares []float64) popularity {
	p := popularity{cells: make([]cell, len(shares))}
	for _, share := range shares {
		p.share += share
	}
	// A key that is owed less than a cell has the rest of its own filled by one that is owed more.
	owed, less, more := shares, []int32(nil), []int32(nil)
	for key := range int32(len(shares)) {
		owed[key], p.cells[key].other = shares[key]/p.share*float64(len(shares)), key
		if owed[key] < 1 {
			less = append(less, key)
		} else {
			more = append(more, key)
		}
	}
	for len(less) > 0 && len(more) > 0 {
		key, other := less[0], more[0]
		p.cells[key], less = cell{uint32(owed[key] * (1 << 32)), other}, less[1:]
		owed[other] -= 1 - owed[key]
		if owed[other] < 1 {
			less, more = append(less, other), more[1:]
		}
	}
	return p
}

// keyAt turns a random number into a key.
func (p *popularity) keyAt(x uint64) int {
	key, rest := bits.Mul64(x, uint64(len(p.cells)))
	c := p.cells[key]
	takesOwn := int64(rest>>32-uint64(c.own)) >> 63 // a branch would keep the next draw from beginning
	return int(int64(key)&takesOwn | int64(c.other)&^takesOwn)
}

// draws picks keys by their popularity. It picks many at a time, since among a million keys each step is a miss of the cache.
type draws struct {
	popularity
	drawn [32]int
	left  int
}

func (d *draws) next(o *oracle.Oracle) int {
	if d.left == 0 {
		var points [len(d.drawn)]uint64
		for i := range points {
			points[i] = rand.Uint64()
		}
		for i, x := range points {
			d.drawn[i] = d.keyAt(x)
		}
		o.Warm(d.drawn[:])
		d.left = len(d.drawn)
	}
	d.left--
	return d.drawn[d.left]
}
