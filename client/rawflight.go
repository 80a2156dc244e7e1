package client

import (
	"context"
	"crypto/rand"
)

// A Taker takes the outcome of a call that [Raw.Begin] has begun. It is called once, on any goroutine,
// perhaps before Begin returns. It must not wait or use the client, and the reply lasts only until it returns.
type Taker interface{ Take(reply []byte, err error) }

// A Begun is such a call.
type Begun interface {
	// Stop has the effect of the end of its context. It may be called at any time.
	Stop()
}

// Begin is [Raw.Read], or [Raw.Write] if writes is set, for a program that has no goroutine to wait for the call. It keeps none of the words.
func (r Raw) Begin(ctx context.Context, words [][]byte, writes bool, taker Taker) Begun {
	f := &rawFlight{taker: taker}
	call, err := rawCall(words)
	if err != nil {
		taker.Take(nil, err)
		return f
	}
	effect := harmless
	if writes {
		effect = lasting
		call.add("ONCE", rand.Text())
	}
	call.addWords(words)
	end := len(call.body) - len("\r\n")
	for _, word := range words[2:] {
		end -= bulkLength(len(word))
	}
	call.key, call.readAtOnce = call.body[end-len(call.key):end], true
	f.flight = flight{client: r.client, ctx: ctx, then: f, isStep: true, isWhole: true, watcher: &f.own}
	f.droppable = true
	f.launch(effect, call, nil)
	return f
}

type rawFlight struct {
	flight
	own   watcher
	taker Taker
}

func (f *rawFlight) Stop() { f.own.drop(&f.flight) }

func (f *rawFlight) landed(*flight, *turn) {
	f.taker.Take(f.client.rawOutcome(f.call, f.err))
	f.recycle()
}
