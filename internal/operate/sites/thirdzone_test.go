package sites

import (
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/store/witness"
)

func TestAZoneIsTakenOverThoughOneVoterIsInAThird(t *testing.T) {
	c := inTwoZones(t).config
	c.Zones["north"] = []string{"n0"}
	slot := slices.IndexFunc(c.Voters[0], func(addr string) bool { return c.HostAt(addr).Zone == "east" })
	c = c.Relocated(fleet.Relocation{Voter: fleet.Voter{Slot: slot}, To: "n0"})
	for _, zone := range []string{"east", "west"} {
		l, _, _ := (&Hosts{Config: c}).Layout(t.Context())
		l = l.with(zone, fleet.Lost)
		if !l.lacksMajority() || slices.ContainsFunc(l.Groups, l.isBeyondHelp) {
			t.Errorf("without %s there is no take-over, or it leaves a group out", zone)
		}
	}
	if c.RollCallPlaces(witness.Group(0)).InFirstZone == nil {
		t.Error("the second zone could restart with no word from the first")
	}
}

func TestAZoneThatAMoveHasJustGivenTheThirdVoterIsTakenOver(t *testing.T) {
	c := inTwoZones(t).config
	c.Zones["south"] = []string{"s0", "s1", "s2"}
	var moves []fleet.Relocation
	for slot, addr := range c.Voters[0] {
		if c.HostAt(addr).Zone == "east" {
			moves = append(moves, fleet.Relocation{Voter: fleet.Voter{Slot: slot}, To: c.Zones["south"][len(moves)]})
		}
	}
	c, err := c.Relocated(moves[:2]...).WithSecondHomes(moves[2])
	require.NoError(t, err)
	l, _, _ := (&Hosts{Config: c}).Layout(t.Context())
	l = l.with("south", fleet.Lost)
	l.each(func(_ *Group, _ int, s *Slot) {
		if !l.isLost(s.Home) {
			s.Home.Activity, s.Home.Seated = Claiming, true
		}
		s.Holder = s.Home
	})
	if arrived := l.arrivals(); arrived != nil {
		t.Errorf("%v count as arrived before they are seated", arrived)
	}
	moved := &l.group(0).Slots[moves[2].Slot]
	moved.Holder, moved.Home.Activity, moved.Home.Seated = moved.Second, Silent, false
	if arrived := l.arrivals(); arrived != nil {
		t.Errorf("%v count as arrived, though the old home could know better", arrived)
	}
	moved.Home.Activity = Refused
	arrived := l.arrivals()
	if !slices.Equal(arrived, []fleet.Voter{moves[2].Voter}) {
		t.Fatalf("%v count as arrived", arrived)
	}
	l, _, _ = (&Hosts{Config: c.Arrived(arrived...)}).Layout(t.Context())
	if l = l.with("south", fleet.Lost); !l.lacksMajority() || !l.needsTakeOver(l.group(0)) {
		t.Error("there is no take-over")
	}
}

func TestAWitnessHalfwayToThreeZonesDoesNotStopATakeOver(t *testing.T) {
	hosts, err := fleet.ParseHosts(strings.Fields("e1@east e2@east e3@east w1@west w2@west u1@east u2@east v1@west v2@west v3@west v4@west"))
	require.NoError(t, err)
	l := servingOn(t, hosts[:5], hosts[5:]).with("west", fleet.Lost)
	w := l.Groups[0]
	require.NoError(t, l.checkHeldBack(w))
	w.Slots[slices.IndexFunc(w.Slots, func(s Slot) bool { return s.Home.In("west") })].Home.Host = fleet.Host{Name: "n1", Zone: "north"}
	require.NoError(t, l.checkHeldBack(w))
}

func TestAZoneThatMissedTheFilesWhichHoldItBackIsNotGivenUp(t *testing.T) {
	hosts, err := fleet.ParseHosts(strings.Fields("e1@east e2@east e3@east w1@west w2@west u1@east u2@east v1@west v2@west v3@west v4@west"))
	require.NoError(t, err)
	l := servingOn(t, hosts[:5], hosts[5:]).with("west", fleet.Lost)
	l.untold = strings.Fields("v1 v2 v3")
	require.NoError(t, l.checkHeldBack(l.Groups[0]))
	l.untold = append(l.untold, "v4")
	wantError(t, l.checkHeldBack(l.Groups[0]), "may never have got the files")
}
