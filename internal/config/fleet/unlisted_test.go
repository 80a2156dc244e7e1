package fleet

import (
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/protocol/roster"
)

const (
	witnessSite      = "u1@north u2@north u3@north u4@north u5@north"
	threeZonesOfFive = "e1@east w1@west s1@south e2@east w2@west"
)

// The file is from before the move.
func TestALeaderThatHasNotReadOfAMoveWaitsForAFarVoter(t *testing.T) {
	for name, test := range map[string]struct {
		hosts, leaves, arrives string
		lost                   Sites
		waitsOutside           string
	}{
		"the majority passes on":   {twoZonesOfHosts, "e1", "w3", nil, "east west"},
		"to an unknown host":       {twoZonesOfHosts, "e1", "new", nil, "east west"},
		"within its zone":          {twoZonesOfHosts, "w1", "w3", nil, "east"},
		"for a zone that is lost":  {twoZonesOfHosts, "e1", "w3", Sites{"east": Lost}, "east"},
		"three zones become two":   {threeZonesOfFive, "s1", "w3", nil, "west"},
		"or may":                   {threeZonesOfFive, "s1", "new", nil, "east west"},
		"a zone keeps two of five": {threeZonesOfFive, "w1", "w3", nil, ""},
	} {
		c := must(Options{Groups: 1, Hosts: hostsNamed(test.hosts), WitnessHosts: hostsNamed(witnessSite)}.Draft(""))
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

// stopsWithout reports whether a group's notes have nobody to wait for, with some hosts' voters at unknown hosts and others' out of reach.
func stopsWithout(hosts string, moved, gone []string) bool {
	c := must(Options{Groups: 1, Hosts: hostsNamed(hosts), WitnessHosts: hostsNamed(witnessSite)}.Draft(""))
	var seats Occupants
	var left []roster.Process
	for slot, addr := range c.row(0) {
		host := HostOf(addr)
		if slices.Contains(moved, host) {
			addr = "new-" + addr
		}
		voter := roster.Occupant{Process: roster.Process{Slot: slot, Addr: addr}, ByHand: c.IsByHand(Voter{0, slot}, addr)}
		seats[slot] = c.OccupantsOf(0, &roster.Seat{Voter: voter})
		if !slices.Contains(gone, host) {
			left = append(left, roster.Process{Addr: addr})
		}
	}
	return slices.ContainsFunc(c.FarSites(0, seats), func(isFar func(roster.Process) bool) bool { return !slices.ContainsFunc(left, isFar) })
}

func TestVotersAtUnknownHostsDoNotLetOneCrashStopAGroupInThreeZones(t *testing.T) {
	if stopsWithout(threeZonesOfFive, []string{"w1", "w2"}, []string{"s1"}) {
		t.Error("four voters run, and the group waits for the fifth")
	}
}

func TestAVoterAtAnUnknownHostDoesNotLetFewerCrashesStopACrossedGroup(t *testing.T) {
	if stopsWithout(twoZonesOfHosts, []string{"e1"}, []string{"e2", "e3"}) {
		t.Error("three voters run, and the group waits for a fourth")
	}
}

func TestOnlyAProcessWhoseOwnFileLacksItsHostCountsAsAtHome(t *testing.T) {
	old := must(Options{Groups: 1, Hosts: hostsNamed(threeZonesOfFive), WitnessHosts: hostsNamed(witnessSite)}.Draft(""))
	latest := must(old.withZones(hostsNamed("new@west")...))
	for _, test := range []struct {
		own, leaders *Config
		want         string
	}{
		{old, old, old.Addr(0, 0)},
		{latest, old, "new:9000"}, // a move that the leader has not read of
		{old, latest, "new:9000"},
	} {
		o := roster.Occupant{Process: roster.Process{Addr: "new:9000"}, ByHand: test.own.IsByHand(Voter{}, "new:9000")}
		if got := test.leaders.OccupantsOf(0, &roster.Seat{Voter: o, Learner: o}); got != [2]string{test.want, test.want} {
			t.Errorf("it counts as being at %v, want %s", got, test.want)
		}
	}
}
