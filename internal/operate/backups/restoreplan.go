package backups

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/operate/recovery"
	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/store/backup"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// A RestorePlan is a plan, and the verified backup that it loads.
type RestorePlan struct {
	*rescue.RestorePlan
	Split *backup.Split
	// Proved means that one of this fleet's operators has signed the backup.
	Proved bool

	// patience bounds the wait for one step in one group. The whole takes as long as its size needs.
	patience time.Duration
}

// witnessPatience is how long a plan waits for a witness, which may only be electing a leader.
const witnessPatience = 3 * time.Second

// PlanRestore reads all of a backup, and checks that the fleet can take it. It changes nothing. keep is as for [backup.Backup.Split].
func PlanRestore(ctx context.Context, c *admin.Client, b *backup.Backup, patience time.Duration, meter Meter, keep ...string) (*RestorePlan, error) {
	operator, err := recovery.OperatorOf(c)
	if err != nil {
		return nil, err
	}
	_, before, err := gather(ctx, c, patience)
	if err != nil {
		return nil, err
	}
	sessions, _, counter := b.Totals()
	meter.Begin("verifying", sessions, "session")
	split, err := b.Split(ctx, before, meter.Advance, keep...)
	if err != nil {
		return nil, err
	}
	// Reading a backup can take minutes, and the folder's lock does not hold up other folders.
	evidence, owners, err := gather(ctx, c, patience)
	if err != nil {
		return nil, err
	} else if !slices.Equal(owners.Ranges(), before.Ranges()) {
		return nil, rescue.ErrMoved
	}
	births, datedIDs := split.Births()
	source := rescue.Backup{ID: split.ID, Counter: counter, Births: births, DatedIDs: datedIDs, ClosedFor: b.ClosedFor(c.Config.IDWindow())}
	source.Formations, source.Level = b.Formations, b.Level()
	plan, err := rescue.PlanRestore(operator, source, evidence, time.Now())
	if err != nil {
		return nil, err
	}
	p := &RestorePlan{plan, split, recovery.IsProved(c.Config, b), patience}
	if err := admin.ForEach(p.Fleet, func(g *admin.Group) error { return p.checkRoom(ctx, c, g) }); err != nil {
		return nil, err
	}
	return p, p.checkDisks()
}

// gather looks at the fleet, and returns the map by which a restore would fill it.
func gather(ctx context.Context, c *admin.Client, patience time.Duration) (e rescue.Evidence, owners keyspace.Map, err error) {
	e.Fleet = c.LookTwice(ctx)
	if err := cmp.Or(admin.CheckNotOutdated(e.Fleet), admin.CheckNotAhead(e.Fleet), c.CheckPlaced(ctx, e.Fleet)); err != nil {
		return e, owners, err
	}
	for again, began := true, time.Now(); again; {
		witnesses := c.Look(ctx, c.Config.WitnessGroups()...)
		e.Witnesses, e.Census = witnesses, c.CensusAt(ctx, witnesses)
		err = checkWitnesses(c, witnesses, e.Census.Silent)
		again = err != nil && time.Since(began) < witnessPatience && admin.Pause(ctx, admin.PollEvery)
	}
	if err != nil {
		return e, owners, err
	}
	ctx, cancel := context.WithTimeout(ctx, max(patience, admin.AskTimeout))
	defer cancel()
	e.Found = recovery.Examine(ctx, c, "", slices.DeleteFunc(c.EveryGroup(), func(number int) bool {
		return e.Census.Groups[number].Set.Whole() || e.Fleet[number].Health == admin.Unformed
	}))
	owners, err = e.Owners()
	return e, owners, err
}

// checkWitnesses returns an error if one is silent, unless it is new and can be formed.
// A restore stops serving groups, and cannot start them again without their records.
func checkWitnesses(c *admin.Client, witnesses []*admin.Group, silent []int) error {
	formed, err := c.Config.Formed()
	for _, w := range silent {
		switch g := witnesses[w]; {
		case g.Health == admin.Latched, g.Health == admin.Unformed && (formed[g.Number] || g.HasServed()):
			return fmt.Errorf("witness %d must be recovered before a restore: see `%s`", w, c.RecoverCommand(g.Number))
		case g.Health != admin.Unformed || g.HasSlotDown():
			return fmt.Errorf("witness %d is not serving, and a restore needs it: see `%s`", w, c.StatusCommand(g.Number))
		}
	}
	return err
}

// CheckNoRestore returns an error if a restore has left a group closed.
func CheckNoRestore(ctx context.Context, c *admin.Client) error {
	if slices.ContainsFunc(c.LookAtAll(ctx), func(g *admin.Group) bool { return g.Restore.Closed }) {
		return errors.New("a restore has not finished: run the same `muster restore` again first")
	}
	return nil
}

// CheckNoneMayBeClosed returns an error if a group of a fleet that has been restored is down. That restore
// may have yet to open it, and could not be resumed beside a group that has been added since.
func CheckNoneMayBeClosed(ctx context.Context, c *admin.Client) error {
	groups := c.LookAtAll(ctx)
	down := slices.IndexFunc(groups, func(g *admin.Group) bool { return g.Era == 0 && g.Health != admin.Unformed })
	if down >= 0 && slices.ContainsFunc(groups, func(g *admin.Group) bool { return g.Restore.ID != "" }) {
		return fmt.Errorf("group %d is %s, and may still be closed for a restore: bring it back first; see `%s`", down, groups[down].Health, c.StatusCommand(down))
	}
	return nil
}

// checkRoom asks each process whether its share fits. That also shows that it accepts the operator's credential.
func (p *RestorePlan) checkRoom(ctx context.Context, c *admin.Client, g *admin.Group) error {
	if p.HasEmptied(g) {
		return nil // the rest takes only a quorum
	}
	for _, process := range g.Slots {
		var room adminapi.RestoreCheck
		if err := c.Ask(ctx, admin.AskTimeout, g.Number, process.Addr, adminapi.RestoreCheckPath, nil, &room); err != nil {
			return fmt.Errorf("group %d: %w", g.Number, err)
		}
		if err := fits(p.Split.Shares[g.Number], room.StoreBytes); err != nil {
			return fmt.Errorf("group %d: %w", g.Number, err)
		}
	}
	return nil
}

// checkDisks allows for each share in a log and in a snapshot. A group that has been emptied may have written both.
func (p *RestorePlan) checkDisks() error {
	err := moves.CheckDisks(p.Fleet, func(g *admin.Group) int64 {
		if p.HasEmptied(g) {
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
	// A full group takes an overdraft, another for replies, and the writes that were in flight. Its own backup must fit it again.
	if overdraft := session.Overdraft(storeBytes); share.Memory > storeBytes+overdraft+min(share.Replies, overdraft)+overdraft/4 {
		return fmt.Errorf("its share of the backup needs about %d MiB, and its voters have room for %d: "+
			"raise max_store_mib and their memory limits, or restore into more groups", share.Memory>>20, storeBytes>>20)
	}
	if max(share.Sessions, share.Reservations) > session.MaxSessions {
		return errors.New("its share of the backup is more sessions than a group can hold: restore into more groups")
	}
	return nil
}
