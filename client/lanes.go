package client

import (
	"context"
	"slices"
	"sync"
	"time"
)

// lanes perform the many calls of one method, which are steps (see asSteps). Each group's share has one
// goroutine, so a group that is down holds up no other, and leaves in one write if there is room.
type lanes struct {
	client *Client
	// callers is the method's context, which the hook is given, and ctx that of its steps.
	callers, ctx context.Context
	// expires bounds the method as a whole. It is a reading of clock.
	expires time.Duration
	workers sync.WaitGroup

	mu      sync.Mutex
	byGroup map[*group]*lane
	added   int
	running bool
}

type lane struct {
	waiting []*errand
	added   int
	busy    bool // it has its goroutine
}

// An errand is a call in a lane, and what is to be done with its outcome.
type errand struct {
	course
	effect effect
	then   func(reply []byte, err error)
}

func (c *Client) newLanes(ctx context.Context) *lanes {
	return &lanes{client: c, callers: ctx, ctx: asSteps(ctx), expires: clock() + patience, byGroup: map[*group]*lane{}}
}

// performAll is perform for many calls. It recycles them.
func (c *Client) performAll(ctx context.Context, effect effect, calls []*call) []course {
	ls, outcomes := c.newLanes(ctx), make([]course, len(calls))
	for i, call := range calls {
		ls.add(effect, call, func(reply []byte, err error) { outcomes[i].reply, outcomes[i].err = reply, err })
	}
	ls.run()
	return outcomes
}

// add takes a call, which it will recycle. It may be called before run, by another call's then, or by one of the workers.
func (ls *lanes) add(effect effect, call *call, then func(reply []byte, err error)) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	g := ls.client.fleet.owners[call.hashSlot].Load()
	l := ls.byGroup[g]
	if l == nil {
		l = new(lane)
		ls.byGroup[g] = l
	}
	l.waiting = append(l.waiting, &errand{course{call: call}, effect, then})
	l.added++
	ls.added++
	ls.wake(l)
}

// run returns when all calls have ended.
func (ls *lanes) run() {
	ls.mu.Lock()
	ls.running = true
	for _, l := range ls.byGroup {
		ls.wake(l)
	}
	ls.mu.Unlock()
	ls.workers.Wait()
}

// wake gives a lane its goroutine. ls.mu must be held.
func (ls *lanes) wake(l *lane) {
	if !ls.running || l.busy {
		return
	}
	l.busy = true
	ls.workers.Go(func() {
		var open []*errand
		for {
			next := ls.take(l, len(open))
			if len(open)+len(next) == 0 {
				return
			}
			open = ls.attempt(append(open, ls.begin(next)...))
		}
	})
}

// take returns as many calls as the lane has room for, beside those that are open. So one that must be repeated holds up no later one.
func (ls *lanes) take(l *lane, open int) (next []*errand) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	room := max(l.added*ls.client.atOnce(ls.added)/ls.added, 1)
	n := min(max(room-open, 0), len(l.waiting))
	next, l.waiting, l.busy = l.waiting[:n], l.waiting[n:], open+n > 0
	return next
}

// begin returns the calls that are admitted, and ends the others.
func (ls *lanes) begin(next []*errand) (admitted []*errand) {
	for _, e := range next {
		e.tell = tellNobody
		if e.effect != judging {
			e.tell = ls.client.callHook(ls.callers, e.call)
		}
		if ls.client.begin(ls.ctx, &e.course, e.effect) {
			e.call.expires = ls.expires
			admitted = append(admitted, e)
		} else {
			e.err = ErrOverloaded
			e.end()
		}
	}
	return admitted
}

func (e *errand) end() {
	e.tell(e.err)
	e.call.recycle()
	e.then(e.reply, e.err)
}

// attempt makes one attempt at each call, and returns those that are still unsettled.
func (ls *lanes) attempt(open []*errand) (again []*errand) {
	c, ctx := ls.client, ls.ctx
	for _, e := range open {
		c.followOwner(&e.course)
	}
	ls.enqueue(open)
	mayPause := true // one pause does for all
	for _, e := range open {
		reply, sent, err := []byte(nil), false, e.err
		if err == nil {
			reply, sent, err = e.group.await(ctx, e.call)
		}
		if err == errUnjudged {
			err = e.group.judgeEarlierWrites(ctx, e.call)
			if err == nil {
				again = append(again, e)
				continue
			}
		}
		e.call.attempts++
		settled := c.settle(ctx, &e.course, reply, sent, err, mayPause)
		if settled {
			c.admission.release(&e.group.share)
			e.end()
		} else {
			again, mayPause = append(again, e), false
		}
	}
	return again
}

// enqueue queues the calls, or sets their errors. No group can send one of a run before it has the rest.
func (ls *lanes) enqueue(all []*errand) {
	slices.SortStableFunc(all, func(a, b *errand) int { return a.group.number - b.group.number })
	expired := clock() >= ls.expires
	for len(all) > 0 {
		g := all[0].group
		g.mu.Lock()
		for ; len(all) > 0 && all[0].group == g; all = all[1:] {
			if expired {
				all[0].err = g.whyUnanswered()
			} else {
				all[0].err = g.enqueue(ls.ctx, all[0].call)
			}
		}
		g.mu.Unlock()
		ls.client.poller.WakeInTurn(g.wake)
	}
}
