package client

import (
	"context"
	"errors"
	"time"
)

// A task is one call of a Pipeline. As a rule that is its own flight. One that takes several steps leaves the last one's outcome there.
type task struct {
	flight
	pipeline *pipe
	tag      uint64
	writes   bool
	lookup   *aliasRead // until its absence has been checked
	ended    time.Time
}

// start takes an empty task.
func (p *pipe) start(ctx context.Context, tag uint64, k *task) *task {
	if !p.warm {
		p.warm = true
		p.client.prefetch()
	}
	p.pending++
	k.pipeline, k.client, k.then, k.watcher = p, p.client, k, &p.watcher
	k.ctx, k.tag, k.pipelined, k.tell = ctx, tag, true, tellNobody
	return k
}

func (k *task) begin(effect effect, call *call, reusesReply bool) {
	p := k.pipeline
	call.reusesReply, call.attendant = reusesReply, &p.attendant
	k.launch(effect, call, &p.turn)
}

// landed hands the task back to its pipeline's goroutine.
func (k *task) landed(f *flight, t *turn) {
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
	if t != nil && t.reader == &p.attendant {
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
func (p *Pipeline[T]) conclude(k *task, o *Outcome[T]) {
	o.Tag, o.Ended = k.tag, k.ended
	k.tell(k.err)
	if k.writes {
		o.Stamp, o.Err = stampOf(k.reply, k.err)
	} else {
		o.Err = p.store.describeInto(&o.Session, k.reply, k.err)
	}
	if o.Err != nil {
		_ = k.client.losses.report(k.ctx, o.Err)
	}
}
