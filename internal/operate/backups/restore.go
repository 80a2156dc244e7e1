package backups

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/recovery"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/backup"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/writeid"
)

// firstLoadTimeout is how long a leader has for one piece, at first. It grows with each attempt.
const firstLoadTimeout = 3 * time.Second

// A restoreRun is one `muster restore --confirm`. Every group finishes a step before any begins the next:
//
//  1. Empty: a roll call ends the old era, and founds an empty store that is closed to clients.
//  2. Load: the group's share of the backup goes through its log.
//  3. Open: clients are served again, once none can repeat a write that was restored without its ID.
//
// So no restored session is served while an old one is, or before all have been saved. Each
// step can be repeated, and the folder's record (fleet.Restoring) says where to resume.
type restoreRun struct {
	*RestorePlan
	*admin.Client
	record fleet.Restoring
	groups []*restoringGroup // by number
	meter  Meter
}

// A restoringGroup is used by one goroutine at a time.
type restoringGroup struct {
	number   int
	leader   string // where the last call succeeded, or ""
	progress adminapi.RestoreProgress
	emptied  *admin.Group // as it was seen then
}

// Restore carries out a confirmed plan, and returns the aliases that sessions have lost.
// The caller holds the folder's lock. It is called back once the folder lists every group as formed, to publish that.
func Restore(ctx context.Context, c *admin.Client, plan *RestorePlan, meter Meter, recorded func()) ([]backup.Loss, error) {
	r := &restoreRun{RestorePlan: plan, Client: c, meter: meter}
	r.record = *plan.newRecord(plan.ID)
	if plan.Resumes != nil {
		r.record = *plan.Resumes
	}
	for _, number := range c.EveryGroup() {
		r.groups = append(r.groups, &restoringGroup{number: number})
	}
	if err := c.Config.RecordRestoring(&r.record); err != nil {
		return nil, err
	}
	if err := c.SaveOwnership(plan.rebuilt); err != nil {
		return nil, err
	}
	// From here on, empty disks must never pass for a new group.
	if err := c.Config.RecordFormed(c.EveryGroup()...); err != nil {
		return nil, err
	}
	recorded()
	if err := r.eachGroup(ctx, "emptying", r.empty); err != nil {
		return nil, err
	}
	if err := r.checkClosedFleet(ctx); err != nil {
		return nil, err
	}
	if err := r.chooseFloor(); err != nil {
		return nil, err
	}
	horizonAt, err := r.raiseHorizons(ctx)
	if err != nil {
		return nil, err
	}
	losses, err := r.load(ctx)
	if err != nil {
		return nil, err
	}
	if err := r.outwaitRepeats(ctx); err != nil {
		return nil, err
	}
	r.record.Opening = true
	if err := c.Config.RecordRestoring(&r.record); err != nil {
		return nil, err
	}
	if err := r.eachGroup(ctx, "opening", r.open); err != nil {
		return nil, err
	}
	err = c.Config.RecordRestored()
	if slices.ContainsFunc(r.groups, func(g *restoringGroup) bool { return g.emptied.DatesIDs() }) {
		recovery.OutwaitHorizon(ctx, horizonAt)
	}
	return losses, err
}

// raiseHorizons runs once no group can apply another write. It returns when it read the clock.
func (r *restoreRun) raiseHorizons(ctx context.Context) (time.Time, error) {
	lost, _ := r.Split.Births()
	lost.Add(recovery.BirthsSoFar(r.Groups))
	return time.Now(), admin.ForEach(r.groups, func(g *restoringGroup) error {
		if g.progress.WasOpen {
			return nil
		}
		return recovery.RaiseHorizon(ctx, r.Client, g.emptied, lost...)
	})
}

func (r *restoreRun) eachGroup(ctx context.Context, stage string, step func(context.Context, *restoringGroup) error) error {
	r.meter.Begin(stage, len(r.groups), "group")
	err := admin.ForEach(r.groups, func(g *restoringGroup) error {
		err := step(ctx, g)
		if err == nil {
			r.meter.Advance(1)
		}
		return err
	})
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return err
}

// empty orders roll calls until a quorum of the group confirms that it belongs to this restore.
func (r *restoreRun) empty(ctx context.Context, rg *restoringGroup) error {
	var orders int
	var orderedAt time.Time
	return admin.Retry(ctx, r.patience, rg.number, func(attempt int) error {
		g := r.Look(ctx, rg.number)[0]
		if ledFor(g, &r.record) {
			rg.leader, rg.emptied = g.Leader().Addr, g
			return r.askLeader(ctx, rg, firstLoadTimeout*time.Duration(1+attempt), r.loadURI(0), nil)
		}
		if r.record.Floor != 0 {
			return errors.New("it has no leader that knows of this restore")
		}
		if r.isOvertaken(g) {
			return admin.Permanent(errors.New("another command has recovered or restored it since this plan was made"))
		}
		// Another order would undo a roll call that is only slow, so each gets longer than the last.
		underWay := g.CountSlots(func(p admin.Process) bool { return p.Is(voter.Joining) || p.Stalled }) > 0
		if orders > 0 && (underWay || time.Since(orderedAt) < recovery.RollCallPatience<<min(orders-1, 5)) {
			return recovery.ErrNoFounding
		}
		if err := r.orderRollCall(ctx, g, orders); err != nil {
			return err
		}
		orders, orderedAt = orders+1, time.Now()
		return recovery.ErrNoFounding
	})
}

// isOvertaken reports whether an operator has founded the group anew since the plan, and not for this restore.
func (r *restoreRun) isOvertaken(g *admin.Group) bool {
	since := r.Groups[g.Number].Era
	if since == 0 {
		since = uint64(max(r.madeAt.UnixMilli(), 0)) // the era of an order is no less than its operator's clock
	}
	return g.Restore.ID != r.record.ID && g.Roster.WritesOff(since)
}

// checkClosedFleet runs once no group can give hash slots away. One that had done so just before it was
// emptied may have left sessions in a group that this folder does not list, which would go on serving them.
func (r *restoreRun) checkClosedFleet(ctx context.Context) error {
	if r.record.Opening {
		return nil
	}
	now, err := rebuildForRestore(ctx, r.Client, (*admin.Client).HearNothing) // an emptied group knows only what it was told
	if err != nil {
		return err
	}
	return checkUnchanged(r.Client, now, r.rebuilt.Finished)
}

func (r *restoreRun) orderRollCall(ctx context.Context, g *admin.Group, earlier int) error {
	var five [roster.Slots]roster.Process
	var term uint64
	for slot, p := range g.Slots {
		if p.Condition == admin.Down {
			return fmt.Errorf("slot %d has no process (%s): start one, on an empty directory if need be", slot, p.Reason)
		}
		five[slot], term = p.Status.Self, max(term, p.Status.Term)
	}
	if earlier > 0 && g.Leader() == nil {
		// Only a survey shows a claimant's term, which a clock that was ahead may have set above this one.
		surveying, cancel := context.WithTimeout(ctx, admin.AskTimeout)
		defer cancel()
		plan, _, _ := r.Survey(surveying, g)
		term = max(term, plan.Term)
	}
	coordinator := r.Config.Preference(g.Number)[earlier%roster.Slots]
	order := orders.RestoreOrder(r.Config.Name, g.Number, r.record.ID, five, coordinator, term, time.Now())
	order.Ledger = r.LedgerFor(r.rebuilt, g)
	_, backupDatesIDs := r.Split.Births()
	recovery.OrderHorizon(&order, g, recovery.FleetDatesIDs(r.Groups, backupDatesIDs || r.Config.HasWitnesses()), writeid.Span{})
	return r.Deliver(ctx, g.Slots[coordinator].Addr, order)
}

// chooseFloor runs once no group can give out another number. Each has kept the counter
// of its best log, and raised it to its founder's wall clock.
func (r *restoreRun) chooseFloor() error {
	if r.record.Floor != 0 {
		return nil
	}
	_, _, backedUp := r.Split.Totals()
	var kept uint64
	for _, g := range r.groups {
		kept = max(kept, g.progress.Counter)
	}
	r.record.Floor = floorAbove(backedUp, kept, time.Now())
	return r.Config.RecordRestoring(&r.record)
}

// floorAbove leaps if a backup's counter is ahead of every clock and disk. Nothing then says what has been given
// out since, by the fleet that was backed up or by an earlier restore of that backup.
func floorAbove(backedUp, kept uint64, wall time.Time) uint64 {
	known := max(kept, uint64(max(wall.UnixMicro(), 0)))
	if backedUp > known {
		return session.Leap(backedUp, wall)
	}
	return known + 1
}

// load sends every group that is still closed its whole share, one piece at a time.
func (r *restoreRun) load(ctx context.Context) (losses []backup.Loss, err error) {
	sessions, _, _ := r.Split.Totals()
	r.meter.Begin("loading", sessions, "session")
	senders, ctx := errgroup.WithContext(ctx)
	queues := make([]chan []byte, len(r.groups))
	for i, g := range r.groups {
		queues[i] = make(chan []byte, 1)
		queues[i] <- nil // sets the floor, even in a group that owns nothing
		senders.Go(func() error {
			for piece := range queues[i] {
				if err := r.sendUntilStored(ctx, g, r.loadURI(r.record.Floor), piece); err != nil {
					return err
				}
			}
			return nil
		})
	}
	senders.Go(func() (err error) {
		losses, err = r.Split.Distribute(ctx, func(group int, piece []byte) error {
			select {
			case queues[group] <- piece:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		}, r.meter.Advance)
		for _, queue := range queues {
			close(queue)
		}
		return err
	})
	if err := senders.Wait(); err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(r.groups, r.lacksSomething); i >= 0 {
		return nil, fmt.Errorf("group %d holds %s, and should hold %d: it was emptied again or recovered meanwhile",
			i, admin.Count(r.groups[i].progress.Sessions, "session"), r.Split.Shares[i].Sessions)
	}
	return losses, nil
}

// closedFor returns the seconds that must yet pass before a group may be opened.
func (p *RestorePlan) closedFor() int {
	return int((max(time.Until(p.closedUntil), 0) + time.Second - 1) / time.Second)
}

// outwaitRepeats keeps the fleet closed while a client may repeat a write that the backup holds without its ID.
func (r *restoreRun) outwaitRepeats(ctx context.Context) error {
	seconds := r.closedFor()
	if seconds > 0 {
		r.meter.Begin("waiting until no client can repeat a write that has lost its ID", seconds, "second")
	}
	for range seconds {
		if !admin.Pause(ctx, time.Second) {
			return ctx.Err()
		}
		r.meter.Advance(1)
	}
	return nil
}

func (r *restoreRun) lacksSomething(g *restoringGroup) bool {
	share := r.Split.Shares[g.number]
	return !g.progress.WasOpen && (g.progress.Sessions != share.Sessions || g.progress.Reservations != share.Reservations)
}

func (r *restoreRun) loadURI(floor uint64) string {
	return fmt.Sprintf("%s?id=%s&floor=%d", adminapi.RestoreLoadPath, r.record.ID, floor)
}

func (r *restoreRun) open(ctx context.Context, g *restoringGroup) error {
	share := r.Split.Shares[g.number]
	uri := fmt.Sprintf("%s?id=%s&sessions=%d&reservations=%d", adminapi.RestoreOpenPath, r.record.ID, share.Sessions, share.Reservations)
	return r.sendUntilStored(ctx, g, uri, nil)
}

// sendUntilStored repeats a call until the group has stored it, whoever leads. An open group needs no more calls.
func (r *restoreRun) sendUntilStored(ctx context.Context, g *restoringGroup, uri string, piece []byte) error {
	if g.progress.WasOpen {
		return nil
	}
	return admin.Retry(ctx, r.patience, g.number, func(attempt int) error {
		if g.leader == "" {
			leader := r.Look(ctx, g.number)[0].Leader()
			if leader == nil {
				return fmt.Errorf("it has no leader: see `%s`", r.StatusCommand(g.number))
			}
			g.leader = leader.Addr
		}
		err := r.askLeader(ctx, g, firstLoadTimeout*time.Duration(1+attempt), uri, piece)
		if admin.RefusedWith(err, http.StatusConflict) {
			return admin.Permanent(err)
		}
		return err
	})
}

func (r *restoreRun) askLeader(ctx context.Context, g *restoringGroup, timeout time.Duration, uri string, piece []byte) error {
	var progress adminapi.RestoreProgress
	if err := r.Ask(ctx, timeout, g.number, g.leader, uri, piece, &progress); err != nil {
		g.leader = ""
		return err
	}
	g.progress = progress
	return nil
}
