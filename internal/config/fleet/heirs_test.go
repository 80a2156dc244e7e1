package fleet

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
)

func withHeirs(t *testing.T, groups int, hosts []Host) *Config {
	return must(Load(must(Init(t.TempDir(), Options{Groups: groups, Hosts: hosts, AcceptsSharing: true, NamesHeirs: true})).Dir))
}

// wantHeirs reads the folder again, and insists that so many slots have an heir, each of which keeps the rules.
func wantHeirs(t *testing.T, c *Config, want int) *Config {
	t.Helper()
	c = must(Load(c.Dir))
	ok(t, c.CheckUnedited())
	if _, err := os.Stat(c.path(oldConfigFile)); err == nil || c.CountHeirs() != want {
		t.Fatalf("%d slots have heirs, not %d, or the file was set aside:\n%s", c.CountHeirs(), want, c.render())
	}
	addrs := c.everyAddr()
	for v := range c.Everyone() {
		heir := c.Heir(v)
		if heir == "" {
			continue
		}
		others := slices.Concat(c.Peers(v.Group), slices.Delete(slices.Clone(c.Heirs[GroupLabel(v.Group)]), v.Slot, v.Slot+1))
		if slices.ContainsFunc(others, func(addr string) bool { return HostOf(addr) == HostOf(heir) }) ||
			c.HostAt(heir).Zone != c.HostAt(c.Addr(v.Group, v.Slot)).Zone || slices.Contains(addrs[slices.Index(addrs, heir)+1:], heir) {
			t.Fatalf("the heir of %v is at %s:\n%s", v, heir, c.render())
		}
	}
	return c
}

func TestInitNamesHeirsWhereThereAreHostsEnough(t *testing.T) {
	for _, c := range []struct{ hosts, zones, perGroup int }{{5, 3, 0}, {6, 0, 1}, {10, 0, 5}, {12, 3, 5}} {
		wantHeirs(t, withHeirs(t, 8, zonedHosts(c.hosts, c.zones)), 10*c.perGroup)
	}
}

func TestAHostHasTheCredentialsOfOneSlotOfAGroup(t *testing.T) {
	c := withHeirs(t, 2, zonedHosts(10, 0))
	host := joined(t, c, "h3")
	for v := range c.Everyone() {
		if _, err := host.Credentials(v.Group, v.Slot); (err == nil) != (HostOf(c.AddrOn(v, "h3")) == "h3") {
			t.Errorf("for %v, whose heir is at %s, it gets: %v", v, c.Heir(v), err)
		}
	}
}

func TestHeirsFollowEveryChangeAndOtherwiseStay(t *testing.T) {
	c := withHeirs(t, 2, zonedHosts(5, 0))
	for i := 5; i < 11; i++ {
		ok(t, c.AddHost(t.Context(), Host{Name: fmt.Sprint("h", i)}))
		c = wantHeirs(t, c, 4*min(i-4, 5))
	}
	v, before := Voter{0, 1}, c.heirAddrs()
	ok(t, c.Publish(t.Context(), "move", c.WithSecondHomeAt(v, c.Heir(v)).Arrived(v)))
	c = wantHeirs(t, c, 20)
	ok(t, c.Become(must(c.Resized(c.Extend(6, c.Members()), nil))))
	c = wantHeirs(t, c, 40)
	if gone := slices.DeleteFunc(before, func(addr string) bool { return slices.Contains(c.heirAddrs(), addr) }); len(gone) != 1 {
		t.Errorf("the heirs at %v have changed, though any may have been voting", gone)
	}
	ok(t, c.RevokeHost(t.Context(), "h9"))
	if c := must(Load(c.Dir)); slices.ContainsFunc(c.heirAddrs(), func(addr string) bool { return HostOf(addr) == "h9" }) {
		t.Error("a revoked host is still an heir")
	}
}

func TestAnOperatorTurnsHeirsOnAndCannotNameABadOne(t *testing.T) {
	c := wantHeirs(t, must(Init(t.TempDir(), Options{Groups: 1, Hosts: zonedHosts(12, 3)})), 0)
	if text := string(c.render()); strings.Contains(text, "\nheirs") || strings.Contains(text, "heal_after") {
		t.Fatalf("an earlier release could not read this:\n%s", text)
	}
	editConfig(t, c, "groups = 1\n", "groups = 1\nheal_after_seconds = 600\n")
	ok(t, apply(t, c, ApplyOptions{}))
	c = wantHeirs(t, c, 10)
	heir := c.Heir(Voter{0, 0})
	for bad, want := range map[string]string{"nobody:7100": "not one of", JoinAddr(HostOf(c.Addr(0, 0)), 7100): "another voter", "h1": "HOST:PORT"} {
		editConfig(t, c, `heirs.g0 = ["`+heir, `heirs.g0 = ["`+bad)
		edited, err := Load(c.Dir)
		if err == nil {
			err = apply(t, edited, ApplyOptions{})
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("an heir at %s gives: %v", bad, err)
		}
		editConfig(t, c, `heirs.g0 = ["`+bad, `heirs.g0 = ["`+heir)
	}
}

func TestThePodNetworkNeedsAChoiceOfRollCall(t *testing.T) {
	var pods []string
	for slot := range Slots {
		pods = append(pods, fmt.Sprintf("g0-s%d-0.voters.core.svc:7000", slot))
	}
	for _, choice := range []string{"", "auto", "manual"} {
		c := must(Init(t.TempDir(), Options{Groups: 1, Voters: [][]string{pods}, Unbundled: true, Unenrolled: true, Settings: Settings{RollCall: choice}}))
		if err := must(Load(c.Dir)).CheckPodNetwork(); (err != nil) != (choice == "") {
			t.Errorf("roll_call = %q gives: %v", choice, err)
		}
	}
}
