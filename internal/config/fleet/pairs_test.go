package fleet

import (
	"slices"
	"testing"

	"example.com/muster/internal/store/witness"
)

// wantApart insists that the first pair shares no more than so many hosts make it.
func wantApart(t *testing.T, c *Config, hosts int, when string) {
	t.Helper()
	var shared int
	var leads, single [2]string
	for w := range 2 {
		var own []Host
		for _, addr := range c.WitnessVoters[w] {
			own = append(own, c.HostAt(addr))
		}
		leads[w] = own[c.Preference(witness.Group(w))[0]].Zone
		for _, h := range own {
			if _, inZone := CountNear(h, own); inZone == 1 {
				single[w] = h.Zone
			}
			if w == 0 && slices.ContainsFunc(c.WitnessVoters[1], func(addr string) bool { return HostOf(addr) == h.Name }) {
				shared++
			}
		}
	}
	if shared > max(0, 2*Slots-hosts) || leads[0] == leads[1] || single[0] == single[1] {
		t.Errorf("%s, on %d hosts, the pair shares %d, leads from %v and has single voters in %v", when, hosts, shared, leads, single)
	}
}

func TestAPairSharesAsLittleAsItsHostsAllow(t *testing.T) {
	for count := 6; count <= 15; count++ {
		hosts := zonedHosts(count, 3)
		c := placedOn(4, hosts, count)
		wantApart(t, c, count, "when it is new")
		if c.CanPartWitnesses(hosts) {
			t.Errorf("a new fleet on %d hosts is advised to rebalance", count)
		}
		c = placedOn(4, hosts, 5)
		wantApart(t, carryOut(t, c, c.Rebalance(hosts)), count, "after growing")

		hosts = zonedHosts(count+3, 3)
		c = placedOn(4, hosts, len(hosts))
		c = carryOut(t, c, must(evacuate(c, hosts[3:], false)))
		wantApart(t, carryOut(t, c, c.Rebalance(hosts[3:])), count, "after shrinking")
	}
}

func TestNoPlanMixesTheWitnessesHostsWithTheGroups(t *testing.T) {
	hosts := zonedHosts(12, 3)
	c := must(Options{Groups: 8, Hosts: hosts[:6], WitnessHosts: hosts[6:], WitnessSlots: 5}.Draft(""))
	c = carryOut(t, c, c.Rebalance(hosts))
	c = carryOut(t, c, must(evacuate(c, hosts[1:11], false)))
	if c.WitnessesShareHosts() {
		t.Errorf("the groups are on %v, and the witnesses on %v", c.Voters, c.WitnessVoters)
	}
	_, err := c.MoveOne("w0-s0", "h0", hosts)
	wantError(t, err, "hosts of their own")
}
