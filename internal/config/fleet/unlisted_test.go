package fleet

import (
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/protocol/roster"
)

// The file is from before the move.
func TestALeaderThatHasNotReadOfAMoveWaitsForAFarVoter(t *testing.T) {
	const thirdSite = "u1@north u2@north u3@north u4@north u5@north"
	const threeZones = "e1@east w1@west s1@south e2@east w2@west"
	for name, test := range map[string]struct {
		hosts, leaves, arrives string
		lost                   Sites
		waitsOutside           string
	}{
		"the majority passes on":   {twoZonesOfHosts, "e1", "w3", nil, "east west"},
		"to an unknown host":       {twoZonesOfHosts, "e1", "new", nil, "east west"},
		"within its zone":          {twoZonesOfHosts, "w1", "w3", nil, "east"},
		"for a zone that is lost":  {twoZonesOfHosts, "e1", "w3", Sites{"east": Lost}, "east"},
		"three zones become two":   {threeZones, "s1", "w3", nil, "west"},
		"or may":                   {threeZones, "s1", "new", nil, "east west"},
		"a zone keeps two of five": {threeZones, "w1", "w3", nil, ""},
	} {
		c := must(Options{Groups: 1, Hosts: hostsNamed(test.hosts), WitnessHosts: hostsNamed(thirdSite)}.Draft(""))
		c = must(c.withZones(hostsNamed("w3@west")...)).WithSites(test.lost)
		for role := range 2 {
			var seats Occupants
			for slot, addr := range c.row(0) {
				seats[slot][0] = addr
				if HostOf(addr) == test.leaves {
					seats[slot][role] = test.arrives + ":9000"
				}
			}
			var zones []string
			for _, isFar := range c.FarSites(0, seats) {
				near := slices.IndexFunc(c.row(0), func(addr string) bool { return !isFar(roster.Process{Addr: addr}) })
				zones = append(zones, c.HostAt(c.row(0)[near]).Zone)
			}
			if got := strings.Join(zones, " "); got != test.waitsOutside {
				t.Errorf("[uncrossed] %s: it waits for voters outside %q, want %q", name, got, test.waitsOutside)
			}
		}
	}
}
