package server

import (
	"testing"

	"example.com/muster/internal/store/keyspace"
)

func TestALeaderDistrustsGroup2AfterAShrinkWhateverItsHints(t *testing.T) {
	resized := func(m keyspace.Map, groups int) keyspace.Map { return m.After(m.Balance(groups)) }
	two, three, four := keyspace.Even(2).WithGroups(3), keyspace.Even(3), keyspace.Even(4)
	grown := resized(two, 3)
	taken := three.RangesOf(2)[0]
	taken.Last = taken.First + keyspace.HashSlots/2 - keyspace.Count(three.RangesOf(0)) - 1
	taken.Group, taken.Epoch = 0, 1
	for name, c := range map[string]struct {
		// hinted is the routing map, and logged is the map in group 0's own log.
		hinted, logged keyspace.Map
		want           bool
	}{
		"a shrink from three, and no hints":        {three, resized(three, 2), true},
		"a shrink from four, and no hints":         {four, resized(four, 2), true},
		"a shrink, and hints from before it":       {grown, resized(grown, 2), true},
		"a shrink that only the hints show":        {resized(three, 2), three, true},
		"a fleet of three":                         {three, three, false},
		"a grow that only the log shows":           {two, grown, false},
		"a grow that only the hints show":          {grown, two, false},
		"a grow after a shrink":                    {resized(resized(three, 2), 3), resized(three, 2), false},
		"a fleet of three, where group 0 has half": {three.With(taken), three.With(taken), false},
	} {
		if got := mayShrinkToTwo(c.hinted, &keyspace.Ownership{Map: c.logged}); got != c.want {
			t.Errorf("[emptied-neighbour] %s: group 2's receipts are ignored: got %v, want %v", name, got, c.want)
		}
	}
}

func TestAGroupNeedsMarksIfItsLogOrItsHintsShowAnotherOwner(t *testing.T) {
	one := keyspace.Even(1)
	grown := one.After(one.Balance(3))
	shrunk := grown.After(grown.Balance(1))
	for name, c := range map[string]struct {
		hinted keyspace.Map
		own    *keyspace.Ownership
		want   bool
	}{
		"a fleet of one":                    {one, nil, false},
		"a grow, and no hints":              {one, &keyspace.Ownership{Map: grown}, true},
		"a grow that only the hints show":   {grown, nil, true},
		"a shrink that only the hints show": {shrunk, &keyspace.Ownership{Map: grown}, true},
		"a shrink to one":                   {shrunk, &keyspace.Ownership{Map: shrunk}, false},
	} {
		if got := sharesHashSlots(0, c.hinted, c.own); got != c.want {
			t.Errorf("[unmarked-write] %s: got %v, want %v", name, got, c.want)
		}
	}
}
