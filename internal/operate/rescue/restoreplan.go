package rescue

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/owners"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/witness"
	"example.com/muster/internal/store/writeid"
)

// A Backup is what a restore must know of the one that it loads.
type Backup struct {
	ID string
	// Counter is at least every version that its fleet had given out, and Births covers their IDs.
	Counter uint64
	Births  writeid.Spans
	// Level is the feature level that its fleet had.
	Level int
	// DatedIDs means that its fleet refused undated IDs.
	DatedIDs bool
	// ClosedFor is how long a client may yet repeat a write that it holds without the ID.
	ClosedFor time.Duration
	// Formations are those of its fleet's groups.
	Formations []witness.Formation
}

// A RestorePlan is a backup, and a fleet that has been found able to take it. In its
// Evidence, Found are the groups whose sets of records are not whole.
type RestorePlan struct {
	// ID depends on the backup, the fleet, its map, and each group's [admin.Group.Stamp]. So it outlasts
	// writes and the restart of a minority, and a confirmation is good neither twice nor after an outage.
	ID string
	// Resumes means that it finishes a restore that was interrupted, and Opening that this had opened some group.
	Resumes, Opening bool
	// ClosedUntil is the earliest time at which a group may be opened.
	ClosedUntil time.Time
	Evidence

	operator Operator
	backup   Backup
	owners   keyspace.Map
	madeAt   time.Time
}

// A restoreName is what a group remembers of the restore that has emptied it. stamp is the digest of the group's stamp
// before that. So anyone can work the plan's ID out again, and see whether the other groups are still as it was confirmed for.
type restoreName struct{ plan, backup, stamp string }

func (n restoreName) String() string { return n.plan + "-" + n.backup + "-" + n.stamp }

func lastRestoreOf(g *admin.Group) restoreName {
	parts := append(strings.Split(g.Restore.ID, "-"), "", "")
	return restoreName{parts[0], parts[1], parts[2]}
}

// Owners returns the map by which a restore fills the groups. A frozen hash slot is its target's.
func (e Evidence) Owners() (keyspace.Map, error) {
	c := e.Census
	m, logs := c.Map, e.logs()
	for _, g := range c.Groups[:c.InService] {
		if !g.Set.Whole() || !g.Set.Served {
			m = m.With(c.HoldingsFor(g.Number, logs).Ownership(c.Fleet, c.FirstGroups, g.Number).Map.Moved()...)
		}
	}
	for _, r := range m.Ranges() {
		if r.Group >= c.InService {
			return m, errUnlisted(r.Group)
		}
	}
	for _, move := range c.Frozen {
		if move.Source >= c.InService {
			return m, errUnlisted(move.Source)
		}
	}
	return m, nil
}

func errUnlisted(group int) error {
	return fmt.Errorf("group %d has hash slots, and this folder's fleet.toml does not list it as in service: "+
		"use a folder that is up to date, or finish the resize", group)
}

// PlanRestore plans one, or the rest of one that the groups show to be unfinished.
func PlanRestore(op Operator, b Backup, e Evidence, now time.Time) (_ *RestorePlan, err error) {
	p := &RestorePlan{Evidence: e, operator: op, backup: b, madeAt: now}
	if err := admin.CheckUpgraded(e.Fleet, b.Level); err != nil {
		return nil, fmt.Errorf("the backup is of a fleet that had been upgraded, and %w", err)
	}
	p.owners, err = e.Owners()
	if err != nil {
		return nil, err
	}
	for _, id := range p.unfinished() {
		p.ID = id
		p.Opening = slices.ContainsFunc(e.Fleet, func(g *admin.Group) bool { return p.isIn(g) && !g.Restore.Closed })
		if err := p.checkOpenedGroupsAreLed(); err != nil {
			return nil, err
		}
		p.Resumes = (p.name() == id || p.hasOnlyToOpen()) && p.agreesOnFloor()
		if p.Resumes {
			break
		}
	}
	if !p.Resumes {
		p.ID, p.Opening = "", false
		p.ID = p.name()
	}
	if !p.Opening {
		p.ClosedUntil = now.Add(b.ClosedFor)
	}
	for _, g := range e.Fleet {
		switch err := checkEverySlotRuns(g); {
		case err == nil || p.HasEmptied(g):
		case p.mayHaveOpened(g): // that error would offer empty directories
			return nil, p.errMayHaveSaved(g)
		default:
			return nil, err
		}
	}
	return p, nil
}

// EndsRollback reports whether the backup raises the fleet to a feature level that it has not used yet.
func (p *RestorePlan) EndsRollback() bool {
	return p.backup.Level > max(p.operator.Level, admin.UsedLevel(p.Fleet...))
}

// unfinished returns the plans for this backup that have left a group closed.
func (p *RestorePlan) unfinished() (ids []string) {
	for _, g := range p.Fleet {
		if last := lastRestoreOf(g); g.Restore.Closed && last.backup == digest(p.backup.ID) && !slices.Contains(ids, last.plan) {
			ids = append(ids, last.plan)
		}
	}
	return ids
}

// MayBeClosed returns the groups that are down, if a restore of this very backup has opened all the
// others. It may have been interrupted before it opened those, which cannot say so until they run.
func (p *RestorePlan) MayBeClosed() (down []int) {
	for _, g := range p.Fleet {
		if g.Era == 0 {
			down = append(down, g.Number)
		} else if g.Restore.Closed || lastRestoreOf(g).backup != digest(p.backup.ID) {
			return nil
		}
	}
	if len(down) == len(p.Fleet) {
		return nil
	}
	return down
}

// IsOfThisFormation reports whether the fleet is the very one that was backed up, so that its records have seen every consumer since.
func (p *RestorePlan) IsOfThisFormation() bool {
	return slices.ContainsFunc(p.Census.Formations(), func(f witness.Formation) bool { return slices.Contains(p.backup.Formations, f) })
}

// isIn reports whether this restore is the last that a group knows of.
func (p *RestorePlan) isIn(g *admin.Group) bool { return p.ID != "" && lastRestoreOf(g).plan == p.ID }

// HasEmptied reports whether the group needs no roll call to go on with this restore.
func (p *RestorePlan) HasEmptied(g *admin.Group) bool {
	return p.isIn(g) && (g.Leader() != nil || g.IsElecting())
}

// HasFinished reports whether the restore with some plan's ID has opened every group.
func (p *RestorePlan) HasFinished(id string) bool {
	return !slices.ContainsFunc(p.Fleet, func(g *admin.Group) bool { return g.Restore.Closed || lastRestoreOf(g).plan != id })
}

func (p *RestorePlan) nameIn(g *admin.Group) restoreName {
	if p.HasEmptied(g) {
		return lastRestoreOf(g)
	}
	return restoreName{p.ID, digest(p.backup.ID), digest(g.Stamp())}
}

// name returns the ID for the fleet as it was before the restore that p.ID names, if any.
// Resuming needs no new confirmation, so it must empty nothing but what the operator agreed to lose.
func (p *RestorePlan) name() string {
	confirmed := []any{p.Census.Fleet, p.backup.ID, p.owners.Ranges()}
	for _, g := range p.Fleet {
		confirmed = append(confirmed, p.nameIn(g).stamp)
	}
	return digest(confirmed...)
}

// hasOnlyToOpen reports whether the rest of the restore empties nothing, and follows the opening of some group.
// The open groups may have moved hash slots since, which changes the name. No closed one can have taken part in that.
func (p *RestorePlan) hasOnlyToOpen() bool {
	return p.Opening && !slices.ContainsFunc(p.Fleet, func(g *admin.Group) bool { return !p.HasEmptied(g) })
}

// agreesOnFloor is false if two commands have run this restore at once, and have each set some groups' floor.
func (p *RestorePlan) agreesOnFloor() bool {
	floors := map[uint64]bool{}
	for _, g := range p.Fleet {
		if p.isIn(g) && g.Restore.Floor != 0 {
			floors[g.Restore.Floor] = true
		}
	}
	return len(floors) <= 1
}

// checkOpenedGroupsAreLed keeps a restore that has begun to open groups from starting again merely because one is down.
func (p *RestorePlan) checkOpenedGroupsAreLed() error {
	if !p.Opening || slices.ContainsFunc(p.Fleet, func(g *admin.Group) bool { return g.Era != 0 && !p.isIn(g) }) {
		return nil
	}
	for _, g := range p.Fleet {
		if !p.HasEmptied(g) {
			return p.errMayHaveSaved(g)
		}
	}
	return nil
}

// mayHaveOpened reports whether an unfinished restore has come as far as loading, and a group has too few voters to say
// that it is still closed. Three open it, and the other two may not hear of that for a while.
func (p *RestorePlan) mayHaveOpened(g *admin.Group) bool {
	isLoading := func(other *admin.Group) bool { return other.Restore.Closed && other.Restore.Floor != 0 }
	return g.Leader() == nil && !g.IsElecting() && slices.ContainsFunc(p.Fleet, isLoading)
}

func (p *RestorePlan) errMayHaveSaved(g *admin.Group) error {
	return fmt.Errorf("group %d has no leader, and may have saved writes since it was restored: bring it back first; see `%s`",
		g.Number, p.operator.Command("status", "--group %d", g.Number))
}

// checkEverySlotRuns requires all five, though a founding takes only three. Three followers that have yet to hear
// that their group has been opened could otherwise obey a late order, and empty it again.
func checkEverySlotRuns(g *admin.Group) error {
	for _, p := range g.Slots {
		if !p.Runs() {
			return fmt.Errorf("group %d has no process in slot %d (%s): a restore needs one in every slot, on an empty directory if need be",
				g.Number, p.Slot, p.Reason)
		}
	}
	return nil
}

// checkOwners returns an error if a later census gives other owners than the plan has.
func (p *RestorePlan) checkOwners(c *owners.Census) error {
	now, err := Evidence{Found: p.Found, Census: c}.Owners()
	if err != nil || !slices.Equal(now.Ranges(), p.owners.Ranges()) {
		return ErrMoved
	}
	return nil
}
