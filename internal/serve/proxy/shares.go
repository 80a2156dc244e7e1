package proxy

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// The commands of a group that is down hold their part of maxWork until they time out. So that they leave room for
// the other groups' commands, no group may take more than groupWork, nor all those that are late more than lateWork.
const groupWork, lateWork = maxWork / 2, maxWork / 4

type shares struct {
	groups sync.Map // a *semaphore.Weighted for each number
	late   *semaphore.Weighted
}

func (s *shares) of(group int) *semaphore.Weighted {
	share, found := s.groups.Load(group)
	if !found {
		share, _ = s.groups.LoadOrStore(group, semaphore.NewWeighted(groupWork))
	}
	return share.(*semaphore.Weighted)
}

// A room is what one request takes from each bound, in the order of taking. Some may be nil.
type room [3]struct {
	bound  *semaphore.Weighted
	amount int64
}

// roomFor charges a request on several groups to a late one, if there is any.
func (s *Server) roomFor(hashSlots []int, cost int64) (need room) {
	group, late := 0, false
	for i := 0; i < len(hashSlots) && !late; i++ {
		group, late = s.cfg.Fleet.GroupOf(hashSlots[i])
	}
	need[0].bound, need[0].amount = s.shares.of(group), min(cost, groupWork)
	if late {
		need[1].bound, need[1].amount = s.shares.late, min(cost, lateWork)
	}
	need[2].bound, need[2].amount = s.work, cost
	return need
}

// await takes all of the room, or none if ctx ends or the deadline passes first.
func (need room) await(ctx context.Context, deadline time.Time) error {
	for i, part := range need {
		if part.bound == nil || part.bound.TryAcquire(part.amount) {
			continue
		}
		waiting, cancel := context.WithDeadline(ctx, deadline)
		err := part.bound.Acquire(waiting, part.amount)
		cancel()
		if err != nil {
			clear(need[i:])
			need.release()
			return err
		}
	}
	return nil
}

func (need room) release() {
	for _, part := range need {
		if part.bound != nil {
			part.bound.Release(part.amount)
		}
	}
}
