package fleet

import (
	"os"
	"slices"
	"testing"

	"example.com/muster/internal/store/witness"
)

func TestAGrowAddsTheWitnessesThatANewFleetWouldHave(t *testing.T) {
	c := must(Init(t.TempDir(), Options{Groups: 1}))
	for _, groups := range []int{2, groupsPerPair, groupsPerPair + 1} {
		next := must(must(c.Resized(c.Extend(groups, c.Hosts()), nil)).WithEnoughWitnesses(c.Hosts()))
		ok(t, c.Become(next))
		before := c.WitnessesOf(3)
		c = must(Load(c.Dir))
		if !slices.Equal(c.WitnessesOf(3), before) {
			t.Fatalf("a group has witnesses %v before those are formed", c.WitnessesOf(3))
		}
		ok(t, c.Become(c.UsingWitnesses(len(c.WitnessVoters))))
		c = must(Load(c.Dir))
		want := must(Options{Groups: groups}.Draft("")).WitnessVoters
		if !slices.EqualFunc(c.WitnessVoters[:c.WitnessesInUse()], want, slices.Equal) {
			t.Fatalf("%d groups have the witnesses %v, and not %v", groups, c.WitnessVoters, want)
		}
		must(c.Credentials(witness.Group(len(want)-1), 0))
	}
	if _, err := os.Stat(c.path(oldConfigFile)); err == nil {
		t.Error("fleet.toml has been written afresh, without the operator's comments")
	}
}
