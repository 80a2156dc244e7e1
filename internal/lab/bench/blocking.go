package bench

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/muster/internal/lab/bench/oracle"
)

// Callers is a pool of goroutines for all the lanes that share it, like an application's
// pool of workers. No lane may have more than are still free, so one that is stalled leaves
// some for the others. An operation that finds none waits in the schedule, which takes no
// memory, and is timed from when it was due as always.
type Callers struct {
	Limit int64
	count atomic.Int64
}

// Blocking makes a Client of a library whose calls wait for their answers. It uses the
// library as an application does: each call in progress has a goroutine, and a context
// with a deadline. perform is told which of the group's connections to use.
//
// An answer is timed when its call returns, and checked at the lane's next tick, so that
// thousands of goroutines do not queue for the lane's lock.
func (all *Callers) Blocking(config ClientConfig, perform func(ctx context.Context, connection int, r *Request) oracle.Answer) Client {
	b := &blocking{all: all, config: config, perform: perform, inFlight: make([]int, config.Connections)}
	b.closing, b.close = context.WithCancel(context.Background())
	return b
}

const (
	// A lane may have fewestCallers whatever the limit.
	fewestCallers = 16
	// Callers that were not needed for retireAfter end. Every collection scans every goroutine's
	// stack, and all calls wait for that, so those left over from one stall would cause the next.
	retireAfter = 40 * time.Millisecond
)

type blocking struct {
	all     *Callers
	config  ClientConfig
	perform func(context.Context, int, *Request) oracle.Answer

	inFlight  []int // by connection
	turn      int   // the connection for the next request
	callers   int
	idle, due []*caller
	unneeded  int // the fewest that have been idle since retired
	retired   time.Duration
	answers   []oracle.Answer

	mu       sync.Mutex
	returned []*caller // with answers that have yet to be delivered

	closing context.Context
	close   context.CancelFunc
	running sync.WaitGroup
}

// A caller is a goroutine that makes one call each time that it is told to begin. It has
// its own copy of the request, since the lane reuses the original.
type caller struct {
	begin      chan struct{}
	request    Request
	op         oracle.Op
	connection int
	answer     oracle.Answer
}

func (b *blocking) Room() bool {
	if len(b.idle) == 0 && b.callers >= fewestCallers && int64(b.callers) >= b.all.Limit-b.all.count.Load() {
		return false
	}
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
		c := &caller{begin: make(chan struct{}, 1)}
		b.running.Go(func() { b.serve(c) })
		b.idle = append(b.idle, c)
		b.callers++
		b.all.count.Add(1)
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
	deadlines := Deadlines{Parent: b.closing, Length: b.config.Deadline, cancel: func() {}}
	defer func() { deadlines.cancel() }()
	for range c.begin {
		last := deadlines
		ctx := deadlines.For(&c.request)
		if ctx != last.ctx {
			last.cancel()
		}
		c.answer = b.perform(ctx, b.config.FirstConnection+c.connection, &c.request)
		c.answer.Ticket, c.answer.At = c.op.Ticket, clock()
		b.mu.Lock()
		b.returned = append(b.returned, c)
		b.mu.Unlock()
	}
}

func (b *blocking) Flush() {
	for _, c := range b.due {
		c.begin <- struct{}{}
	}
	clear(b.due)
	b.retire(clock())
	b.mu.Lock()
	returned := b.returned
	b.returned = b.due[:0]
	b.mu.Unlock()
	b.due = returned[:0]
	defer clear(returned)

	for _, c := range returned {
		b.answers, c.answer = append(b.answers, c.answer), oracle.Answer{}
		b.inFlight[c.connection]--
		b.idle = append(b.idle, c)
	}
	if len(b.answers) > 0 {
		b.config.Deliver(b.answers)
		clear(b.answers)
		b.answers = b.answers[:0]
	}
}

// retire ends the callers that have been idle since it last did so.
func (b *blocking) retire(now time.Duration) {
	if b.unneeded = min(b.unneeded, len(b.idle)); now < b.retired+retireAfter {
		return
	}
	for _, c := range b.idle[:b.unneeded] {
		close(c.begin)
	}
	b.idle = slices.Delete(b.idle, 0, b.unneeded)
	b.callers -= b.unneeded
	b.all.count.Add(-int64(b.unneeded))
	b.unneeded, b.retired = len(b.idle), now
}

func (b *blocking) Close() {
	for b.close(); len(b.idle) < b.callers; time.Sleep(time.Millisecond) {
		b.Flush()
	}
	for _, c := range b.idle {
		close(c.begin)
	}
	b.all.count.Add(-int64(b.callers))
	b.running.Wait()
}
