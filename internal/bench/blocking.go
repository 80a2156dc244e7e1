package bench

import (
	"context"
	"sync"
	"time"

	"example.com/muster/internal/bench/ledger"
)

// Blocking makes a Client of a library whose calls wait for their answers. It uses the
// library as an application does: each call in progress has a goroutine, and a context
// with a deadline. perform is told which of the group's connections to use.
//
// An answer is timed when its call returns, and checked at the lane's next tick, so that
// thousands of goroutines do not queue for the lane's lock.
func Blocking(config ClientConfig, perform func(ctx context.Context, connection int, r *Request) ledger.Answer) Client {
	b := &blocking{config: config, perform: perform, inFlight: make([]int, config.Connections)}
	b.ctx, b.cancel = context.WithCancel(context.Background())
	return b
}

// spareCallers is how many idle callers a lane keeps, beyond one for each that is busy.
const spareCallers = 16

type blocking struct {
	config  ClientConfig
	perform func(context.Context, int, *Request) ledger.Answer

	inFlight  []int // by connection
	turn      int   // the connection for the next request
	callers   int
	idle, due []*caller
	answers   []ledger.Answer

	mu       sync.Mutex
	returned []*caller // with answers that have yet to be delivered

	// Calls whose deadlines are within 1% of each other share a context, which ends at deadline.
	shared   context.Context
	deadline time.Duration

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
}

// A caller is a goroutine that makes one call for each context that it is sent. It has
// its own copy of the request, since the lane reuses the original.
type caller struct {
	begin      chan context.Context
	request    Request
	op         ledger.Op
	connection int
	answer     ledger.Answer
}

func (b *blocking) Room() bool {
	for range b.inFlight {
		if b.inFlight[b.turn] < b.config.Pipeline {
			return true
		}
		b.turn = (b.turn + 1) % len(b.inFlight)
	}
	return false
}

func (b *blocking) Send(r *Request) {
	if len(b.idle) == 0 {
		c := &caller{begin: make(chan context.Context, 1)}
		b.running.Go(func() { b.serve(c) })
		b.idle = append(b.idle, c)
		b.callers++
	}
	c := b.takeIdle()
	c.op, c.connection = *r.Op, b.turn
	c.request = Request{
		Op: &c.op, Name: append(c.request.Name[:0], r.Name...), Value: append(c.request.Value[:0], r.Value...),
		TTL: r.TTL, Deadline: r.Deadline,
	}
	b.inFlight[b.turn]++
	b.turn = (b.turn + 1) % len(b.inFlight)
	b.due = append(b.due, c)
}

func (b *blocking) takeIdle() *caller {
	last := len(b.idle) - 1
	c := b.idle[last]
	b.idle[last], b.idle = nil, b.idle[:last]
	return c
}

func (b *blocking) serve(c *caller) {
	for ctx := range c.begin {
		c.answer = b.perform(ctx, b.config.FirstConnection+c.connection, &c.request)
		c.answer.Ticket, c.answer.At = c.op.Ticket, clock()
		b.mu.Lock()
		b.returned = append(b.returned, c)
		b.mu.Unlock()
	}
}

func (b *blocking) Flush() {
	for _, c := range b.due {
		c.begin <- b.contextUntil(c.request.Deadline)
	}
	b.mu.Lock()
	returned := b.returned
	b.returned = b.due[:0]
	b.mu.Unlock()
	b.due = returned[:0]

	for _, c := range returned {
		b.answers, c.answer = append(b.answers, c.answer), ledger.Answer{}
		b.inFlight[c.connection]--
		b.idle = append(b.idle, c)
	}
	if len(b.answers) > 0 {
		b.config.Deliver(b.answers)
		clear(b.answers)
		b.answers = b.answers[:0]
	}
	// A stall leaves many callers behind. They go a few at a time, in case it comes again.
	for range (2*len(b.idle) - b.callers - spareCallers) / 256 {
		close(b.takeIdle().begin)
		b.callers--
	}
}

func (b *blocking) contextUntil(deadline time.Duration) context.Context {
	if slack := b.config.Deadline / 100; deadline > b.deadline || deadline < b.deadline-slack {
		b.deadline = deadline + slack
		var cancel context.CancelFunc
		b.shared, cancel = context.WithTimeout(b.ctx, b.deadline-clock())
		_ = cancel // it ends by itself, or with b.ctx
	}
	return b.shared
}

func (b *blocking) Close() {
	for b.cancel(); len(b.idle) < b.callers; time.Sleep(time.Millisecond) {
		b.Flush()
	}
	for _, c := range b.idle {
		close(c.begin)
	}
	b.running.Wait()
}
