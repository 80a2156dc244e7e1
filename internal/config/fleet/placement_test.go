package fleet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
)

func hostsNamed(specs string) []Host { return must(ParseHosts(strings.Fields(specs))) }

// rowOf puts a voter on each of some hosts, whose first letters are their zones. One that ends in "!" is down.
func rowOf(near, hosts string) *Row {
	r := &Row{Near: near}
	for host := range strings.FieldsSeq(hosts) {
		name, down := strings.CutSuffix(host, "!")
		r.Seats = append(r.Seats, Seat{Host{name, name[:1]}, down})
	}
	return r
}

func TestTheLossOfASiteIsJudgedByWhereTheVotersAre(t *testing.T) {
	const crossed, crossedWitness = "e1 e2 e3 w1 w2", "e4 e5 w3 w4 w5"
	for _, c := range []struct {
		near, group, witness, site string
		want                       Loss
	}{
		{"e", crossed, crossedWitness, "e", Loss{Left: 2, LacksQuorum: true}},
		{"e", crossed, crossedWitness, "w", Loss{Left: 3, LacksFarVoter: true, LacksWitness: true}},
		{"e", crossed, crossedWitness, "w1", Loss{Left: 4}},
		{"e", crossed, "e4 e5 w3 w4 n1", "w", Loss{Left: 3, LacksFarVoter: true}},
		{"e", "e1 e2 e3 w1 w2!", crossedWitness, "w1", Loss{Left: 3, LacksFarVoter: true}},
		{"e", "e1 e2 e3 w1 w1", crossedWitness, "w1", Loss{Left: 3, LacksFarVoter: true}},
		{"e", "w1 e2 e3 w1 w2", crossedWitness, "w", Loss{2, true, true, true, true}},
		{"e", crossed, "e4 e5 e6 w4 w5", "e", Loss{2, true, false, true, true}},
		{"", crossed, crossedWitness, "e", Loss{Left: 2, LacksQuorum: true, TakesWrites: true}},
		{"", "e1 e2 n1 w1 w2", "e4 e5 n2 w4 w5", "e", Loss{Left: 3}},
	} {
		p := Placement{0: rowOf(c.near, c.group), witness.Group(0): rowOf("", c.witness)}
		p[0].Witnesses = []int{witness.Group(0)}
		if got := p.Without(c.site, 0); got != c.want {
			t.Errorf("[placement] %q and %q without %s: got %+v, want %+v", c.group, c.witness, c.site, got, c.want)
		}
	}
}

func crossedOn(hosts, witnessHosts string) *Config {
	return must(Options{Groups: 2, Hosts: hostsNamed(hosts), WitnessHosts: hostsNamed(witnessHosts)}.Draft(""))
}

const usualWitnessHosts = "v1@east v2@east v3@west v4@west v5@west v6@west"

// The new hosts would suit either crossing.
func TestANewZoneTakesThePartOfTheOneThatItReplaces(t *testing.T) {
	c := must(Options{Groups: 3, Hosts: hostsNamed("e1@east w1@west e2@east w2@west e3@east w3@west")}.Draft(""))
	staying := hostsNamed("w1@west w2@west w3@west s1@south s2@south s3@south")
	c = must(c.withZones(staying...))
	before := c
	for _, m := range must(c.Evacuate([]string{"e1", "e2", "e3"}, staying, false)) {
		c = c.Relocated(m)
		if x := c.crossingWith(staying); x != (Crossing{"south", "west"}) {
			t.Fatalf("after %v, the crossing is to be %v", m, x)
		}
	}
	wantCrossed(t, c, Crossing{"south", "west"}, "in the new zone")
	if err := before.CheckAsSafe(c); err != nil {
		t.Error(err)
	}
}

func TestAPlanThatAddsARiskIsRefused(t *testing.T) {
	c := crossedOn("e1@east e2@east e3@east w1@west w2@west", usualWitnessHosts)
	emptied := func(c *Config, from, to string) *Config {
		for _, v := range c.VotersOn(from) {
			c = c.Relocated(Relocation{v, from, to})
		}
		return c
	}
	wantError(t, c.CheckAsSafe(emptied(c, "w2", "w1")), "could then stop with host w1")
	inEast := emptied(emptied(c, "w1", "e1"), "w2", "e2")
	wantError(t, c.CheckAsSafe(inEast), "could then lose saved writes with zone east")
	if err := errors.Join(c.CheckAsSafe(emptied(c, "e1", "e2")), inEast.CheckAsSafe(emptied(c, "w2", "w1"))); err != nil {
		t.Error(err)
	}
}

func TestNotesWaitForHeirsWhoseHomesAreLost(t *testing.T) {
	c := crossedOn("e1@east e2@east e3@east w1@west w2@west", usualWitnessHosts)
	c = must(c.withZones(Host{"w3", "west"})).WithSites(Sites{"w1": Lost, "w2": Lost})
	heirs := make([]string, Slots)
	heirs[slices.IndexFunc(c.row(0), func(addr string) bool { return HostOf(addr) == "w1" })] = "w3:7000"
	c.Heirs = map[string][]string{"g0": heirs}
	if isFar := c.FarSite(0); isFar == nil || !isFar(roster.Process{Addr: "w3:7000"}) {
		t.Error("[far-site] notes do not wait for the heir")
	}
	if c.WithSites(Sites{"west": Lost}).FarSite(0) != nil {
		t.Error("notes wait for an heir in a zone that is lost")
	}
}

func TestAnHeirOnADrainedHostLeadsLast(t *testing.T) {
	c := placedOn(1, zonedHosts(9, 3), 9).WithSites(Sites{"heir": Drained})
	first := c.Preference(0)[0]
	var seated roster.BySlot[string]
	seated[first] = "heir:7000"
	if p := c.LeadershipAt(0, nil, seated); !p.Shunned[first] || p.Order[Slots-1] != first {
		t.Errorf("got %+v", p)
	}
}

func TestAnAddedWitnessHasAHostForEachVoter(t *testing.T) {
	c := must(Options{Groups: 1, Hosts: hostsNamed("e1@east e2@east e3@east w1@west w2@west w3@west")}.Draft(""))
	c = must(must(c.Resized(c.Extend(2, c.Hosts()), nil)).WithEnoughWitnesses(c.Hosts()))
	if row := c.Placement()[witness.Group(1)]; len(row.Hosts()) != len(row.Seats) {
		t.Errorf("it is on %v", row.Seats)
	}
}

// withSpares makes a fleet that has a host to spare for the groups, and one for the witnesses.
func withSpares(t *testing.T) *Config {
	o := Options{Groups: 1, Hosts: hostsNamed("a b c d e f"), WitnessHosts: hostsNamed("p q r s t u"), WitnessSlots: Slots, NamesHeirs: true}
	return must(Load(must(Init(t.TempDir(), o)).Dir))
}

func TestInitGivesASpareHostOfTheWitnessesAKey(t *testing.T) {
	if err := withSpares(t).WriteJoin(strings.Fields("p q r s t u")...); err != nil {
		t.Error(err)
	}
}

func TestEveryChangeThatDropsAnHeirAsksFirst(t *testing.T) {
	ctx := WithHeirsGuard(t.Context(), func(_ context.Context, _ *Config, dropped []Voter) error {
		return fmt.Errorf("%d in use", len(dropped))
	})
	c := withSpares(t)
	before := c.Bundle().ID()
	wantError(t, c.Widen(ctx, must(c.WithSixthSlots())), "1 in use")

	text := regexp.MustCompile(`(?m)^heirs.*\n`).ReplaceAll(must(os.ReadFile(c.path(configFile))), nil)
	if err := os.WriteFile(c.path(configFile), text, 0o644); err != nil {
		t.Fatal(err)
	}
	for _, dryRun := range []bool{true, false} {
		wantError(t, must(Load(c.Dir)).Apply(ctx, ApplyOptions{DryRun: dryRun, Show: func(Difference) {}}), "2 in use")
	}
	if c.Bundle().ID() != before {
		t.Error("a change has been signed")
	}
}

func TestTheSixthSlotsGoOnTheHostThatIsNamed(t *testing.T) {
	if sixth := must(withSpares(t).WithSixthSlots(Host{Name: "v"})).WitnessVoters[0][roster.SixthSlot]; HostOf(sixth) != "v" {
		t.Errorf("it is at %s", sixth)
	}
}

func TestAnHeirShouldHoldItsOwnHostsCertificate(t *testing.T) {
	c := withSpares(t)
	v := Voter{0, slices.IndexFunc(c.Heirs["g0"], func(addr string) bool { return addr != "" })}
	host := HostOf(c.Heir(v))
	want := must(must(c.WantedDigests())(v, host))
	pair := must(c.openDraft()).files[onHost(host, certificatePath(v))]
	if err := os.WriteFile(c.path(certificatePath(v)), pair, 0o600); err != nil { // as in that host's folder
		t.Fatal(err)
	}
	if got := must(c.Credentials(v.Group, v.Slot)).Summary().Digest; got != want {
		t.Errorf("it shows %s, and %s is wanted", got, want)
	}
}
