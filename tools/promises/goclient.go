package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"example.com/muster/client"
)

// soon returns a context that is sometimes very short.
func soon() (context.Context, context.CancelFunc) {
	if rand.N(8) == 0 {
		return context.WithTimeout(context.Background(), rand.N(time.Second)>>rand.N(8))
	}
	return context.WithTimeout(context.Background(), 12*time.Second)
}

// translate gives the reply that promises the same as the Go client's error for this op. id is the op's own, or "".
func (o *Op) translate(ctx context.Context, id string, err error) any {
	tooLate := err != nil && strings.Contains(err.Error(), "TOOLATE")
	if tooLate {
		recordLateID(o.Key, id, o.From)
	}
	if due, ok := ctx.Deadline(); ok {
		expect(p(79), time.Since(due) < duration(map[bool]float64{true: 3, false: 10}[rec.Wide]), "a call ended %v after its context, with %v", time.Since(due), err)
	}
	if errors.Is(err, client.ErrUnknown) && rec.Wide {
		add(&rec.Doubts, Doubt{From: max(o.From, o.Sent), To: now(), First: o.From, Key: o.Key, Read: o.isRead(), OutOfTime: outOfTime(ctx),
			Lost: errors.Is(err, client.ErrLost), Text: err.Error()})
	}
	if !lossHasBegun() {
		expect(p(70), !errors.Is(err, client.ErrLost), "nothing was lost, but a call got %v", err)
	}
	if rotating.Load() || rec.Wide && !lossHasBegun() && !clocksWereWrong.Load() {
		rejected, login := errors.Is(err, client.ErrRejected), strings.Contains(fmt.Sprint(err), "WRONGPASS")
		expect(p(78), !rejected || !login, "the password was good at most voters, but a call got %v", err)
		late := errors.Is(err, client.ErrTooLate) && predatesRecovery(id)
		expect(p(94), !rejected || login || late, "a good call got %v", err)
	}
	for _, m := range []struct {
		err  error
		word failure
	}{{client.ErrUnknown, "UNKNOWN"}, {client.ErrExists, "EXISTS"}, {client.ErrNotFound, "NOTFOUND"}, {client.ErrFenced, "FENCED"}, {client.ErrConflict, "CONFLICT"},
		{client.ErrAliasTaken, "CONFLICT"}, {client.ErrFull, "OOM"}, {client.ErrRejected, "ERR"}, {client.ErrUnavailable, "TRYAGAIN"}, {client.ErrLost, "LOST"}} {
		if errors.Is(err, m.err) {
			return m.word
		}
	}
	if tooLate {
		return failure("TOOLATE")
	}
	expect(p(66), err == nil, "the error %q is none of the documented ones", err)
	if err != nil {
		return unheard
	}
	return nil
}

func anyStore() *client.Store[[]byte] { return client.Bytes(goClients[rand.N(2)]) }

func goWay(ops []Op) { viaGo(ops, callStore) }

// A sessionCall makes one call on a session through the Go client.
type sessionCall func(ctx context.Context, o *Op, ttl time.Duration, options []client.Option) (client.Session[[]byte], error)

func viaGo(ops []Op, call sessionCall) {
	for i := range ops {
		o := &ops[i]
		o.Via, o.From, o.Sent = "go", now(), now()
		// A session's write may have an ID of ours, and is then made again after ErrUnknown.
		id := map[bool]string{true: cmp.Or(o.id, newID())}[o.isSession() && o.Verb != "touch" && o.Verb != "modify" && (o.id != "" || rand.N(2) == 0)]
		for again := true; again; again = id != "" && o.Outcome == "unknown" && now() < o.From+resend-12 {
			o.Sent = now()
			o.absorb(goCall(o, id, call))
		}
	}
}

func goCall(o *Op, id string, call sessionCall) any {
	ctx, cancel := soon()
	defer cancel()
	if !o.isSession() {
		var words [][]byte
		for _, w := range o.words("") {
			words = append(words, []byte(w))
		}
		raw := goClients[rand.N(2)].Raw()
		reply, err := map[bool]func(context.Context, [][]byte) ([]byte, error){true: raw.Read, false: raw.Write}[o.isRead()](ctx, words)
		if r := o.translate(ctx, id, err); r != nil {
			return r
		}
		return parseBytes(reply)
	}
	ttl, options := o.options()
	if id != "" {
		options = append(options, client.ID(id))
	}
	if o.Model == "document" && o.Verb != "get" {
		reply, err := goWriteDocument(ctx, o, options)
		if r := o.translate(ctx, id, err); r != nil {
			return r
		}
		return reply
	}
	s, err := call(ctx, o, ttl, options)
	return o.replyFor(ctx, id, s, err)
}

func (o *Op) options() (ttl time.Duration, options []client.Option) {
	if ttl = time.Duration(o.TTL) * time.Millisecond; o.TTL < 0 {
		ttl = client.Forever
	}
	if o.TTL != 0 {
		options = append(options, client.TTL(ttl))
	}
	if o.IfVersion != 0 {
		options = append(options, client.IfVersion(o.IfVersion))
	}
	return ttl, options
}

// replyFor gives the result of a call on a session the shape of its command's reply.
func (o *Op) replyFor(ctx context.Context, id string, s client.Session[[]byte], err error) any {
	if r := o.translate(ctx, id, err); r != nil {
		return r
	} else if o.Verb != "get" {
		return []any{s.Version, s.Fence}
	} else if s.TTL == client.Forever {
		s.TTL = -time.Millisecond
	}
	return []any{string(s.Value), s.Version, s.Owner, s.Fence, s.TTL.Milliseconds()}
}

func callStore(ctx context.Context, o *Op, ttl time.Duration, options []client.Option) (s client.Session[[]byte], err error) {
	switch store := anyStore(); o.Verb {
	case "get":
		s, err = store.Get(ctx, o.Key)
	case "create":
		s.Stamp, err = store.Create(ctx, o.Key, o.Owner, []byte(padded(o.Value)), options...)
	case "update":
		s.Stamp, err = store.Update(ctx, o.Key, o.Fence, []byte(padded(o.Value)), options...)
	case "handover":
		if o.Value == "" {
			s.Stamp, err = store.Handover(ctx, o.Key, o.Fence, o.Owner, options...)
		} else {
			s.Stamp, err = store.HandoverWith(ctx, o.Key, o.Fence, o.Owner, []byte(padded(o.Value)), options...)
		}
	case "touch":
		s.Stamp, err = store.Touch(ctx, o.Key, o.Fence, ttl)
	case "delete":
		s.Stamp, err = store.Delete(ctx, o.Key, o.Fence, options...)
	case "modify":
		s, err = store.Modify(ctx, o.Key, o.Fence, func(s *client.Session[[]byte]) error {
			o.Expect, s.Value = unpadded(string(s.Value)), []byte(padded(o.Value))
			return nil
		})
	}
	return s, err
}

func outOfTime(ctx context.Context) bool {
	due, ok := ctx.Deadline()
	return ctx.Err() != nil || ok && !time.Now().Before(due)
}

// lifeOfID is the fewest seconds after which the Go client gives up on a command. It reads its group's log time a little late.
func (r *Record) lifeOfID() float64 { return r.idWindow()*5/6 - 10 - 1 }

// mayGiveUp reports whether a patient call has waited as long as the client promises to: a quarter of its time if its group is overloaded.
func mayGiveUp(ctx context.Context, err error, from float64, tap *shedTap) bool {
	return now()-from >= rec.lifeOfID() || outOfTime(ctx) || errors.Is(err, client.ErrOverloaded) && tap.excuses(from)
}

// A Doubt is one call that ended in ErrUnknown. First is when its write was first tried.
type Doubt struct {
	First, From, To       float64
	Key, Text             string
	Read, OutOfTime, Lost bool
}

// judgeDoubts allows only the causes that docs/reference/go-client.md gives.
func (v *verdict) judgeDoubts() {

	for _, d := range v.Doubts {
		recovered := len(v.Losses) > 0 || slices.ContainsFunc(v.Orders, func(o Order) bool { return o.recovers() && o.during(d.First, d.To) })
		caused := d.Lost || d.OutOfTime || d.To-d.From >= v.lifeOfID() || strings.Contains(d.Text, "TOOLATE") ||
			recovered && strings.Contains(d.Text, "recovered or restored")
		v.rule(p(120), caused && !d.Read, "a call ended in ErrUnknown, with time left or as a read: %+v", d)
	}
}
