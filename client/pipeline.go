package client

import (
	"context"
	"iter"
	"sync"
	"time"

	"example.com/muster/client/internal/coalesce"
	"example.com/muster/internal/store/cacheline"
)

// A Pipeline lets one goroutine keep many calls in progress, which at high rates takes a fraction of the processor time of a
// goroutine for each. Its methods are like those of [Store], but only begin a call. [Pipeline.Flush] sends the calls, and each
// later gives exactly one [Outcome], which carries the tag that it was begun with.
//
// Every call has the promises and the errors of the Store's method, and counts toward [Options.MaxCalls] until it ends. Calls take
// effect and end in any order. No argument is kept, so a value's memory may be reused at once.
//
// The codec and the [Hook] learn of a call's end when its outcome is taken.
//
// A Pipeline is not safe for concurrent use, and needs no closing. A client may have any number.
type Pipeline[T any] struct {
	// ReuseReplies saves allocating a copy of each value that is read, and so most of the collector's work. It is off
	// because the bytes given to the codec, which are the Value itself in a store of [Bytes], then last only for that turn of
	// the loop over [Pipeline.Outcomes]. Turn it on if you keep none of them, as with [JSON]. See journal/client-pipelines.md.
	ReuseReplies bool

	store Store[T]
	pipe
}

// A pipe is the part of a Pipeline that does not depend on the type of its values.
type pipe struct {
	client  *Client
	poller  *coalesce.Poller // the client's
	pending int
	warm    bool // it has begun a call since the last Flush
	turn    turn
	rhythm  rhythm // spacing.go
	watcher watcher
	// attendant reads the replies of the connections on which this pipeline makes most calls.
	attendant coalesce.Attendant
	taken     []*task // from ended or its own reading; those before next have been given out
	next      int
	foreign   int // how many at the end of taken are from ended

	mu    sync.Mutex
	ended []*task
	ready chan struct{}
}

// An Outcome is how one call of a [Pipeline] ended.
type Outcome[T any] struct {
	Tag uint64
	// Session is what a read has found. After a write it has only the Stamp.
	Session[T]
	// Err is as for the method of [Store].
	Err   error
	Ended time.Time
}

// Pipeline returns a pipeline with no calls.
func (s *Store[T]) Pipeline() *Pipeline[T] {
	p := &Pipeline[T]{store: *s}
	p.client, p.poller, p.ready = s.client, s.client.poller, make(chan struct{}, 1)
	p.attendant.Wake = p.ready
	return p
}

// Get begins a call like [Store.Get].
func (p *Pipeline[T]) Get(ctx context.Context, tag uint64, key string) {
	call := newCall([]any{"SESSION.DESCRIBE", key})
	p.start(ctx, tag, taskOf(call)).begin(harmless, call, p.ReuseReplies)
}

// Lookup begins a call like [Store.Lookup].
func (p *Pipeline[T]) Lookup(ctx context.Context, tag uint64, alias string) {
	both := new(struct {
		task task
		read aliasRead
	})
	k := p.start(ctx, tag, &both.task)
	k.lookup = &both.read
	k.lookup.method, k.lookup.alias, k.lookup.reusesReply = p.method(ctx), alias, p.ReuseReplies
	k.lookup.begin(k, &p.turn)
}

// method is for a call that takes several steps. A loss is reported only when its outcome is taken.
func (p *pipe) method(ctx context.Context) method {
	steps := asSteps(ctx)
	return method{client: p.client, ctx: steps, steps: steps, watcher: &p.watcher}
}

// Create begins a call like [Store.Create].
func (p *Pipeline[T]) Create(ctx context.Context, tag uint64, key, owner string, value T, options ...Option) {
	p.writeValue(ctx, tag, []any{"SESSION.CREATE", key, owner}, key, value, options)
}

// Update begins a call like [Store.Update].
func (p *Pipeline[T]) Update(ctx context.Context, tag uint64, key string, fence int64, value T, options ...Option) {
	p.writeValue(ctx, tag, []any{"SESSION.UPDATE", key, fence}, key, value, options)
}

// Handover begins a call like [Store.Handover].
func (p *Pipeline[T]) Handover(ctx context.Context, tag uint64, key string, fence int64, owner string, options ...Option) {
	p.write(ctx, tag, newCall([]any{"SESSION.HANDOVER", key, fence, owner}), key, options)
}

// HandoverWith begins a call like [Store.HandoverWith].
func (p *Pipeline[T]) HandoverWith(ctx context.Context, tag uint64, key string, fence int64, owner string, value T, options ...Option) {
	p.writeValue(ctx, tag, []any{"SESSION.HANDOVER", key, fence, owner, "VALUE"}, key, value, options)
}

// Patch begins a call like [Store.Patch].
func (p *Pipeline[T]) Patch(ctx context.Context, tag uint64, key string, fence int64, options ...Option) {
	p.write(ctx, tag, newCall([]any{"SESSION.PATCH", key, fence}), key, options)
}

// Touch begins a call like [Store.Touch].
func (p *Pipeline[T]) Touch(ctx context.Context, tag uint64, key string, fence int64, ttl time.Duration) {
	p.write(ctx, tag, newCall([]any{"SESSION.TOUCH", key, fence, milliseconds(ttl)}), key, nil)
}

// Delete begins a call like [Store.Delete].
func (p *Pipeline[T]) Delete(ctx context.Context, tag uint64, key string, fence int64, options ...Option) {
	p.write(ctx, tag, newCall([]any{"SESSION.DELETE", key, fence}), key, options)
}

func (p *Pipeline[T]) writeValue(ctx context.Context, tag uint64, args []any, key string, value T, options []Option) {
	encoded, err := p.store.encode(key, value)
	if err != nil {
		k := p.start(ctx, tag, new(task))
		k.err = err
		k.landed(&k.flight, nil)
		return
	}
	p.write(ctx, tag, newCallWith(args, encoded), key, options)
}

func (p *Pipeline[T]) write(ctx context.Context, tag uint64, call *call, key string, options []Option) {
	k, w := p.start(ctx, tag, taskOf(call)), call.asWrite(p.store.owner, key, options)
	k.writes = true
	if len(w.aliases) == 0 {
		call.add("ID", idOr(w.id))
		k.begin(lasting, call, true)
		return
	}
	call.reusesReply = true
	(&aliasedWrite{method: p.method(ctx), call: call, write: w, then: k}).begin(&p.turn)
}

// Flush sends the calls that have been begun, in one write for each group. It never waits.
// Without it they are sent with another goroutine's calls, or after about 10 ms.
//
// If a group's connection is busy and has only just sent, its calls go a little later, with no need of another Flush.
func (p *Pipeline[T]) Flush() {
	p.warm = false
	p.turn.unsent.send(p.rhythm.grace(clock()))
	p.poller.Look()
}

// Pending returns the number of calls whose outcomes have yet to be taken.
func (p *Pipeline[T]) Pending() int { return p.pending }

// Ready returns a channel that gets a value when [Pipeline.Outcomes] may have some. It is never closed.
func (p *Pipeline[T]) Ready() <-chan struct{} { return p.ready }

// Outcomes yields those of the calls that have ended, and never waits. The loop may begin further calls.
// If it stops early, the next goes on from there.
func (p *Pipeline[T]) Outcomes() iter.Seq[Outcome[T]] {
	return func(yield func(Outcome[T]) bool) {
		scratch := idleScratch.Get().(*[scratchSize]byte)
		lent := p.takeEnded(scratch[:0])
		for more := true; more && p.next < len(p.taken); {
			k := p.taken[p.next]
			p.prefetch()
			p.taken[p.next] = nil
			p.next, p.pending = p.next+1, p.pending-1
			var o Outcome[T]
			p.conclude(k, &o)
			more = yield(o)
			k.recycle()
		}
		if p.next < len(p.taken) {
			signal(p.ready)
		}
		if p.next == len(p.taken) || !lent {
			idleScratch.Put(scratch)
		}
	}
}

// prefetch is for the tasks after the next, if other goroutines have ended them. Each step needs what the one before has fetched.
func (p *pipe) prefetch() {
	const stride = 2
	coming := p.taken[p.next:]
	if p.foreign == 0 || len(coming) > p.foreign+3*stride {
		return
	}
	if len(coming) > 3*stride {
		cacheline.Prefetch(coming[3*stride])
	}
	if len(coming) > stride {
		k := coming[stride]
		k.call.prefetch()
		cacheline.PrefetchAll(k.reply[:min(len(k.reply), largestInStock)])
	}
}

// scratchSize is the room for the replies that one loop over Outcomes reads itself. Further ones have buffers of their own.
const scratchSize = 128 << 10

var idleScratch = sync.Pool{New: func() any { return new([scratchSize]byte) }}

func (p *pipe) takeEnded(scratch []byte) (lent bool) {
	if p.next < len(p.taken) { // a loop that keeps stopping early would otherwise take a new one each time
		scratch = nil
	}
	if p.next >= len(p.taken)/2 {
		p.taken, p.next = append(p.taken[:0], p.taken[p.next:]...), 0
	}
	p.attendant.Scratch = scratch
	p.attendant.Read()
	lent, p.attendant.Scratch = len(p.attendant.Scratch) > 0, nil
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, k := range p.ended[:min(len(p.ended), prefetchAhead)] {
		cacheline.Prefetch(k)
	}
	p.taken, p.foreign = append(p.taken, p.ended...), len(p.ended)
	clear(p.ended)
	p.ended = p.ended[:0]
	return lent
}
