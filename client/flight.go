package client

import (
	"context"
	"time"

	"example.com/muster/client/internal/coalesce"
)

// A flight is a call for which no goroutine waits. If its first attempt is answered, as nearly all are, it needs none.
// Otherwise, or if its context ends first, a goroutine goes on from there just as a caller's own would.
type flight struct {
	course
	client *Client
	ctx    context.Context
	then   sequel
	// isStep is set if the flight is part of a method that takes several. Its sequel may then begin others, and the hook is told first.
	isStep  bool
	watcher *watcher
	watched // watch.go
}

// A sequel takes a flight once it is settled. No mutex is held, but unless t is nil, it may neither wait nor run the program's code.
type sequel interface{ landed(f *flight, t *turn) }

// A turn is a run of work on one goroutine, whose calls are sent together at its end: a pipeline's until
// its Flush, or the reading of some replies. Calls that are begun in none are sent as a blocked caller's are.
type turn struct {
	unsent unsent
	// reader is set if the replies are read by a pipeline's own goroutine, and readAt if they are read at all.
	reader *coalesce.Attendant
	readAt time.Time
}

// launch makes the first attempt at a call. The flight may have landed by the time it returns.
func (f *flight) launch(effect effect, call *call, t *turn) {
	c := f.client
	f.call, f.tell = call, tellNobody
	if effect != judging {
		f.tell = c.callHook(f.ctx, call)
	}
	call.readAtOnce = call.readAtOnce && c.options.Hook == nil // see arrive
	admitted := c.begin(f.ctx, &f.course, effect)
	if !admitted {
		f.err = ErrOverloaded
		f.arrive(t)
		return
	}
	queued := call.terms.withdrawn == nil && f.enqueue(t)
	if !queued {
		go f.carryOn(false)
	}
}

// enqueue reports whether it could.
func (f *flight) enqueue(t *turn) bool {
	g, call := f.group, f.call
	g.mu.Lock()
	if err := g.enqueue(f.ctx, call); err != nil {
		g.mu.Unlock()
		return false
	}
	call.attempts, call.flight = 1, f
	poller, wake := f.client.poller, false
	if t != nil {
		t.unsent.add(g)
	} else {
		wake = g.needsWaking(call)
	}
	f.watcher.add(f)
	g.mu.Unlock()
	if wake {
		poller.WakeInTurn(g.wake)
	}
	return true
}

// claim is for whoever ends an attempt. It reports true once at most, and only if no goroutine waits for that.
func (f *flight) claim() bool { return f.watcher.remove(f) }

// land settles a flight that has been claimed, and whose first attempt was answered.
func (f *flight) land(t *turn) {
	f.client.admission.release(&f.group.share)
	f.client.settle(f.ctx, &f.course, f.call.reply, true, f.call.err, false)
	f.arrive(t)
}

// carryOn waits for the first attempt, if that has been made, and makes any more that are needed.
func (f *flight) carryOn(attempted bool) {
	c, r, settled := f.client, &f.course, false
	ctx, stop := f.watcher.contextOf(f)
	if attempted {
		reply, sent, err := r.group.await(ctx, r.call)
		if err == errUnjudged { // the next is withheld too, and asks for the verdicts
			r.call.attempts--
		}
		settled = err != errUnjudged && c.settle(ctx, r, reply, sent, err, true)
	}
	if settled {
		c.admission.release(&r.group.share)
	} else {
		c.pursue(ctx, r)
	}
	stop()
	f.arrive(nil)
}

func (f *flight) arrive(t *turn) {
	if f.isStep && f.client.options.Hook != nil {
		if t != nil {
			go f.arrive(nil)
			return
		}
		f.tell(f.err)
	}
	f.then.landed(f, t)
}

// A method is what the steps of one share.
type method struct {
	client *Client
	// ctx is the method's own, and steps is that as asSteps makes it.
	ctx, steps context.Context
	watcher    *watcher
}

// step makes f a new step of the method, which may report a loss itself if it is given m.ctx.
func (m *method) step(ctx context.Context, f *flight, then sequel) *flight {
	*f = flight{client: m.client, ctx: ctx, then: then, isStep: true, watcher: m.watcher}
	return f
}

// newMethod is for a caller that will wait.
func (c *Client) newMethod(ctx context.Context) *method {
	return &method{client: c, ctx: ctx, steps: asSteps(ctx), watcher: new(watcher)}
}
