package client

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
)

// Nearly every reservation is granted when it is first asked for. So that much is done by flights, side by side.
// Only one that is refused, or a write that must look for a loss or is revoked, needs a goroutine: see alias.go.

// An asking is the first request for each of some reservations.
type asking struct {
	left atomic.Int32
	then sequel // is given no flight
}

type request struct {
	flight
	asking      *asking
	reservation *reservation
}

// isPlain reports whether a reservation lacks its token, and nothing is known against simply asking for that.
func (r *reservation) isPlain() bool { return r.lacksToken() && !r.mayHaveHeir && r.refusal == nil }

func (r *reservation) wasShed() bool { return r.refusal == ErrOverloaded }

// ask gives each of one or more reservations its token or its refusal.
func (m *method) ask(reservations []*reservation, then sequel, t *turn) {
	a, requests := &asking{then: then}, make([]request, len(reservations))
	a.left.Store(int32(len(requests)))
	if first := reservations[0]; first.takesAlias() {
		m.checkMapAhead(first.key, t)
	}
	for i, r := range reservations {
		q, call := &requests[i], r.call()
		q.asking, q.reservation, call.readAtOnce, call.hurried = a, r, true, true
		m.step(m.steps, &q.flight, q).launch(minor, call, t)
	}
}

func (q *request) landed(f *flight, t *turn) {
	r := q.reservation
	r.token, r.refusal = textOf(f.reply, f.err)
	f.recycle()
	if r.refusal == nil && !r.isLookup {
		f.client.guesses.remember(r.alias, r.key)
	}
	left := q.asking.left.Add(-1)
	if left == 0 {
		q.asking.then.landed(nil, t)
	}
}

// askPlain is ask for a caller that waits.
func (c *Client) askPlain(ctx context.Context, reservations []*reservation) {
	plain := those(reservations, (*reservation).isPlain)
	for some := range slices.Chunk(plain, c.atOnce(reservationsAtOnce)) {
		answered := make(wakeUp)
		c.newMethod(ctx).ask(some, answered, nil)
		<-answered
	}
}

func those[E any](items []E, wanted func(E) bool) []E {
	return slices.DeleteFunc(slices.Clone(items), func(item E) bool { return !wanted(item) })
}

// An aliasedWrite is performWrite for a pipeline.
type aliasedWrite struct {
	method
	call       *call
	unreserved command
	write      *write
	last       flight
	then       sequel // is given last
}

func (a *aliasedWrite) begin(t *turn) {
	a.client.reserveInWrite(a.write)
	a.unreserved = a.call.command
	switch plain := those(a.write.aliases, (*reservation).isPlain); {
	case a.write.id != "", len(plain) > a.client.atOnce(reservationsAtOnce):
		go a.carryOn()
	case len(plain) == 0:
		a.landed(nil, t)
	default:
		a.ask(plain, a, t)
	}
}

func (a *aliasedWrite) landed(f *flight, t *turn) {
	switch w := a.write; {
	case f == nil && slices.ContainsFunc(w.aliases, (*reservation).wasShed):
		a.last.err = ErrOverloaded
		a.end(t)
	case f == nil && (w.lacksTokens() || a.client.mayHaveLostAliases(w)):
		go a.carryOn()
	case f == nil:
		w.addTokens(&a.call.command)
		a.call.add("ID", idOr(""))
		a.call.hurried = true
		a.step(a.steps, &a.last, a).launch(lasting, a.call, t)
	case errors.Is(f.err, errRevoked):
		dropTokens(w, f.err)
		a.call.flight = nil
		go a.carryOn()
	default:
		a.end(t)
	}
}

func (a *aliasedWrite) carryOn() {
	a.call.command = a.unreserved
	a.last.reply, a.last.err = a.client.performAliased(a.steps, a.call, a.write)
	a.end(nil)
}

func (a *aliasedWrite) end(t *turn) {
	a.last.call = a.call
	a.then.landed(&a.last, t)
}
