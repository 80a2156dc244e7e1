package coalesce

import (
	"math"
	"net"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"example.com/muster/internal/store/cacheline"
)

// Waking a goroutine often wakes a thread, which costs ten times as much as reading a reply. So the
// Poller itself reads up to shortRead bytes from each of so many connections in a turn, and hands on the rest.
const shortRead, shortReadsInTurn = 16 << 10, 16

// A reader takes a connection's input, on the goroutine of the Poller, of Serve or of an Attendant.
type reader struct {
	take  func(by *Attendant) error
	turn  chan struct{}       // wakes Serve
	uses  cacheline.Footprint // what take does
	heavy atomic.Bool         // the last input was not short

	attendant    atomic.Pointer[Attendant]
	busy         atomic.Bool  // see Attend
	offeredUntil atomic.Int64 // a reading of clock, or zero if no input is on offer

	mu    sync.Mutex // held while take runs
	quota int        // of bytes that it may still read
	err   error
}

// Serve calls take whenever nc may have input, one call at a time, and returns its first error. Take must read from
// nc, return any error of that, and wait for nothing else. Such reads fail with a temporary error in place of waiting.
// It is told which Attendant calls it, if one does.
func Serve(nc net.Conn, uses cacheline.Footprint, take func(by *Attendant) error) error {
	c, adopted := nc.(*conn)
	if !adopted {
		return repeat(take)
	}
	r := &c.served
	r.take, r.turn, r.uses = take, make(chan struct{}, 1), uses
	r.uses.Add(c.readable)
	for c.reader.Store(r); ; <-r.turn {
		r.mu.Lock()
		r.drain(nil, math.MaxInt)
		err := r.err
		r.mu.Unlock()
		if err != nil {
			return err
		}
	}
}

// drain reports whether it has left nothing for Serve to do. r.mu must be held.
func (r *reader) drain(by *Attendant, quota int) bool {
	r.uses.Prefetch()
	for r.quota = quota; r.err == nil; {
		r.err = r.take(by)
	}
	r.heavy.Store(quota-r.quota >= shortRead)
	if r.err == unix.EAGAIN {
		r.err = nil
	}
	return r.err == nil && r.quota > 0
}

// readOrWake reads up to so many bytes if it can, and leaves all else to Serve.
func (r *reader) readOrWake(by *Attendant, quota int) {
	done := false
	locked := r.mu.TryLock()
	if locked {
		done = r.drain(by, quota)
		r.mu.Unlock()
	}
	if !done {
		signal(r.turn)
	}
}

// awaitInput reports whether a read might find something. It waits for that, unless the connection is served.
func (c *conn) awaitInput(r *reader) bool {
	switch {
	case r != nil && r.quota <= 0, r != nil && c.drained && len(c.readable) == 0:
		return false
	case c.drained:
		<-c.readable
	}
	return true
}
