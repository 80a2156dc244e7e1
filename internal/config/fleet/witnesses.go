package fleet

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
)

// A witness is a group of five or six voters that keeps records of the data groups (see package witness). Witnesses 0 and 1
// are a pair, and so are 2 and 3. Wherever this package takes a group's number, it also takes a [witness.Group].

// groupsPerPair is the most data groups that a new fleet gives to one pair. See journal/witnesses.md.
const groupsPerPair = 40

// HasWitnesses is false only of a fleet that an earlier release made, until it is enrolled.
func (c *Config) HasWitnesses() bool { return c.Witnesses > 0 }

// WitnessGroups returns the group numbers of the fleet's witnesses.
func (c *Config) WitnessGroups() (groups []int) {
	for w := range c.WitnessVoters {
		groups = append(groups, witness.Group(w))
	}
	return groups
}

// Everyone yields the voters of the witnesses, and then those of [Config.All].
func (c *Config) Everyone() iter.Seq[Voter] {
	return slices.Values(slices.AppendSeq(c.VotersIn(c.WitnessGroups()...), c.All()))
}

// WitnessesInUse counts the first witnesses, among which the groups are dealt out.
func (c *Config) WitnessesInUse() int { return cmp.Or(c.FormedWitnesses, len(c.WitnessVoters)) }

// WitnessesOf returns the witnesses that are to keep a data group's records, in rising order.
func (c *Config) WitnessesOf(group int) []int {
	if !c.HasWitnesses() || witness.Is(group) {
		return nil
	}
	w := group % c.WitnessesInUse()
	if c.Witnesses == 1 || c.WitnessesInUse() == 1 {
		return []int{w}
	}
	return []int{w &^ 1, w | 1}
}

// row returns the home addresses of a data group or a witness.
func (c *Config) row(group int) []string {
	if w, ok := witness.Of(group); ok {
		return c.WitnessVoters[w]
	}
	return c.Voters[group]
}

// HasWitness returns an error unless the fleet has witness w.
func (c *Config) HasWitness(w int) error {
	switch {
	case !c.HasWitnesses():
		return fmt.Errorf("there is no witness %d: this fleet has none, since an earlier release made it", w)
	case w < 0 || w >= len(c.WitnessVoters):
		return fmt.Errorf("there is no witness %d: this fleet's witnesses are 0 to %d", w, len(c.WitnessVoters)-1)
	}
	return nil
}

// WitnessesShareHosts reports whether some host has both a witness's voter and a data group's. One restore of such hosts can take
// a group back together with its witnesses, which looks like a power cut.
func (c *Config) WitnessesShareHosts() bool {
	for _, voters := range c.votersByHost() {
		if witness.Is(voters[0].Group) != witness.Is(voters[len(voters)-1].Group) {
			return true
		}
	}
	return false
}

func (c *Config) checkWitnesses() error {
	switch rows := len(c.WitnessVoters); {
	case c.HasWitnesses() != (rows > 0):
		return fmt.Errorf("witnesses is %d but witness_voters lists %d: put back what `muster init` wrote", c.Witnesses, rows)
	case rows > witness.MaxWitnesses:
		return fmt.Errorf("witness_voters lists %d witnesses: the most is %d", rows, witness.MaxWitnesses)
	case c.Witnesses == 2 && rows > 1 && rows%2 == 1:
		return fmt.Errorf("witnesses is 2, so witness %d needs a partner: add a row to witness_voters", rows-1)
	case c.FormedWitnesses < 0 || c.FormedWitnesses > rows || c.Witnesses == 2 && c.FormedWitnesses > 1 && c.FormedWitnesses%2 == 1:
		return fmt.Errorf("formed_witnesses is %d, which does not suit witness_voters: put back what `muster resize` wrote, and finish that resize", c.FormedWitnesses)
	}
	for w, addrs := range c.WitnessVoters {
		if len(addrs) != c.Shape(witness.Group(w)).Slots() {
			return fmt.Errorf("witness_voters lists %d addresses for witness %d: it must list 5 for every witness, or 6 for every one", len(addrs), w)
		}
	}
	return nil
}

// WitnessesFor returns how many witnesses a new fleet gets. One of a single group gets no pair, which would triple its processes.
func (s Settings) WitnessesFor(groups int) int {
	pairs := (groups + groupsPerPair - 1) / groupsPerPair
	return min(pairs*int(cmp.Or(s.Witnesses, DefaultWitnesses)), groups)
}

// WitnessCount is [Settings.WitnessesFor], unless the options ask for a number of pairs.
func (o Options) WitnessCount() int {
	return cmp.Or(min(o.WitnessPairs*int(cmp.Or(o.Witnesses, DefaultWitnesses)), o.Groups), o.WitnessesFor(o.Groups))
}

// MostWitnessPairs is the number at which each witness serves one group.
func (o Options) MostWitnessPairs() int {
	return max(o.Groups/int(cmp.Or(o.Witnesses, DefaultWitnesses)), 1)
}

// PlaceWitnesses gives the voters of so many witnesses their addresses. On each host their ports
// go down from the base port, so that those of the data groups do not depend on them.
func PlaceWitnesses(count int, shape roster.Shape, hosts []Host, basePort int) [][]string {
	return Crossing{}.placeWitnesses(count, shape, hosts, basePort)
}

func (x Crossing) placeWitnesses(count int, shape roster.Shape, hosts []Host, basePort int) (rows [][]string) {
	voters, leaders := map[Host]int{}, map[Host]int{}
	var partner []Host
	for w := range count {
		if w%2 == 0 {
			partner = nil
		}
		chosen := x.over(hosts).chooseWitnessHosts(shape, nil, hosts, partner, voters, leaders)
		bySlot := make([]Host, len(chosen))
		for rank, h := range chosen {
			bySlot[slotOfRank(witness.Group(w), rank)] = h
		}
		var row []string
		for _, h := range bySlot {
			voters[h]++
			row = append(row, JoinAddr(h.Name, witnessCeiling(basePort)-PortsPerVoter*voters[h]))
		}
		rows, partner = append(rows, row), chosen
	}
	return rows
}

// pagePort is where `muster page` listens by default.
const pagePort = DefaultBasePort - 1

// witnessCeiling returns the port below which witnesses begin. It leaves the page's port free.
func witnessCeiling(basePort int) int {
	if basePort == pagePort+1 {
		return basePort - PortsPerVoter
	}
	return basePort
}

// chooseWitnessHosts adds to the chosen hosts of one witness until it has all, the best leader first. It is spread as a data group is. Beyond that it
// shares no host with its partner, leads from another zone, and has its fewest voters in another, so that few faults stop both.
// A leader sends each follower all that its groups write, so leaders are spread too. It counts the new one in leaders.
func (x Crossing) chooseWitnessHosts(shape roster.Shape, chosen, hosts, partner []Host, voters, leaders map[Host]int) []Host {
	limit := x.zoneLimit(witness.Group(0), shape, hosts)
	objections := func(h Host) []int {
		sameHost, sameZone := CountNear(h, chosen)
		partnersHost, partnersZone := CountNear(h, partner)
		leadersZone, leads, zoneLeads := 0, 0, 0
		if len(chosen) == 0 {
			_, leadersZone = CountNear(h, partner[:min(len(partner), 1)])
			leads = leaders[h]
			for other, n := range leaders { // five slots take turns by themselves, since one zone has fewer of each witness
				if shape == roster.Six && other.Zone == h.Zone {
					zoneLeads += n
				}
			}
			if x.Exists() { // both are led from their majority
				leadersZone = -x.Share(witness.Group(0), shape, h.Zone)
			}
		}
		excess := sameZone / limit(h.Zone)
		return []int{x.breach(excess), sameHost, excess, leadersZone, zoneLeads, partnersHost, leads, sameZone + partnersZone, voters[h]}
	}
	for len(chosen) < shape.Slots() {
		chosen = append(chosen, slices.MinFunc(hosts, func(a, b Host) int { return slices.Compare(objections(a), objections(b)) }))
	}
	leaders[chosen[0]]++
	return chosen
}

// CountNear counts those of some hosts that are h, and those that are in its zone.
func CountNear(h Host, others []Host) (sameHost, sameZone int) {
	for _, other := range others {
		if other == h {
			sameHost++
		}
		if other.Zone == h.Zone {
			sameZone++
		}
	}
	return sameHost, sameZone
}

const witnessesText = `
# How many witnesses keep a record of each group: 2, so that one may be down, or 1.
witnesses = %d

# One row a witness, as in voters. Keep their disks out of any snapshot of the groups' disks.
witness_voters = [
`

func (c *Config) renderWitnesses() string {
	if !c.HasWitnesses() {
		return ""
	}
	var text strings.Builder
	fmt.Fprintf(&text, witnessesText, c.Witnesses)
	for w, addrs := range c.WitnessVoters {
		fmt.Fprintf(&text, "  [%s], # witness %d\n", quoted(addrs), w)
	}
	return text.String() + "]\n"
}
