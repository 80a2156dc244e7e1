package session

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTheLowestFreeRowIsFoundAtEveryDepth(t *testing.T) {
	const rows = 64*64*64 + 100
	var set rowSet
	for p := range row(rows) {
		if got := set.lowestFree(); got != p {
			t.Fatalf("after %d rows it gives %d", p, got)
		}
		set.add(p)
	}
	freed := rand.Perm(rows)[:1000]
	for _, p := range freed {
		set.remove(row(p))
	}
	for _, p := range append(slices.Sorted(slices.Values(freed)), rows) {
		if got := set.lowestFree(); got != row(p) {
			t.Fatalf("it gives %d in place of %d", got, p)
		}
		set.add(row(p))
	}
}
