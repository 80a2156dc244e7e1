package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/muster/client"
)

// pipelineLoad adds callers that share a Store.Pipeline, at any priority, and contend for the other clients' sessions.
func pipelineLoad() {
	lightLoad(0.1)
	addPipelines(6)
}

func addPipelines(callers int) {
	for i, c := range goClients {
		call := sharePipeline(c, i == 0)
		for n := range callers * w.groups {
			every(0.03, func() { useSession(n%w.groups, func(ops []Op) { viaGo(ops, call) }, false) })
		}
	}
}

// sharePipeline starts the one goroutine that uses a pipeline.
func sharePipeline(c *client.Client, reuseReplies bool) sessionCall {
	type request struct {
		begin func(tag uint64)
		ended chan client.Outcome[[]byte]
	}
	pipe, requests := client.Bytes(c).Pipeline(), make(chan request, 64)
	pipe.ReuseReplies = reuseReplies
	go func() {
		pending := map[uint64]request{}
		for tag := uint64(0); ; tag++ {
			select {
			case r := <-requests:
				pending[tag] = r
				if r.begin(tag); rand.N(4) > 0 { // the rest must be sent unasked
					pipe.Flush()
				}
			case <-pipe.Ready():
				for out := range pipe.Outcomes() {
					if r, known := pending[out.Tag]; expect(p(164), known, "a pipeline gave an outcome for the tag %d, which no call in progress has", out.Tag) {
						delete(pending, out.Tag)
						out.Value = slices.Clone(out.Value)
						r.ended <- out
					}
				}
			}
		}
	}()
	return func(ctx context.Context, o *Op, ttl time.Duration, options []client.Option) (client.Session[[]byte], error) {
		ctx = []context.Context{ctx, client.WithPriority(ctx, client.PriorityNew), client.WithPriority(ctx, client.PriorityExisting)}[rand.N(3)]
		r := request{func(tag uint64) { beginCall(ctx, pipe, tag, o, ttl, options) }, make(chan client.Outcome[[]byte], 1)}
		requests <- r
		out := <-r.ended // stopLoad reports a call that never ends
		return out.Session, out.Err
	}
}

func beginCall(ctx context.Context, pipe *client.Pipeline[[]byte], tag uint64, o *Op, ttl time.Duration, options []client.Option) {
	switch o.Verb {
	case "get":
		pipe.Get(ctx, tag, o.Key)
	case "create":
		pipe.Create(ctx, tag, o.Key, o.Owner, []byte(padded(o.Value)), options...)
	case "update":
		pipe.Update(ctx, tag, o.Key, o.Fence, []byte(padded(o.Value)), options...)
	case "handover":
		if o.Value == "" {
			pipe.Handover(ctx, tag, o.Key, o.Fence, o.Owner, options...)
		} else {
			pipe.HandoverWith(ctx, tag, o.Key, o.Fence, o.Owner, []byte(padded(o.Value)), options...)
		}
	case "touch":
		pipe.Touch(ctx, tag, o.Key, o.Fence, ttl)
	case "delete":
		pipe.Delete(ctx, tag, o.Key, o.Fence, options...)
	}
}
