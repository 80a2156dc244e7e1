package moves

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/store/keyspace"
)

// quietWait is how long a wait lasts before its reason is told.
const quietWait = 2 * time.Second

// A Mover carries out plans. The caller must hold the folder's lock.
//
// It keeps nothing that is not in the folder or the fleet. So after it has been stopped at any
// point, a new plan for the same goal takes up the work where it was left.
type Mover struct {
	*admin.Client
	// Patience bounds each wait: for one move, or for the voters to be ready.
	Patience time.Duration
	// Rate is how many bytes a second to move, or zero for a rate that suits the fleet's size.
	Rate int64
	// Say is told of progress, and of what is being waited for. Calls may be concurrent.
	Say func(format string, args ...any)

	gaveWay atomic.Pointer[admin.PermanentError] // see giveWay

	mu     sync.Mutex // guards record, and orders the writes of it
	record *fleet.Moves
	key    ed25519.PrivateKey
}

// Until repeats an attempt until it succeeds, fails for good, or has taken too long.
func (m *Mover) Until(ctx context.Context, what string, attempt func(context.Context) error) error {
	bounded, cancel := context.WithTimeout(ctx, m.Patience)
	defer cancel()
	var last error
	for began := time.Now(); ; {
		tried := time.Now()
		err := attempt(bounded)
		if _, final := errors.AsType[admin.PermanentError](err); err == nil || final {
			return err
		}
		if time.Since(began) > giveWayAfter {
			m.giveWay(err)
		}
		if gaveWay := m.gaveWay.Load(); gaveWay != nil {
			return *gaveWay
		}
		if bounded.Err() == nil || last == nil {
			last = err
		}
		if time.Since(began) > quietWait {
			m.Say("waiting for %s: %v", what, last)
		}
		if !admin.Pause(bounded, admin.RestAfter(tried)) {
			return cmp.Or(ctx.Err(), fmt.Errorf("gave up waiting for %s after %v: %w", what, m.Patience, last))
		}
	}
}

// change changes the record, and makes that durable.
func (m *Mover) change(edit func(*fleet.Moves) error) (err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.record == nil {
		m.key, err = m.Config.OperatorKey()
		if err != nil {
			return err
		}
		m.record, err = m.Config.Moves()
		if err != nil {
			return err
		}
	}
	if err := edit(m.record); err != nil {
		return err
	}
	return m.Config.RecordMoves(m.record)
}

// SetGoal records the group count of a resize that begins, or zero when it ends.
func (m *Mover) SetGoal(groups int) error {
	return m.change(func(record *fleet.Moves) error { record.Goal = groups; return nil })
}

// Finish saves the record from which a plan was made, and finishes the moves that had been ordered
// already. It asks nothing of their groups' health first, since their hash slots may be frozen.
func (m *Mover) Finish(ctx context.Context, p *Plan) error {
	if err := m.SaveOwnership(p.record); err != nil || len(p.Unfinished) == 0 {
		return err
	}
	m.Say("finishing %s ordered earlier", admin.Count(len(p.Unfinished), "move"))
	return m.CarryOutAll(ctx, p.Unfinished)
}

func (m *Mover) CarryOutAll(ctx context.Context, moves []keyspace.Move) error {
	if err := m.change(func(*fleet.Moves) error { return nil }); err != nil {
		return err
	}
	return admin.ForEach(moves, func(move keyspace.Move) error { return m.carryOut(ctx, &move, nil) })
}

// RenewDeeds gives a new deed to each group whose own lacks something that it serves. It must follow
// a command's last move, since another operator's moves are not in the deeds that went with them.
func (m *Mover) RenewDeeds(ctx context.Context) error {
	return m.Until(ctx, "the groups' deeds", func(ctx context.Context) error {
		r, err := m.RebuildWhole(ctx)
		if err != nil {
			return admin.Permanent(err)
		}
		if err := admin.ForEach(r.Groups, func(g *admin.Group) error { return m.renewOrders(ctx, g, &r.Ledger) }); err != nil {
			return err
		}
		behind := r.OutOfLine()
		err = admin.ForEach(r.Groups, func(g *admin.Group) error {
			if !r.Serves(g.Number) || slices.Contains(behind, g) || !r.NeedsDeed(&r.Ledger, r.Holdings[g.Number]) {
				return nil
			}
			return m.Align(ctx, r, g)
		})
		switch {
		case errors.Is(err, admin.ErrNotUpgraded):
			return admin.Permanent(err)
		case err == nil && len(behind) > 0:
			return m.ErrOutOfLine(behind[0])
		}
		return err
	})
}

// carryOut repeats a recorded order until the source has dropped and the target has installed,
// and then records it as finished. groups are a recent look at the two, or nil.
func (m *Mover) carryOut(ctx context.Context, recorded *keyspace.Move, groups []*admin.Group) error {
	m.mu.Lock()
	move := *m.record.Order(*recorded, m.key)
	m.mu.Unlock()
	err := m.Until(ctx, "the move of "+move.String(), func(ctx context.Context) error {
		if groups == nil {
			groups = m.Look(ctx, move.Source, move.Target)
		}
		defer func() { groups = nil }()
		if err := m.checkLatches(groups); err != nil {
			return err
		}
		if err := m.expectStage(ctx, groups[0], &move, keyspace.Dropped); err != nil {
			m.mu.Lock()
			ledger := m.record.Ledger
			m.mu.Unlock()
			_ = m.renewOrders(ctx, groups[0], &ledger) // the order may not have the shape of one parcel
			return err
		}
		return m.expectStage(ctx, groups[1], &move, keyspace.Installed)
	})
	if err != nil {
		return err
	}
	return m.change(func(record *fleet.Moves) error { record.Finish(&move); return nil })
}

// expectStage gives an order to a group's leader, and returns an error unless the move has reached a stage there.
func (m *Mover) expectStage(ctx context.Context, g *admin.Group, move *keyspace.Move, want keyspace.Stage) error {
	if g.Leader() == nil {
		return fmt.Errorf("group %d is %s, with no leader", g.Number, g.Health)
	}
	var progress adminapi.MoveProgress
	switch err := m.PostOrder(ctx, moveAskTimeout, g.Number, g.Leader().Addr, adminapi.MovePath, move, &progress); {
	case admin.Forbidden(err):
		return admin.Permanent(err)
	case err != nil:
		return err
	case progress.Stage == want:
		return nil
	case progress.Stage == keyspace.Conflicting:
		return admin.Permanent(fmt.Errorf("group %d has owners or epochs that contradict the move of %v: "+
			"another operator has moved them first, or the group has been rolled back", g.Number, move))
	case progress.Stage == keyspace.Awaited: // and the source has dropped the parcel
		return m.ErrOutOfLine(g)
	case progress.Reason != "":
		return fmt.Errorf("in group %d it is %s: %s", g.Number, progress.Stage, progress.Reason)
	}
	return fmt.Errorf("in group %d it is %s", g.Number, progress.Stage)
}

// moveAskTimeout is how long a leader has to answer an order before the group is looked at
// again. An order that is given up goes on in the group, so a slow disk loses nothing by it.
const moveAskTimeout = 10 * time.Second

// checkLatches returns an error if one of a move's groups needs `muster recover`. That command needs
// the folder's lock, so if anyone is waiting for it, all the Mover's waits end. Otherwise they go
// on, since a latch also clears when the voters return.
func (m *Mover) checkLatches(groups []*admin.Group) error {
	// A group of a move has been formed, so one that says otherwise has lost its disks.
	i := slices.IndexFunc(groups, func(g *admin.Group) bool { return g.Health == admin.Latched || g.Health == admin.Unformed })
	if i < 0 {
		return nil
	}
	err := fmt.Errorf("group %d needs its voters back, or `%s`", groups[i].Number, m.RecoverCommand(groups[i].Number))
	m.giveWay(err)
	return err
}

// giveWayAfter is longer than a voter's restart. A longer wait may be for a dead host, and
// `muster host remove --gone`, which would end it, needs the folder's lock.
const giveWayAfter = 15 * time.Second

// giveWay ends all the Mover's waits, if another command is waiting for the folder's lock.
func (m *Mover) giveWay(why error) {
	if m.Config.LockIsWanted() {
		m.gaveWay.Store(new(admin.Permanent(fmt.Errorf("giving way to another command, since %w", why))))
	}
}

// awaitLayouts waits until every voter that answers knows all the groups, so that none is sent a route that it must skip.
func (m *Mover) awaitLayouts(ctx context.Context) error {
	want, err := m.Config.Layout()
	if err != nil {
		return err
	}
	return m.Until(ctx, "the voters to have the latest files", func(ctx context.Context) error {
		return cmp.Or(CheckLayouts(m.LookAtAll(ctx), want), ctx.Err())
	})
}
