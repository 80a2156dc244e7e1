package bench

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"example.com/muster/internal/bench/ledger"
	"example.com/muster/internal/session"
)

// fakeStore is the real state machine behind a network that delays, reorders and loses.
type fakeStore struct {
	groups int
	delay  time.Duration // at most, each way
	loss   float64       // each of: refused, answer lost, and request held up after its link was lost
	// Until thaw nothing is answered, once the time is past freeze.
	freeze, thaw time.Duration
	capacity     int // requests a tick, beyond which they are refused; 0 for no limit

	// The bugs that it can be given.
	forgetsIDs, dropsWrites, fastClock bool
}

func (f *fakeStore) Groups() int                                 { return f.groups }
func (f *fakeStore) KeyPrefix(int) string                        { return "k" }
func (f *fakeStore) Usage(context.Context, int) map[string]Usage { return nil }

// Open gives each lane a store to itself, which is as good as a shared one since they share no keys.
func (f *fakeStore) Open(config ClientConfig) Client {
	return &fakeClient{fakeStore: f, deliver: config.Deliver, store: session.New()}
}

type fakeClient struct {
	*fakeStore
	deliver func([]ledger.Answer)
	store   *session.Store
	events  []event
	sent    int // in this tick
}

type event struct {
	at time.Duration
	do func()
}

func (c *fakeClient) Room() bool { return true }
func (c *fakeClient) Close()     {}

func (c *fakeClient) later(scale time.Duration, do func()) {
	c.events = append(c.events, event{clock() + rand.N(scale*c.delay+1), do})
}

func (c *fakeClient) Flush() {
	now := clock()
	if c.sent = 0; c.freeze < now && now < c.thaw {
		return
	}
	events := c.events
	c.events = nil
	for _, e := range events {
		if e.at <= now {
			e.do()
		} else {
			c.events = append(c.events, e)
		}
	}
}

func (c *fakeClient) Send(r *Request) {
	ticket, op := r.Ticket, c.translate(r)
	answer := func(a ledger.Answer) {
		a.Ticket = ticket
		c.later(1, func() { c.deliver([]ledger.Answer{a}) })
	}
	c.sent++
	switch luck := rand.Float64(); {
	case luck < c.loss || c.capacity > 0 && c.sent > c.capacity:
		answer(ledger.Answer{Outcome: ledger.TryAgain})
	case luck < 2*c.loss:
		c.later(1, func() { c.apply(op); answer(ledger.Answer{Outcome: ledger.Unknown}) })
	case luck < 3*c.loss:
		answer(ledger.Answer{Outcome: ledger.Lost})
		c.later(20, func() { c.apply(op) })
	default:
		c.later(1, func() { answer(c.apply(op)) })
	}
}

func (c *fakeClient) translate(r *Request) *session.Op {
	if r.Kind == ledger.Read {
		return &session.Op{Kind: session.Get, Key: slices.Clone(r.Name)}
	}
	op := &session.Op{
		Kind: [...]session.Kind{session.Get, session.Create, session.Update, session.Handover, session.Delete, session.Update}[r.Kind],
		Key:  slices.Clone(r.Name), Value: slices.Clone(r.Value), Flags: session.WithValue,
		Owner: []byte{byte(r.Owner)}, Fence: r.Fence,
	}
	if r.Kind == ledger.Expire {
		op.TTL = r.TTL
	}
	if !c.forgetsIDs {
		op.ID = strconv.AppendUint(nil, r.Stamp, 16)
	}
	return op
}

func (c *fakeClient) apply(op *session.Op) (a ledger.Answer) {
	now := clock()
	if c.fastClock {
		now *= 2
	}
	c.store.Advance(now)
	if c.dropsWrites && op.Kind == session.Update && rand.IntN(100) == 0 {
		return ledger.Answer{Outcome: ledger.Saved, Version: 1 << 40, Fence: op.Fence}
	}
	var batch session.Batch
	batch.Add(op)
	c.store.Run(&batch, func(r *session.Result) {
		a = ledger.Answer{Version: r.Version, Fence: r.Fence, Value: slices.Clone(r.Value)}
		a.Outcome = [...]ledger.Outcome{ledger.Saved, ledger.Exists, ledger.NotFound, ledger.Fenced}[r.Status]
		if op.Kind == session.Get && r.Status == session.OK {
			a.Outcome, a.Owner = ledger.Found, ledger.Owner(r.Owner[0])
		} else if op.Kind == session.Get {
			a.Outcome = ledger.Absent
		}
	})
	return a
}
