package fleet

import (
	"fmt"
	"maps"
	"slices"
	"testing"
)

// hostsIn returns so many hosts in each zone.
func hostsIn(zoneSizes ...int) (hosts []Host) {
	for zone, size := range zoneSizes {
		for i := range size {
			hosts = append(hosts, Host{Name: fmt.Sprintf("h%d-%d", zone, i), Zone: fmt.Sprint(zone)})
		}
	}
	return hosts
}

// spread returns how far apart the busiest and the idlest host are.
func spread(hosts []Host, count map[string]int) int {
	var counts []int
	for _, h := range hosts {
		counts = append(counts, count[h.Name])
	}
	return slices.Max(counts) - slices.Min(counts)
}

// leaders counts each host's leaders while one host is down.
func leaders(c *Config, down string) map[string]int {
	count := map[string]int{}
	for group := range c.Groups {
		for _, slot := range c.Preference(group) {
			if host := HostOf(c.Addr(group, slot)); host != down {
				count[host]++
				break
			}
		}
	}
	return count
}

func TestPlacementIsSpreadAndEven(t *testing.T) {
	for _, zones := range [][]int{{5}, {7}, {100}, {3, 3}, {2, 2, 2}, {33, 33, 33}, {4, 4, 4, 4}, {1, 1, 1, 1, 1}, {20, 20, 20, 20, 20}} {
		for _, groups := range []int{1, 4, 40, 400} {
			t.Run(fmt.Sprint(zones, groups), func(t *testing.T) {
				hosts := hostsIn(zones...)
				c := must(Options{Groups: groups, Hosts: hosts}.Draft(""))
				checkGroups(t, c, hosts, (Slots+len(zones)-1)/len(zones))
				checkBalance(t, c, hosts)
			})
		}
	}
}

func checkGroups(t *testing.T, c *Config, hosts []Host, zoneShare int) {
	for group, addrs := range c.Voters {
		used, inZone := map[Host]bool{}, map[string]int{}
		for _, addr := range addrs {
			host := hosts[slices.IndexFunc(hosts, func(h Host) bool { return h.Name == HostOf(addr) })]
			used[host] = true
			inZone[host.Zone]++
		}
		if len(used) < Slots || slices.Max(slices.Collect(maps.Values(inZone))) > zoneShare {
			t.Fatalf("group %d is crowded: %v", group, addrs)
		}
	}
}

func checkBalance(t *testing.T, c *Config, hosts []Host) {
	voters := map[string]int{}
	for v := range c.All() {
		host, port, _ := SplitAddr(c.Addr(v.Group, v.Slot))
		if want := DefaultBasePort + PortsPerVoter*voters[host]; port != want {
			t.Fatalf("%v has port %d, and the host's next is %d", v, port, want)
		}
		voters[host]++
	}
	peers := map[string][]Host{}
	for _, h := range hosts {
		zone := ""
		if c.Crossing().Exists() { // each zone has its own share of the voters
			zone = h.Zone
		}
		peers[zone] = append(peers[zone], h)
	}
	for _, alike := range peers {
		if n := spread(alike, voters); n > 2 {
			t.Errorf("hosts differ by %d voters", n)
		}
	}
	if n := spread(hosts, leaders(c, "")); n > 1 {
		t.Errorf("hosts differ by %d leaders", n)
	}
	for i, down := range hosts {
		if n := spread(slices.Delete(slices.Clone(hosts), i, i+1), leaders(c, down.Name)); n > 3 {
			t.Errorf("without %s, hosts differ by %d leaders", down.Name, n)
		}
	}
}

func TestCrowdedLayoutsAreRefused(t *testing.T) {
	wantError(t, CheckSpread(hostsIn(4)), "two voters on one")
	wantError(t, CheckSpread(hostsIn(9, 1, 1)), "more than 2 voters")
	wantError(t, CheckSpread(hostsIn(9, 1)), "more than 3 voters")
	if err := CheckSpread(hostsIn(2, 2, 1)); err != nil {
		t.Error(err)
	}
}

func TestZonesOutrankBalance(t *testing.T) {
	for share, hosts := range map[int][]Host{1: hostsIn(2, 2, 2, 2, 2), 2: hostsIn(9, 2, 1), 3: hostsIn(9, 2)} {
		checkGroups(t, must(Options{Groups: 400, Hosts: hosts}.Draft("")), hosts, share)
	}
}

func TestParseHosts(t *testing.T) {
	if got := must(ParseHosts([]string{"db1@east", "fd00::1@west"})); !slices.Equal(got, []Host{{"db1", "east"}, {"fd00::1", "west"}}) {
		t.Errorf("got %v", got)
	}
	for want, specs := range map[string][]string{
		"without a port": {"db1:7000"},
		"listed twice":   {"db1@east", "db1@west"},
		"or none":        {"db1@east", "db2"},
	} {
		_, err := ParseHosts(specs)
		wantError(t, err, want)
	}
}
