package client

import (
	"context"
	"time"

	"example.com/muster/internal/store/keyspace"
)

// A flight is one call of a Pipeline. Its first attempt has no goroutine. If that is answered, as nearly all are, it needs
// none. Otherwise, or if its context ends first, a goroutine goes on from there just as a caller's own would.
type flight[T any] struct {
	pipeline *Pipeline[T]
	ctx      context.Context
	course   course // its call is nil if the outcome is set by other means
	// answered is set if the first attempt was, and the course has yet to be settled by that.
	answered bool
	outcome  Outcome[T]
	// unwatch reports true once at most, and only if the end of ctx has not started carryOn, and now never will.
	unwatch   func() bool
	carryOnFn func() // saves an allocation for each call
}

func (p *Pipeline[T]) newFlight(ctx context.Context, tag uint64) (f *flight[T]) {
	if last := len(p.idle) - 1; last >= 0 {
		f, p.idle = p.idle[last], p.idle[:last]
	} else {
		f = &flight[T]{pipeline: p}
		f.carryOnFn = f.carryOn
	}
	p.pending++
	f.ctx, f.outcome.Tag = ctx, tag
	return f
}

func (f *flight[T]) recycle() {
	if f.course.call != nil {
		f.course.call.recycle()
	}
	*f = flight[T]{pipeline: f.pipeline, carryOnFn: f.carryOnFn}
	if p := f.pipeline; len(p.idle) < maxInFlight {
		p.idle = append(p.idle, f)
	}
}

// launch queues the first attempt at a call.
func (f *flight[T]) launch(effect effect, call *call) {
	c, r := f.pipeline.store.client, &f.course
	r.call, r.tell, r.pipelined = call, c.callHook(f.ctx, call), true
	call.reusesReply = f.pipeline.ReuseReplies || effect.writes()
	admitted := c.begin(f.ctx, r, effect)
	if !admitted {
		r.err = ErrOverloaded
		f.end()
		return
	}
	queued := f.enqueue()
	if !queued {
		go func() {
			c.pursue(f.ctx, r)
			f.end()
		}()
	}
}

// enqueue reports whether it could.
func (f *flight[T]) enqueue() bool {
	g, call := f.course.group, f.course.call
	g.mu.Lock()
	defer g.mu.Unlock()
	if err := g.enqueue(f.ctx, call); err != nil {
		return false
	}
	call.attempts, call.flight = 1, f
	f.unwatch = context.AfterFunc(f.ctx, f.carryOnFn) // which needs g.mu to abandon the call
	f.pipeline.unsent.add(g)
	return true
}

// land is told of the end of each attempt, perhaps with the group's mutex held.
// It reports whether the call is over. If not, a goroutine waits for that attempt.
func (f *flight[T]) land() (over bool) {
	r := &f.course
	first := f.unwatch()
	if !first {
		return false
	}
	if judge(r.call.sent, r.call.err) != answered {
		go f.carryOn()
		return false
	}
	r.group.client.admission.release(&r.group.share)
	f.answered = true
	f.end()
	return true
}

// carryOn waits for the first attempt, and makes any more that are needed.
func (f *flight[T]) carryOn() {
	defer f.end()
	c, r := f.pipeline.store.client, &f.course
	reply, sent, err := r.group.await(f.ctx, r.call)
	if err == errUnjudged { // the next is withheld too, and asks for the verdicts
		r.call.attempts--
	}
	settled := err != errUnjudged && c.settle(f.ctx, r, reply, sent, err, true)
	if settled {
		c.admission.release(&r.group.share)
	} else {
		c.pursue(f.ctx, r)
	}
}

func (f *flight[T]) fail(err error) {
	f.outcome.Err = err
	f.end()
}

// end hands the flight back to its pipeline's goroutine.
func (f *flight[T]) end() {
	p := f.pipeline
	f.outcome.Ended = time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ended = append(p.ended, f)
	if len(p.ended) == 1 {
		signal(p.ready)
	}
}

// conclude does what runs the program's code: the hook and the codec.
func (f *flight[T]) conclude() Outcome[T] {
	store, r, o := f.pipeline.store, &f.course, &f.outcome
	defer func() { _ = store.client.losses.report(f.ctx, o.Err) }()
	if r.call == nil {
		return *o
	}
	if f.answered {
		store.client.settle(f.ctx, r, r.call.reply, true, r.call.err, false)
	}
	r.tell(r.err)
	if r.call.effect.writes() {
		o.Stamp = fieldsOf(r.reply, &r.err).stamp()
		o.Err = r.err
	} else {
		o.Session, o.Err = store.described(r.reply, r.err)
	}
	return *o
}

// unsent lists the groups whose queues wait for one pipeline's Flush, each with its connection at the time.
type unsent []unsentGroup

type unsentGroup struct {
	group *group
	conn  *conn
}

// add follows the queueing of a call. If others were before it, and not for a Flush, the group's goroutine is due to send all.
// g.mu must be held.
func (u *unsent) add(g *group) {
	if g.queue.len == 1 || g.flusher != nil && g.flusher != u {
		g.flusher = u
		if len(*u) < maxUnsent {
			*u = append(*u, unsentGroup{g, g.conn})
		}
	}
}

// maxUnsent bounds the list of a pipeline that is never flushed.
const maxUnsent = keyspace.HashSlots

func (u *unsent) send() {
	for _, entry := range *u {
		entry.group.sendNow(entry.conn)
	}
	clear(*u)
	*u = (*u)[:0]
}
