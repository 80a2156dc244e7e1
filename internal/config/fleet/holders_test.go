package fleet

import (
	"fmt"
	"slices"
	"testing"
)

func draftOn(t *testing.T, groups, hosts int) *Config {
	t.Helper()
	o := Options{Groups: groups}
	for i := range hosts {
		o.Hosts = append(o.Hosts, Host{Name: fmt.Sprint("db", i)})
	}
	c, err := o.Draft("")
	ok(t, err)
	return c
}

func TestHoldersAreInOtherGroupsAndOnOtherHosts(t *testing.T) {
	if holders := draftOn(t, 1, 5).Holders(0); len(holders) != 0 {
		t.Errorf("a fleet of one group has holders %v", holders)
	}
	for _, size := range []struct{ groups, hosts, holderGroups, holderHosts int }{{2, 1, 1, 1}, {3, 5, 2, 5}, {20, 7, 5, 2}, {400, 50, 5, 5}} {
		c, load := draftOn(t, size.groups, size.hosts), map[Voter]int{}
		for group := range c.Groups {
			holders, groups, hosts := c.Holders(group)[:spreadHolders], map[int]bool{}, map[string]bool{}
			for _, h := range holders {
				host := HostOf(c.Addr(h.Group, h.Slot))
				shared := slices.ContainsFunc(c.Voters[group], func(addr string) bool { return HostOf(addr) == host })
				if h.Group == group || shared && size.hosts > Slots {
					t.Fatalf("%+v: group %d has holder %v on %s", size, group, h, host)
				}
				groups[h.Group], hosts[host] = true, true
				if load[h]++; load[h] > 8 {
					t.Fatalf("%+v: %v holds for %d groups", size, h, load[h])
				}
			}
			if len(groups) != size.holderGroups || len(hosts) != size.holderHosts {
				t.Fatalf("%+v: group %d has holders %v, on %v", size, group, holders, hosts)
			}
		}
	}
}

func TestAddingGroupsKeepsMostHolders(t *testing.T) {
	before, after, kept := draftOn(t, 100, 50), draftOn(t, 110, 50), 0
	for group := range before.Groups {
		now := after.Holders(group)
		kept += len(slices.DeleteFunc(before.Holders(group)[:spreadHolders], func(h Voter) bool { return !slices.Contains(now, h) }))
	}
	if kept < 425 {
		t.Errorf("a tenth more groups kept only %d of 500 holders", kept)
	}
}

func TestAnyTwoLayoutsShareAHolder(t *testing.T) {
	var layouts []*Config
	for groups := 2; groups < 30; groups += 3 {
		layouts = append(layouts, draftOn(t, groups, 1), draftOn(t, groups, 7), draftOn(t, groups, 50))
	}
	for _, a := range layouts {
		for _, b := range layouts {
			for group := range min(a.Groups, b.Groups) {
				others := b.Holders(group)
				if !slices.ContainsFunc(a.Holders(group), func(h Voter) bool { return slices.Contains(others, h) }) {
					t.Fatalf("[shared] group %d has holders %v of %d groups, and %v of %d", group, a.Holders(group), a.Groups, others, b.Groups)
				}
			}
		}
	}
}

// Voters of different builds must ask the same holders.
func TestTheChoiceOfHoldersIsFixed(t *testing.T) {
	if got, want := fmt.Sprint(draftOn(t, 20, 1).Holders(3)[:spreadHolders]), "[g14-s4 g2-s1 g18-s3 g1-s0 g0-s1]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
