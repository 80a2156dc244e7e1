package client

import (
	"context"
	"errors"
	"slices"
	"testing"
)

// A countedContext counts the functions that wait for its end.
type countedContext struct {
	context.Context
	waiting, ever int
}

// Value hides the context beneath, so that package context uses AfterFunc.
func (c *countedContext) Value(any) any { return nil }

func (c *countedContext) AfterFunc(f func()) func() bool {
	c.waiting++
	c.ever++
	stop := context.AfterFunc(c.Context, f)
	return func() bool { c.waiting--; return stop() }
}

// answer has the voter reply to every call that may be sent.
func (c *throttled) answer(reply string) {
	for c.fill(); c.inFlight.len > 0; {
		c.inFlight.pop().take(&arrival{reply: []byte(reply)}, new(turn))
	}
}

func TestCallsShareAWatchOnTheirContextAndLeaveNoneBehind(t *testing.T) {
	c, ctx := newThrottled(), &countedContext{Context: t.Context()}
	p := Bytes(c.group.client).Pipeline()
	for tag := range uint64(100) {
		p.Get(ctx, tag, "k")
	}
	c.answer("$-1\r\n")
	if ended := len(slices.Collect(p.Outcomes())); ended != 100 || ctx.ever != 1 || ctx.waiting != 0 {
		t.Errorf("%d calls ended; the context was watched %d times, and still is by %d", ended, ctx.ever, ctx.waiting)
	}
}

func TestTheEndOfAContextEndsOnlyItsOwnCalls(t *testing.T) {
	c := newThrottled()
	p := Bytes(c.group.client).Pipeline()
	ending, end := context.WithCancel(t.Context())
	contexts := []context.Context{ending, ending, t.Context(), ending, context.Background(), asSteps(ending)}
	for tag, ctx := range contexts {
		p.Get(ctx, uint64(tag), "k")
	}
	end()
	for left := 2; p.Pending() > 0; {
		if p.Pending() == left {
			c.answer("$-1\r\n")
			left = 0
		}
		<-p.Ready()
		for o := range p.Outcomes() {
			if ended := contexts[o.Tag].Err() != nil; errors.Is(o.Err, context.Canceled) != ended || errors.Is(o.Err, ErrNotFound) == ended {
				t.Errorf("call %d gave %v", o.Tag, o.Err)
			}
		}
	}
}

func TestAPipelinesCallsAreRepeatedWithNoGoroutineAndStayInDoubt(t *testing.T) {
	c := newThrottled()
	g, p := c.group, Bytes(c.group.client).Pipeline()
	ctx, end := context.WithCancel(t.Context())
	defer end()
	p.Create(ctx, 0, "k", "owner", nil)
	p.Get(ctx, 1, "k")
	send := func() {
		c.fill()
		for call := range c.inFlight.all() {
			call.sent, call.via = true, c.conn
		}
	}
	send()
	c.reset(errStalled)
	if g.queue.len != 2 {
		t.Fatalf("%d calls were queued again as their connection ended", g.queue.len)
	}
	for send(); c.inFlight.len > 0; {
		c.inFlight.pop().take(&arrival{err: shed, verdict: notApplied}, new(turn))
	}
	if g.queue.len != 2 || g.queue.first.attempts != 3 {
		t.Fatalf("%d calls were queued again as they were refused", g.queue.len)
	}
	for end(); p.Pending() > 0; {
		<-p.Ready()
		for o := range p.Outcomes() {
			if errors.Is(o.Err, ErrUnknown) != (o.Tag == 0) || !errors.Is(o.Err, context.Canceled) {
				t.Errorf("call %d gave %v", o.Tag, o.Err)
			}
		}
	}
	if calls := g.client.Stats().Calls; calls != 0 {
		t.Errorf("%d calls keep their places", calls)
	}
}

func TestTheReplyToAnAbandonedCallIsNotKept(t *testing.T) {
	c := newThrottled()
	p := Bytes(c.group.client).Pipeline()
	ctx, end := context.WithCancel(t.Context())
	p.Touch(ctx, 0, "k", 1, Forever)
	c.fill()
	call := c.inFlight.first()
	call.replyBuffer = nil
	end()
	<-p.Ready()
	c.answer("+OK\r\n")
	if call.replyBuffer != nil {
		t.Error("the reader wrote to a call that its pipeline still has")
	}
}
