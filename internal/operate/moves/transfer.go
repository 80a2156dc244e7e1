package moves

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/store/keyspace"
)

// lookLife is how long one look at a transfer's groups serves for its orders.
// A look asks ten voters for their status, which costs more than a small move.
const lookLife = time.Second

// A transfer is what is left of a [keyspace.Transfer]. It belongs to one goroutine at a time.
type transfer struct {
	keyspace.Transfer
	// groups are the source and the target as they were at lookedAt, or nil.
	groups   []*admin.Group
	lookedAt time.Time
	// holding is the source's, from the plan.
	holding *keyspace.Holding
	// hashSlotBytes is about what each hash slot held on average at lookedAt, and sent is what has been moved since.
	hashSlotBytes, sent int64
	// ordered is about what the last order moved.
	ordered int64
}

// Transfer carries out a plan's transfers, after the unfinished moves have been finished. After a failure
// it begins no more moves, and waits for the rest.
//
// Each group is in one move at a time. Each order goes to the first transfer whose groups are free, so
// no more transfers are under way than the rate needs, and few groups' routes and anchors change at once.
func (m *Mover) Transfer(ctx context.Context, p *Plan) (failure error) {
	if len(p.Transfers) == 0 {
		return nil
	}
	if err := m.awaitLayouts(ctx); err != nil {
		return err
	}
	if err := m.hearTargets(ctx, p); err != nil {
		return err
	}
	type outcome struct {
		*transfer
		hashSlots int
		err       error
	}
	var pending []*transfer
	for _, t := range p.Transfers {
		pending = append(pending, &transfer{Transfer: t, holding: p.holding(t.Source)})
	}
	busy, outcomes := map[int]bool{}, make(chan outcome)
	began, pacer, moved := time.Now(), movePacer{rate: m.rate()}, 0
	for len(busy) > 0 || failure == nil && len(pending) > 0 {
		var due <-chan time.Time
		var interrupted <-chan struct{}
		next := slices.IndexFunc(pending, func(t *transfer) bool { return !busy[t.Source] && !busy[t.Target] })
		if now := time.Since(began); failure == nil && next >= 0 && len(busy) < 2*admin.ParallelOrders {
			due, interrupted = time.After(pacer.next(now)-now), ctx.Done()
		}
		select {
		case <-interrupted:
			failure = ctx.Err()
		case <-due:
			t := pending[next]
			busy[t.Source], busy[t.Target] = true, true
			pacer.spend(time.Since(began), OrderBytes)
			go func() {
				n, err := m.moveSome(ctx, t)
				outcomes <- outcome{t, n, err}
			}()
		case o := <-outcomes:
			delete(busy, o.Source)
			delete(busy, o.Target)
			pacer.spend(time.Since(began), max(o.ordered-OrderBytes, 0))
			if len(o.HashSlots) == 0 {
				pending = slices.DeleteFunc(pending, func(t *transfer) bool { return t == o.transfer })
			}
			failure = cmp.Or(failure, o.err)
			if failure == nil {
				moved += o.hashSlots
				m.Say("%d of %d hash slots have moved", moved, p.HashSlots())
			}
		}
	}
	return failure
}

// moveSome moves the first hash slots of a transfer with one order, and returns how many.
func (m *Mover) moveSome(ctx context.Context, t *transfer) (int, error) {
	var part, rest []keyspace.Range
	err := m.Until(ctx, fmt.Sprintf("groups %d and %d", t.Source, t.Target), func(ctx context.Context) (err error) {
		if t.groups == nil || time.Since(t.lookedAt) > lookLife {
			if err := m.lookAt(ctx, t); err != nil {
				return err
			}
		}
		part, rest = keyspace.Split(t.HashSlots, max(int((OrderBytes+t.hashSlotBytes/2)/max(t.hashSlotBytes, 1)), 1))
		t.ordered = max(t.hashSlotBytes*int64(keyspace.Count(part)), t.holding.BytesIn(part...))
		t.sent += t.ordered
		err = checkTarget(t.groups[1], t.sent)
		if err != nil {
			t.groups = nil
		}
		if errors.Is(err, ErrNoRoom) {
			return admin.Permanent(err)
		}
		return err
	})
	if err != nil {
		return 0, err
	}
	move, err := m.recordOrder(t.Target, part)
	if err != nil {
		return 0, err
	}
	if err := m.carryOut(ctx, &move, t.groups); err != nil {
		return 0, err
	}
	t.HashSlots = rest
	return keyspace.Count(part), nil
}

// lookAt looks at a transfer's groups afresh, and returns an error unless its source can give hash slots away.
func (m *Mover) lookAt(ctx context.Context, t *transfer) error {
	t.groups = nil
	groups := m.Look(ctx, t.Source, t.Target)
	if err := cmp.Or(m.checkLatches(groups), checkSource(groups[0]), checkMarked(groups[0])); err != nil {
		return err
	}
	record, err := m.Config.Moves()
	if err != nil {
		return admin.Permanent(err)
	}
	t.groups, t.lookedAt, t.sent = groups, time.Now(), 0
	t.hashSlotBytes = bytesOf(groups[0], t.HashSlots, record.Finished, t.holding) / int64(keyspace.Count(t.HashSlots))
	return nil
}

// recordOrder makes the order for a move durable in the folder, which must come before it is sent.
func (m *Mover) recordOrder(target int, hashSlots []keyspace.Range) (move keyspace.Move, err error) {
	err = m.change(func(record *fleet.Moves) (err error) {
		move, err = keyspace.NewMove(m.Config.Name, record.Finished, target, hashSlots...)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(record.Unfinished, func(other keyspace.Move) bool { return other.Overlaps(&move) }) {
			return fmt.Errorf("cannot move %v while an earlier move of them is unfinished", move)
		}
		record.Unfinished = append(record.Unfinished, move)
		return nil
	})
	return move, err
}
