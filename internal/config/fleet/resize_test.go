package fleet

import (
	"fmt"
	"os"
	"reflect"
	"slices"
	"testing"
)

func resized(t *testing.T, c *Config, groups int) *Config {
	voters := c.Voters[:min(groups, c.Groups)]
	if groups > c.Groups {
		voters = c.Extend(groups, c.Hosts())
	}
	ok(t, c.Become(must(c.Resized(voters, nil))))
	return must(Load(c.Dir))
}

func TestHostsForNewGroups(t *testing.T) {
	c := must(Options{Groups: 1, Hosts: must(ParseHosts([]string{"a@east", "b@east", "c@west", "d@west", "e@north"}))}.Draft(""))
	if got := must(c.NewHosts([]string{"a", "f@north", "c"})); !slices.Equal(got, []Host{{"a", "east"}, {"f", "north"}, {"c", "west"}}) {
		t.Errorf("got %v", got)
	}
	_, err := c.NewHosts([]string{"a", "f"})
	wantError(t, err, "write it as f@ZONE")
	_, err = c.NewHosts([]string{"a:7000"})
	wantError(t, err, "is not a host")

	local := must(Options{Groups: 1}.Draft(""))
	must(local.NewHosts([]string{"127.0.0.2", "localhost"}))
	_, err = local.NewHosts([]string{"127.0.0.2", "db1"})
	wantError(t, err, "on loopback")
}

func TestNewGroupsArePlacedAsInitWouldHave(t *testing.T) {
	var hosts []Host
	for i := range 21 {
		hosts = append(hosts, Host{fmt.Sprint("h", i), fmt.Sprint("z", i%3)})
	}
	c := must(Options{Groups: 40, Hosts: hosts[:15]}.Draft(""))
	if got, want := c.Extend(50, hosts[:15]), Place(50, hosts[:15], DefaultBasePort); !reflect.DeepEqual(got, want) {
		t.Errorf("on the same hosts it adds %v, and init gives %v", got[40:], want[40:])
	}
	grown := must(c.Resized(c.Extend(50, hosts), hosts))
	onNewHosts := 0
	for v := range VotersOf(40, 50) {
		if slices.ContainsFunc(hosts[15:], func(h Host) bool { return h.Name == HostOf(grown.Addr(v.Group, v.Slot)) }) {
			onNewHosts++
		}
	}
	if onNewHosts < 40 || grown.ZoneOf("h20") != "z2" {
		t.Errorf("%d of 50 new voters are on the six empty hosts, whose zones are %v", onNewHosts, grown.Zones)
	}
}

// A resize may write fleet.toml afresh, so a setting that the template lacks would be lost.
func TestAResizeKeepsEverySetting(t *testing.T) {
	settings := Settings{
		RollCall: "manual", SupersededStorage: "rebuild", ClientTLS: "off", ClientPassword: "off",
		MaxStoreMiB: 20, RoundIntervalMS: 7, SuspectAfterMS: 300, HealAfterSeconds: 300, IDWindowSeconds: 45, EventBufferMiB: 8, UnmarkedWrites: "allow", Witnesses: 2, VolumeGiB: 3, SecondSite: "async",
	}
	for _, field := range reflect.ValueOf(&settings).Elem().Fields() {
		if field.IsZero() {
			t.Fatal("give the new setting a value in this test")
		}
	}
	c := must(Init(t.TempDir(), Options{Groups: 2, Settings: settings}))
	if got := resized(t, c, 3).Settings; got != settings {
		t.Errorf("the settings were %+v, and are %+v", settings, got)
	}
}

func TestAVoterFollowsOnlyWholeAndNewerFiles(t *testing.T) {
	c := newFleet(t, 2)
	voter := must(c.Credentials(1, 0))
	oldConfig, oldKeys := must(os.ReadFile(c.path(configFile))), must(os.ReadFile(c.path(routeKeysFile)))
	c = resized(t, c, 3)
	newConfig, newKeys := must(os.ReadFile(c.path(configFile))), must(os.ReadFile(c.path(routeKeysFile)))
	expect := func(name string, text []byte, groups int) {
		t.Helper()
		ok(t, os.WriteFile(c.path(name), text, public))
		if l := voter.RereadLayout(); l.Groups != groups || len(l.GroupKeys) != len(l.Voters) {
			t.Fatalf("it has %d groups and %d keys, and should have %d groups", l.Groups, len(l.GroupKeys), groups)
		}
	}
	expect(routeKeysFile, oldKeys, 2)
	expect(routeKeysFile, newKeys[:len(newKeys)-9], 2)
	expect(routeKeysFile, newKeys, 3)
	if voter.Layout().Digest != must(c.Layout()).Digest {
		t.Error("its digest is not the folder's")
	}
	expect(configFile, oldConfig, 3)
	expect(configFile, newConfig, 3)
	c = resized(t, c, 1)
	expect(routeKeysFile, newKeys, 1)
	if c.FirstGroups != 2 || len(c.Voters) != 3 {
		t.Errorf("the folder has %+v", c)
	}
}

func TestAChangeThatWasPlannedBeforeAnotherDoesNotUndoIt(t *testing.T) {
	c := onHosts(t)
	shrunk := must(c.Resized(c.Voters[:1], nil))
	ok(t, c.AddHost(t.Context(), Host{Name: "h9"}))
	ok(t, c.Publish(t.Context(), "move", must(c.WithSecondHomes(Relocation{Voter: Voter{0, 0}, To: "h9"}))))
	wantError(t, c.Become(shrunk), "another command has just changed")
}
