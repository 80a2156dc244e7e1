package backups

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/recovery"
	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/store/backup"
	"example.com/muster/internal/store/binfmt"
)

// firstLoadTimeout is how long a leader has for one piece, at first. It grows with each attempt.
const firstLoadTimeout = 3 * time.Second

// A restoreRun performs the steps of a [rescue.Restore].
type restoreRun struct {
	*admin.Client
	plan   *RestorePlan
	groups []restoringGroup // by number
	meter  Meter
}

// A restoringGroup is used by one goroutine at a time.
type restoringGroup struct {
	leader   string // where the last call succeeded, or ""
	failures int    // since then
	progress adminapi.RestoreProgress
}

// Restore carries out a confirmed plan, and returns the aliases that sessions have lost.
// The caller holds the folder's lock. It is called back once the folder lists every group as formed, to publish that.
func Restore(ctx context.Context, c *admin.Client, plan *RestorePlan, meter Meter, recorded func()) (losses []backup.Loss, _ error) {
	forming, cancel := context.WithTimeout(ctx, plan.patience)
	defer cancel()
	if err := recovery.FormWitnesses(forming, c); err != nil {
		return nil, err
	}
	// From here on, empty disks must never pass for a new group.
	if err := c.Config.RecordFormed(c.EveryGroup()...); err != nil {
		return nil, err
	}
	recorded()
	if err := recovery.Pledge(forming, c, plan.Pledger()); err != nil {
		return nil, err
	}
	r := &restoreRun{Client: c, plan: plan, groups: make([]restoringGroup, len(plan.Fleet)), meter: meter}
	meter.Begin("emptying", len(r.groups), "group")
	var seen rescue.Sighting
	for restore := plan.Begin(time.Now(), plan.patience); ; {
		step, err := restore.Next(time.Now(), seen)
		if err != nil {
			return nil, err
		}
		switch step.Stage {
		case rescue.Empty, rescue.Drain:
			seen, err = r.empty(ctx, step)
		case rescue.Load:
			losses, err = r.load(ctx, step)
		case rescue.Outwait:
			r.outwait(ctx, step.Until)
		case rescue.Open:
			err = r.open(ctx, step.Groups)
		case rescue.Restored:
			admin.Pause(ctx, time.Until(step.Until))
			return losses, nil
		}
		if err := cmp.Or(ctx.Err(), err); err != nil {
			return nil, err
		}
	}
}

// empty returns only an error that no later step could get past.
func (r *restoreRun) empty(ctx context.Context, step rescue.RestoreStep) (rescue.Sighting, error) {
	var mu sync.Mutex
	seen := rescue.Sighting{Terms: map[int]uint64{}, Progress: map[int]adminapi.RestoreProgress{}}
	_ = admin.ForEach(step.Survey, func(g *admin.Group) error {
		surveying, cancel := context.WithTimeout(ctx, admin.AskTimeout)
		defer cancel()
		survey, _, err := r.Survey(surveying, g)
		mu.Lock()
		defer mu.Unlock()
		seen.Terms[g.Number] = survey.Term
		return err
	})
	delivered := admin.ForEach(step.Deliver, func(d rescue.Delivery) error { return r.Deliver(ctx, d.To, d.Order) })
	asked := admin.ForEach(step.Ask, func(g *admin.Group) error {
		r.groups[g.Number].leader = g.Leader().Addr
		if err := r.askLeader(ctx, g.Number, r.loadURI(g.Number, 0), nil, &r.groups[g.Number].progress); err != nil {
			return err
		}
		r.meter.Advance(1)
		mu.Lock()
		defer mu.Unlock()
		seen.Progress[g.Number] = r.groups[g.Number].progress
		return nil
	})
	seen.Failure = errors.Join(delivered, asked)
	if admin.Forbidden(seen.Failure) {
		return seen, seen.Failure
	}
	admin.Pause(ctx, admin.PollEvery)
	groups, witnesses := admin.SplitWitnesses(r.Look(ctx, slices.Concat(step.Groups, r.Config.WitnessGroups())...))
	seen.Groups, seen.Census = groups, r.CensusAt(ctx, witnesses)
	return seen, nil
}

// load sends each of a step's groups its whole share, one piece at a time.
func (r *restoreRun) load(ctx context.Context, step rescue.RestoreStep) (losses []backup.Loss, err error) {
	sessions, _, _ := r.plan.Split.Totals()
	r.plan.Split.Amend = markUnchecked
	r.meter.Begin("loading", sessions, "session")
	senders, ctx := errgroup.WithContext(ctx)
	queues := map[int]chan []byte{}
	for _, number := range step.Groups {
		queue := make(chan []byte, 1)
		queues[number] = queue
		queue <- nil // sets the floor, even in a group that owns nothing
		senders.Go(func() error { return r.loadOne(ctx, number, step, queue) })
	}
	senders.Go(func() (err error) {
		losses, err = r.plan.Split.Distribute(ctx, func(group int, piece []byte) error {
			if queues[group] == nil {
				return nil
			}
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
	for _, number := range step.Groups {
		has, share := r.groups[number].progress, r.plan.Split.Shares[number]
		if !has.WasOpen && (has.Sessions != share.Sessions || has.Reservations != share.Reservations) {
			return nil, fmt.Errorf("group %d holds %s, and should hold %d: it was emptied again or recovered meanwhile",
				number, admin.Count(has.Sessions, "session"), share.Sessions)
		}
	}
	return losses, nil
}

func (r *restoreRun) loadOne(ctx context.Context, number int, step rescue.RestoreStep, pieces <-chan []byte) error {
	if err := r.sendUntilStored(ctx, number, adminapi.HorizonPath, binfmt.JSON(step.Horizon), nil); err != nil {
		return err
	}
	for piece := range pieces {
		if err := r.sendUntilStored(ctx, number, r.loadURI(number, step.Floor), piece, &r.groups[number].progress); err != nil {
			return err
		}
	}
	return nil
}

func (r *restoreRun) loadURI(number int, floor uint64) string {
	return fmt.Sprintf("%s?id=%s&floor=%d", adminapi.RestoreLoadPath, r.plan.Name(number), floor)
}

func secondsUntil(t time.Time) int {
	return int((max(time.Until(t), 0) + time.Second - 1) / time.Second)
}

func (r *restoreRun) outwait(ctx context.Context, until time.Time) {
	seconds := secondsUntil(until)
	r.meter.Begin("waiting until no client can repeat a write that has lost its ID", seconds, "second")
	for ; seconds > 0 && admin.Pause(ctx, time.Second); seconds-- {
		r.meter.Advance(1)
	}
}

func (r *restoreRun) open(ctx context.Context, numbers []int) error {
	r.meter.Begin("opening", len(numbers), "group")
	return admin.ForEach(numbers, func(number int) error {
		share := r.plan.Split.Shares[number]
		uri := fmt.Sprintf("%s?id=%s&sessions=%d&reservations=%d", adminapi.RestoreOpenPath, r.plan.Name(number), share.Sessions, share.Reservations)
		err := r.sendUntilStored(ctx, number, uri, nil, nil)
		if err == nil {
			r.meter.Advance(1)
		}
		return err
	})
}

// sendUntilStored repeats a call until the group has stored it, whoever leads.
func (r *restoreRun) sendUntilStored(ctx context.Context, number int, uri string, body []byte, out any) error {
	return admin.Retry(ctx, r.plan.patience, number, func(int) error {
		if g := &r.groups[number]; g.leader == "" {
			leader := r.Look(ctx, number)[0].Leader()
			if leader == nil {
				return fmt.Errorf("it has no leader: see `%s`", r.StatusCommand(number))
			}
			g.leader = leader.Addr
		}
		err := r.askLeader(ctx, number, uri, body, out)
		if admin.RefusedWith(err, http.StatusConflict) {
			return admin.Permanent(err)
		}
		return err
	})
}

func (r *restoreRun) askLeader(ctx context.Context, number int, uri string, body []byte, out any) error {
	g := &r.groups[number]
	if err := r.Ask(ctx, firstLoadTimeout*time.Duration(1+g.failures), number, g.leader, uri, body, out); err != nil {
		g.leader, g.failures = "", g.failures+1
		return err
	}
	g.failures = 0
	return nil
}
