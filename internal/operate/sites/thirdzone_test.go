package sites

import (
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/openbug"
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

func TestOpenBugAWitnessHalfwayToThreeZonesStopsATakeOver(t *testing.T) {
	hosts, err := fleet.ParseHosts(strings.Fields("e1@east e2@east e3@east w1@west w2@west u1@east u2@east v1@west v2@west v3@west v4@west"))
	require.NoError(t, err)
	l := servingOn(t, hosts[:5], hosts[5:]).with("west", fleet.Lost)
	w := l.Groups[0]
	require.NoError(t, l.checkHeldBack(w))
	w.Slots[slices.IndexFunc(w.Slots, func(s Slot) bool { return s.Home.In("west") })].Home.Host = fleet.Host{Name: "n1", Zone: "north"}
	err = l.checkHeldBack(w)
	openbug.Shows(t, err != nil, "the take-over is refused: %v", err)
}
