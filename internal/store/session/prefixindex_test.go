package session

import (
	"math/rand/v2"
	"testing"

	"github.com/zeebo/xxh3"
)

func TestThePrefixIndexNamesExactlyItsRows(t *testing.T) {
	var x prefixIndex
	var prefixes [700][]byte // by row
	rng, names := rand.New(rand.NewPCG(1, 2)), []string{"a", "a", "a", "a", "a", "b", "b", "c"}
	for range 3000 {
		at, name := rng.IntN(len(prefixes)), names[rng.IntN(len(names))]
		if prefixes[at] != nil {
			x.remove(prefixes[at], row(at))
			prefixes[at] = nil
		} else if at/128%2 == 0 || rng.IntN(50) == 0 {
			prefixes[at] = []byte(name)
			x.add(prefixes[at], row(at))
		}
		from, want := rng.IntN(len(prefixes)), row(maxRows)
		for r := len(prefixes) - 1; r >= from; r-- {
			if string(prefixes[r]) == name {
				want = row(r)
			}
		}
		if got := x.next(xxh3.Hash128([]byte(name)), row(from)); got != want {
			t.Fatalf("the first row of %q from %d is %d, not %d", name, from, got, want)
		}
	}
	for at, prefix := range prefixes {
		if prefix != nil {
			x.remove(prefix, row(at))
		}
	}
	if x.tree.Len() != 0 {
		t.Errorf("%d runs outlive their rows", x.tree.Len())
	}
}
