package sites

import (
	"slices"
	"testing"

	"example.com/muster/internal/config/fleet"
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
