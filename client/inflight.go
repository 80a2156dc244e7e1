package client

import (
	"iter"

	"example.com/muster/internal/store/cacheline"
)

// inFlight has a connection's calls from their sending until their replies, which come in the same order.
// By then they have left the cache. So it is a ring and not a list, since all that one read has answered can then be fetched at once.
type inFlight struct {
	ring       []sentCall // whose length is a power of two
	start, len int
}

type sentCall struct {
	call   *call
	flight *flight // the call's, only to be prefetched
}

// beingAnswered stands for a list in the calls that are in flight.
var beingAnswered = new(callList)

func (q *inFlight) at(i int) *sentCall { return &q.ring[(q.start+i)&(len(q.ring)-1)] }

func (q *inFlight) push(c *call) {
	if q.len == len(q.ring) {
		grown := make([]sentCall, max(2*q.len, 4))
		for i := range q.len {
			grown[i] = *q.at(i)
		}
		q.ring, q.start = grown, 0
	}
	c.list, *q.at(q.len) = beingAnswered, sentCall{c, c.flight}
	q.len++
}

func (q *inFlight) first() *call { return q.at(0).call }

func (q *inFlight) pop() *call {
	c := q.first()
	c.list, *q.at(0) = nil, sentCall{}
	q.start, q.len = q.start+1, q.len-1
	return c
}

func (q *inFlight) all() iter.Seq[*call] {
	return func(yield func(*call) bool) {
		for i := 0; i < q.len && yield(q.at(i).call); i++ {
		}
	}
}

// prefetchAhead is about as many calls as the processor can fetch at a time.
const prefetchAhead = 8

// prefetch is for the call that has so many before it, if there is one.
func (q *inFlight) prefetch(i int) {
	if i >= q.len {
		return
	}
	sent := q.at(i)
	cacheline.Prefetch(sent.call)
	if sent.flight != nil {
		cacheline.Prefetch(sent.flight)
	}
}
