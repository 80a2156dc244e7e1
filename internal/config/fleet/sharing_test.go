package fleet

import (
	"errors"
	"testing"
)

func TestAnUpgradePutsWitnessesOnTheGroupsHostsOnlyIfToldTo(t *testing.T) {
	c := must(Init(t.TempDir(), Options{Groups: 2, Hosts: must(ParseHosts([]string{"a", "b", "c", "d", "e"})), Unenrolled: true}))
	if _, err := c.WithWitnesses(WitnessPlacement{}); !errors.Is(err, ErrSharing) {
		t.Fatalf("got %v", err)
	}
	if err := c.AddWitnesses(t.Context(), must(c.WithWitnesses(WitnessPlacement{AcceptsSharing: true}))); err != nil {
		t.Fatal(err)
	}
	if after := must(Load(c.Dir)); !after.WitnessesShareHosts() || after.SharesUnasked() {
		t.Errorf("the fleet is %+v", after)
	}
}
