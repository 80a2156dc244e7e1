package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/muster/internal/protocol/roster"
)

// Host is a machine that can run voters.
type Host struct {
	Name string
	// Zone names the hosts that may fail together. It is empty on all hosts or none.
	Zone string
}

// ParseHosts reads hosts written as NAME or NAME@ZONE.
func ParseHosts(specs []string) ([]Host, error) {
	var hosts []Host
	for _, spec := range specs {
		name, zone := cutHost(spec)
		switch {
		case !isHost(name):
			return nil, fmt.Errorf("%q is not a host: write a name or IP address without a port, as in db1 or db1@east", spec)
		case slices.ContainsFunc(hosts, func(h Host) bool { return SameHost(h.Name, name) }):
			return nil, fmt.Errorf("host %s is listed twice: list each once", name)
		case len(hosts) > 0 && (zone == "") != (hosts[0].Zone == ""):
			return nil, fmt.Errorf("only one of %s and %s has a zone: give every host one, or none", hosts[0].Name, name)
		}
		hosts = append(hosts, Host{name, zone})
	}
	if err := checkSiteNames(hosts, hosts); err != nil {
		return nil, err
	}
	if doubts := doubtfulZones(slices.Sorted(maps.Keys(Zones(hosts)))); doubts != nil {
		return nil, errors.New(doubts[0])
	}
	return hosts, nil
}

// checkSiteNames returns an error if a new host would make one name mean both a host and another's zone.
func checkSiteNames(added, others []Host) error {
	for _, a := range added {
		for _, b := range others {
			if a.Name != b.Name && (a.Name == b.Zone || a.Zone == b.Name) {
				return fmt.Errorf("%s@%s and %s@%s use one name for a host and a zone, which `muster site` could not tell apart: change one",
					a.Name, a.Zone, b.Name, b.Zone)
			}
		}
	}
	return nil
}

// cutHost allows for a list that comes from a file, with blanks or Windows' line ends.
func cutHost(spec string) (name, zone string) {
	name, zone, _ = strings.Cut(spec, "@")
	return strings.TrimSpace(name), strings.TrimSpace(zone)
}

// Zones returns how many hosts each zone has.
func Zones(hosts []Host) map[string]int {
	sizes := map[string]int{}
	for _, h := range hosts {
		sizes[h.Zone]++
	}
	return sizes
}

// zoneShare is the most voters of one group that a zone should hold.
func zoneShare(shape roster.Shape, hosts []Host) int {
	zones := len(Zones(hosts))
	return (shape.Slots() + zones - 1) / zones
}

// CheckSpread returns an error unless every group can have five hosts and an
// even share of each zone.
func CheckSpread(hosts []Host) error {
	if len(hosts) < Slots {
		return fmt.Errorf("with %d hosts a group would have two voters on one of them: give at least %d", len(hosts), Slots)
	}
	share, room := zoneShare(roster.Five, hosts), 0
	for _, size := range Zones(hosts) {
		room += min(size, share)
	}
	if room < Slots {
		return fmt.Errorf("one zone would hold more than %d voters of a group: add hosts to the smaller zones", share)
	}
	return nil
}

// CheckZoneLoss returns an error if a group on these hosts would have a majority in one zone, in a fleet that has others.
// A write is saved once a majority has it, so that zone's loss could take saved writes with it.
// The fleet's other hosts tell whether it has several zones: one that has a single zone never meant to survive it.
func CheckZoneLoss(hosts, others []Host) error {
	if len(Zones(hosts)) < FewestDomains && len(Zones(slices.Concat(hosts, others))) > 1 {
		return errors.New("one zone would hold a majority of a group, so its loss could lose saved writes: give hosts in three zones or more")
	}
	return nil
}

// Place gives every voter an address. It spreads each group over as many hosts
// and zones as there are, and voters and preferred leaders evenly over the hosts.
func Place(groups int, hosts []Host, basePort int) [][]string {
	return Crossing{}.placeAfter(nil, groups, hosts, basePort)
}

// placeAfter adds rows to those of some groups that have been placed, until there
// are so many groups. With the same hosts, it gives what Place would have given, but for ports that pass those of some heirs.
func (x Crossing) placeAfter(placed [][]string, groups int, hosts []Host, basePort int, heirs ...string) [][]string {
	sites, byName := make([]*site, len(hosts)), map[string]*site{}
	for i, h := range hosts {
		sites[i] = &site{Host: h, nextPort: basePort, inCommon: map[*site]int{}, successions: map[*site]int{}}
		byName[h.Name] = sites[i]
	}
	for _, addr := range heirs {
		if host, port, _ := SplitAddr(addr); byName[host] != nil {
			byName[host].nextPort = max(byName[host].nextPort, port+PortsPerVoter)
		}
	}
	for group, addrs := range placed {
		var chosen []*site
		for rank := range Slots {
			host, port, _ := SplitAddr(addrs[slotOfRank(group, rank)])
			s := cmp.Or(byName[host], &site{inCommon: map[*site]int{}, successions: map[*site]int{}})
			s.nextPort, chosen = max(s.nextPort, port+PortsPerVoter), s.join(chosen)
		}
	}
	limit, voters := x.zoneLimit(0, roster.Five, hosts), slices.Clone(placed)
	for group := len(placed); group < groups; group++ {
		var bySlot [Slots]*site
		for rank, s := range placeGroup(sites, x.over(hosts), limit) {
			bySlot[slotOfRank(group, rank)] = s
		}
		var addrs []string
		for _, s := range bySlot {
			addrs = append(addrs, JoinAddr(s.Name, s.nextPort))
			s.nextPort += PortsPerVoter
		}
		voters = append(voters, addrs)
	}
	return voters
}

// site is a host and what has been placed on it so far.
type site struct {
	Host
	voters, leaders, nextPort int
	inCommon                  map[*site]int // groups in common with each other host
	successions               map[*site]int // groups that it leads in which each other host is next in line
}

// placeGroup returns the hosts of one more group, the best leader first.
func placeGroup(sites []*site, x Crossing, zoneLimit func(string) int) []*site {
	leader := slices.MinFunc(sites, func(a, b *site) int {
		return cmp.Or(a.leaders-b.leaders, a.voters-b.voters)
	})
	chosen := leader.join(nil)
	for len(chosen) < Slots {
		next := slices.MinFunc(sites, func(a, b *site) int {
			costA, costB := a.cost(chosen, x, zoneLimit(a.Zone)), b.cost(chosen, x, zoneLimit(b.Zone))
			return slices.Compare(costA[:], costB[:])
		})
		chosen = next.join(chosen)
	}
	return chosen
}

// join appends s to the hosts that have been chosen for a group, and keeps the counts.
func (s *site) join(chosen []*site) []*site {
	s.voters++
	switch len(chosen) {
	case 0:
		s.leaders++
	case 1:
		chosen[0].successions[s]++
	}
	for _, other := range chosen {
		other.inCommon[s]++
		s.inCommon[other]++
	}
	return append(chosen, s)
}

// cost ranks s as the next host of a group, the gravest objection first.
func (s *site) cost(chosen []*site, x Crossing, zoneLimit int) [7]int {
	var sameHost, sameZone, groupsInCommon, inherits int
	for _, other := range chosen {
		if other == s {
			sameHost++
		}
		if other.Zone == s.Zone {
			sameZone++
		}
		// Varying who serves with whom spreads a failed host's catch-up traffic.
		groupsInCommon += s.inCommon[other]
	}
	if len(chosen) == 1 { // s would lead once the first has failed
		inherits = chosen[0].successions[s]
	}
	return [...]int{x.breach(sameZone / zoneLimit), sameHost, sameZone / zoneLimit, inherits, sameZone, s.voters, groupsInCommon}
}
