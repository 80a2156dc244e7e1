package backups

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/operate/recovery"
	"example.com/muster/internal/store/backup"
	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// A RestorePlan is a verified backup, and the fleet that has been found able to take it.
type RestorePlan struct {
	// ID depends on the backup, the fleet, its map, and each group's [Group.stamp]. So it outlasts writes
	// and the restart of a minority, and a confirmation is good neither twice nor after an outage.
	ID     string
	Fleet  string
	Split  *backup.Split
	Groups []*admin.Group
	// Resumes is the interrupted restore that the plan would finish, if any. The ID is then that restore's.
	Resumes *fleet.Restoring

	// patience bounds the wait for one step in one group. The whole takes as long as its size needs.
	patience time.Duration
	rebuilt  *admin.Ownership
	madeAt   time.Time
	unseen   []recovery.Dead // by group
	// closedUntil is the earliest time at which a group may be opened. See [backup.Split.ClosedUntil].
	closedUntil time.Time
}

// PlanRestore reads all of a backup, and checks that the fleet can take it. It changes nothing. keep is as for [backup.Backup.Split].
func PlanRestore(ctx context.Context, c *admin.Client, b *backup.Backup, patience time.Duration, meter Meter, keep ...string) (*RestorePlan, error) {
	p := &RestorePlan{Fleet: c.Config.Name, patience: patience}
	var err error
	p.rebuilt, err = rebuildForRestore(ctx, c, (*admin.Client).HearAnyhow)
	if err != nil {
		return nil, err
	}
	owners := p.rebuilt.Finished
	sessions, _, _ := b.Totals()
	meter.Begin("verifying", sessions, "session")
	p.Split, err = b.Split(ctx, owners, meter.Advance, keep...)
	if err != nil {
		return nil, err
	}
	// Reading a backup can take minutes, and the folder's lock does not hold up other folders.
	p.rebuilt, err = rebuildForRestore(ctx, c, (*admin.Client).HearAnyhow)
	if err != nil {
		return nil, err
	}
	p.Groups, p.madeAt = p.rebuilt.Groups[:c.Config.Groups], time.Now()
	if err := admin.CheckNotOutdated(p.Groups); err != nil {
		return nil, err
	}
	if err := recovery.CheckWitnessesServe(ctx, c); err != nil {
		return nil, err
	}
	if err := checkUnchanged(c, p.rebuilt, owners); err != nil {
		return nil, err
	}
	for _, g := range p.Groups {
		if h := p.rebuilt.Holdings[g.Number]; h != nil && !h.Serving { // only its logs know
			g.Sessions = h.SessionsIn(keyspace.Range{Last: keyspace.HashSlots - 1})
		}
	}
	unfinished, err := c.Config.Restoring()
	if err != nil {
		return nil, err
	}
	p.Resumes, p.unseen = p.resumable(unfinished), make([]recovery.Dead, len(p.Groups))
	if p.Resumes == nil || !p.Resumes.Opening {
		p.closedUntil = time.Now().Add(b.ClosedFor(c.Config.IDWindow()))
	}
	if err := admin.ForEach(p.Groups, func(g *admin.Group) error { return p.check(ctx, c, g) }); err != nil {
		return nil, err
	}
	if err := p.checkDisks(); err != nil {
		return nil, err
	}
	p.ID = p.name(unfinished)
	return p, nil
}

// rebuildForRestore returns the record of moves by which a restore would fill the groups.
// It runs just before each use of this machine's clock, so it checks that too.
func rebuildForRestore(ctx context.Context, c *admin.Client, hear admin.Hearing) (*admin.Ownership, error) {
	groups := c.LookTwice(ctx)
	if err := admin.CheckNotAhead(groups); err != nil {
		return nil, err
	}
	r, err := c.Rebuild(ctx, groups, hear)
	if err != nil {
		return nil, err
	}
	if err := c.CheckWhole(r); err != nil {
		return nil, err
	}
	// A move cannot be cancelled, and its hash slots are about to be filled afresh, so it counts as made.
	r.Ledger = keyspace.Ledger{Finished: r.Ordered()}
	return r, nil
}

// checkUnchanged returns an error if the fleet has other owners of hash slots than a restore has planned for.
// A voter gets the files that list a new group before it gives that group anything, so it checks those too.
func checkUnchanged(c *admin.Client, r *admin.Ownership, planned keyspace.Map) error {
	if !slices.Equal(r.Finished.Ranges(), planned.Ranges()) {
		return errors.New("another command has moved hash slots since this one began: let it finish, and plan the restore again")
	}
	layout, err := c.Config.Layout()
	if err != nil {
		return nil // a fleet without keys for routes has never been resized
	}
	return moves.CheckLayouts(r.Groups[:c.Config.Groups], layout)
}

// newRecord returns the record of a restore that begins now, under a name that the operator has confirmed.
func (p *RestorePlan) newRecord(name string) *fleet.Restoring {
	r := &fleet.Restoring{ID: rand.Text(), Plan: name, Backup: p.Split.ID, Map: p.mapDigest()}
	for _, g := range p.Groups {
		r.Stamps = append(r.Stamps, g.Stamp())
	}
	return r
}

func (p *RestorePlan) mapDigest() string {
	return fmt.Sprintf("%x", sha256.Sum256(binfmt.JSON(p.rebuilt.Finished)))
}

// resumable returns the record from which to go on with the folder's unfinished restore, or nil if this is a new one.
// Going on needs no new confirmation, so it must empty nothing but what the operator agreed to lose.
func (p *RestorePlan) resumable(r *fleet.Restoring) *fleet.Restoring {
	if r == nil || r.Backup != p.Split.ID {
		return nil
	}
	some := func(test func(*admin.Group) bool) bool { return slices.ContainsFunc(p.Groups, test) }
	ours := func(g *admin.Group) bool { return g.Restore.ID == r.ID }
	if i := slices.IndexFunc(p.Groups, func(g *admin.Group) bool { return ours(g) && !g.Restore.Closed }); i >= 0 {
		r.Opening, r.Floor = true, p.Groups[i].Restore.Floor // this folder may be a copy from before that step
	}
	asConfirmed := func(g *admin.Group) bool { return g.Number < len(r.Stamps) && r.Stamps[g.Number] == g.Stamp() }
	switch {
	case r.Opening && some(func(g *admin.Group) bool { return g.Era != 0 && !ours(g) }):
		return nil // a recover or another restore has since given a group other contents
	case r.Opening:
		return r
	case !some(ours), some(func(g *admin.Group) bool { return !ours(g) && !asConfirmed(g) }), r.Map != "" && r.Map != p.mapDigest():
		return nil // the fleet has gone on without it
	case some(func(g *admin.Group) bool { return !ledFor(g, r) }):
		// That group may have given out numbers above the floor. Nothing has been opened, so begin again.
		return p.newRecord(r.Plan)
	}
	return r
}

// CheckNoRestore returns an error if the folder's restore may have left a group closed. If every group
// serves, that restore has been finished or overtaken, and its record is deleted. The caller holds the folder's lock.
func CheckNoRestore(ctx context.Context, c *admin.Client) error {
	if r, err := c.Config.Restoring(); r == nil {
		return err
	}
	if slices.ContainsFunc(c.LookTwice(ctx), func(g *admin.Group) bool { return !g.Health.Serving() || g.Restore.Closed }) {
		return errors.New("a restore has not finished: run the same `muster restore` again first")
	}
	return c.Config.RecordRestored()
}

// ledFor reports whether the group seems to have been emptied for a restore, and to have a leader.
func ledFor(g *admin.Group, r *fleet.Restoring) bool {
	return g.Restore.ID == r.ID && g.Leader() != nil
}

// name returns the plan's ID. A record that cannot be resumed shows that a name has been used, so it changes the next.
func (p *RestorePlan) name(unfinished *fleet.Restoring) string {
	if p.Resumes != nil {
		return p.Resumes.Plan
	}
	digest := sha256.New()
	fmt.Fprintln(digest, p.Fleet, p.Split.ID, p.mapDigest())
	if unfinished != nil {
		fmt.Fprintln(digest, unfinished.ID)
	}
	for _, g := range p.Groups {
		fmt.Fprintln(digest, g.Number, g.Stamp())
	}
	return hex.EncodeToString(digest.Sum(nil)[:6])
}

// check finds whatever would stop the restore of a group halfway. Asking each process also
// shows that it knows how to restore, and accepts the operator's credential.
func (p *RestorePlan) check(ctx context.Context, c *admin.Client, g *admin.Group) error {
	if r := p.Resumes; r != nil && ledFor(g, r) {
		return nil // it has been emptied already, and the rest takes only a quorum
	} else if r != nil && r.Opening {
		return fmt.Errorf("group %d has no leader, and may have saved writes since it was restored: bring it back first; see `%s`",
			g.Number, c.StatusCommand(g.Number))
	}
	for _, process := range g.Slots {
		if process.Condition == admin.Down {
			return fmt.Errorf("group %d has no process in slot %d (%s): a restore needs one in every slot, on an empty directory if need be",
				g.Number, process.Slot, process.Reason)
		}
		var room adminapi.RestoreCheck
		if err := c.Ask(ctx, admin.AskTimeout, g.Number, process.Addr, adminapi.RestoreCheckPath, nil, &room); err != nil {
			return fmt.Errorf("group %d: %w", g.Number, err)
		}
		if err := fits(p.Split.Shares[g.Number], room.StoreBytes); err != nil {
			return fmt.Errorf("group %d: %w", g.Number, err)
		}
	}
	formed, err := c.Config.Formed()
	if err != nil {
		return err
	}
	wasFormed := formed[g.Number] || g.HasServed()
	if g.Health == admin.Unformed && wasFormed {
		p.unseen[g.Number] = recovery.Dead{admin.GroupName(g.Number)} // see lacksLastRoster
	}
	if g.Health != admin.Latched && g.Health != admin.Unavailable {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, max(p.patience, admin.AskTimeout))
	defer cancel()
	plan, _, err := c.Survey(ctx, g)
	for admin.Busy(err) && admin.Pause(ctx, admin.PollEvery) {
		plan, _, err = c.Survey(ctx, g)
	}
	if err != nil {
		return fmt.Errorf("group %d cannot tell whether its earlier voters may still be running: %w", g.Number, err)
	}
	if wasFormed || plan.Formed {
		p.unseen[g.Number] = recovery.WrittenOff(plan)
	}
	return nil
}

// checkDisks allows for each share in a log and in a snapshot. A group that has been emptied may have written both.
func (p *RestorePlan) checkDisks() error {
	err := moves.CheckDisks(p.Groups, func(g *admin.Group) int64 {
		if p.Resumes != nil && ledFor(g, p.Resumes) {
			return 0
		}
		return 2 * p.Split.Shares[g.Number].Memory
	})
	if err != nil {
		return fmt.Errorf("%w: free some space, since the old sessions are kept aside", err)
	}
	return nil
}

func fits(share backup.Share, storeBytes int64) error {
	// A full group takes an overdraft of a sixteenth, and its own backup must fit it again.
	if share.Memory > storeBytes+storeBytes/8 {
		return fmt.Errorf("its share of the backup needs about %d MiB, and its voters have room for %d: "+
			"raise max_store_mib and their memory limits, or restore into more groups", share.Memory>>20, storeBytes>>20)
	}
	if max(share.Sessions, share.Reservations) > session.MaxSessions {
		return errors.New("its share of the backup is more sessions than a group can hold: restore into more groups")
	}
	return nil
}

// MustBeDead names the voters that could go on serving the old sessions.
func (p *RestorePlan) MustBeDead() recovery.Dead { return slices.Concat(p.unseen...) }
