package client

import (
	"context"
	"errors"
	"time"

	"example.com/muster/internal/store/cacheline"
)

// A task is one call of a Pipeline. As a rule that is its own flight. One that takes several steps leaves the last one's outcome there.
type task[T any] struct {
	flight
	pipeline *Pipeline[T]
	tag      uint64
	writes   bool
	lookup   *aliasRead // until its absence has been checked
	ended    time.Time
}

func (p *Pipeline[T]) newTask(ctx context.Context, tag uint64) (k *task[T]) {
	if last := len(p.idle) - 1; last >= 0 {
		k, p.idle = p.idle[last], p.idle[:last]
		if last > 0 {
			cacheline.Prefetch(p.idle[last-1])
		}
	} else {
		k = &task[T]{pipeline: p}
		k.client, k.then, k.watcher = p.store.client, k, &p.watcher
	}
	p.pending++
	k.ctx, k.tag, k.pipelined, k.tell = ctx, tag, true, tellNobody
	return k
}

func (k *task[T]) recycle() {
	switch {
	case k.call == nil || k.lookup != nil:
		k.course.recycle()
	case k.writes:
		k.pipeline.writes.put(k.call)
	default:
		k.pipeline.reads.put(k.call)
	}
	k.course, k.ctx, k.writes, k.lookup = course{}, nil, false, nil
	if p := k.pipeline; len(p.idle) < maxInFlight {
		p.idle = append(p.idle, k)
	}
}

func (k *task[T]) begin(effect effect, call *call) {
	p := k.pipeline
	call.reusesReply, call.attendant = p.ReuseReplies || effect.writes(), p.attendant
	k.launch(effect, call, &p.turn)
}

// landed hands the task back to its pipeline's goroutine.
func (k *task[T]) landed(f *flight, t *turn) {
	if f != &k.flight {
		k.call, k.reply, k.err = f.call, f.reply, f.err
	}
	if k.lookup != nil && errors.Is(k.err, ErrNotFound) {
		go func() {
			k.err, k.lookup = k.lookup.checkAbsence(k.err), nil
			k.landed(&k.flight, nil)
		}()
		return
	}
	p := k.pipeline
	if t == nil || t == &p.turn {
		k.ended = time.Now()
	} else {
		k.ended = t.readAt
	}
	if t != nil && t.reader == p.attendant {
		p.taken = append(p.taken, k)
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ended = append(p.ended, k)
	if len(p.ended) == 1 {
		signal(p.ready)
	}
}

// conclude does what runs the program's code: the hook and the codec.
func (k *task[T]) conclude() (o Outcome[T]) {
	o.Tag, o.Ended = k.tag, k.ended
	k.tell(k.err)
	if k.writes {
		o.Stamp, o.Err = stampOf(k.reply, k.err)
	} else {
		o.Session, o.Err = k.pipeline.store.described(k.reply, k.err)
	}
	if o.Err != nil {
		_ = k.client.losses.report(k.ctx, o.Err)
	}
	return o
}

// spareCalls are a pipeline's own, so that the next is known and can be prefetched. Those of reads stay small.
type spareCalls []*call

// A pipeline keeps so many of each kind, with so many bytes in their buffers. The process shares the others.
const mostSpareCalls, largestSpareCall = 512, 4 << 10

// shortCommand is about the length of one without its value.
const shortCommand = 64

// take also prefetches the next, for a command of about the same length.
func (s *spareCalls) take(length int) *call {
	last := len(*s) - 1
	if last < 0 {
		return idleCalls.Get().(*call)
	}
	c := (*s)[last]
	(*s)[last], *s = nil, (*s)[:last]
	if last > 0 {
		(*s)[last-1].prefetchBody(length)
	}
	if last > 1 {
		(*s)[last-2].prefetch()
	}
	return c
}

func (s *spareCalls) put(c *call) {
	if len(*s) == mostSpareCalls || cap(c.body)+cap(c.replyBuffer) > largestSpareCall {
		c.recycle()
		return
	}
	reusable := c.reset()
	if reusable {
		*s = append(*s, c)
	}
}
