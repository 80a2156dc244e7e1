package peer

import (
	"net/netip"
	"testing"

	"example.com/muster/internal/protocol/roster"
)

func addrOf(p roster.Process) netip.AddrPort { return netip.MustParseAddrPort(p.Bound) }

func TestAVoterSaysThatAPortOfItsMachineIsVacantOnlyIfNothingListensThere(t *testing.T) {
	f := newFleet(t)
	prober, neighbour, stranger := startNode(t, f, 0, 0), startNode(t, f, 1, 0), startNode(t, newFleet(t), 1, 0)
	// An address of its own, where no other test's listener or connection can take the port.
	closed, dead := listen(t, "127.77.1.1:0")
	_, frozen := listen(t, "127.77.1.1:0")
	closed.Close()
	for _, c := range []struct {
		name  string
		asked *node
		about netip.AddrPort
		want  bool
	}{
		{"a closed port", neighbour, addrOf(dead), true},
		{"a frozen listener", neighbour, addrOf(frozen), false},
		{"another machine", neighbour, netip.MustParseAddrPort("192.0.2.1:7001"), false},
		{"another fleet's word", stranger, addrOf(dead), false},
	} {
		if got := prober.askVacancy(addrOf(c.asked.self), c.about); got != c.want {
			t.Errorf("%s: vacant is %v", c.name, got)
		}
	}
	if counts := neighbour.counts(); counts.Links != 0 || counts.Rejected != 0 {
		t.Errorf("the questions were taken for links, or for faults: %+v", counts)
	}

	elsewhere := roster.Process{Bound: "192.0.2.1:7001"}
	if prober.isVacant(elsewhere, dead) {
		t.Error("a refusal was believed with nobody to confirm it")
	}
	onThatMachine := startNodeAt(t, f, 1, 1, "127.77.1.1:0")
	prober.cfg.Neighbours = func(roster.Process) []uint16 {
		return []uint16{addrOf(dead).Port(), addrOf(onThatMachine.self).Port()}
	}
	if !prober.isVacant(elsewhere, dead) || prober.isVacant(elsewhere, frozen) {
		t.Error("the neighbour's word was not taken")
	}
}
