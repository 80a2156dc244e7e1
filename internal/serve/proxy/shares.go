package proxy

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// The commands of a group that is down hold their part of maxWork while they wait. So that they leave room for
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

// lateRecheck is how often a request that waits among those of late groups asks whether its own is still late.
const lateRecheck = time.Second

// takeRoom takes all of a request's room, or none if ctx ends first.
func (s *Server) takeRoom(ctx context.Context, hashSlots []int, cost int64) (room, error) {
	for ctx.Err() == nil {
		need := s.roomFor(hashSlots, cost)
		taken := s.take(ctx, need)
		if taken {
			return need, nil
		}
	}
	return room{}, ctx.Err()
}

// takeFreeRoom takes all of a request's room, or none if it would have to wait.
func (s *Server) takeFreeRoom(hashSlots []int, cost int64) (_ room, taken bool) {
	need := s.roomFor(hashSlots, cost)
	for i, part := range need {
		if part.bound != nil && !part.bound.TryAcquire(part.amount) {
			clear(need[i:])
			need.release()
			return room{}, false
		}
	}
	return need, true
}

func (s *Server) take(ctx context.Context, need room) bool {
	for i, part := range need {
		if part.bound == nil || part.bound.TryAcquire(part.amount) {
			continue
		}
		waiting, cancel := ctx, func() {}
		if part.bound == s.shares.late {
			waiting, cancel = context.WithTimeout(ctx, lateRecheck)
		}
		err := part.bound.Acquire(waiting, part.amount)
		cancel()
		if err != nil {
			clear(need[i:])
			need.release()
			return false
		}
	}
	return true
}

// keepForRead returns the function that releases a read's room. Reads that were sent before their groups were known to be late could
// hold all of maxWork for ever, or the share of another of their keys' groups. So after a timeout they count as their connection's buffers.
func (c *conn) keepForRead(held room) (release func()) {
	late, work := held[1], held[2]
	if late.bound != nil {
		return held.release
	}
	timer := time.AfterFunc(c.server.cfg.Timeout, func() {
		held.release()
		c.out.hold(work.amount)
	})
	return func() {
		early := timer.Stop()
		if early {
			held.release()
		} else {
			c.out.hold(-work.amount)
		}
	}
}

func (need room) release() {
	for _, part := range need {
		if part.bound != nil {
			part.bound.Release(part.amount)
		}
	}
}
