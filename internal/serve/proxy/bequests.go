package proxy

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// The handovers of an OWNER.FENCE go at the pace of their consumers, whose own commands therefore must not wait for them all.
// Once the owner is shut out of every group it can gain no session, so the rest of the work cannot touch a key that it does not own.
// A command on such keys has the same effect before that rest as after it, and may pass.

// A bequest is an OWNER.FENCE that has come that far, has not ended, and whose TTL outlasts any command that passes it.
type bequest struct{ owner, arguments string }

func argumentsOf(args [][]byte) string { return fmt.Sprintf("%q", args) }

// isOf reports whether it is a departed connection's only write that goes everywhere. A repeat that waits for it is as good.
func (b *bequest) isOf(d *departure) bool {
	return b != nil && d.survey.fence != "" && (b == d.bequest.Load() || d.survey.hasOneDatabase && b.arguments == d.survey.fence)
}

// bequest returns that of the departed connection whose turn it is, or nil.
func (q *departures) bequest() *bequest {
	for _, c := range q.present() {
		if b := c.departure.bequest.Load(); b != nil {
			return b
		}
	}
	return nil
}

// hasFence reports whether an OWNER.FENCE that may become a bequest is among some departures, all of which have been surveyed.
func (q *departures) hasFence(upTo uint64) bool {
	return slices.ContainsFunc(q.present(), func(c *conn) bool { return c.departure.ticket.Load() <= upTo && c.departure.survey.fence != "" })
}

// bequestPause is the time between two looks at whether a command may pass.
const bequestPause = 10 * time.Millisecond

// passBequest waits until a request may pass a departed connection's OWNER.FENCE, and returns that. It returns nil once no such fence is in the way.
func (c *conn) passBequest(ctx context.Context, r *request, p precedence) *bequest {
	q := &c.server.departures
	if r.mayStray || c.awaitDeparted(ctx, precedence{upTo: p.upTo}, r.writes) != nil { // for the surveys
		return nil
	}
	for {
		other, changed := q.obstacle(p)
		if other == nil || !q.hasFence(p.upTo) {
			return nil
		}
		passing := p
		passing.passes = q.bequest()
		if b := passing.passes; b != nil && !q.holdUp(passing) && c.ownsNone(ctx, b.owner, r.possibleKeys()) {
			return b
		}
		select {
		case <-changed:
		case <-time.After(bequestPause):
		case <-ctx.Done():
			return nil
		case <-c.whole.Done():
			return nil
		}
	}
}

// possibleKeys has every key that a request names, and perhaps some other words.
func (r *request) possibleKeys() [][]byte {
	keys := slices.Clone(r.routes)
	for _, word := range slices.Concat(r.parts...) {
		if len(word) <= session.MaxKey && slices.Contains(r.hashSlots, keyspace.HashSlot(word)) {
			keys = append(keys, word)
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}

// ownsNone reports whether the fleet says that none of some keys is a session of an owner's.
func (c *conn) ownsNone(ctx context.Context, owner string, keys [][]byte) bool {
	var mayOwn atomic.Bool
	for some := range slices.Chunk(keys, window) {
		var asking sync.WaitGroup
		for _, key := range some {
			asking.Go(func() {
				reply, err := c.sendRead(ctx, func() ([]byte, error) { return c.server.cfg.Fleet.Read(ctx, [][]byte{sessionGet, key}) })
				if err != nil || mayBeOwnedBy(owner, reply) {
					mayOwn.Store(true)
				}
			})
		}
		asking.Wait()
	}
	return !mayOwn.Load()
}

// mayBeOwnedBy takes a reply to SESSION.GET.
func mayBeOwnedBy(owner string, reply []byte) bool {
	if isError(reply) {
		return firstWord(reply) != "WRONGTYPE"
	}
	fields := elements(reply)
	return len(fields) > 2 && slices.Equal(fields[2], bulk(owner))
}
