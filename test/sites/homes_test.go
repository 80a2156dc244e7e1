//go:build full

package sites

import (
	"fmt"
	"slices"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/store/keyspace"
)

var halves = keyspace.Even(2).Ranges()

// awaitLeaders waits until each half of the hash slots is led wholly from its zone, and a witness from each.
func (s *scene) awaitLeaders(zones ...string) {
	s.t.Helper()
	s.Await("the leaders are at home", func() error {
		for _, g := range s.look() {
			if g.Leader() == nil {
				return fmt.Errorf("group %d has no leader", g.Number)
			}
			home, hashSlots := slices.Index(zones, g.Leader().Zone), g.Latest.HashSlots
			if hashSlots == nil {
				hashSlots = keyspace.Even(s.Config.FirstGroups).RangesOf(g.Number)
			}
			if home < 0 || keyspace.Shares(hashSlots, halves)[1-home] > 0 || g.IsWitness() && *g.Witness != home {
				return fmt.Errorf("group %d is led from %s, and has %v", g.Number, g.Leader().Zone, hashSlots)
			}
		}
		return nil
	})
}

func (s *scene) pids() (pids []int) {
	s.Await("every voter answers", func() error {
		pids = nil
		for _, g := range s.look() {
			for _, p := range g.Slots {
				if !p.Runs() {
					return fmt.Errorf("%s: %s", p.Addr, p.Reason)
				}
				pids = append(pids, p.PID)
			}
		}
		return nil
	})
	return pids
}

func TestHashSlotsAreLedFromTheirHomesThroughEditsAndResizes(t *testing.T) {
	deploy(t, 3, fiveHosts, func(s *scene) {
		s.Patience *= 2 // a voter that has seemed slow once is passed over for a minute
		store, before := client.JSON[int](s.dial()), s.pids()
		east, _ := client.ParseHome("0-8191")
		west, _ := client.ParseHome("8192-16383")
		names := func(n int) (key, alias string) {
			home := []client.Home{east, west}[n%2]
			return "pdu:" + home.Tag(fmt.Sprint("imsi-", n)), "ip:" + home.Tag(fmt.Sprint("10.0.0.", n))
		}
		const sessions = 60
		for n := range sessions {
			key, alias := names(n)
			_, err := store.Create(t.Context(), key, "smf", n, client.Alias(alias))
			s.must(err)
		}

		s.SetHomes("west", "north")
		s.MustRun("resize", "--groups", "3") // group 1 had hash slots of both
		s.awaitLeaders("west", "north")
		s.SetHomes("east", "west")
		s.awaitLeaders("east", "west")
		if after := s.pids(); !slices.Equal(before, after) {
			t.Errorf("the processes were %v, and are %v", before, after)
		}

		s.MustFail("needs a group", "resize", "--groups", "1")
		for _, groups := range []string{"4", "2"} { // in the shrink, group 1 changes homes
			s.MustRun("resize", "--groups", groups, "--linger", "1s")
			s.awaitLeaders("east", "west")
		}
		for n := range sessions {
			key, alias := names(n)
			if found, err := store.Lookup(t.Context(), alias); err != nil || found.Key != key || found.Value != n {
				t.Errorf("%s leads to %+v, %v", alias, found, err)
			}
		}
	})
}
