package server

import (
	"testing"

	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/serve/routes"
	"example.com/muster/internal/store/keyspace"
)

func TestAVoterThatRestartsAfterAShrinkDistrustsGroup2BeforeItHasAnyHints(t *testing.T) {
	resized := func(m keyspace.Map, groups int) keyspace.Map { return m.After(m.Balance(groups)) }
	three := keyspace.Even(3)
	two := keyspace.Even(2).WithGroups(3)
	for name, c := range map[string]struct {
		// first is the map that every process begins with, and logged is the map when group 0 last took part in a move.
		first, logged keyspace.Map
		// heard is the map whose claims have come in other groups' routes, if any have.
		heard keyspace.Map
		want  bool
	}{
		"a shrink from three":               {first: three, logged: resized(three, 2), want: true},
		"a shrink from four":                {first: keyspace.Even(4), logged: resized(keyspace.Even(4), 2), want: true},
		"a grow and a shrink":               {first: two, logged: resized(resized(two, 3), 2), want: true},
		"a fleet of three":                  {first: three, logged: three},
		"a grow to three":                   {first: two, logged: resized(two, 3)},
		"a grow that the log does not show": {first: two, logged: two, heard: resized(two, 3)},
	} {
		t.Run(name, func(t *testing.T) {
			listed := make([]routes.Route, c.first.Groups())
			m := routes.NewMap(listed)
			m.Keyspace = c.first.With(c.logged.RangesOf(0)...)
			if c.first.Same(two) && !c.logged.Same(two) { // the log has where group 0's hash slots went in the grow
				m.Keyspace = m.Keyspace.With(resized(two, 3).RangesOf(2)...)
			}
			for group := 1; group < c.heard.Groups(); group++ {
				listed[group].Claims = routes.ClaimsOf(c.heard.RangesOf(group))
				m.Keyspace = m.Keyspace.With(c.heard.RangesOf(group)...)
			}
			if got := mayShrinkToTwo(m, &keyspace.Ownership{Map: c.logged}); got != c.want {
				t.Errorf("[emptied-neighbour] group 2's receipts are ignored: got %v, want %v", got, c.want)
			}
		})
	}
}

// The leader has the true map, but in this fleet no other group has any claims to be heard.
func TestOpenBugAGroupWithExactlyHalfNeedsOneOfItsTwoNeighbours(t *testing.T) {
	three := keyspace.Even(3)
	taken := three.RangesOf(2)[0]
	taken.Last = taken.First + keyspace.HashSlots/2 - keyspace.Count(three.RangesOf(0)) - 1
	taken.Group, taken.Epoch = 0, 1
	m := routes.NewMap([]routes.Route{{Claims: routes.ClaimsOf([]keyspace.Range{taken})}, {}, {}})
	m.Keyspace = three.With(taken)
	if len(m.Keyspace.RangesOf(2)) == 0 {
		t.Fatal("group 2 has no hash slots left")
	}
	openbug.Shows(t, mayShrinkToTwo(m, &keyspace.Ownership{Map: m.Keyspace}), "group 2's receipts are ignored, so group 1's outage stops group 0's writes")
}
