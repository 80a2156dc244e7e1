package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
)

// Of two zones, one has a majority of each group. Such a fleet is crossed: the first zone has three voters of every data
// group, and the second has a quorum of every witness. So neither can answer alone. Notes then wait for the voters outside
// the first (see [Config.FarSite]), and each zone has all that was answered. See journal/two-sites.md.

// A Crossing names the two zones. The zero value is that of any other fleet.
type Crossing struct{ First, Second string }

// Exists is false of the zero value.
func (x Crossing) Exists() bool { return x != Crossing{} }

// Has reports whether a zone is one of the two.
func (x Crossing) Has(zone string) bool { return zone != "" && (zone == x.First || zone == x.Second) }

// Share is how many voters of a data group or a witness belong in a zone.
func (x Crossing) Share(group int, shape roster.Shape, zone string) int {
	switch {
	case !x.Has(zone):
		return 0
	case (zone == x.Second) == witness.Is(group):
		return shape.Quorum()
	}
	return Spare
}

// over returns the crossing if some hosts are in just its two zones, and otherwise none.
func (x Crossing) over(hosts []Host) Crossing {
	if zones := Zones(hosts); len(zones) != 2 || zones[x.First] == 0 || zones[x.Second] == 0 {
		return Crossing{}
	}
	return x
}

// zoneLimit returns the most voters of a group on some hosts that each zone should have.
func (x Crossing) zoneLimit(group int, shape roster.Shape, hosts []Host) func(zone string) int {
	if x.over(hosts).Exists() {
		return func(zone string) int { return max(x.Share(group, shape, zone), Spare) }
	}
	share := zoneShare(shape, hosts)
	return func(string) int { return share }
}

// breach is the gravest objection to a host whose zone would have some voters too many. In other fleets a shared host is worse.
func (x Crossing) breach(excess int) int {
	if !x.Exists() {
		return 0
	}
	return excess
}

// CheckHosts returns an error unless a data group or a witness can be crossed on some hosts, with a host for each voter.
func (x Crossing) CheckHosts(group int, shape roster.Shape, hosts []Host) error {
	kind := "group"
	if witness.Is(group) {
		kind = "witness"
	}
	for _, zone := range []string{x.First, x.Second} {
		if has, needs := Zones(hosts)[zone], x.Share(group, shape, zone); has < needs {
			return fmt.Errorf("in two zones, each %s has %d voters in %s, which has hosts for %d: add hosts there", kind, needs, zone, has)
		}
	}
	return nil
}

// CheckLayout returns an error unless a data group or a witness on some hosts would lose no write with any host or zone.
// The fleet's other hosts tell whether it has several zones.
func (x Crossing) CheckLayout(group int, hosts, others []Host) error {
	if x.Exists() && len(Zones(hosts)) < FewestDomains {
		return x.CheckHosts(group, roster.Five, hosts)
	}
	return cmp.Or(CheckSpread(hosts), CheckZoneLoss(hosts, others))
}

// Crossing is that of a new fleet. The first zone is that of the first host, unless the hosts suit the other better.
func (o Options) Crossing() Crossing {
	zones := Zones(o.Hosts)
	if len(zones) != 2 || o.SecondSite == "async" {
		return Crossing{}
	}
	x := Crossing{o.Hosts[0].Zone, o.Hosts[slices.IndexFunc(o.Hosts, func(h Host) bool { return h.Zone != o.Hosts[0].Zone })].Zone}
	if len(o.WitnessHosts) == 0 {
		return x.suiting(o.Hosts, o.Hosts)
	}
	return x.suiting(o.Hosts, o.WitnessHosts)
}

// suiting returns the crossing, or its reverse if the hosts for the groups and for the witnesses suit that better.
func (x Crossing) suiting(hosts, witnessHosts []Host) Crossing {
	zones, witnessZones := Zones(hosts), Zones(witnessHosts)
	hostsLacking := func(x Crossing) []int {
		return []int{
			max(roster.Five.Quorum()-zones[x.First], 0) + max(Spare-zones[x.Second], 0),
			max(roster.Five.Quorum()-witnessZones[x.Second], 0) + max(Spare-witnessZones[x.First], 0),
		}
	}
	if other := (Crossing{x.Second, x.First}); slices.Compare(hostsLacking(other), hostsLacking(x)) < 0 {
		return other
	}
	return x
}

// Crossing is how the fleet should be laid out, if its data groups are in two zones. It may not be so yet.
func (c *Config) Crossing() Crossing { return c.crossingWith(nil) }

// IsCrossed reports whether the fleet has a crossing, and no host in a third zone, over which a rebalance would spread its groups.
func (c *Config) IsCrossed() bool {
	x := c.Crossing()
	return x.Exists() && !slices.ContainsFunc(c.Destinations(), func(h Host) bool { return c.MayRun(h.Name, 0) && h.Zone != "" && !x.Has(h.Zone) })
}

// PlannedCrossing is the one that a rebalance would give the fleet.
func (c *Config) PlannedCrossing() Crossing { return c.crossingWith(c.Destinations()) }

// crossingWith is that of a fleet whose voters are to be spread over some hosts. A zone that plays its part already keeps it.
// Otherwise the hosts decide, and if they suit both ways, the first zone is the one that has more data voters.
// So a move towards the crossing never changes it.
func (c *Config) crossingWith(hosts []Host) Crossing {
	if !c.mayCross() {
		return Crossing{}
	} else if len(c.PodZones) > 0 {
		return Crossing{c.PodZones[0], c.PodZones[1]}
	}
	voters := map[string]int{}
	for _, h := range hosts {
		if c.MayRun(h.Name, 0) {
			voters[h.Zone] = 0
		}
	}
	othersLeave := len(voters) == 2
	for v := range c.All() {
		zone := c.HostAt(c.Addr(v.Group, v.Slot)).Zone
		if _, stays := voters[zone]; stays || !othersLeave {
			voters[zone]++
		}
		if len(voters) > 2 {
			break
		}
	}
	zones := slices.Sorted(maps.Keys(voters))
	if len(zones) != 2 || zones[0] == "" {
		return Crossing{}
	}
	slices.SortStableFunc(zones, func(a, b string) int { return voters[b] - voters[a] })
	x, other := Crossing{zones[0], zones[1]}, Crossing{zones[1], zones[0]}
	if hosts == nil || c.playsPart(x) {
		return x
	} else if c.playsPart(other) {
		return other
	}
	mayRun := func(group int) []Host {
		return slices.DeleteFunc(slices.Clone(hosts), func(h Host) bool { return !c.MayRun(h.Name, group) })
	}
	return x.suiting(mayRun(0), mayRun(witness.Group(0)))
}

// playsPart reports whether either zone of a crossing has all the majorities that it should have, and no other.
func (c *Config) playsPart(x Crossing) bool {
	first, second := true, true
	for v := range c.Everyone() {
		if v.Slot == 0 {
			zone, _ := c.majorityZone(v.Group)
			first, second = first && (zone == x.First) != witness.Is(v.Group), second && (zone == x.Second) == witness.Is(v.Group)
		}
	}
	return first || second
}

// IsAsync reports whether the operator has let one zone save writes alone.
func (c *Config) IsAsync() bool { return c.SecondSite == "async" }

// mayCross is false of pods that are not pinned, since any restart may move them.
func (c *Config) mayCross() bool {
	return !c.IsAsync() && c.HasWitnesses() && (len(c.PodZones) > 0 || len(c.Zones) > 1 && !c.IsScheduled())
}

// majorityZone returns the zone with most of a group's homes, and their number, if that is a quorum.
func (c *Config) majorityZone(group int) (zone string, voters int) {
	in := map[string]int{}
	for _, addr := range c.row(group) {
		z := c.HostAt(addr).Zone
		in[z]++
		if c.Shape(group).Commits(in[z]) {
			zone, voters = z, in[z]
		}
	}
	return zone, voters
}

// crossedAt returns the zone that has just three of a data group's homes, if it may be crossed there.
func (c *Config) crossedAt(group int) string {
	if !c.mayCross() {
		return ""
	}
	if near, voters := c.majorityZone(group); voters == roster.Five.Quorum() && c.mayBeCrossedAt(near, group) {
		return near
	}
	return ""
}

// mayBeCrossedAt is true of a data group none of whose witnesses has a majority in a zone.
func (c *Config) mayBeCrossedAt(near string, group int) bool {
	return c.mayCross() && !witness.Is(group) && !slices.ContainsFunc(c.WitnessesOf(group), func(w int) bool {
		zone, _ := c.majorityZone(witness.Group(w))
		return zone == near
	})
}

// crossedOnArrival is crossedAt once the group's move has ended, if that move gives a zone its third voter. A stand-in is no move.
func (c *Config) crossedOnArrival(group int) string {
	if !c.mayCross() || witness.Is(group) {
		return ""
	}
	largest, _ := c.majorityZone(group)
	for v := range VotersOf(group, group+1) {
		if homes := c.Homes(v); len(homes) > 1 && !c.IsLost(HostOf(homes[0])) {
			if next := c.Arrived(v).crossedAt(group); next != largest {
				return next
			}
		}
	}
	return ""
}

// nearZone is where the group is crossed, or is about to be, since a voter is seated before the file says that it has arrived.
// It is "" while the operator has said that every far place of the group is lost.
func (c *Config) nearZone(group int) string {
	if near := cmp.Or(c.crossedAt(group), c.crossedOnArrival(group)); c.hasFarPlace(group, near) {
		return near
	}
	return ""
}

// hasFarPlace reports whether a group has a place outside a zone that is not lost. An heir is one, since it may hold its slot.
func (c *Config) hasFarPlace(group int, near string) bool {
	if near == "" {
		return false
	}
	for v := range VotersOf(group, group+1) {
		for _, addr := range c.Places(v) {
			if h := c.HostAt(addr); isFarFrom(near, h) && c.Sites.Of(h) != Lost {
				return true
			}
		}
	}
	return false
}

func isFarFrom(near string, h Host) bool { return h.Zone != "" && h.Zone != near }

// FarSite returns what tells a crossed group's far voters, for which its notes wait. It is
// nil for any other group, and while the operator has said that all its far places are lost.
func (c *Config) FarSite(group int) func(roster.Process) bool {
	if near := c.nearZone(group); near != "" {
		return c.farFrom(group, near)
	}
	return nil
}

// NextFarSite is FarSite as it will be, while a move passes a crossed group's majority straight to another zone. It is otherwise nil.
// The file does not say whether that voter has been seated, so the notes wait for both.
func (c *Config) NextFarSite(group int) func(roster.Process) bool {
	if next := c.crossedOnArrival(group); next != c.nearZone(group) && c.hasFarPlace(group, next) {
		return c.farFrom(group, next)
	}
	return nil
}

func (c *Config) farFrom(group int, near string) func(roster.Process) bool {
	known := map[string]bool{}
	for v := range VotersOf(group, group+1) {
		for _, addr := range c.Places(v) {
			known[addr] = isFarFrom(near, c.HostAt(addr))
		}
	}
	return func(p roster.Process) bool {
		far, isListed := known[p.Addr]
		return far || !isListed && isFarFrom(near, c.HostAt(p.Addr))
	}
}

// LacksThirdSite reports whether the fleet has a crossing, and no witness's voter outside it.
func (c *Config) LacksThirdSite() bool {
	x := c.Crossing()
	return x.Exists() && !slices.ContainsFunc(slices.Concat(c.WitnessVoters...), func(addr string) bool { return !x.Has(c.HostAt(addr).Zone) })
}

// ErrFencedInTwoSites says why [Config.FencedRollCall] is false in such a fleet.
var ErrFencedInTwoSites = errors.New(`roll_call = "fenced" needs a third zone, since one of two could take over by itself while an operator keeps the other: use "auto"`)

// CheckFenced returns that error if the fleet has that setting. It does not keep a voter from starting.
func (c *Config) CheckFenced() error {
	if c.RollCall == "fenced" && c.LacksThirdSite() {
		return ErrFencedInTwoSites
	}
	return nil
}

// checkCrossingEdit returns an error if an edit brings in "fenced", or unless forced, makes a group less safe.
// To set second_site is to ask for what that risks.
func (c *Config) checkCrossingEdit(edited *Config, force bool) error {
	if err := edited.CheckFenced(); err != nil && c.CheckFenced() == nil {
		return err
	}
	before := *c
	before.SecondSite = edited.SecondSite
	if err := before.CheckAsSafe(edited); err != nil && !force {
		return fmt.Errorf("%w: keep each voter in its zone, or pass --force", err)
	}
	return nil
}

// PinnedZone returns the zone to which the manifests confine a slot's pod, or "".
func (c *Config) PinnedZone(v Voter) string {
	switch {
	case len(c.PodZones) == 0:
		return ""
	case (v.Slot < roster.Five.Quorum() || v.Slot == roster.SixthSlot) == witness.Is(v.Group):
		return c.PodZones[1]
	}
	return c.PodZones[0]
}

// pinnedZoneAt is PinnedZone for the host of an address. A pod is named after its slot, and a stand-in's is not.
func (c *Config) pinnedZoneAt(host string) string {
	if len(c.PodZones) == 0 {
		return ""
	}
	pod, _, _ := strings.Cut(host, ".")
	if v, ok := parseVoter(strings.TrimSuffix(pod, "-0")); ok && pod == v.String()+"-0" {
		return c.PinnedZone(v)
	}
	return ""
}

func (c *Config) runsInPods() bool {
	return len(c.Voters) > 0 && strings.HasSuffix(HostOf(c.Voters[0][0]), ".svc")
}

// HasUnpinnedPods reports whether Kubernetes chooses the voters' zones.
func (c *Config) HasUnpinnedPods() bool { return c.runsInPods() && len(c.PodZones) == 0 }

// ErrUnpinned is for such a fleet in two zones.
var ErrUnpinned = errors.New("the pods run in two zones and are not pinned to them, so a zone's loss could lose saved writes: " +
	"finish any upgrade, name both zones under pod_zones in fleet.toml, and replace the pods, as docs/operate/kubernetes.md says")

// CheckPinned returns that error if a cluster has said that the pods are in two zones.
func (c *Config) CheckPinned() error {
	if c.HasUnpinnedPods() && len(c.Zones) == 2 {
		return ErrUnpinned
	}
	return nil
}

func (c *Config) checkPodZones() error {
	switch z := c.PodZones; {
	case len(z) == 0:
	case len(z) != 2 || z[0] == z[1] || slices.Contains(z, ""):
		return fmt.Errorf(`pod_zones is %q: it must name two zones, as in ["east", "west"]`, z)
	case !c.runsInPods():
		return errors.New("pod_zones is only for Kubernetes: on hosts, list them under zones")
	}
	return nil
}

func (c *Config) renderTwoSites() (text string) {
	if c.SecondSite != "" {
		text = fmt.Sprintf("\n# In two zones, \"sync\" saves each write in both, and \"async\" may lose writes with one.\nsecond_site = %q\n", c.SecondSite)
	}
	if len(c.PodZones) > 0 {
		text += fmt.Sprintf("\n# Three pods of each group run in the first zone, and all but two of each witness in the second.\npod_zones = [%s]\n", quoted(c.PodZones))
	}
	return text
}
