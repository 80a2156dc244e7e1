package server

import (
	"slices"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/store/witness"
)

func TestOnlyACrowdBesideWitnessesLowersItsPriority(t *testing.T) {
	for _, c := range []struct{ data, witnesses, processors, want int }{
		{200, 10, 3, 15}, {200, 0, 3, 0}, {10, 10, 8, 0}, {40, 10, 32, 0}, {2000, 10, 1, 19},
	} {
		voters := slices.Concat(make([]fleet.Voter, c.data), slices.Repeat([]fleet.Voter{{Group: witness.Group(0)}}, c.witnesses))
		if got := nicenessBeside(voters, c.processors); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
