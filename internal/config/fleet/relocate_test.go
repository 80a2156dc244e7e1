package fleet

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/store/witness"
)

func zonedHosts(count, zones int) (hosts []Host) {
	for i := range count {
		hosts = append(hosts, Host{Name: fmt.Sprint("h", i)})
		if zones > 0 {
			hosts[i].Zone = fmt.Sprint("z", i%zones)
		}
	}
	return hosts
}

// placedOn returns a fleet that knows the zones of all the hosts, and uses the first so many.
func placedOn(groups int, hosts []Host, used int) *Config {
	c := must(Options{Groups: groups, Hosts: hosts[:used]}.Draft(""))
	return must(c.withZones(hosts...))
}

// evacuate plans to leave every host but the given ones.
func evacuate(c *Config, staying []Host, allowCrowding bool) ([]Relocation, error) {
	var leaving []string
	for _, h := range c.EveryHost() {
		if !slices.Contains(staying, h) {
			leaving = append(leaving, h.Name)
		}
	}
	return c.Evacuate(leaving, staying, allowCrowding)
}

// carryOut makes the moves, and checks after each that its group would survive the loss of a host or a zone.
func carryOut(t *testing.T, c *Config, moves []Relocation) *Config {
	t.Helper()
	for _, m := range moves {
		if from := HostOf(c.Addr(m.Group, m.Slot)); from != m.From {
			t.Fatalf("%v is planned, but the slot is on %s", m, from)
		}
		c = must(c.WithSecondHomes(m)).Arrived(m.Voter)
		onHost, inZone := map[string]int{}, map[string]int{}
		for _, addr := range c.row(m.Group) {
			onHost[HostOf(addr)]++
			inZone[c.ZoneOf(HostOf(addr))]++
		}
		if len(onHost) < Slots || len(c.Zones) >= FewestDomains && inZone[c.ZoneOf(m.To)] > Spare {
			t.Fatalf("after %v the group is on %v, in %v", m, onHost, inZone)
		}
	}
	return c
}

// unevenness returns by how many voters, and by how many preferred leaders, the fullest host exceeds the emptiest.
func unevenness(c *Config, hosts []Host) (voters, leaders int) {
	var all, first []int
	for _, at := range c.planners(hosts)[1].targets {
		all, first = append(all, at.voters), append(first, at.ranks[0])
	}
	return slices.Max(all) - slices.Min(all), slices.Max(first) - slices.Min(first)
}

func TestAddingAndRemovingHostsKeepsVotersAndLeadersEven(t *testing.T) {
	for _, size := range []struct{ groups, hosts, zones int }{{40, 6, 3}, {42, 21, 3}, {42, 21, 0}, {100, 48, 4}} {
		added := max(size.zones, 3)
		hosts := zonedHosts(size.hosts+added, size.zones)
		c := placedOn(size.groups, hosts, size.hosts)
		moves := c.Rebalance(hosts)
		c = carryOut(t, c, moves)
		if voters, leaders := unevenness(c, hosts); voters > 1 || leaders > 1 {
			t.Errorf("%+v: hosts differ by %d voters and %d leaders after growing", size, voters, leaders)
		}
		moves = slices.DeleteFunc(moves, func(m Relocation) bool { return m.Group >= c.Groups })
		if fair := added * (size.groups*Slots/len(hosts) + 1); len(moves) > fair || len(c.Rebalance(hosts)) > 0 {
			t.Errorf("%+v: %d moves where %d would do, and then %v", size, len(moves), fair, c.Rebalance(hosts))
		}
		c = carryOut(t, c, must(evacuate(c, hosts[added:], false)))
		if voters, leaders := unevenness(c, hosts[added:]); voters > 2 || leaders > 2 {
			t.Errorf("%+v: hosts differ by %d voters and %d leaders after shrinking", size, voters, leaders)
		}
	}
}

// Moving a voter by hand once put three of a group in one zone.
func TestThePlacementRulesHoldAfterEveryMove(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		hosts := zonedHosts(7+random.IntN(9), []int{0, 3, 3, 4, 5}[random.IntN(5)])
		c := placedOn(1+random.IntN(12), hosts, 6)
		for range 4 {
			random.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
			staying := hosts[random.IntN(4):]
			moves, err := evacuate(c, staying, false)
			if err != nil && CheckSpread(staying) == nil && len(Zones(staying)) >= min(len(c.Zones), FewestDomains) {
				t.Fatalf("seed %d: %v could hold the fleet, but: %v", seed, staying, err)
			}
			c = carryOut(t, c, moves)
			if err == nil {
				c = carryOut(t, c, c.Rebalance(staying))
			}
		}
	}
}

func TestTheLastHostOfAThirdZoneStaysUnlessCrowdingIsAllowed(t *testing.T) {
	hosts := append(zonedHosts(6, 2), Host{"last", "z2"})
	c := placedOn(3, hosts, 7)
	if _, err := evacuate(c, hosts[:6], false); err == nil || !strings.Contains(err.Error(), "loss of a zone") {
		t.Errorf("got %v", err)
	}
	if moves := must(evacuate(c, hosts[:6], true)); len(moves) != len(c.VotersOn("last")) {
		t.Errorf("got %v", moves)
	}
}

func TestRebalanceSpreadsACrowdedGroup(t *testing.T) {
	hosts := zonedHosts(5, 0)
	c := must(Options{Groups: 1, Hosts: hosts[:3]}.Draft(""))
	for _, m := range c.Rebalance(hosts) {
		c = must(c.WithSecondHomes(m)).Arrived(m.Voter)
	}
	if len(c.Hosts()) != Slots {
		t.Errorf("the group is on %v", c.Voters)
	}
}

func TestOnlyOneSlotOfAGroupHasASecondHome(t *testing.T) {
	c := placedOn(1, zonedHosts(7, 0), 5)
	_, err := c.WithSecondHomes(Relocation{Voter: Voter{0, 0}, To: "h5"}, Relocation{Voter: Voter{0, 1}, To: "h6"})
	if err == nil || !strings.Contains(err.Error(), "two slots of group 0") {
		t.Errorf("got %v", err)
	}
}

func TestMovingASlotKeepsTheOperatorsComments(t *testing.T) {
	hosts := zonedHosts(7, 3)
	for _, table := range []*strings.Replacer{
		strings.NewReplacer(), strings.NewReplacer(`zones."z0"`, "[zones]\nz0", `zones."z1"`, "z1", `zones."z2"`, "z2"),
	} {
		c := must(Init(t.TempDir(), Options{Groups: 2, Hosts: hosts, WitnessHosts: hosts[1:]}))
		text := table.Replace(string(must(os.ReadFile(c.path(configFile))))) + "# Mine.\n"
		ok(t, os.WriteFile(c.path(configFile), []byte(text), public))
		become := func(next *Config) {
			t.Helper()
			err := c.Publish(t.Context(), "edit", next)
			c, text = must(Load(c.Dir)), string(must(os.ReadFile(c.path(configFile))))
			if err != nil || !strings.Contains(text, "# Mine.") || !maps.Equal(c.SecondHomes, next.SecondHomes) {
				t.Fatalf("%v:\n%s", err, text)
			}
		}
		for _, m := range must(evacuate(c, hosts[1:], false)) {
			become(must(c.WithSecondHomes(m)))
			become(c.Arrived(m.Voter))
		}
		become(c.WithoutZonesOf("h0"))
		if strings.Contains(text, "h0") || strings.Contains(text, "moving") {
			t.Errorf("something is left:\n%s", text)
		}
	}
}

func TestOneVoterIsNotMovedIntoACrowdedZone(t *testing.T) {
	hosts := zonedHosts(9, 3)
	c := placedOn(1, hosts, 5) // slot N is on host N, so only z2 has one voter
	for _, refused := range [][2]string{{"g0-s2", "h6"}, {"g0-s0", "h2"}, {"g0-s0", "db1"}, {"g1-s0", "h6"}} {
		if moves, err := c.MoveOne(refused[0], refused[1], hosts); err == nil {
			t.Errorf("%v is planned", moves)
		}
	}
	if c = carryOut(t, c, must(c.MoveOne("g0-s0", "h8", hosts))); c.HomeOn(Voter{0, 0}, "h8") == "" {
		t.Errorf("the group is on %v", c.Voters)
	}
}

func TestAWitnesssVoterThatMovesLeavesThePortsOfAGrowFree(t *testing.T) {
	hosts := zonedHosts(7, 0)
	c := placedOn(2, hosts, 6)
	for w := range c.WitnessVoters {
		v := Voter{witness.Group(w), 0}
		c = must(c.WithSecondHomes(Relocation{Voter: v, To: "h6"})).Arrived(v)
	}
	if _, err := c.Resized(c.Extend(4, hosts), hosts); err != nil {
		t.Error(err)
	}
	for _, addr := range slices.Concat(c.WitnessVoters...) {
		if _, port, _ := SplitAddr(addr); port >= c.BasePort() {
			t.Errorf("a witness's voter is at %s", addr)
		}
	}
}
