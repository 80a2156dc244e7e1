package fleet

import (
	"slices"
	"testing"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
)

const twoZonesOfHosts, threeWitnessHostsEach = "e1@east e2@east e3@east w1@west w2@west", "u1@east u2@east u3@east v1@west v2@west v3@west"

// withIdleHosts returns a crossed fleet of more groups than a host takes in one round, and all its hosts.
func withIdleHosts(idle string) (*Config, []Host) {
	c := must(Options{Groups: 5, Hosts: hostsNamed(twoZonesOfHosts), WitnessHosts: hostsNamed(threeWitnessHostsEach)}.Draft(""))
	return must(c.withZones(hostsNamed(idle)...)), hostsNamed(twoZonesOfHosts + " " + threeWitnessHostsEach + " " + idle)
}

// wantEachStepSafe makes each round's moves from the first to the last, and from the last to the first.
func wantEachStepSafe(t *testing.T, c *Config, plan []Relocation) {
	t.Helper()
	now := c
	for _, round := range must(c.Rounds(plan)) {
		for i := range round {
			for _, made := range [][]Relocation{round[:i+1], round[i:]} {
				if err := c.CheckAsSafe(now.Relocated(made...)); err != nil {
					t.Fatalf("[uncrossed] after %v, %v", made, err)
				}
			}
		}
		now = now.Relocated(round...)
	}
}

func TestAHostInAThirdZoneSendsNoWitnessToTheFirst(t *testing.T) {
	c, hosts := withIdleHosts("n1@north v4@west")
	c = must(c.withWitnessHost("v4"))
	staying := slices.DeleteFunc(slices.Clone(hosts), func(h Host) bool { return h.Name == "v1" })
	for _, plan := range [][]Relocation{c.Rebalance(hosts), must(c.Evacuate([]string{"v1"}, staying, false))} {
		for _, m := range plan {
			if witness.Is(m.Group) && c.ZoneOf(m.From) != c.ZoneOf(m.To) {
				t.Errorf("[uncrossed] the plan has %v", m)
			}
		}
		wantEachStepSafe(t, c, plan)
	}
}

func TestAMoveWaitsUntilItIsSafe(t *testing.T) {
	c, hosts := withIdleHosts("n1@north")
	w := witness.Group(0)
	idle := slices.DeleteFunc([]string{"u1", "u2", "u3"}, func(h string) bool { return slices.Contains(c.Placement()[w].Hosts(), h) })[0]
	v := Voter{w, slices.IndexFunc(c.row(w), func(addr string) bool { return HostOf(addr) == "v1" })}
	there, back := Relocation{v, "v1", idle}, Relocation{v, idle, "v1"}
	ofGroups := slices.DeleteFunc(c.Rebalance(hosts), func(m Relocation) bool { return witness.Is(m.Group) })
	wantEachStepSafe(t, c, slices.Insert(ofGroups, 0, there))

	_, err := c.Rounds([]Relocation{there, back})
	wantError(t, err, "could lose saved writes with zone east")
}

func TestAGrowOntoAThirdZoneKeepsTheOldGroupsCrossed(t *testing.T) {
	c, _ := withIdleHosts("n1@north")
	hosts := hostsNamed(twoZonesOfHosts + " n1@north")
	next := must(must(c.Resized(c.Extend(200, hosts), hosts)).WithEnoughWitnesses(hosts))
	if err := c.CheckAsSafe(next.UsingWitnesses(len(next.WitnessVoters))); err != nil {
		t.Error("[uncrossed]", err)
	}
}

func TestTheCrossingRemainsUntilTheLastGroupHasMoved(t *testing.T) {
	c, hosts := withIdleHosts("n1@north")
	for _, m := range c.Rebalance(hosts) {
		var want Crossing
		if c = c.Relocated(m); slices.ContainsFunc(c.dataGroups(), func(group int) bool { return c.FarSite(group) != nil }) {
			want = Crossing{"east", "west"}
		}
		if got := c.RemainingCrossing(); got != want {
			t.Fatalf("after %v it is %v, want %v", m, got, want)
		}
	}
}

// A voter is seated while the file still lists both of its homes.
func TestAGroupWaitsForAFarVoterBeforeAZoneGetsItsThird(t *testing.T) {
	c, hosts := withIdleHosts("n1@north n2@north n3@north")
	leaving := []string{"e1", "e2", "e3"}
	staying := slices.DeleteFunc(hosts, func(h Host) bool { return slices.Contains(leaving, h.Name) })
	crossings := 0
	for _, m := range must(c.Evacuate(leaving, staying, false)) {
		begun, ended := must(c.WithSecondHomes(m)), c.Relocated(m)
		if ended.Placement()[m.Group].In("north") == 3 {
			crossings++
			if isFar := begun.FarSite(m.Group); isFar == nil {
				t.Fatalf("[uncrossed] during %v the group waits for no far voter", m)
			} else if isFar(roster.Process{Addr: begun.SecondHome(m.Voter)}) {
				t.Fatalf("[uncrossed] during %v the new voter counts as far", m)
			}
		}
		c = ended
	}
	if crossings != c.Groups {
		t.Errorf("%d groups came to north, want %d", crossings, c.Groups)
	}
}

// Whether or not the voter has been seated, a zone with three voters must wait for one outside it.
func TestAMoveThatPassesTheMajorityOnWaitsForBothZones(t *testing.T) {
	const idle, thirdSite = "w3@west s1@south s2@south", "u1@north u2@north u3@north u4@north u5@north"
	c := must(Options{Groups: 1, Hosts: hostsNamed(twoZonesOfHosts), WitnessHosts: hostsNamed(thirdSite)}.Draft(""))
	c = must(c.withZones(hostsNamed(idle)...))
	plan := must(c.Evacuate([]string{"e1", "e2", "e3"}, hostsNamed("w1@west w2@west "+idle+" "+thirdSite), false))
	plan = must(c.Rounds(plan))[0]
	if plan[0].To != "w3" {
		t.Fatalf("the first move is to %s", plan[0].To)
	}
	begun := must(c.WithSecondHomes(plan...))
	isFar, isFarNext := begun.FarSite(0), begun.NextFarSite(0)
	if isFar == nil || isFarNext == nil {
		t.Fatal("[uncrossed] the group waits for one zone at most")
	}
	for _, addr := range append(slices.Clone(c.row(0)), begun.SecondHome(plan[0].Voter)) {
		if p, zone := (roster.Process{Addr: addr}), c.HostAt(addr).Zone; isFar(p) != (zone == "west") || isFarNext(p) != (zone == "east") {
			t.Errorf("[uncrossed] %s is far: %v, and will be: %v", addr, isFar(p), isFarNext(p))
		}
	}
	if c.NextFarSite(0) != nil || c.Relocated(plan...).NextFarSite(0) != nil || begun.WithSites(Sites{"east": Lost}).NextFarSite(0) != nil {
		t.Error("it waits for both with no move, or for a zone that is lost")
	}
}
