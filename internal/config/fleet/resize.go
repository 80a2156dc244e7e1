package fleet

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"example.com/muster/internal/store/keyspace"
)

// Hosts returns the hosts of the groups in service. They are in the order of their first
// use by rank, which is the order in which Place takes hosts that are otherwise equal.
func (c *Config) Hosts() (hosts []Host) {
	seen := map[string]bool{}
	for group := range c.Groups {
		for rank := range Slots {
			if name := HostOf(c.Addr(group, slotOfRank(group, rank))); !seen[name] {
				seen[name], hosts = true, append(hosts, Host{name, c.ZoneOf(name)})
			}
		}
	}
	return hosts
}

// EveryHost is Hosts, followed by those that have only witnesses' voters.
func (c *Config) EveryHost() []Host {
	hosts := c.Hosts()
	for _, addr := range slices.Concat(c.WitnessVoters...) {
		if h := c.HostAt(addr); !slices.Contains(hosts, h) {
			hosts = append(hosts, h)
		}
	}
	return hosts
}

// HostAt returns the host of a client address, with its zone.
func (c *Config) HostAt(addr string) Host { return c.machine(HostOf(addr)) }

// NewHosts is ParseHosts for the hosts of groups that are to be added. One that
// the fleet knows already keeps its zone, unless it is written with another.
func (c *Config) NewHosts(specs []string) ([]Host, error) {
	specs = slices.Clone(specs)
	known := slices.Sorted(maps.Keys(c.Zones))
	for i, spec := range specs {
		name, zone := cutHost(spec)
		zone = cmp.Or(zone, c.ZoneOf(name))
		switch {
		case !isHost(name): // ParseHosts says why
		case c.Local() && !IsLoopback(name):
			return nil, fmt.Errorf("this fleet is on loopback, where voters on %s could not reach it: to move to other hosts, restore a backup into a new fleet there", name)
		case c.Zones[zone] == nil && len(doubtfulZones(append(known, zone))) > len(doubtfulZones(known)):
			return nil, fmt.Errorf("%q would count as another zone: spell it as fleet.toml does, which has %q", zone, known)
		case zone != "":
			specs[i] = name + "@" + zone
		case len(c.Zones) > 0:
			return nil, fmt.Errorf("this fleet has zones, so %s needs one: write it as %[1]s@ZONE", name)
		}
	}
	hosts, err := ParseHosts(specs)
	added := slices.DeleteFunc(slices.Clone(hosts), func(h Host) bool { return c.ZoneOf(h.Name) != "" })
	return hosts, cmp.Or(err, checkSiteNames(added, c.Members()))
}

// BasePort returns the lowest port of any voter.
func (c *Config) BasePort() int {
	lowest := maxClientPort
	for v := range c.All() {
		_, port, _ := SplitAddr(c.Addr(v.Group, v.Slot))
		lowest = min(lowest, port)
	}
	return lowest
}

// Extend returns addresses for a fleet of more groups. Those in service keep theirs, and
// the rest are placed on the given hosts by the rules of [Place], counting what is there already.
func (c *Config) Extend(groups int, hosts []Host) [][]string {
	return c.Crossing().placeAfter(c.Voters[:c.Groups], groups, hosts, c.BasePort(), c.heirAddrs()...)
}

// Resized returns the configuration with a group in service for each row of voters. It
// adds the zones of the given hosts. It writes nothing.
func (c *Config) Resized(voters [][]string, hosts []Host) (*Config, error) {
	next := *c
	next.Groups, next.resized = len(voters), true
	next.Voters = slices.Concat(voters, c.Voters[min(len(voters), len(c.Voters)):])
	return next.withZones(hosts...)
}

// withZones returns the configuration with the zones of some more hosts.
func (c *Config) withZones(hosts ...Host) (*Config, error) {
	next := *c
	next.Zones = maps.Clone(c.Zones)
	for _, h := range hosts {
		if h.Zone != "" && h.Zone != next.ZoneOf(h.Name) {
			if next.Zones == nil {
				next.Zones = map[string][]string{}
			}
			next.Zones[h.Zone] = append(slices.Clip(next.Zones[h.Zone]), h.Name)
		}
	}
	return &next, next.check()
}

// Become is Publish for a configuration that Resized returned.
func (c *Config) Become(next *Config) error {
	if next.Groups > c.Groups && c.rotatingAuthority() {
		return fmt.Errorf("the authority is being rotated: run `muster rotate authority finish --dir %s` first", c.Dir)
	}
	return c.Publish(context.Background(), fmt.Sprint("resize --groups ", next.Groups), next)
}

// HasAuthority reports whether this copy of the folder can issue certificates. The
// one in the operator's pod cannot, and its fleet.toml comes from the manifests.
func (c *Config) HasAuthority() bool {
	_, err := c.authority(authorityFile)
	return err == nil
}

// Keyspace returns the owners of epoch 0. Only the witnesses know where hash slots have moved since.
func (c *Config) Keyspace() keyspace.Map {
	return keyspace.Even(cmp.Or(c.FirstGroups, c.Groups)).WithGroups(c.Groups)
}
