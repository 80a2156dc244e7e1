package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/muster/internal/config/fleet"
)

// unknownBuild is that of voters from before builds were reported.
const unknownBuild = "unknown"

// A Report is a look at a fleet, with what to do about anything wrong.
type Report struct {
	Fleet  string    `json:"fleet"`
	At     time.Time `json:"at"`
	Totals Totals    `json:"totals"`
	// Checks are what "healthy" means. A problem that fails none of them is only advice.
	Checks []Check `json:"checks"`
	// Problems are the gravest first. Like problems of many groups are told as one.
	Problems []Problem `json:"problems"`
	Groups   []*Group  `json:"groups"`
	// Witnesses are not among Groups, nor in Totals. WitnessesShareHosts says that they have no hosts of their own.
	Witnesses           []*Group `json:"witnesses,omitempty"`
	WitnessesShareHosts bool     `json:"witnesses_share_hosts,omitzero"`
	// Goal is the group count of a resize that has not ended, or zero.
	Goal int `json:"resizing_to,omitzero"`
	// ToMove counts the hash slots that it has yet to move.
	ToMove int    `json:"hash_slots_to_move,omitzero"`
	Moves  []Move `json:"moves,omitempty"`
	// Upgrade is nil unless one is unfinished.
	Upgrade *UnfinishedUpgrade `json:"unfinished_upgrade,omitempty"`
}

// Totals sum up some groups.
type Totals struct {
	// Health is that of the worst group or failed check, and Verdict puts it in words.
	Health        Health `json:"health"`
	Verdict       string `json:"verdict"`
	Groups        int    `json:"groups"`
	GroupsServing int    `json:"groups_serving"`
	Voters        int    `json:"voters"`
	VotersRunning int    `json:"voters_running"`
	VotersServing int    `json:"voters_serving"`
	Sessions      int    `json:"sessions"`
	// Builds counts the slots' running processes by their build.
	Builds map[string]int `json:"builds"`
	// Rollback says which older builds could still run these groups.
	Rollback Rollback `json:"rollback,omitzero"`
}

// Report looks at the given groups, or with none at all of them.
func (c *Client) Report(ctx context.Context, numbers ...int) (*Report, error) {
	if len(numbers) == 0 {
		numbers = c.everyGroupAndWitness()
	}
	// Those that answer do so at once, however long the others are waited for.
	began := time.Now()
	all := c.Look(ctx, numbers...)
	groups, _ := splitWitnesses(all)
	return c.report(began, all, c.rebuildIfStale(ctx, groups))
}

// report goes by the folder's copy of the record of moves, unless it is given a rebuilt one.
func (c *Client) report(at time.Time, groups []*Group, rebuilt *record) (*Report, error) {
	formed, err := c.fleet.Formed()
	if err != nil {
		return nil, err
	}
	for _, g := range groups {
		if g.Health == Unformed && (formed[g.Number] || g.hasServed()) {
			g.Health = Emptied
		}
		c.locate(g.Slots[:])
		c.locate(g.Others)
	}
	groups, witnesses := splitWitnesses(groups)
	c.findHolders(groups)
	r := &Report{Fleet: c.fleet.Name, At: at, Totals: total(groups), Groups: groups, Upgrade: c.unfinishedUpgrade(groups)}
	if len(witnesses) > 0 {
		r.Witnesses, r.WitnessesShareHosts = witnesses, c.fleet.WitnessesShareHosts()
	}
	lost := lostZones(groups)
	for _, g := range groups {
		g.Problems = c.diagnose(g, r.At, lost)
		r.Problems = append(r.Problems, g.Problems...)
	}
	for _, w := range witnesses {
		w.Problems = c.diagnoseWitness(w, r, lost)
		r.Problems = append(r.Problems, w.Problems...)
		if w.Health != Healthy && r.Totals.Health == Healthy {
			r.Totals.Health, r.Totals.Verdict = Degraded, "Every group is serving, but not every witness's voter"
		}
	}
	c.addMoves(r, rebuilt)
	c.runChecks(r, rebuilt)
	r.Problems = merge(r.Problems)
	slices.SortStableFunc(r.Problems, func(a, b Problem) int {
		return cmp.Or(a.Health.severity()-b.Health.severity(), a.Group-b.Group)
	})
	return r, nil
}

// locate fills in the machine and the zone of processes that did not name them.
func (c *Client) locate(processes []Process) {
	for i := range processes {
		p := &processes[i]
		p.Machine = cmp.Or(p.Machine, fleet.HostOf(p.Addr))
		p.Zone = cmp.Or(p.Zone, c.fleet.ZoneOf(p.Machine))
	}
}

func total(groups []*Group) Totals {
	t := Totals{Health: Healthy, Groups: len(groups), Voters: len(groups) * fleet.Slots, Builds: map[string]int{}}
	t.Rollback = rollbackOf(groups)
	turnedAway := 0
	for _, g := range groups {
		turnedAway += g.count(Process.withholds)
		if g.Health.severity() < t.Health.severity() {
			t.Health = g.Health
		}
		if g.Health.Serving() {
			t.GroupsServing++
		}
		t.VotersServing += g.count(Process.serves)
		t.Sessions += g.Sessions
		for _, p := range g.Slots {
			if p.runs() {
				t.VotersRunning++
				t.Builds[cmp.Or(p.Build, unknownBuild)]++
			}
		}
	}
	switch {
	case t.Health == Healthy:
		t.Verdict = "Every group is serving, with five voters"
	case t.Health == Degraded:
		t.Verdict = "Every group is serving, but not every voter"
	case t.VotersRunning == 0 && turnedAway > 0:
		t.Verdict = "Cannot tell whether the fleet serves: its voters do not accept these credentials"
	default:
		t.Verdict = fmt.Sprintf("Not serving: %d of %s", t.Groups-t.GroupsServing, Count(t.Groups, "group"))
	}
	return t
}
