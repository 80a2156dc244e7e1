package target

import (
	"context"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/muster/client"
	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/lab/bench/oracle"
	"example.com/muster/internal/store/cacheline"
)

// async is a bench.Client that has a client.Pipeline for each connection. As with goroutines,
// an answer is timed when its call ends, and checked at the lane's next tick.
type async struct {
	config    bench.ClientConfig
	deadlines bench.Deadlines
	close     context.CancelFunc

	pipelines []*client.Pipeline[[]byte]
	turn      int // the one for the next request
	sent      int
	most      int                        // calls in progress
	busy      []*client.Pipeline[[]byte] // those with calls pending

	calls []asked // by tag
	free  []uint64

	// Answers are checked some at a time, so that their misses of the cache overlap. Unexpected values are copied meanwhile.
	values  []byte
	answers []oracle.Answer
}

// asked is what is needed to read a call's outcome.
type asked struct {
	ticket   oracle.Ticket
	kind     oracle.Kind
	keyHash  uint64
	expected oracle.Digest
}

func newAsync(config bench.ClientConfig, clients []*client.Client, callers int) *async {
	a := &async{config: config, most: max(callers, usualAsyncCalls), deadlines: bench.Deadlines{Length: config.Deadline}}
	a.deadlines.Parent, a.close = context.WithCancel(context.Background())
	for _, c := range clients[config.FirstConnection:][:config.Connections] {
		p := client.Bytes(c).Pipeline()
		p.ReuseReplies = true
		a.pipelines = append(a.pipelines, p)
	}
	return a
}

func (a *async) Room() bool {
	if len(a.calls)-len(a.free) >= a.most {
		return false
	}
	for range a.pipelines {
		if a.pipelines[a.turn].Pending() < a.config.Pipeline {
			return true
		}
		a.turn = (a.turn + 1) % len(a.pipelines)
	}
	return false
}

// usualAsyncCalls bounds a lane's calls in progress, unless --callers is more. Any more wait in the schedule, and are timed from when they were due.
const usualAsyncCalls = 4096

// untimedRun is how many untimed requests in a row take one connection, so that they and their reservations share packets.
const untimedRun = 128

func (a *async) Send(r *bench.Request) {
	p, ctx := a.pipelines[a.turn], a.deadlines.For(r)
	a.sent++
	if !r.Untimed || a.sent%untimedRun == 0 {
		a.turn = (a.turn + 1) % len(a.pipelines)
	}
	if p.Pending() == 0 {
		a.busy = append(a.busy, p)
	}
	cacheline.Prefetch(a.pipelines[a.turn])
	keyHash := xxh3.Hash(r.Name)
	switch tag := a.tag(asked{r.Ticket, r.Kind, keyHash, r.Expected}); {
	case r.ByAlias:
		p.Lookup(ctx, tag, anyAlias(keyHash, r.Life))
	case r.Kind == oracle.Read:
		p.Get(ctx, tag, string(r.Name))
	default:
		beginWrite(ctx, p, tag, r)
	}
}

func beginWrite(ctx context.Context, p *client.Pipeline[[]byte], tag uint64, r *bench.Request) {
	key, id := keyAndID(r)
	switch fence, once := int64(r.Fence), client.IdempotencyKey(id); {
	case r.Kind == oracle.Create && r.Life != 0:
		options, _ := aliasOptions(key, r.Life)
		p.Create(ctx, tag, key, ownerNames[r.Owner], r.Value, options...)
	case r.Kind == oracle.Create:
		p.Create(ctx, tag, key, ownerNames[r.Owner], r.Value, once)
	case r.Kind == oracle.Update:
		p.Update(ctx, tag, key, fence, r.Value, once)
	case r.Kind == oracle.Expire:
		p.Update(ctx, tag, key, fence, r.Value, client.TTL(r.TTL), once)
	case r.Kind == oracle.Handover:
		p.HandoverWith(ctx, tag, key, fence, ownerNames[r.Owner], r.Value, once)
	case r.Kind == oracle.Delete:
		p.Delete(ctx, tag, key, fence, once)
	}
}

// keyAndID makes a write's stamp its ID, so that the generator can send it again. The two take one allocation.
func keyAndID(r *bench.Request) (key, id string) {
	var room [64]byte
	both := string(strconv.AppendUint(append(room[:0], r.Name...), r.Stamp, 16))
	return both[:len(r.Name)], both[len(r.Name):]
}

func (a *async) tag(call asked) uint64 {
	if last := len(a.free) - 1; last >= 0 {
		tag := a.free[last]
		a.calls[tag], a.free = call, a.free[:last]
		return tag
	}
	a.calls = append(a.calls, call)
	return uint64(len(a.calls) - 1)
}

func (a *async) Flush() {
	for _, p := range a.busy {
		cacheline.Prefetch(p)
	}
	for _, p := range a.busy {
		p.Flush()
	}
	still := a.busy[:0]
	for _, p := range a.busy {
		select {
		case <-p.Ready():
			for outcome := range p.Outcomes() {
				a.collect(&outcome)
			}
		default:
		}
		if p.Pending() > 0 {
			still = append(still, p)
		}
	}
	a.busy = still
	a.deliver()
}

// checkedAtOnce is how many answers are.
const checkedAtOnce = 16

func (a *async) collect(o *client.Outcome[[]byte]) {
	call := &a.calls[o.Tag]
	a.free, a.answers = append(a.free, o.Tag), append(a.answers, oracle.Answer{})
	answer := &a.answers[len(a.answers)-1]
	if call.kind == oracle.Read {
		*answer = readAnswer(call.keyHash, &o.Session, o.Err)
	} else {
		*answer = writeAnswer(o.Stamp, o.Err)
	}
	answer.Ticket, answer.At = call.ticket, bench.At(o.Ended)
	if answer.Outcome == oracle.Found && call.expected.Matches(o.Value) {
		answer.AsExpected, answer.Value = true, nil
	} else if answer.Outcome == oracle.Found {
		a.values = append(a.values, o.Value...)
		answer.Value = a.values[len(a.values)-len(o.Value):]
	}
	if len(a.answers) == checkedAtOnce {
		a.deliver()
	}
}

func (a *async) deliver() {
	if len(a.answers) > 0 {
		a.config.Deliver(a.answers)
		a.values, a.answers = a.values[:0], a.answers[:0]
	}
}

func (a *async) Close() {
	for a.close(); len(a.busy) > 0; time.Sleep(time.Millisecond) {
		a.Flush()
	}
}
