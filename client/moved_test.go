package client

import (
	"context"
	"net"
	"slices"
	"syscall"
	"testing"
)

var formerVoters = []string{"old:0", "old:1", "old:2", "old:3", "old:4"}

// groupThatHasMoved returns a group in a long outage, in a fleet that also has a retired group and one led by "other:0".
func groupThatHasMoved(t *testing.T, addrs ...string) *group {
	c := &Client{ctx: t.Context(), options: Options{Addrs: addrs, AttemptTimeout: patience}}
	g, other := newGroup(c, 0, slices.Clone(formerVoters)), newGroup(c, 1, []string{"other:0"})
	g.anchor.Store(new("a"))
	other.anchor.Store(new("b"))
	c.fleet.groups.Store(&[]*group{g, other, newGroup(c, 2, []string{"retired:0"})})
	for hashSlot := range c.fleet.owners {
		c.fleet.owners[hashSlot].Store([]*group{g, other}[hashSlot%2])
	}
	g.outage.misses = manyMisses
	return g
}

// In a long outage the client asks one voter a second, so each round that is wasted costs five.
func TestEachRoundOfASearchAsksOneVoterOutsideTheGroup(t *testing.T) {
	for _, given := range [][]string{nil, {"service:0"}} {
		g := groupThatHasMoved(t, slices.Concat(formerVoters, given)...)
		outside := append([]string{"other:0"}, given...)
		for round := range 100 {
			var asked []string
			for place := range 5 {
				asked = append(asked, g.whomToAsk(5*round+place))
			}
			if want := slices.Concat(formerVoters[1:], []string{outside[round%len(outside)]}); !slices.Equal(asked, want) {
				t.Fatalf("round %d asked %v, want %v", round, asked, want)
			}
		}
	}
}

// A search ends with its calls. If those have short deadlines, it has time for only one dial in a long outage.
func TestShortSearchesTogetherGetBeyondTheOldVoters(t *testing.T) {
	g := groupThatHasMoved(t, "service:0")
	var asked []string
	g.client.options.Dialer = func(_ context.Context, _, addr string) (net.Conn, error) {
		g.mu.Lock()
		defer g.mu.Unlock()
		asked, g.lateness.suspected = append(asked, addr), false
		return nil, syscall.ECONNREFUSED
	}
	g.share.calls.Store(1)
	for range 5 {
		g.lateness.suspected = true
		g.search()
	}
	if !slices.Contains(asked, "other:0") {
		t.Errorf("five searches asked only %v", asked)
	}
}

// The client has made no call to the other group, so it would not know if that leader had gone too.
func TestASearchAsksTheFollowersOfAnotherGroupToo(t *testing.T) {
	for _, given := range [][]string{nil, {"service:0"}} {
		g := groupThatHasMoved(t, slices.Concat(formerVoters, given)...)
		other := (*g.client.fleet.groups.Load())[1]
		other.route.members = []string{"other:0", "other:1"}
		var asked []string
		for turn := range 20 {
			asked = append(asked, g.whomToAsk(turn))
		}
		for _, want := range slices.Concat(other.route.members, given) {
			if !slices.Contains(asked, want) {
				t.Errorf("four rounds never asked %s: %v", want, asked)
			}
		}
	}
}

// Two groups may search at once, each with its own lock held.
func TestASearchDoesNotWaitForAnotherGroupsLock(t *testing.T) {
	g := groupThatHasMoved(t, formerVoters...)
	other := (*g.client.fleet.groups.Load())[1]
	other.mu.Lock()
	defer other.mu.Unlock()
	for round := range 4 {
		if addr := g.elsewhere(round); addr != "other:0" {
			t.Errorf("round %d asked %s, want the other group's last leader", round, addr)
		}
	}
}
