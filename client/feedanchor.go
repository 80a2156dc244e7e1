package client

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync/atomic"
)

// Events and cursors belong to a group, but commands name it by an anchor, which changes at each step of a move.
// So a feed lasts as long as its group, and each of its commands takes the group's latest anchor.

// errRetired ends a feed whose group has left the map.
var errRetired = errors.New("the group owns no hash slot")

// coverage is the map for whose groups a consumer has started feeds. A feed that sees another map signals outdated.
type coverage struct {
	anchors  atomic.Pointer[[]anchor]
	outdated chan struct{}
}

// An origin is the anchor with which a command was answered, and the continuity in which it was.
type origin struct {
	anchor     anchor
	continuity continuity
}

func (f *feed) latestAnchor() (anchor, error) {
	anchors := f.client.fleet.anchors.Load()
	if anchors != f.covered.anchors.Load() {
		signal(f.covered.outdated)
	}
	at := slices.IndexFunc(*anchors, func(a anchor) bool { return a.group == f.group })
	if at < 0 {
		return anchor{}, errRetired
	}
	return (*anchors)[at], nil
}

// command is send, for a command that has no page's cursor.
func (f *feed) command(ctx context.Context, effect effect, name string, more ...any) ([]byte, error) {
	reply, _, err := f.send(ctx, nil, effect, name, more...)
	return reply, err
}

// send outlasts any outage or move, since all of a feed's commands may be repeated for ever.
//
// An acknowledgement gives the origin of its page. It takes another anchor only within that continuity, since a group that
// has been retired and added again has other events under the same cursors. Otherwise it is dropped, and the page comes again.
func (f *feed) send(ctx context.Context, page *origin, effect effect, name string, more ...any) ([]byte, origin, error) {
	for c, wait := f.client, backoff(0); ; {
		a, err := f.latestAnchor()
		if err != nil {
			return nil, origin{}, err
		}
		call := newCall(append([]any{f.family + name, a.key, f.name}, more...))
		call.anchored, call.skipsFrozen, call.acknowledges = true, true, name == ".ACK"
		if name == ".SUBSCRIBE" { // an ID cannot be repeated with another anchor
			call.add("ID", rand.Text())
		}
		if page != nil && page.anchor != a {
			call.onlyIn = page.continuity
		}
		reply, err := c.perform(asSteps(ctx), effect, call)
		var via *conn
		if err == nil || err == errStale { // so no attempt is in flight
			via = call.via
		}
		outlived := via != nil && via.group.number == f.group && !call.mayBeSentIn(via.continuity)
		call.recycle()
		switch {
		case err == nil:
			return reply, origin{a, via.continuity}, nil
		case outlived:
			return nil, origin{}, nil
		case errors.Is(err, errStale):
			if slices.Contains(*c.fleet.anchors.Load(), a) {
				_ = c.reloadAfter(ctx, a, &wait) // it fails only if ctx has ended
			}
			if ctx.Err() != nil {
				return nil, origin{}, ctx.Err()
			}
		case !errors.Is(err, ErrUnavailable) || sleep(ctx, longestBackoff) != nil:
			return reply, origin{}, err
		}
	}
}

func (c *call) mayBeSentIn(in continuity) bool { return c.onlyIn == continuity{} || c.onlyIn == in }
