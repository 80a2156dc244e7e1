package fleet

import (
	"testing"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
)

func TestAWitnessCountsTheFirstZoneUntilThatIsMarkedLost(t *testing.T) {
	c, w := placedOn(3, zonedHosts(10, 2), 10), witness.Group(0)
	x := c.Crossing()
	for _, sites := range []Sites{nil, {x.Second: Lost}, {x.First: Drained}} {
		inFirstZone := c.WithSites(sites).RollCallPlaces(w).InFirstZone
		for slot, addr := range c.row(w) {
			if inFirstZone == nil || inFirstZone(roster.Process{Slot: slot, Addr: addr}) != (c.HostAt(addr).Zone == x.First) {
				t.Fatalf("with %v, it mistakes the zone of %s", sites, addr)
			}
		}
	}
	if c.WithSites(Sites{x.First: Lost}).RollCallPlaces(w).InFirstZone != nil {
		t.Error("it waits for a zone that is marked lost")
	}
	for _, addr := range c.row(w) {
		if c.WithSites(Sites{HostOf(addr): Lost}).RollCallPlaces(w).InFirstZone(roster.Process{Addr: addr}) {
			t.Errorf("%s speaks for the first zone though its host is marked lost", addr)
		}
	}
	if placedOn(3, zonedHosts(10, 3), 10).RollCallPlaces(w).InFirstZone != nil {
		t.Error("it waits for one of three zones")
	}
}
