package proxy

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"example.com/muster/client"
)

// GETs that follow each other on an ordered connection would take a round trip each. But no value changes without its version,
// and a key never has the same version twice. So when the first one's turn has come, they are all read at once, twice.
// Those with the same version both times had it throughout, and so at the instant when the second pass began.
// They take effect then, as far as the first that has changed or is absent. That one takes effect when the second pass reads it.
// The rest wait for their turn, and try again. See journal/the-proxys-speed.md.

const (
	// leastTrips is the fewest round trips for which two passes are worth while, and runBytes bounds their values.
	leastTrips, runBytes = 4, 4 << 20
	// mostPasses bounds how often one key is read in vain.
	mostPasses = 4
	// passTime is how long the first GET may wait for the others' groups.
	passTime = probeTime / 2
)

// A get is a GET's part in this. Only the job whose turn it is uses the fields after next.
type get struct {
	key      []byte
	hashSlot int
	behind   uint64              // as its request's
	next     atomic.Pointer[get] // is set if the connection's next request is one too

	passes  int
	version int64 // as last read, or 0 if the key was absent
	size    int
	reply   []byte // is set once it has taken effect
}

// joinGets is called for each request, in order.
func (c *conn) joinGets(r *request) {
	last := c.sequence.lastGet
	if r.ordered && r.words != nil && r.command.Name == "GET" {
		r.get = &get{key: r.words[1], hashSlot: r.hashSlots[0], behind: r.behind}
	}
	c.sequence.lastGet = r.get
	if last != nil {
		last.next.Store(r.get)
	}
}

// readRun gives replies to the run of GETs that begins with a request, or to some of the first, or to none.
func (c *conn) readRun(first *request) {
	var run, unseen []*get
	trips := 0 // that they would take in turn, since neighbours in one hash slot go together
	for g := first.get; g != nil && g.passes < mostPasses && !c.isLate(g.hashSlot); g = g.next.Load() {
		if c.server.departures.holdUp(precedence{upTo: g.behind, hashSlots: []int{g.hashSlot}}) {
			break
		}
		if len(run) == 0 || g.hashSlot != run[len(run)-1].hashSlot {
			trips++
		}
		run = append(run, g)
	}
	if trips < leastTrips || !c.maySend() {
		return
	}
	ctx, done := c.callContext(first)
	defer done()
	for _, g := range run {
		if g.passes == 0 {
			unseen = append(unseen, g)
		}
	}
	c.pass(ctx, unseen, false)
	run = worthChecking(run)
	if len(run) < 2 {
		return
	}
	for _, s := range c.pass(ctx, run, true) {
		s.of.reply = s.reply
		if !s.unchanged {
			return
		}
	}
}

func (c *conn) isLate(hashSlot int) bool {
	_, late := c.server.cfg.Fleet.GroupOf(hashSlot)
	return late
}

// worthChecking cuts a run after the first that was absent.
func worthChecking(run []*get) []*get {
	size := 0
	for i, g := range run {
		size += g.size
		if size > runBytes || g.passes >= mostPasses {
			return run[:i]
		} else if g.version == 0 {
			return run[:i+1]
		}
	}
	return run
}

// A sighting is one read of a key.
type sighting struct {
	of        *get
	keeps     bool
	ended     *sync.WaitGroup
	reply     []byte // as to a GET; nil unless it keeps that, and has one
	unchanged bool
	err       error
}

var sessionGet = []byte("SESSION.GET")

// pass reads some keys at once, and returns when all those reads have ended.
func (c *conn) pass(ctx context.Context, gets []*get, keepReplies bool) []sighting {
	ctx, cancel := context.WithTimeout(ctx, passTime)
	defer cancel()
	var ended sync.WaitGroup
	sightings := make([]sighting, len(gets))
	ended.Add(len(gets))
	for i, g := range gets {
		sightings[i] = sighting{of: g, keeps: keepReplies, ended: &ended}
		c.server.cfg.Fleet.Begin(ctx, [][]byte{sessionGet, g.key}, false, &sightings[i])
	}
	ended.Wait()
	for _, s := range sightings {
		if errors.Is(s.err, client.ErrLost) {
			c.server.reportLoss(s.err)
		}
	}
	return sightings
}

// Take implements client.Taker. A key that gives no version is left to an ordinary GET.
func (s *sighting) Take(reply []byte, err error) {
	defer s.ended.Done()
	g := s.of
	if err != nil || isError(reply) {
		g.passes, s.err = mostPasses, err
		return
	}
	value, version := valueAndVersion(reply)
	s.unchanged = version != 0 && version == g.version
	g.passes, g.version, g.size = g.passes+1, version, len(value)
	if s.keeps {
		s.reply = bytes.Clone(value)
	}
}
