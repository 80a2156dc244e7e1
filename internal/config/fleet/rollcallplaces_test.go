package fleet

import (
	"slices"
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

func TestAsyncChangesNoRuleOfARollCall(t *testing.T) {
	c := crossedBesideSix()
	c.SecondSite = "async"
	for _, sites := range []Sites{nil, {"west": Lost}} {
		for _, group := range []int{0, witness.Group(0)} {
			places := c.WithSites(sites).RollCallPlaces(group)
			for slot, addr := range c.row(group) {
				if places.SpeaksForFirstZone(roster.Occupant{Process: roster.Process{Slot: slot, Addr: addr}}) != (c.HostAt(addr).Zone == "east") {
					t.Errorf("[stale-read] with %v, it mistakes whether %s speaks for the first zone", sites, addr)
				}
			}
		}
	}
}

func TestOnlyAPlaceThatATakeOverWouldAskSpeaksForTheFirstZone(t *testing.T) {
	c, w := crossedBesideSix(), witness.Group(0)
	slot := slices.IndexFunc(c.row(w), func(addr string) bool { return HostOf(addr) == "u1" })
	c.Heirs = map[string][]string{GroupLabel(w): make([]string, len(c.row(w)))}
	c.Heirs[GroupLabel(w)][slot] = "u2:8000"
	for addr, want := range map[string]bool{c.Addr(w, slot): true, "u2:8000": true, "u2:9000": false} {
		if c.RollCallPlaces(w).SpeaksForFirstZone(roster.Occupant{Process: roster.Process{Slot: slot, Addr: addr}}) != want {
			t.Errorf("[stale-read] whether a voter at %s speaks for it should be %v", addr, want)
		}
	}
}

// toThirdZone moves one of a group's voters out of the second of two zones.
func toThirdZone(c *Config, group int) (*Config, roster.Process) {
	slot := slices.IndexFunc(c.row(group), func(addr string) bool { return c.HostAt(addr).Zone == c.Crossing().Second })
	c = must(c.withZones(Host{"n1", "north"})).Relocated(Relocation{Voter: Voter{group, slot}, To: "n1"})
	return c, roster.Process{Slot: slot, Addr: c.Addr(group, slot)}
}

func crossedBesideSix() *Config {
	return must(Options{Groups: 1, Hosts: hostsNamed(twoZonesOfHosts), WitnessHosts: hostsNamed("u1@east u2@east v1@west v2@west v3@west v4@west")}.Draft(""))
}

func TestAWitnessThatTheSecondZoneCanBlockCountsTheOthers(t *testing.T) {
	c, moved := toThirdZone(crossedBesideSix(), witness.Group(0))
	if inFirstZone := c.RollCallPlaces(witness.Group(0)).InFirstZone; inFirstZone == nil || !inFirstZone(moved) {
		t.Error("[stale-read] with three voters of six in the second zone, it does not count the others")
	}
}

func TestAGroupsVoterInAThirdZoneDoesNotSpeakForTheFirst(t *testing.T) {
	c, moved := toThirdZone(crossedBesideSix(), 0)
	if c.RollCallPlaces(0).InFirstZone(moved) {
		t.Error("it counts, though the first zone can go on without it")
	}
}
