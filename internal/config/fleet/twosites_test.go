package fleet

import (
	"fmt"
	"slices"
	"testing"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
)

func wantCrossed(t *testing.T, c *Config, x Crossing, when string) {
	t.Helper()
	if c.Crossing() != x {
		t.Fatalf("%s, the crossing is %v, want %v", when, c.Crossing(), x)
	}
	for v := range c.Everyone() {
		zone, voters := c.majorityZone(v.Group)
		if voters != x.Share(v.Group, c.Shape(v.Group), zone) || voters != c.Shape(v.Group).Quorum() {
			t.Fatalf("[uncrossed] %s, %v has %d of %v in %s", when, witness.GroupName(v.Group), voters, c.row(v.Group), zone)
		}
		if witness.Is(v.Group) {
			if leader := c.Addr(v.Group, c.Preference(v.Group)[0]); c.HostAt(leader).Zone != x.Second {
				t.Fatalf("%s, %v is led from %s", when, witness.GroupName(v.Group), leader)
			}
		} else if addr := c.Addr(v.Group, v.Slot); c.FarSite(v.Group)(roster.Process{Addr: addr}) != (c.HostAt(addr).Zone == x.Second) {
			t.Fatalf("%s, %v at %s is wrongly far, or near", when, v, addr)
		}
	}
}

func TestAFleetInTwoZonesIsCrossedAndStaysSo(t *testing.T) {
	for _, used := range []int{6, 7, 12} {
		hosts, x := zonedHosts(used+3, 2), Crossing{"z0", "z1"}
		c := placedOn(7, hosts, used)
		if c.SecondSite != "sync" {
			t.Errorf("second_site is %q", c.SecondSite)
		}
		wantCrossed(t, c, x, "at first")
		c = must(must(c.Resized(c.Extend(90, c.Hosts()), nil)).WithEnoughWitnesses(c.Hosts()))
		c = c.UsingWitnesses(len(c.WitnessVoters))
		wantCrossed(t, c, x, "after a grow")
		for _, m := range c.Rebalance(hosts) {
			if c.ZoneOf(m.From) != c.ZoneOf(m.To) {
				t.Fatalf("a rebalance plans %v", m)
			}
		}
		c = carryOut(t, c, c.Rebalance(hosts))
		wantCrossed(t, carryOut(t, c, must(evacuate(c, hosts[2:], false))), x, "after two hosts have left")
	}
}

func TestNoMoveUncrossesAFleet(t *testing.T) {
	hosts := zonedHosts(6, 2)
	c := placedOn(2, hosts, 6)
	_, err := evacuate(c, hosts[:5], false)
	wantError(t, err, "no host is left for w")
	for _, m := range must(evacuate(c, hosts[:5], true)) {
		c = must(c.WithSecondHomes(m)).Arrived(m.Voter)
	}
	wantCrossed(t, c, Crossing{"z0", "z1"}, "on crowded hosts")

	c = placedOn(2, hosts, 6)
	idle := slices.IndexFunc(hosts, func(h Host) bool {
		return !slices.ContainsFunc(c.row(0), func(addr string) bool { return HostOf(addr) == h.Name })
	})
	v := Voter{0, slices.IndexFunc(c.row(0), func(addr string) bool { return c.HostAt(addr).Zone == "z0" })}
	_, err = c.MoveOne(v.String(), hosts[idle].Name, hosts)
	wantError(t, err, "or in its zone")
	edited := must(c.WithSecondHomes(Relocation{Voter: v, To: hosts[idle].Name})).Arrived(v)
	wantError(t, c.checkCrossingEdit(edited, false), "could then lose saved writes with zone z1")
}

func TestRebalanceCrossesAnyFleetInTwoZones(t *testing.T) {
	for _, hosts := range [][]Host{hostsIn(3, 2), hostsIn(2, 3), hostsIn(3, 3), hostsIn(5, 4), hostsIn(10, 10)} {
		for _, used := range []int{5, len(hosts)} { // the first five may all be in one zone
			c := must(Options{Groups: 45, Hosts: hosts[:used], Settings: Settings{SecondSite: "async"}}.Draft(""))
			c = must(c.withZones(hosts...))
			if c.FarSite(0) != nil || c.Crossing().Exists() {
				t.Fatal("an async fleet waits for a second site")
			}
			c.SecondSite = "" // as an earlier release has left it
			x := c.crossingWith(hosts)
			for _, m := range c.Rebalance(hosts) {
				c = must(c.WithSecondHomes(m)).Arrived(m.Voter)
				if now := c.crossingWith(hosts); now != x {
					t.Fatalf("after %v, the crossing is %v and not %v", m, now, x)
				}
			}
			wantCrossed(t, c, x, fmt.Sprint("on ", used, " of ", Zones(hosts)))
			if again := c.Rebalance(hosts); len(again) > 0 {
				t.Errorf("a second rebalance plans %v", again)
			}
		}
	}
}

func TestOnlyACrossedGroupWithAFarPlaceInServiceWaitsForIt(t *testing.T) {
	for _, zones := range []int{0, 1, 3, 5} {
		if c := placedOn(3, zonedHosts(10, zones), 10); c.FarSite(0) != nil || c.Crossing().Exists() || c.SecondSite != "" {
			t.Errorf("a fleet in %d zones waits for a second site", zones)
		}
	}
	c := placedOn(1, zonedHosts(6, 2), 6)
	far := slices.DeleteFunc(slices.Clone(c.row(0)), func(addr string) bool { return c.HostAt(addr).Zone == "z0" })
	for want, all := range map[bool][]Sites{
		true:  {{"z0": Lost}, {"z1": Drained}, {HostOf(far[0]): Lost}},
		false: {{"z1": Lost}, {HostOf(far[0]): Lost, HostOf(far[1]): Lost}},
	} {
		for _, sites := range all {
			if waits := c.WithSites(sites).FarSite(0) != nil; waits != want {
				t.Errorf("[far-site] with %v, its notes wait: %v", sites, waits)
			}
		}
	}
	if isFar := c.FarSite(0); isFar(roster.Process{Slot: 4, Addr: "h0:9000"}) || isFar(roster.Process{Addr: "unlisted:7000"}) || !isFar(roster.Process{Addr: "h1:9000"}) {
		t.Error("a voter away from home is not judged by its host")
	}
}

func TestFencedNeedsAThirdSite(t *testing.T) {
	hosts, fenced := zonedHosts(6, 2), Settings{RollCall: "fenced"}
	_, err := Options{Groups: 2, Hosts: hosts, Settings: fenced}.Draft("")
	wantError(t, err, "needs a third zone")

	c := placedOn(2, hosts, 6)
	edited := *c
	edited.RollCall = "fenced"
	wantError(t, c.checkCrossingEdit(&edited, true), "needs a third zone")
	if err := edited.check(); err != nil || edited.FencedRollCall() {
		t.Errorf("a fleet that has it already gives %v, and is fenced: %v", err, edited.FencedRollCall())
	}

	third := []Host{{"a", "z0"}, {"b", "z0"}, {"c", "z1"}, {"d", "z1"}, {"e", "z2"}}
	if c := must(Options{Groups: 2, Hosts: hosts, WitnessHosts: third, Settings: fenced}.Draft("")); !c.FencedRollCall() || c.FarSite(0) == nil {
		t.Error("with witnesses in three zones, it is not fenced, or waits for no second site")
	}
}
