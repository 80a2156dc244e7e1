package fleet

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
)

func TestWitnessesHaveTheirOwnPortsFoldersAndCertificates(t *testing.T) {
	c := must(Load(must(Init(t.TempDir(), Options{Groups: 3, Settings: Settings{Witnesses: 2}})).Dir))
	for v := range VotersOf(witness.Group(0), witness.Group(2)) {
		w, _ := witness.Of(v.Group)
		addr, dir := fmt.Sprint("127.0.0.1:", 6997-3*(5*w+v.Slot+1)), filepath.Join(c.Dir, "witness", fmt.Sprintf("w%d-s%d", w, v.Slot))
		if c.Addr(v.Group, v.Slot) != addr || c.DataDir(v.Group, v.Slot) != dir {
			t.Errorf("%v is at %s, on %s", v, c.Addr(v.Group, v.Slot), c.DataDir(v.Group, v.Slot))
		}
		if cr := must(c.Credentials(v.Group, v.Slot)); must(c.Identify(cr.certificate.get().home.Leaf)) != v || cr.GroupKey() != nil {
			t.Errorf("%v has another's certificate, or a data group's key", v)
		}
	}
	if c.Addr(0, 0) != "127.0.0.1:7000" || len(slices.Collect(c.All())) != 15 || c.Has(witness.Group(0), 0) == nil {
		t.Errorf("witnesses have changed the data groups: %v", c.Voters)
	}
}

func TestEachWitnessGetsItsShareOfTheGroups(t *testing.T) {
	for _, test := range []struct{ groups, each, witnesses, most int }{{1, 2, 1, 1}, {2, 2, 2, 2}, {9, 1, 1, 9}, {41, 2, 4, 21}, {400, 2, 20, 40}} {
		c := must(Options{Groups: test.groups, Settings: Settings{Witnesses: int64(test.each)}}.Draft(""))
		records := make([]int, len(c.WitnessVoters))
		for group := range c.Groups {
			own := c.WitnessesOf(group)
			if len(own) != min(test.each, test.groups) || own[0]/2 != own[len(own)-1]/2 {
				t.Fatalf("%+v: group %d has witnesses %v", test, group, own)
			}
			for _, w := range own {
				records[w]++
			}
		}
		if len(records) != test.witnesses || slices.Max(records) != test.most {
			t.Errorf("%+v: the witnesses keep %v records", test, records)
		}
	}
}

func TestAPairIsPlacedApart(t *testing.T) {
	var hosts []Host
	for n := range 12 {
		hosts = append(hosts, Host{fmt.Sprint("h", n), fmt.Sprint("z", n%3)})
	}
	c := must(Options{Groups: 200, Hosts: hosts, Settings: Settings{Witnesses: 2}}.Draft(""))
	for w := 0; w < len(c.WitnessVoters); w += 2 {
		used, leads, lonely := map[string]bool{}, map[string]bool{}, map[string]bool{}
		for _, group := range []int{witness.Group(w), witness.Group(w + 1)} {
			zones := map[string]int{}
			for _, addr := range c.Peers(group) {
				used[HostOf(addr)] = true
				zones[c.ZoneOf(HostOf(addr))]++
			}
			for zone, voters := range zones {
				if voters == 1 {
					lonely[zone] = true
				} else if voters != 2 {
					t.Errorf("%s has %d voters in %s", witness.GroupName(group), voters, zone)
				}
			}
			leads[c.ZoneOf(HostOf(c.Addr(group, c.Preference(group)[0])))] = true
		}
		if len(used) != 10 || len(leads) != 2 || len(lonely) != 2 {
			t.Errorf("the pair from %d has %d hosts, leads from %v, and has single voters in %v", w, len(used), leads, lonely)
		}
	}
	apart := must(Options{Groups: 4, Hosts: hosts[:6], WitnessHosts: hosts[6:], Settings: Settings{Witnesses: 2}}.Draft(""))
	if !c.WitnessesShareHosts() || apart.WitnessesShareHosts() || apart.ZoneOf("h11") != "z2" {
		t.Errorf("with hosts of their own, they are at %v in %v", apart.WitnessVoters, apart.Zones)
	}
}

func TestNoHostLeadsTwoWitnessesIfThereAreEnough(t *testing.T) {
	for count, witnesses := range map[int]int{5: 4, 30: 20} {
		var hosts []Host
		for n := range count {
			hosts = append(hosts, Host{fmt.Sprint("h", n), fmt.Sprint("z", n%3)})
		}
		leaders := map[string]int{}
		for w, row := range PlaceWitnesses(witnesses, roster.Five, hosts, DefaultBasePort) {
			leaders[HostOf(row[slotOfRank(witness.Group(w), 0)])]++
		}
		if len(leaders) != witnesses {
			t.Errorf("%d witnesses on %d hosts are led from %v", witnesses, count, leaders)
		}
	}
}

func TestBadWitnessesInTheFileAreExplained(t *testing.T) {
	c := must(Init(t.TempDir(), Options{Groups: 2, Settings: Settings{Witnesses: 2}}))
	text := string(must(os.ReadFile(c.path(configFile))))
	for _, edit := range [][3]string{
		{"witnesses = 2", "witnesses = 3", "from 1 to 2"},
		{"witnesses = 2", "", "witness_voters lists 2"},
		{`"127.0.0.1:6994", `, "", "4 addresses for witness 0"},
		{":6994", ":6999", "w0-s0 and g0-s0 overlap"},
		{"# witness 1\n", "\n[\"a:1\", \"b:1\", \"c:1\", \"d:1\", \"e:1\"],\n", "witness 2 needs a partner"},
	} {
		_, err := parseConfig(c.Dir, []byte(strings.Replace(text, edit[0], edit[1], 1)))
		require.ErrorSays(t, err, edit[2])
	}
	without := *c
	without.Witnesses, without.WitnessVoters = 0, nil
	require.ErrorSays(t, c.checkEdit(&without), "take them away")
	require.ErrorSays(t, without.checkEdit(c), "cannot give a fleet witnesses")
}

func TestWitnessesLeaveThePagesPortFree(t *testing.T) {
	for _, addr := range slices.Concat(PlaceWitnesses(2, roster.Five, zonedHosts(5, 0), DefaultBasePort)...) {
		if _, port, _ := SplitAddr(addr); port+PortsPerVoter > pagePort {
			t.Errorf("a witness's voter is at %s", addr)
		}
	}
}
