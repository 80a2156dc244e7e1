package client

import (
	"context"
	"sync"
	"time"

	"example.com/muster/client/internal/coalesce"
)

// A flight is a call for which no goroutine waits. It needs none to be answered, or to be repeated in its group with no pause.
// For anything else, or if its context ends first, a goroutine goes on from there just as a caller's own would.
type flight struct {
	course
	client *Client
	ctx    context.Context
	then   sequel
	// isStep is set if the flight is part of a method that takes several. Its sequel may then begin others, and the hook is told first.
	isStep bool
	// isWhole is set if no other call is begun together with it.
	isWhole bool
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
	// inScratch is set if the replies are in the reader's Scratch, and so last until it has taken its outcomes.
	inScratch bool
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
	isWhole := f.isWhole // once it is queued, it may land
	queued, wake := f.queue(), false
	var quiet *conn
	if isWhole {
		quiet = g.quietConn()
	}
	if queued && t != nil {
		t.unsent.add(g)
	} else if queued {
		wake = g.needsWaking(call)
	}
	g.mu.Unlock()
	if wake {
		g.wakeOrSend(quiet)
	}
	return queued
}

// queue is enqueue for a caller that holds the group's mutex, and will see to the sending.
func (f *flight) queue() bool {
	if err := f.group.enqueue(f.ctx, f.call); err != nil {
		return false
	}
	f.call.flight = f
	f.call.attempts++
	f.watcher.add(f)
	return true
}

// land settles a flight that has been claimed, and has been answered or given up.
func (f *flight) land(t *turn) {
	f.client.admission.release(&f.group.share)
	f.client.settle(f.ctx, &f.course, f.call.reply, f.call.sent, f.call.err, false)
	f.arrive(t)
}

// givenUp has the flights that were held back for too long, and have been claimed. An overload ends most calls
// so, and a goroutine for each would cost more than a call that is served.
type givenUp struct {
	mu      sync.Mutex // may be taken while a group's is held
	flights []*flight
}

func (u *givenUp) add(f *flight) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.flights = append(u.flights, f)
	if len(u.flights) == 1 {
		go u.land()
	}
}

func (u *givenUp) land() {
	u.mu.Lock()
	flights := u.flights
	u.flights = nil
	u.mu.Unlock()
	t := &turn{readAt: time.Now()}
	for _, f := range flights {
		f.land(t)
	}
	t.unsent.send(0)
}

// mayRepeatAtOnce reports whether a reply calls for another attempt in the same group, which that group will pace.
func (g *group) mayRepeatAtOnce(failure error) bool {
	reply, isReply := failure.(errorReply)
	if !isReply || isShed(reply) {
		return isReply
	}
	_, _, moved := g.movedAway(reply)
	return turnsAway(reply) && !moved
}

// repeat takes such a reply to a flight that has been claimed, or the end of its connection. It reports whether it has queued another attempt.
// A failover or an overload ends thousands of attempts together, and as many goroutines would hold up the next connection. g.mu must be held.
func (f *flight) repeat(failure error) (queued bool) {
	c, call := f.client, f.call
	call.reply, call.err = nil, failure
	settled := c.settle(f.ctx, &f.course, nil, call.sent, failure, false)
	if settled {
		c.admission.release(&f.group.share)
		go f.arrive(nil)
		return false
	}
	queued = f.queue()
	if !queued {
		go f.carryOn(false)
	}
	return queued
}

// carryOn waits for the attempt, if one is under way, and makes any more that are needed.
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
