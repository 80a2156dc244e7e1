package fleet

import (
	"os"
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
)

// wantSix insists that no host has two voters of a witness, and no zone three.
func wantSix(t *testing.T, c *Config, when string) {
	t.Helper()
	for _, group := range c.WitnessGroups() {
		if onHost, inZone := c.crowding(group); len(c.row(group)) != 6 || onHost > 1 || inZone > Spare {
			t.Fatalf("%s, %s is at %v", when, witness.GroupName(group), c.row(group))
		}
	}
}

func TestWitnessesOfSixStaySpreadThroughEveryPlan(t *testing.T) {
	hosts := zonedHosts(15, 3)
	for _, slots := range []int{5, 6} {
		c := must(Options{Groups: 120, Hosts: hosts[:6], WitnessHosts: hosts[6:], WitnessSlots: slots}.Draft(""))
		if five := c; slots == 5 {
			c = must(five.WithSixthSlots())
			for _, group := range c.WitnessGroups() {
				if !slices.Equal(c.row(group)[:5], five.row(group)) || !slices.Equal(c.Preference(group)[:5], five.Preference(group)) {
					t.Errorf("a sixth slot has moved a voter or a leader of %s", witness.GroupName(group))
				}
			}
		}
		wantSix(t, c, "at first")
		c = carryOut(t, c, c.Rebalance(hosts))
		wantSix(t, c, "after a rebalance")
		c = carryOut(t, c, must(evacuate(c, hosts[:12], false)))
		wantSix(t, c, "on six hosts")
		c = must(must(c.Resized(c.Extend(200, hosts[:6]), nil)).WithEnoughWitnesses(hosts[:6]))
		wantSix(t, c, "after a grow")
	}
}

func TestASixthSlotKeepsTwoZonesCrossed(t *testing.T) {
	hosts := zonedHosts(14, 2)
	c := must(must(Options{Groups: 4, Hosts: hosts[:6], WitnessHosts: hosts[6:], WitnessSlots: 5}.Draft("")).WithSixthSlots())
	wantCrossed(t, c, Crossing{"z0", "z1"}, "once widened")
	wantCrossed(t, carryOut(t, c, c.Rebalance(hosts)), Crossing{"z0", "z1"}, "after a rebalance")
	if c.Shape(witness.Group(0)) != roster.Six || c.FarSite(0) == nil {
		t.Errorf("the witnesses are at %v, and notes wait for no far voter", c.WitnessVoters)
	}
}

func TestNoEditTakesASixthSlotAway(t *testing.T) {
	hosts := zonedHosts(12, 3)
	c := must(Init(t.TempDir(), Options{Groups: 1, Hosts: hosts[:6], WitnessHosts: hosts[6:]}))
	text := strings.Replace(string(must(os.ReadFile(c.path(configFile)))), `, "`+c.WitnessVoters[0][5]+`"`, "", 1)
	ok(t, os.WriteFile(c.path(configFile), []byte(text), 0o644))
	wantError(t, must(Load(c.Dir)).Apply(t.Context(), ApplyOptions{Force: true, Show: func(Difference) {}}), "only `muster widen`")
}
