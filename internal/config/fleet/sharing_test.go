package fleet

import (
	"errors"
	"fmt"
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

func TestOnlyAFleetOnSeveralMachinesMayShareThem(t *testing.T) {
	named := func(prefix string) (row []string) {
		for slot := range Slots {
			row = append(row, fmt.Sprintf("%s%d.core.svc:7000", prefix, slot))
		}
		return row
	}
	at := func(host string, port int) (row []string) {
		for slot := range Slots {
			row = append(row, fmt.Sprintf("%s:%d", host, port+3*slot))
		}
		return row
	}
	for name, c := range map[string]struct {
		voters, witness []string
		accepts, want   bool
	}{
		"pods, accepted":  {named("g"), named("w"), true, true},
		"hosts apart":     {named("g"), named("w"), false, false},
		"hosts, unasked":  {named("h"), named("h"), false, true},
		"one host":        {at("db", 7000), at("db", 6000), true, false},
		"loopback, twice": {at("127.0.0.1", 7000), at("127.0.0.2", 6000), true, false},
	} {
		f := Config{Voters: [][]string{c.voters}, WitnessVoters: [][]string{c.witness}, AcceptsSharing: c.accepts}
		f.Groups, f.Witnesses = 1, 1
		if got := f.MayShareSeveralMachines(); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
