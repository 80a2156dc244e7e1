package moves

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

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
	// sharedBytes is about what each hash slot held at lookedAt beyond what holding says, and sent is what has been moved since.
	sharedBytes, sent int64
	// allowed is what the pace allowed the last order, and ordered about what that moved.
	allowed, ordered int64
}

// transfer carries out the transfers of some steps, which were planned from a map. After a failure
// it begins no more moves, and waits for the rest.
//
// Each group is in one move at a time. Each order goes to the first transfer whose groups are free, so
// no more transfers are under way than the rate needs, and few groups' routes and anchors change at once.
func (m *Mover) transfer(ctx context.Context, p *Plan, known keyspace.Map, steps []Step) (failure error) {
	if err := m.AwaitLayouts(ctx); err != nil {
		return err
	}
	type outcome struct {
		*transfer
		moved []keyspace.Range
		err   error
	}
	var pending []*transfer
	moved := p.HashSlots()
	for _, s := range steps {
		pending = append(pending, &transfer{Transfer: *s.Transfer, holding: p.reports[s.Group]})
		moved -= keyspace.Count(s.Transfer.HashSlots)
	}
	busy, outcomes := map[int]bool{}, make(chan outcome)
	began, pacer := time.Now(), movePacer{rate: m.rate()}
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
			t.allowed = pacer.size(time.Since(began))
			pacer.spend(time.Since(began), OrderBytes)
			go func(known keyspace.Map) {
				hashSlots, err := m.moveSome(ctx, t, known)
				outcomes <- outcome{t, hashSlots, err}
			}(known)
		case o := <-outcomes:
			delete(busy, o.Source)
			delete(busy, o.Target)
			pacer.overspend(max(o.ordered-o.allowed, 0))
			if len(o.HashSlots) == 0 {
				pending = slices.DeleteFunc(pending, func(t *transfer) bool { return t == o.transfer })
			}
			failure = cmp.Or(failure, o.err)
			if failure == nil {
				known, moved = known.With(o.moved...), moved+keyspace.Count(o.moved)
				m.Say("%d of %d hash slots have moved", moved, p.HashSlots())
			}
		}
	}
	return failure
}

// moveSome moves the first hash slots of a transfer with one order, and returns them.
func (m *Mover) moveSome(ctx context.Context, t *transfer, known keyspace.Map) ([]keyspace.Range, error) {
	var part, rest []keyspace.Range
	err := m.Until(ctx, fmt.Sprintf("groups %d and %d", t.Source, t.Target), func(ctx context.Context) (err error) {
		if t.groups == nil || time.Since(t.lookedAt) > lookLife {
			if err := m.lookAt(ctx, t, known); err != nil {
				return err
			}
		}
		part, rest = keyspace.Split(t.HashSlots, t.nextCount())
		t.ordered = t.bytesIn(part...)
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
	move, errMove := keyspace.NewMove(m.Config.Name, known, t.Target, part...)
	key, errKey := m.Config.OperatorKey()
	if err := cmp.Or(err, errMove, errKey); err != nil {
		return nil, err
	}
	signed, groups := Sign(move, known, key), t.groups
	t.HashSlots = rest
	return move.HashSlots, m.Until(ctx, "the move of "+move.String(), func(ctx context.Context) error {
		if groups == nil {
			groups = m.Look(ctx, move.Source, move.Target)
		}
		defer func() { groups = nil }()
		if err := checkOpen(groups[0], groups[1]); err != nil {
			return cmp.Or(m.checkLatches(groups), err)
		}
		return m.order(ctx, groups, signed)
	})
}

// checkOpen holds an order back while its target may be closed for a restore.
// That would refuse the parcel, and the restore could not be resumed beside a frozen move.
func checkOpen(source, target *admin.Group) error {
	switch {
	case target.Restore.Closed:
		return fmt.Errorf("group %d is closed for a restore", target.Number)
	case source.Restore.ID != "" && target.Leader() == nil:
		return fmt.Errorf("group %d has no leader, and may be closed for a restore", target.Number)
	}
	return nil
}

func (t *transfer) bytesIn(hashSlots ...keyspace.Range) int64 {
	return t.holding.BytesIn(hashSlots...) + t.sharedBytes*int64(keyspace.Count(hashSlots))
}

// nextCount returns how many of the first hash slots come nearest to what is allowed, and at least one.
func (t *transfer) nextCount() (count int) {
	var total int64
	for _, r := range t.HashSlots {
		for hashSlot := r.First; hashSlot <= r.Last; hashSlot++ {
			size := t.bytesIn(keyspace.Range{First: hashSlot, Last: hashSlot})
			if count > 0 && total+size/2 > t.allowed {
				return count
			}
			count, total = count+1, total+size
		}
	}
	return count
}

// lookAt looks at a transfer's groups afresh, and returns an error unless its source can give hash slots away.
func (m *Mover) lookAt(ctx context.Context, t *transfer, known keyspace.Map) error {
	t.groups = nil
	groups := m.Look(ctx, t.Source, t.Target)
	if err := cmp.Or(m.checkLatches(groups), checkSource(groups[0]), checkRecords(groups[0]), checkLevel(groups[0], groups[1])); err != nil {
		return err
	}
	t.groups, t.lookedAt, t.sent = groups, time.Now(), 0
	t.sharedBytes = (bytesOf(groups[0], t.HashSlots, known, t.holding) - t.holding.BytesIn(t.HashSlots...)) / int64(keyspace.Count(t.HashSlots))
	return nil
}
