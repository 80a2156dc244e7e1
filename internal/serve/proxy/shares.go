package proxy

import (
	"context"
	"slices"
	"sync"
	"time"
)

// The commands of a group that is down hold their part of maxWork while they wait. So that they leave room for
// the other groups' commands, no group may take more than groupWork, nor all those that are late more than lateWork.
// Those that wait behind another group's may take queuedWork: see sequence.go.
const groupWork, lateWork, queuedWork = maxWork / 2, maxWork / 4, maxWork / 4

type shares struct {
	groups       sync.Map // a *bound for each number
	late, queued *bound
}

func (s *shares) of(group int) *bound {
	share, found := s.groups.Load(group)
	if !found {
		share, _ = s.groups.LoadOrStore(group, newBound(groupWork))
	}
	return share.(*bound)
}

// A claim is what a request takes from one bound.
type claim struct {
	bound  *bound
	amount int64
}

// A room is one request's claims, in the order of taking. The last is on maxWork.
type room struct {
	mu     sync.Mutex
	claims []claim
	usual  [2]claim // saves allocating those
	late   bool
	// A request on several hash slots charges each to its own group's share.
	shareOf map[int]*bound
	perPart int64
}

// roomFor puts the late groups first, so that a request holds no other's share while it waits for theirs.
func (s *Server) roomFor(hashSlots []int, cost int64) *room {
	need := &room{perPart: cost / int64(len(hashSlots))}
	need.claims = need.usual[:0]
	if len(hashSlots) > 1 {
		need.shareOf = map[int]*bound{}
	}
	type use struct {
		group  int
		amount int64
		late   bool
	}
	uses := make([]use, 0, 4) // in the order of their groups
	for _, hashSlot := range hashSlots {
		group, isLate := s.cfg.Fleet.GroupOf(hashSlot)
		i, known := slices.BinarySearchFunc(uses, group, func(u use, group int) int { return u.group - group })
		if !known {
			uses = slices.Insert(uses, i, use{group: group})
		}
		uses[i].amount, uses[i].late = uses[i].amount+need.perPart, isLate
		if need.shareOf != nil {
			need.shareOf[hashSlot] = s.shares.of(group)
		}
	}
	timely := make([]claim, 0, 4)
	var allLate int64
	for _, u := range uses {
		if c := (claim{s.shares.of(u.group), min(u.amount, groupWork)}); u.late {
			need.claims, need.late, allLate = append(need.claims, c), true, allLate+c.amount
		} else {
			timely = append(timely, c)
		}
	}
	if need.late {
		need.claims = append(need.claims, claim{s.shares.late, min(allLate, lateWork)})
	}
	need.claims = append(append(need.claims, timely...), claim{s.work, cost})
	return need
}

// lateRecheck is how often a request that waits asks again which of its groups are late.
const lateRecheck = time.Second

// takeRoom takes all of a request's room, or none if ctx ends first.
func (s *Server) takeRoom(ctx context.Context, hashSlots []int, cost int64) (*room, error) {
	for since := time.Now(); ctx.Err() == nil; {
		need := s.roomFor(hashSlots, cost)
		claims := slices.Clone(need.claims)
		taken := need.take(func(c claim) bool {
			waiting, cancel := ctx, func() {}
			switch {
			case c.bound == s.shares.late:
				waiting, cancel = context.WithTimeout(ctx, lateRecheck)
			case c.bound != s.work && need.shareOf != nil: // it keeps its place for as long as it needs the same
				waiting, cancel = while(ctx, func() bool { return slices.Equal(s.roomFor(hashSlots, cost).claims, claims) })
			}
			defer cancel()
			return c.bound.Acquire(waiting, c.amount, since)
		})
		if taken && (need.late || !s.roomFor(hashSlots, cost).late) {
			return need, nil
		} else if taken { // its group has become late while it waited
			need.release()
		}
	}
	return nil, ctx.Err()
}

// while returns a context that ends within lateRecheck once holds is false.
func while(ctx context.Context, holds func() bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for ctx.Err() == nil && holds() {
			select {
			case <-ctx.Done():
			case <-time.After(lateRecheck):
			}
		}
	}()
	return ctx, cancel
}

// takeFreeRoom takes all of a request's room, or none if it would have to wait.
func (s *Server) takeFreeRoom(hashSlots []int, cost int64) (_ *room, taken bool) {
	need := s.roomFor(hashSlots, cost)
	return need, need.take(func(claim) bool { return false })
}

// takeFreeRoomIn is takeFreeRoom for one hash slot of a group that is not late. It fills in an empty room.
func (s *Server) takeFreeRoomIn(need *room, group int, cost int64) (taken bool) {
	need.claims = append(need.usual[:0], claim{s.shares.of(group), cost}, claim{s.work, cost})
	return need.take(func(claim) bool { return false })
}

// take calls await for each claim that is not free.
func (r *room) take(await func(claim) (taken bool)) bool {
	for i, c := range r.claims {
		taken := c.bound.TryAcquire(c.amount) || await(c)
		if !taken {
			r.claims = r.claims[:i]
			r.release()
			return false
		}
	}
	return true
}

// keepWhileTimely returns the function that releases the room of a request which may wait for long. Those that were sent before their
// groups were known to be late could hold all of maxWork. So once one is, they count as their connection's buffers. So do those that
// mayStray, and are still waiting after probeTime: an alias may lead them to any group, which they cannot be charged to.
func (c *conn) keepWhileTimely(held *room, hashSlots []int, mayStray bool) (release func()) {
	if held.late {
		return held.release
	}
	work, began, given := held.claims[len(held.claims)-1].amount, time.Now(), false
	stop := every(probeTime, func() (again bool) {
		given = mayStray || slices.ContainsFunc(hashSlots, c.isLate) || time.Since(began) >= c.server.cfg.Timeout
		if given {
			held.release()
			c.out.hold(work)
		}
		return !given
	})
	return func() {
		stop()
		if given {
			c.out.hold(-work)
		} else {
			held.release()
		}
	}
}

// releasePart gives back what one hash slot has taken.
func (r *room) releasePart(hashSlot int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range r.claims {
		if c := &r.claims[i]; c.bound == r.shareOf[hashSlot] || i == len(r.claims)-1 {
			amount := min(c.amount, r.perPart)
			c.amount -= amount
			c.bound.Release(amount)
		}
	}
}

func (r *room) release() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, c := range r.claims {
		c.bound.Release(c.amount)
	}
	r.claims = nil
}
