package health

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/owners"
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
	Problems []admin.Problem `json:"problems"`
	Groups   []*admin.Group  `json:"groups"`
	// Witnesses are not among Groups, nor in Totals. The next two say that one's voter is on a machine, or a file system, with a group's.
	Witnesses             []*admin.Group `json:"witnesses,omitempty"`
	WitnessesShareHosts   bool           `json:"witnesses_share_hosts,omitzero"`
	WitnessesShareVolumes bool           `json:"witnesses_share_volumes,omitzero"`
	// Goal is the group count of a resize that has not ended, or zero.
	Goal int `json:"resizing_to,omitzero"`
	// ToMove counts the hash slots that it has yet to move.
	ToMove int    `json:"hash_slots_to_move,omitzero"`
	Moves  []Move `json:"moves,omitempty"`
	// Unenrolled are the groups from an earlier release that have no witnesses yet, and Enrol is the command that gives them some.
	Unenrolled []int  `json:"unenrolled,omitempty"`
	Enrol      string `json:"enrol_command,omitzero"`
	// Upgrade is nil unless one is unfinished.
	Upgrade *UnfinishedUpgrade `json:"unfinished_upgrade,omitempty"`
}

// GroupsAndWitnesses returns both, the groups first.
func (r *Report) GroupsAndWitnesses() []*admin.Group { return slices.Concat(r.Groups, r.Witnesses) }

// Totals sum up some groups.
type Totals struct {
	// Health is that of the worst group or failed check, and Verdict puts it in words.
	Health        admin.Health `json:"health"`
	Verdict       string       `json:"verdict"`
	Groups        int          `json:"groups"`
	GroupsServing int          `json:"groups_serving"`
	Voters        int          `json:"voters"`
	VotersRunning int          `json:"voters_running"`
	VotersServing int          `json:"voters_serving"`
	Sessions      int          `json:"sessions"`
	// Builds counts the slots' running processes by their build.
	Builds map[string]int `json:"builds"`
	// Rollback says which older builds could still run these groups.
	Rollback admin.Rollback `json:"rollback,omitzero"`
}

// Inspect looks at the given groups, or with none at all of them.
func Inspect(ctx context.Context, c *admin.Client, numbers ...int) (*Report, error) {
	if len(numbers) == 0 {
		numbers = c.EveryGroupAndWitness()
	}
	// Those that answer do so at once, however long the others are waited for.
	began := time.Now()
	all := c.Look(ctx, numbers...)
	_, witnesses := admin.SplitWitnesses(all)
	return newReport(c, began, all, takeCensus(ctx, c, witnesses))
}

// newReport takes a census that may be nil.
func newReport(c *admin.Client, at time.Time, groups []*admin.Group, census *owners.Census) (*Report, error) {
	formed, err := c.Config.Formed()
	if err != nil {
		return nil, err
	}
	for _, g := range groups {
		if g.Health == admin.Unformed && (formed[g.Number] || g.HasServed()) {
			g.Health = admin.Emptied
		}
		c.Locate(g.Slots)
		c.Locate(g.Others)
	}
	groups, witnesses := admin.SplitWitnesses(groups)
	r := &Report{Fleet: c.Config.Name, At: at, Totals: Total(groups), Groups: groups, Upgrade: unfinishedUpgrade(c, slices.Concat(groups, witnesses))}
	r.findUnenrolled(c)
	if len(witnesses) > 0 {
		r.Witnesses = witnesses
		r.WitnessesShareHosts = c.Config.WitnessesShareHosts() || r.witnessesShare(func(p admin.Process) string { return p.Machine })
		r.WitnessesShareVolumes = r.witnessesShare(func(p admin.Process) string { return p.Usage.DiskID })
	}
	lost := lostZones(groups)
	for _, g := range groups {
		g.Problems = diagnose(c, g, r, lost)
		if census != nil && g.Number < len(census.Groups) && census.Groups[g.Number].Closed {
			g.Problems = []admin.Problem{retiredProblem(c, g)}
		}
		r.Problems = append(r.Problems, g.Problems...)
	}
	for _, w := range witnesses {
		w.Problems = diagnoseWitness(c, w, r, lost)
		r.Problems = append(r.Problems, w.Problems...)
		if w.Health != admin.Healthy && r.Totals.Health == admin.Healthy {
			r.Totals.Health, r.Totals.Verdict = admin.Degraded, "Every group is serving, but not every witness's voter"
		}
	}
	addMoves(c, r, census)
	runChecks(c, r, census)
	r.tellRootCause(c)
	r.Problems = merge(r.Problems)
	slices.SortStableFunc(r.Problems, func(a, b admin.Problem) int {
		return cmp.Or(a.Health.Severity()-b.Health.Severity(), a.Group-b.Group)
	})
	return r, nil
}

func Total(groups []*admin.Group) Totals {
	t := Totals{Health: admin.Healthy, Groups: len(groups), Builds: map[string]int{}}
	t.Rollback = admin.RollbackOf(groups)
	turnedAway := 0
	for _, g := range groups {
		turnedAway += g.CountSlots(admin.Process.Withholds)
		if g.Health.Severity() < t.Health.Severity() {
			t.Health = g.Health
		}
		if g.Health.Serving() {
			t.GroupsServing++
		}
		t.Voters += len(g.Slots)
		t.VotersServing += g.CountSlots(admin.Process.Serves)
		t.Sessions += g.Sessions
		for _, p := range g.Slots {
			if p.Runs() {
				t.VotersRunning++
				t.Builds[cmp.Or(p.Build, unknownBuild)]++
			}
		}
	}
	switch {
	case t.Health == admin.Healthy:
		t.Verdict = "Every group is serving, with five voters"
	case t.Health == admin.Degraded && t.VotersServing == t.Voters:
		t.Verdict = "Every group is serving, but not every voter is up to date"
	case t.Health == admin.Degraded:
		t.Verdict = "Every group is serving, but not every voter"
	case t.VotersRunning == 0 && turnedAway > 0:
		t.Verdict = "Cannot tell whether the fleet serves: its voters do not accept these credentials"
	default:
		t.Verdict = fmt.Sprintf("Not serving: %d of %s", t.Groups-t.GroupsServing, admin.Count(t.Groups, "group"))
	}
	return t
}
