package proxy

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"example.com/muster/client"
	"example.com/muster/internal/store/keyspace"
)

// The Go client keeps no order among its calls: it may repeat one after a later one has been applied.
// So a command starts only when the connection's earlier commands on its hash slots have ended.

// A job is a command on its way through the fleet. It is closed when that has ended.
type job chan struct{}

// jobs are one connection's.
type jobs struct {
	window *semaphore.Weighted // counts their keys
	mu     sync.Mutex
	// latest has, for each hash slot that has a job, the one that came last.
	latest map[int]job
}

func newJobs() *jobs { return &jobs{window: semaphore.NewWeighted(window), latest: map[int]job{}} }

// A request is a command for the fleet, or a transaction.
type request struct {
	command   *command
	hashSlots []int // each once
	keys      int
	bytes     int64
	ownID     bool     // see ownid.go
	reads     [][]byte // the keys, if it is a read: see unread.go
	// perform returns the reply, or nil if there is no true one.
	perform func(context.Context) []byte
}

// cost is the request's part of maxWork. Its words are copied once by the proxy, and once more by the client.
func (r *request) cost() int64 { return min(2*r.bytes+int64(len(r.hashSlots))*partCost, maxWork) }

func (r *request) width() int64 { return int64(min(r.keys, window)) }

// start gives a request its place among the replies, and performs it in its turn.
// Its time runs while it waits. When that is over it is not sent, but it still ends after the earlier jobs.
func (c *conn) start(r request) {
	began, base := time.Now(), context.Background()
	if r.ownID {
		base = client.ReceivedAt(base, c.reads.earliestSent())
	}
	held, deadline, admitted := c.awaitRoomFor(&r, began)
	if !admitted {
		return
	}
	place := c.out.reserve()
	j, earlier := c.jobs.add(r.hashSlots, &c.server.orphans)
	go func() {
		for _, other := range earlier {
			<-other
		}
		var reply []byte
		if !c.broken() {
			ctx, cancel := context.WithDeadline(base, deadline)
			reply = r.perform(ctx)
			if ctx.Err() != nil {
				c.timedOut.Store(true)
			}
			cancel()
			r.command.seconds.Observe(time.Since(began).Seconds())
		}
		c.out.fill(place, reply)
		c.jobs.end(j, r.hashSlots)
		c.jobs.window.Release(r.width())
		held.release()
	}()
}

var errNoRoom = errors.New("too many commands are waiting for the fleet")

// awaitRoomFor takes a request's part of the connection's window and of maxWork, and says when its time is over.
// If that comes first, it answers the request. It gives up if the connection breaks.
func (c *conn) awaitRoomFor(r *request, began time.Time) (held room, deadline time.Time, admitted bool) {
	if r.bytes > minInput {
		c.out.hold(r.bytes)
		defer c.out.hold(-r.bytes)
	}
	if c.jobs.window.Acquire(c.whole, r.width()) != nil {
		return held, deadline, false
	}
	// A long pipeline may take any time while it is being served. Once a command has timed
	// out, those that left the socket with it do not each get a timeout of their own.
	if c.timedOut.Load() {
		began = c.reads.last
	}
	held, deadline = c.server.roomFor(r.hashSlots, r.cost()), began.Add(c.server.cfg.Timeout)
	if held.await(c.whole, deadline) == nil {
		return held, deadline, true
	}
	c.jobs.window.Release(r.width())
	if !c.broken() {
		c.timedOut.Store(true)
		c.server.unread.add(r.reads)
		c.reply(c.conclude(nil, errNoRoom))
	}
	return held, deadline, false
}

// awaitAll returns when every job has ended, or ctx has.
func (js *jobs) awaitAll(ctx context.Context) {
	if js.window.Acquire(ctx, window) == nil {
		js.window.Release(window)
	}
}

// add returns a new job, and those that it must wait for.
func (js *jobs) add(hashSlots []int, o *orphans) (j job, earlier []job) {
	j = make(job)
	js.mu.Lock()
	defer js.mu.Unlock()
	for _, hashSlot := range hashSlots {
		if other := js.latest[hashSlot]; other != nil {
			earlier = append(earlier, other)
		}
		if orphan := o[hashSlot].Load(); orphan != nil {
			earlier = append(earlier, *orphan)
		}
		js.latest[hashSlot] = j
	}
	return j, slices.Compact(earlier)
}

func (js *jobs) end(j job, hashSlots []int) {
	close(j)
	js.mu.Lock()
	defer js.mu.Unlock()
	for _, hashSlot := range hashSlots {
		if js.latest[hashSlot] == j {
			delete(js.latest, hashSlot)
		}
	}
	if len(hashSlots) > window && len(js.latest) == 0 {
		js.latest = map[int]job{} // a map never shrinks
	}
}

// orphans are the jobs of connections that are read no more, as one job for each hash slot.
//
// A program that is tired of waiting hangs up, connects again and goes on. One Redis server would have run the
// old command first. Here that may still be waiting for a leader, and so every connection's commands wait for it.
type orphans [keyspace.HashSlots]atomic.Pointer[job]

func (js *jobs) leaveTo(o *orphans) {
	js.mu.Lock()
	defer js.mu.Unlock()
	for hashSlot, j := range js.latest {
		all := make(job)
		older := o[hashSlot].Swap(&all)
		go func() {
			<-j
			if older != nil {
				<-*older
			}
			close(all)
			o[hashSlot].CompareAndSwap(&all, nil)
		}()
	}
}

func (o *orphans) awaitAll(ctx context.Context) {
	for hashSlot := range o {
		if orphan := o[hashSlot].Load(); orphan != nil {
			select {
			case <-*orphan:
			case <-ctx.Done():
			}
		}
	}
}
