package bench

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"example.com/muster/internal/lab/bench/oracle"
	"example.com/muster/internal/store/session"
)

// fakeStore is the real state machine behind a network that delays, reorders and loses.
type fakeStore struct {
	groups int
	delay  time.Duration // at most, each way
	loss   float64       // each of: refused, answer lost, and request held up after its link was lost
	// Until thaw nothing is answered, once the time is past freeze.
	freeze, thaw time.Duration
	slowCreates  time.Duration // added to those with aliases
	capacity     int           // requests a tick, beyond which they are refused; 0 for no limit

	// The bugs that it can be given.
	forgetsIDs, dropsWrites, fastClock, losesEvents bool

	progress strings.Builder // what the generator has said
	expired  atomic.Pointer[func(string, *oracle.Answer)]
}

func (f *fakeStore) Subscribe(context.Context, string) error   { return nil }
func (f *fakeStore) Unsubscribe(context.Context, string) error { return nil }

func (f *fakeStore) Consume(ctx context.Context, _ string, expired func(string, *oracle.Answer)) error {
	f.expired.Store(&expired)
	<-ctx.Done()
	return ctx.Err()
}

func (f *fakeStore) Groups() int                                   { return f.groups }
func (f *fakeStore) KeyPrefix(group int) string                    { return strconv.Itoa(group) + ":" }
func (f *fakeStore) Usage(context.Context, []int) map[string]Usage { return nil }

// Open gives each lane a store to itself, which is as good as a shared one since they share no keys.
func (f *fakeStore) Open(config ClientConfig) Client {
	c := &fakeClient{fakeStore: f, deliver: config.Deliver, store: session.New()}
	c.run(&session.Op{Kind: session.Subscribe, Key: consumer}, func(*session.Result) {})
	return c
}

var consumer = []byte("consumer")

type fakeClient struct {
	*fakeStore
	deliver func([]oracle.Answer)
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
	c.passOnExpiries()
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

func (c *fakeClient) passOnExpiries() {
	expired := c.expired.Load()
	if expired == nil {
		return
	}
	acknowledge := session.Op{Kind: session.Acknowledge, Key: consumer}
	c.run(&session.Op{Kind: session.Expired, Key: consumer, Limit: 100}, func(r *session.Result) {
		acknowledge.Cursor = r.Cursor
		for _, s := range r.Page {
			if a := describe(&s); !c.losesEvents || rand.IntN(10) > 0 {
				(*expired)(string(s.Key), &a)
			}
		}
	})
	c.run(&acknowledge, func(*session.Result) {})
}

func (c *fakeClient) Send(r *Request) {
	ticket, op := r.Ticket, c.translate(r)
	answer := func(a oracle.Answer) {
		a.Ticket = ticket
		c.later(1, func() { c.deliver([]oracle.Answer{a}) })
	}
	c.sent++
	switch luck := rand.Float64(); {
	case luck < c.loss || c.capacity > 0 && c.sent > c.capacity:
		answer(oracle.Answer{Outcome: oracle.TryAgain})
	case luck < 2*c.loss:
		c.later(1, func() { c.apply(op); answer(oracle.Answer{Outcome: oracle.Unknown}) })
	case luck < 3*c.loss:
		answer(oracle.Answer{Outcome: oracle.Lost})
		c.later(20, func() { c.apply(op) })
	case reserves(r.Op) && c.slowCreates > 0:
		c.events = append(c.events, event{clock() + c.slowCreates, func() { answer(c.apply(op)) }})
	default:
		c.later(1, func() { answer(c.apply(op)) })
	}
}

func (c *fakeClient) translate(r *Request) *session.Op {
	// There are no aliases here. A session's life is kept with its owner, and a look-up filters by a tag.
	life := binary.BigEndian.AppendUint64(nil, r.Life)
	var labels session.Labels
	if r.ByAlias || reserves(r.Op) {
		labels = labels.Append(session.Label{Kind: session.Tag, Name: []byte("life"), Value: life})
	}
	if r.Kind == oracle.Read {
		return &session.Op{Kind: session.Get, Key: slices.Clone(r.Name), Labels: labels}
	}
	op := &session.Op{
		Kind: [...]session.Kind{session.Get, session.Create, session.Update, session.Handover, session.Delete, session.Update}[r.Kind],
		Key:  slices.Clone(r.Name), Value: slices.Clone(r.Value), Flags: session.WithValue,
		Owner: append(life, byte(r.Owner)), Fence: r.Fence, Labels: labels,
	}
	if r.Kind == oracle.Expire {
		op.TTL = r.TTL
	}
	if !c.forgetsIDs && !reserves(r.Op) {
		op.ID = strconv.AppendUint(nil, r.Stamp, 16)
	}
	return op
}

func (c *fakeClient) run(op *session.Op, answer func(*session.Result)) {
	now := clock()
	if c.fastClock {
		now *= 2
	}
	c.store.Advance(now)
	var batch session.Batch
	batch.Add(op)
	c.store.Run(&batch, answer)
}

func (c *fakeClient) apply(op *session.Op) (a oracle.Answer) {
	if c.dropsWrites && op.Kind == session.Update && rand.IntN(100) == 0 {
		return oracle.Answer{Outcome: oracle.Saved, Version: 1 << 40, Fence: op.Fence}
	}
	c.run(op, func(r *session.Result) {
		a = oracle.Answer{Version: r.Version, Fence: r.Fence}
		a.Outcome = [...]oracle.Outcome{oracle.Saved, oracle.Exists, oracle.NotFound, oracle.Fenced}[r.Status]
		if op.Kind == session.Get && r.Status == session.OK {
			a = describe(&r.Session)
		} else if op.Kind == session.Get {
			a.Outcome = oracle.Absent
		}
	})
	return a
}

func describe(s *session.Session) oracle.Answer {
	return oracle.Answer{
		Outcome: oracle.Found, Version: s.Version, Fence: s.Fence, Value: slices.Clone(s.Value),
		Life: binary.BigEndian.Uint64(s.Owner), Owner: oracle.Owner(s.Owner[8]),
	}
}
