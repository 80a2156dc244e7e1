package health

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"example.com/muster/internal/lab/admintest"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/keyspace"
)

func TestChecks(t *testing.T) {
	claim := func(group []admin.Answer, ranges ...keyspace.Range) {
		for _, a := range group {
			a.Status.HashSlots = ranges
		}
	}
	place := func(group []admin.Answer, zones string) {
		for slot, a := range group {
			a.Status.Zone = strings.TrimSpace(zones[slot : slot+1])
		}
	}
	for name, c := range map[string]struct {
		spoil func(first, second []admin.Answer)
		want  []string
	}{
		"nothing is wrong": {
			func(first, _ []admin.Answer) { first[0].Status.Owners = keyspace.Even(2).OwnersDigest() },
			[]string{"with five voters", "Checks passed: voters, hash-slots, routes, placement, layout."},
		},
		"a group is full": {
			func(first, _ []admin.Answer) { first[0].Status.StoreBytes, first[0].Status.StoreLimit = 31<<20, 32<<20 },
			[]string{"Checks passed: voters", "Group 0: it is nearly full, with 31.0 MiB of the 32.0 MiB"},
		},
		"a target has lost a move": {
			func(first, _ []admin.Answer) { claim(first, keyspace.Range{First: 10, Last: 8191}) },
			[]string{"Not healthy", "failed: hash-slots", "serves 10 hash slots, from 0 on"},
		},
		"a source has lost a move": {
			func(_, second []admin.Answer) { claim(second, keyspace.Range{First: 8190, Last: 16383, Group: 1}) },
			[]string{"Not healthy", "More than one group serves 2 hash slots, from 8190 on (groups [0 1])"},
		},
		"hash slots are frozen": {
			func(first, _ []admin.Answer) {
				move := keyspace.Move{Target: 1, HashSlots: []keyspace.Range{{Last: 4, Group: 1, Epoch: 1}}}
				first[0].Status.Moves = []voter.MoveStatus{{Move: move, Stage: keyspace.Frozen, Seconds: 9}}
			},
			[]string{"Not healthy", "is stuck"},
		},
		"a voter has an old map": {
			func(first, _ []admin.Answer) { first[3].Status.Owners = keyspace.Even(1).OwnersDigest() },
			[]string{"Not healthy", "failed: routes", "1 voter, on db3, is sending clients to the wrong group", "key has been replaced", "--finish"},
		},
		"a voter reaches no other's HTTP port": {
			func(first, _ []admin.Answer) { first[3].Status.RefusesLogins = true },
			[]string{"Not healthy", "failed: logins", "1 voter, on db3, is refusing every login"},
		},
		"three voters share a machine": {
			func(first, _ []admin.Answer) { first[1].Status.Machine, first[2].Status.Machine = "db0", "db0" },
			[]string{"Not healthy", "failed: placement", "Group 0: 3 of its voters are in host db0"},
		},
		"one of two zones has a majority": {
			func(first, second []admin.Answer) { place(first, "aaabb"); place(second, "aabbb") },
			[]string{"failed: placement", "third zone"},
		},
		"one zone is neither passed nor failed": {
			func(first, second []admin.Answer) { place(first, "aaaaa"); place(second, "aaaaa") },
			[]string{"with five voters", "unknown: placement"},
		},
		"a host has no zone": {
			func(first, second []admin.Answer) { place(first, "aabb "); place(second, "aabbc") },
			[]string{"failed: placement", "Group 0: not all of its voters have a zone"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			first, second := admintest.Healthy(), admintest.Healthy()
			c.spoil(first, second)
			got := text(t, first, second)
			for _, want := range c.want {
				if !strings.Contains(got, want) {
					t.Errorf("want %q in:\n%s", want, got)
				}
			}
		})
	}
}

func TestALostZoneIsOneProblemAndADeadGroupComesBeforeIt(t *testing.T) {
	f := testFleet(t, 20)
	f.Zones = map[string][]string{"east": {"db0", "db1"}, "west": {"db2", "db3"}, "north": {"db4"}}
	groups := make([][]admin.Answer, f.Groups)
	for number := range groups {
		groups[number] = admintest.Healthy()
		groups[number][2].Status.Role = voter.Leader
		for slot := range groups[number] {
			if slot < 2 || number == 7 {
				admintest.Fail(&groups[number][slot], context.DeadlineExceeded)
			}
		}
	}
	problems := reportOn(t, f, groups...).Problems
	if p := problems[0]; p.Group != 7 || !strings.Contains(p.What, "sessions are unavailable") {
		t.Errorf("the first problem is %+v", p)
	}
	if got := fmt.Sprint(problems); strings.Count(got, "40 voters, all those in zone east") != 1 || len(problems) != 5 {
		t.Errorf("got %s", got)
	}
}

func TestTheCheckOfVotersCountsTheWitnesses(t *testing.T) {
	for health, want := range map[admin.Health]Result{admin.Healthy: Passed, admin.Degraded: Failed} {
		in := inspection{Report: &Report{Groups: []*admin.Group{{Health: admin.Healthy}}, Witnesses: []*admin.Group{{Health: health}}}}
		if got, _ := in.voters(); got != want {
			t.Errorf("beside a %s witness the check has %s", health, got)
		}
	}
}
