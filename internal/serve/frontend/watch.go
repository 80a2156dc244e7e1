package frontend

import (
	"fmt"
	"maps"
	"slices"

	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// watches are the keys that a connection's next EXEC requires to be unchanged.
// session/watch.go explains how their versions show that.
type watches struct {
	versions  map[string]uint64
	hashSlots map[int]struct{} // of those keys
	bytes     int              // the memory of both
	// missing counts keys that a WATCH named but got no version for. A client
	// that pipelines has not seen that error, so its EXEC must fail.
	missing int
	// awaited is the burst with a WATCH that the voter has not finished. The
	// connection is not read meanwhile, so that EXEC finds every version here.
	awaited *burst
}

const maxWatches = 1 << 10

func (c *Conn) watch(cmd *command, call *resp.Call) outcome {
	w, keys := &c.watches, call.Args
	if c.transaction != nil {
		call.Fail("ERR WATCH inside MULTI is not allowed")
		return answered
	}
	if !c.library.mayWatch() {
		call.Fail(cannotWatch)
		return answered
	}
	total := len(w.versions)
	for _, key := range keys {
		if w.versions[string(key)] == 0 {
			total++
		}
	}
	if total > maxWatches {
		call.Fail(resp.Failure(fmt.Sprintf("ERR a connection may watch %d keys: send UNWATCH", maxWatches)))
	}
	result := c.forward(cmd, call)
	if result != postponed {
		w.missing += len(keys)
	}
	if result == forwarded {
		w.awaited = c.filling
	}
	return result
}

// noteRefused takes a command that has got an error. If it was a WATCH, the next EXEC must not run, whatever the reason.
func (c *Conn) noteRefused(words [][]byte) {
	if c.transaction == nil && resp.IsWatch(words) {
		c.watches.missing++
	}
}

func (c *Conn) unwatch(call *resp.Call) {
	c.watches = watches{}
	c.replyOK(call)
}

// record keeps the result of a Watch. As in Redis, the first for a key counts.
func (w *watches) record(res *session.Result) {
	if w.versions == nil {
		w.versions, w.hashSlots = map[string]uint64{}, map[int]struct{}{}
	}
	w.missing--
	if w.versions[string(res.Key)] == 0 {
		w.hashSlots[keyspace.HashSlot(res.Key)] = struct{}{}
		w.versions[string(res.Key)] = res.Version
		w.bytes += len(res.Key) + 2*wordOverhead
	}
}

// mayLeaveItsWatch reports whether a redirect could take the client to another voter with its WATCH left here. phpredis follows one in
// silence, and then sends its transaction there. It gives no name, and speaks only version 2 of the protocol.
func (c *Conn) mayLeaveItsWatch() bool {
	return len(c.watches.versions) > 0 && !c.library.named && !c.resp3
}

// anyHasLeft reports whether a watched key has moved to another group.
func (w *watches) anyHasLeft(s *Service) bool {
	for hashSlot := range w.hashSlots {
		if s.isElsewhere(hashSlot) {
			return true
		}
	}
	return false
}

func (w *watches) guard() session.Op {
	guard := session.Op{Kind: session.Guard}
	for _, key := range slices.Sorted(maps.Keys(w.versions)) {
		guard.AddWatched([]byte(key), w.versions[key])
	}
	return guard
}
