package fleet

import (
	"os"
	"strings"
	"testing"
)

func TestZonesAreKeptInTheFile(t *testing.T) {
	hosts, err := ParseHosts([]string{"db1@east", "db2@east", "db3@west 2", "db4@west 2", "db5@north"})
	ok(t, err)
	dir := t.TempDir()
	if _, err := Init(dir, Options{Groups: 2, Hosts: hosts}); err != nil {
		t.Fatal(err)
	}
	c, err := Load(dir)
	ok(t, err)
	for _, h := range append(hosts, Host{Name: "elsewhere"}) {
		if got := c.ZoneOf(h.Name); got != h.Zone {
			t.Errorf("%s is in %q, want %q", h.Name, got, h.Zone)
		}
	}
	c.Zones["north"] = append(c.Zones["north"], "db1")
	if err := c.check(); err == nil || !strings.Contains(err.Error(), "list each machine once") {
		t.Errorf("a machine in two zones gave %v", err)
	}
}

func TestAStrayBlankMakesNoZone(t *testing.T) {
	if zones := Zones(must(ParseHosts([]string{"a@east", " b@east\r"}))); zones["east"] != 2 {
		t.Errorf("the zones are %v", zones)
	}
	_, err := ParseHosts([]string{"a@east", "b@East"})
	wantError(t, err, "would count as two zones")
	_, err = must(Init(t.TempDir(), Options{Groups: 1, Hosts: zonedHosts(6, 3)})).NewHosts([]string{"new@Z0"})
	wantError(t, err, "would count as another zone")
	if found := ambiguitiesOf([]byte("zones.east = ['a']\nzones.'east ' = ['b']\n")); len(found) != 1 {
		t.Errorf("fleet.toml has the ambiguities %q", found)
	}
}

func TestAMergeKeepsAChangeOfZones(t *testing.T) {
	hosts := zonedHosts(9, 3)
	a := must(Init(t.TempDir(), Options{Groups: 1, Hosts: hosts}))
	ok(t, a.AddHost(t.Context(), Host{"spare", "z9"}))
	a = must(Load(a.Dir))
	b := copyOf(t, a)
	editConfig(t, a, `"z9"`, `"z8"`)
	editConfig(t, b, "max_store_mib = 2048", "max_store_mib = 200")
	ok(t, apply(t, a, ApplyOptions{}), apply(t, b, ApplyOptions{}))
	for _, sides := range [][2]*Config{{a, b}, {b, a}} {
		c := copyOf(t, sides[0])
		ok(t, apply(t, c, splitFrom(sides[1])))
		if c = must(Load(c.Dir)); c.ZoneOf("spare") != "z8" || c.MaxStoreMiB != 200 {
			t.Errorf("it has the zone %q and a store of %d MiB", c.ZoneOf("spare"), c.MaxStoreMiB)
		}
	}
}

func TestAnOldListOfDeadHostsCondemnsNoNewHostOfThatName(t *testing.T) {
	c, spare := must(Init(t.TempDir(), Options{Groups: 1, Hosts: zonedHosts(6, 3)})), Host{"spare", "z0"}
	ok(t, c.AddHost(t.Context(), spare))
	c = must(Load(c.Dir))
	ok(t, c.RecordGone(true, spare.Name))
	list := must(os.ReadFile(c.path(goneFile)))
	ok(t, c.RevokeHost(t.Context(), spare.Name), must(Load(c.Dir)).AddHost(t.Context(), spare), os.WriteFile(c.path(goneFile), list, 0o600))
	if gone := must(Load(c.Dir)).Gone(); gone != nil {
		t.Errorf("%v are called dead", gone)
	}
}

func TestWitnessesGetNoPrivilegedPort(t *testing.T) {
	_, err := Init(t.TempDir(), Options{Groups: 6, BasePort: 1030})
	wantError(t, err, "a higher --base-port")
}

func TestARunningVoterLearnsOfACorrectedZone(t *testing.T) {
	c := must(Init(t.TempDir(), Options{Groups: 1, Hosts: zonedHosts(6, 3)}))
	cr := must(c.Credentials(0, 0))
	editConfig(t, c, `"z2"`, `"south"`)
	ok(t, apply(t, c, ApplyOptions{}))
	if zones := cr.RereadLayout().Zones; zones["south"] == nil {
		t.Errorf("it has the zones %v", zones)
	}
}

func TestARunningVoterLearnsThatAMoveHasBegun(t *testing.T) {
	c := must(Init(t.TempDir(), Options{Groups: 1, Hosts: zonedHosts(6, 3)}))
	cr, v := must(c.Credentials(0, 0)), Voter{0, 1}
	next := must(c.WithSecondHomes(Relocation{v, HostOf(c.Addr(0, 1)), HostOf(c.Addr(0, 2))}))
	ok(t, c.Publish(t.Context(), "move", next))
	if got := cr.RereadLayout().SecondHome(v); got != next.SecondHome(v) {
		t.Errorf("[uncrossed] it has the second home %q", got)
	}
}

func TestNoNameMeansBothAHostAndAZone(t *testing.T) {
	_, err := ParseHosts([]string{"a@east", "east@west"})
	wantError(t, err, "a host and a zone")
	hosts := zonedHosts(6, 3)
	c := must(Init(t.TempDir(), Options{Groups: 1, Hosts: hosts}))
	for _, spec := range []string{"z0@z1", "new@" + hosts[0].Name} {
		_, err = c.NewHosts([]string{spec})
		wantError(t, err, "a host and a zone")
	}
	must(ParseHosts([]string{"a@a", "b@b"}))
}
