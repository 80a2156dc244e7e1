package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/witness"
)

var ErrNotUpgraded = errors.New("upgrade every voter first, and restart any that runs with --feature-level or MUSTER_FEATURE_LEVEL without it")

// CheckUpgraded returns an error if a slot's process lacks a feature level. The voters would
// refuse too, but only after the command had rewritten fleet.toml or emptied a group.
func CheckUpgraded(groups []*Group, level int) error {
	for _, g := range groups {
		for _, p := range g.Slots {
			if p.Status != nil && p.Status.FeatureLevel < level {
				return fmt.Errorf("this needs feature level %d, which slot %d of %s lacks: %w",
					level, p.Slot, witness.GroupName(g.Number), ErrNotUpgraded)
			}
		}
	}
	return nil
}

// A Rollback says whether an upgrade can still be undone. It is zero if that is not known, or the fleet has had no upgrade.
type Rollback struct {
	// Level is the highest feature level that a group has used. That group refuses any build below it.
	Level int `json:"feature_level"`
	// Closed means that this is the level of the newest build that runs.
	Closed bool   `json:"closed"`
	Says   string `json:"says"`
}

func RollbackOf(groups []*Group) Rollback {
	used, offered, unheard := map[int]int{}, session.FirstLevel, false
	r := Rollback{Level: session.FloorLevel}
	for _, g := range groups {
		used[max(g.Roster.Level, session.FloorLevel)]++
		r.Level, unheard = max(r.Level, g.Roster.Level), unheard || !g.Health.Serving()
		for _, p := range g.Running() {
			offered = max(offered, p.Status.FeatureLevel)
		}
	}
	isUpgraded := func(g *Group) bool { return g.predatesWitnesses() || g.KeepsOlderRules(offered) }
	switch {
	case offered < session.FloorLevel, !slices.ContainsFunc(groups, isUpgraded):
		return Rollback{}
	case r.Level >= offered:
		r.Closed = true
		r.Says = fmt.Sprintf("rollback closed to builds below feature level %d, which %d of %s used",
			r.Level, used[r.Level], Count(len(groups), "group"))
	case unheard:
		return Rollback{}
	default:
		r.Says = fmt.Sprintf("rollback open to builds of feature level %d or later", r.Level)
	}
	return r
}

// predatesWitnesses reports whether a group shows any sign of having run a release that had none.
func (g *Group) predatesWitnesses() bool {
	return g.AwaitsEnrolment() || g.Roster.EnrolledEra != 0 || g.ToleratesUndatedIDs()
}

// KeepsOlderRules reports whether a group is known to accept undated IDs, or to be below a feature level.
func (g *Group) KeepsOlderRules(level int) bool {
	return !g.IsWitness() && g.ToleratesUndatedIDs() || g.Latest != nil && g.Roster.Level < level
}

// HighestLevel returns the highest level that any voter offers. A move needs it of all, since
// its hash slots would stay frozen for as long as the target could not hold what the source has.
func HighestLevel(groups []*Group) (level int) {
	for _, g := range groups {
		for _, p := range g.Slots {
			if p.Status != nil {
				level = max(level, p.Status.FeatureLevel)
			}
		}
	}
	return level
}

// LowestLevel returns the lowest level that any voter offers. One that is down has the level that its roster records.
func LowestLevel(groups []*Group) int {
	level := session.NewestLevel
	for _, g := range groups {
		for _, p := range g.Running() {
			level = min(level, p.Status.FeatureLevel)
		}
		for slot, p := range g.Slots {
			if voter := g.Roster.Seats[slot].Voter; p.Condition == Down && voter.Exists() {
				level = min(level, max(voter.Level, session.FirstLevel))
			}
		}
	}
	return level
}

// UsedLevel returns the highest level that one of some groups has logged, or else the floor.
func UsedLevel(groups ...*Group) int {
	level := session.FloorLevel
	for _, g := range groups {
		level = max(level, g.Roster.Level)
	}
	return level
}

// FoundingLevel returns the [orders.Order.Level] for a group or a witness: the highest that the fleet's file or any of its logs has.
// So a founding keeps all that the fleet could do, and closes no way back that is still open.
func FoundingLevel(written int, all []*Group, g *Group) int {
	return max(written, UsedLevel(all...), UsedLevel(g))
}

// CheckNotOutdated returns an error if a slot's process is one beside which this build does not run.
func CheckNotOutdated(groups []*Group) error {
	for _, g := range groups {
		for _, p := range g.Slots {
			if p.Status != nil && p.Status.FeatureLevel < session.FloorLevel {
				return fmt.Errorf("slot %d of %s runs below feature level %d, and this build works only with %s or later. "+
					"Upgrade to that release first, with its own muster and without MUSTER_FEATURE_LEVEL, or stop the fleet and start it on this one: see docs/operate/upgrade.md",
					p.Slot, witness.GroupName(g.Number), session.FloorLevel, session.FloorRelease)
			}
		}
	}
	return nil
}

// CheckUpgradable returns an error unless the fleet can go to this build one host at a time.
func (c *Client) CheckUpgradable(ctx context.Context) error {
	groups := c.LookTwice(ctx)
	if err := CheckNotOutdated(slices.Concat(groups, c.Look(ctx, c.Config.WitnessGroups()...))); err != nil {
		return err
	}
	notes, err := c.Config.LossNotes()
	inDoubt := func(g *Group) bool { return g.Leader() != nil && g.MayHideReturn() }
	if err == nil && (len(notes) > 0 || slices.ContainsFunc(groups, inDoubt)) {
		err = fmt.Errorf("a recover below feature level %d may have left an alias on two sessions: first run `%s`",
			session.RecoveriesLevel, c.Command("recover", "--all --aliases"))
	}
	return err
}

// AwaitsEnrolment reports whether a data group is seen to come from an earlier release, and to have no records in use yet.
func (g *Group) AwaitsEnrolment() bool {
	return !g.IsWitness() && g.Latest != nil && g.Leader() != nil && len(g.Roster.Records) == 0 ||
		slices.ContainsFunc(g.Running(), func(p Process) bool { return slices.Contains(p.Status.Doubts, evidence.Unenrolled) })
}
