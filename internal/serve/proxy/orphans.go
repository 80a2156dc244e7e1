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

// leaveOrphans makes orphans of the writes that have jobs. It returns how many hash slots have any job.
func (c *conn) leaveOrphans() (left int) {
	js, o := c.jobs, &c.server.orphans
	js.mu.Lock()
	defer js.mu.Unlock()
	for hashSlot, j := range js.latestWrite {
		c.leaveWrites()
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

// awaitOrphansOf waits for the orphans that are now within a reach, or have been left there in a will.
func (c *conn) awaitOrphansOf(ctx context.Context, r reach) {
	hashSlots := hashSlotsOf(r.routes)
	if r.everywhere {
		hashSlots = []int{anyHashSlot}
	}
	_ = c.awaitWills(ctx, func(w *will) bool { return w.hasAny(hashSlots) })
	var present []*job
	for _, hashSlot := range hashSlots {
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

// awaitFleetWrites is for a read of the fences or of a consumer, which only the writes to every hash slot change. Those have no jobs.
func (c *conn) awaitFleetWrites(ctx context.Context) {
	_ = c.awaitWills(ctx, func(w *will) bool { return w.everywhere })
}

// awaitHolders is for a command that also reaches the sessions for which some aliases are reserved, and only the fleet knows those.
// It stops waiting once the connection has left writes of its own, since these may be among the orphans, or ahead of them.
func (c *conn) awaitHolders(ctx context.Context, aliases ...[]byte) error {
	if !c.server.hasOrphans() || c.ownWrites.Err() != nil {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.ownWrites, cancel)()
	var asking sync.WaitGroup
	for _, alias := range aliases {
		asking.Go(func() {
			reply, err := c.sendRead(ctx, func() ([]byte, error) { return c.server.cfg.Fleet.Read(ctx, [][]byte{[]byte("ALIAS.GET"), alias}) })
			if err == nil && reply[0] == '*' && len(elements(reply)) > 0 { // the command's own steps will meet any refusal again
				c.awaitOrphansOf(ctx, reach{routes: [][]byte{keyOf(reply)}})
			}
		})
	}
	asking.Wait()
	if !c.maySend() {
		return errAbandoned
	}
	return nil
}

// A will stands for the writes that a program sent before it hung up, and that have no jobs yet, since its reader is held up.
// Others' commands wait for it before they take any room, which those writes will need. Then they find the orphans.
type will struct {
	of         *conn
	everywhere bool
	hashSlots  [anyHashSlot + 1]bool
}

func (w *will) add(hashSlots []int) {
	for _, hashSlot := range hashSlots {
		w.hashSlots[hashSlot], w.hashSlots[anyHashSlot] = true, true
	}
}

func (w *will) hasAny(hashSlots []int) bool {
	return slices.ContainsFunc(hashSlots, func(hashSlot int) bool { return w.everywhere || w.hashSlots[hashSlot] })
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

func (r *request) isIn(w *will) bool { return w.hasAny(r.hashSlots) }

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
	if w.hasAny([]int{anyHashSlot}) {
		c.leaveWrites()
	}
	c.leaveOrphans() // the writes that are older than the will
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
	w.everywhere = starved
	w.add(u.transaction)
	for cmd, words := range c.server.writesIn(u.framer, append([]piece{{bytes: c.input.buf[u.from:]}}, ahead...)) {
		if w.everywhere {
			break
		} else if !cmd.Takes(len(words)) {
			continue
		}
		for _, prefix := range c.server.cfg.Databases {
			_, prefixed := cmd.appendOwn(nil, nil, prefix, words)
			r := c.server.reachOf(cmd, prefixed)
			w.everywhere = r.everywhere
			w.add(hashSlotsOf(r.routes))
		}
	}
	return w
}
