package fleet

import (
	"slices"
	"testing"
)

func TestEveryGroupOfANewFleetIsLedBesideAWitness(t *testing.T) {
	for _, size := range []struct{ groups, hosts, witnessHosts int }{{120, 30, 6}, {120, 162, 30}, {48, 6, 6}, {96, 12, 9}} {
		hosts := zonedHosts(size.hosts+size.witnessHosts, 3)
		c := must(Options{Groups: size.groups, Hosts: hosts[:size.hosts], WitnessHosts: hosts[size.hosts:]}.Draft(""))
		notes, leaders := make([]int, c.WitnessesInUse()), map[string]int{}
		for group := range c.Groups {
			leader := c.HostAt(c.Addr(group, c.Preference(group)[0]))
			near := c.NearWitnesses(group, leader.Zone)
			if len(near) == 0 {
				t.Fatalf("%+v: group %d is led from %s, and neither of its witnesses is", size, group, leader.Zone)
			}
			notes[near[group%len(near)]]++
			leaders[leader.Name]++
		}
		for pair := range slices.Chunk(notes, 2) {
			if len(notes) > 4 && 10*slices.Max(pair) > 6*(pair[0]+pair[1]) { // four leaders cannot share three zones evenly
				t.Errorf("%+v: the witnesses are sent the notes of %v groups", size, notes)
			}
		}
		for host, n := range leaders {
			if n > (size.groups+size.hosts-1)/size.hosts {
				t.Errorf("%+v: %s leads %d groups", size, host, n)
			}
		}
	}
}
