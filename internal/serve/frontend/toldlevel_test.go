package frontend

import (
	"slices"
	"testing"

	"example.com/muster/internal/lab/openbug"
)

// The Go client leaves BY out of a fence if it is told a level below 8.
func TestOpenBugAVoterThatHasLoadedNothingTellsItsLevel(t *testing.T) {
	s, b := newService(1, Config{})
	b.follows = true
	w := dial(s)
	w.arrive(frame("CLIENT", "LEVEL"))
	got := show(w.read())
	openbug.Shows(t, slices.Equal(got, []string{"0"}) || slices.Equal(got, []string{"1"}), "it answers %q", got)
}
