package proxy

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/keyspace"
)

// orphans are the writes of connections that are read no more, as one job for each hash slot.
//
// A program that is tired of waiting hangs up, connects again and goes on. One Redis server would have run the
// old command first. Here that may still be waiting for a leader, and so every connection's commands wait for it.
type orphans [anyHashSlot + 1]atomic.Pointer[job]

// anyHashSlot has a job for as long as any hash slot has.
const anyHashSlot = keyspace.HashSlots

func (js *jobs) leaveTo(o *orphans) (left int) {
	js.mu.Lock()
	defer js.mu.Unlock()
	for hashSlot, j := range js.latestWrite {
		o.add(anyHashSlot, j)
		o.add(hashSlot, j)
	}
	return len(js.latest)
}

func (o *orphans) add(hashSlot int, j *job) {
	all := &job{ended: make(chan struct{})}
	older := o[hashSlot].Swap(all)
	go func() {
		<-j.ended
		if older != nil {
			<-older.ended
		}
		close(all.ended)
		o[hashSlot].CompareAndSwap(all, nil)
	}()
}

// hasOrphans reports whether any hash slot has one, or is in a will.
func (s *Server) hasOrphans() bool {
	return s.wills.present() != nil || s.orphans[anyHashSlot].Load() != nil
}

// awaitOrphansIn waits for the orphans that a range of hash slots has now, or has been left in a will.
func (c *conn) awaitOrphansIn(ctx context.Context, from, to int) {
	_ = c.awaitWills(ctx, func(w *will) bool { return slices.Contains(w.hashSlots[from:to], true) })
	var present []*job
	for hashSlot := from; hashSlot < to; hashSlot++ {
		if orphan := c.server.orphans[hashSlot].Load(); orphan != nil {
			present = append(present, orphan)
		}
	}
	for _, orphan := range present {
		select {
		case <-orphan.ended:
		case <-ctx.Done():
		}
	}
}

// A will stands for the writes that a program sent before it hung up, and that have no jobs yet, since its reader is held up.
// Others' commands wait for it before they take any room, which those writes will need. Then they find the orphans.
type will struct {
	of        *conn
	hashSlots [keyspace.HashSlots]bool
}

// wills are kept in the order of their making. A connection that has one waits only for earlier ones, so none waits in a circle.
type wills struct {
	mu   sync.Mutex
	list atomic.Pointer[[]*will]
}

func (ws *wills) present() []*will {
	if list := ws.list.Load(); list != nil && len(*list) > 0 {
		return *list
	}
	return nil
}

func (ws *wills) change(to func([]*will) []*will) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.list.Store(new(to(slices.Clone(ws.present()))))
}

// awaitWills returns once the earlier wills that matter have been turned into orphans, or ctx has ended.
func (c *conn) awaitWills(ctx context.Context, matters func(*will) bool) error {
	for _, w := range c.server.wills.present() {
		if w.of == c {
			break
		} else if !matters(w) {
			continue
		}
		select {
		case <-w.of.allStarted:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (r *request) isIn(w *will) bool {
	return slices.ContainsFunc(r.hashSlots, func(hashSlot int) bool { return w.hashSlots[hashSlot] })
}

// unstarted is where the command that the reader is handling begins. mu also guards the input's buffer.
type unstarted struct {
	mu          sync.Mutex
	from        int
	framer      resp.Framer
	transaction []int // the hash slot of an open one
}

// nextCommand is input.next, and notes the place.
func (c *conn) nextCommand(limit int) ([][]byte, error) {
	u := &c.unstarted
	u.mu.Lock()
	defer u.mu.Unlock()
	u.from, u.framer, u.transaction = c.input.taken, c.input.framer, u.transaction[:0]
	if t := c.transaction; t != nil && t.keys > 0 {
		u.transaction = append(u.transaction, t.hashSlot)
	}
	return c.input.next(limit)
}

// leaveWill runs from the moment that the intake finds a hang-up until the reader has ended.
func (c *conn) leaveWill() {
	w, wills := c.makeWill(), &c.server.wills
	wills.change(func(list []*will) []*will { return append(list, w) })
	<-c.allStarted
	wills.change(func(list []*will) []*will {
		return slices.DeleteFunc(list, func(other *will) bool { return other == w })
	})
}

// makeWill allows for any database, since the input may select another. Input that it cannot see may write anything.
func (c *conn) makeWill() *will {
	w, u := &will{of: c}, &c.unstarted
	u.mu.Lock()
	defer u.mu.Unlock()
	ahead, _, starved := c.in.peek()
	if starved {
		for hashSlot := range w.hashSlots {
			w.hashSlots[hashSlot] = true
		}
		return w
	}
	for _, hashSlot := range u.transaction {
		w.hashSlots[hashSlot] = true
	}
	for cmd, words := range c.server.writesIn(u.framer, append([]piece{{bytes: c.input.buf[u.from:]}}, ahead...)) {
		if v := (reserving{server: c.server}); cmd.local == nil && cmd.Takes(len(words)) && cmd.reserves(words) && v.parse(cmd, words) {
			for _, route := range v.routes {
				w.hashSlots[keyspace.HashSlot(route)] = true
			}
		}
		for i, word := range words {
			if cmd.Name == "LOOKUP.RESERVE" && i == 1 { // an alias, which has no prefix
				w.hashSlots[keyspace.HashSlot(word)] = true
			} else if cmd.local == nil && cmd.isKey(i) {
				for _, prefix := range c.server.cfg.Databases {
					w.hashSlots[keyspace.HashSlot(append([]byte(prefix), word...))] = true
				}
			}
		}
	}
	return w
}
