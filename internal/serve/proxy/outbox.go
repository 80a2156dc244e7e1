package proxy

import (
	"bytes"
	"errors"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// One write to the socket takes at most so many replies, and no more once it has so many bytes.
	maxBatch, maxBatchBytes = 1024, 1 << 20
	// stallTime is how long a connection that holds its whole share may read nothing.
	stallTime = 10 * time.Second
)

// An outbox sends a connection's replies in the order of their commands, and counts the memory that
// the connection holds. Only its own goroutine ever waits for the socket, and so for a program.
type outbox struct {
	server *Server
	socket net.Conn
	direct direct
	// held is the connection's part of Server.buffered. It changes only under mu.
	held atomic.Int64

	mu       sync.Mutex
	sendable sync.Cond // the first place is filled, or the outbox has changed its state
	drained  sync.Cond // held has fallen
	first    *place
	last     *place
	ahead    int64 // the part of held that the intake has read ahead
	full     bool  // the reader waits for room
	complete bool  // no place will be added
	deaf     bool  // no reply will be sent any more, so none is kept
	released bool  // nothing is counted any more, since the connection is letting go of it all

	reserved, delivered uint64    // the numbers of the latest place, and of the last that was sent
	owedSince           time.Time // when that was sent, or when the input for the next reply came, if that was later
}

// A place is where one command's reply goes. If it is filled with nil, the replies end before it.
type place struct {
	next   *place
	number uint64 // from 1
	filled bool
	reply  []byte
}

func newOutbox(s *Server, socket net.Conn) *outbox {
	o := &outbox{server: s, socket: socket}
	o.direct.open(socket, nil)
	o.sendable.L, o.drained.L = &o.mu, &o.mu
	return o
}

// reserve returns the place for the next command's reply.
func (o *outbox) reserve() *place {
	p := new(place)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.reserved++
	p.number = o.reserved
	switch {
	case o.deaf:
	case o.first == nil:
		o.first, o.last = p, p
	default:
		o.last.next, o.last = p, p
	}
	return p
}

func (o *outbox) fill(p *place, reply []byte) {
	o.mu.Lock()
	if !o.deaf {
		p.filled, p.reply = true, reply
		o.count(p.size())
		if p == o.first {
			o.sendable.Signal()
		}
	}
	o.mu.Unlock()
	o.server.evict()
}

// isEmpty reports whether every reply has been sent, and more may be.
func (o *outbox) isEmpty() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.first == nil && !o.deaf
}

// noteInput is called once all earlier commands have their places.
func (o *outbox) noteInput(arrived time.Time) (reserved, delivered uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.first == nil && arrived.After(o.owedSince) {
		o.owedSince = arrived
	}
	return o.reserved, o.delivered
}

// stalledFor returns how long the next reply has been awaited with none to send. Its command may have no place yet.
func (o *outbox) stalledFor(placeless bool) time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.deaf || o.first == nil && !placeless || o.first != nil && o.first.filled {
		return 0
	}
	return time.Since(o.owedSince)
}

// sendAtOnce is reserve and fill, for an outbox that is empty and that nobody else is adding to.
// It writes what the socket will take without waiting, and keeps a copy of the rest.
func (o *outbox) sendAtOnce(reply []byte) {
	n := o.direct.write(reply)
	if n < len(reply) || reply == nil {
		o.fill(o.reserve(), bytes.Clone(reply[n:]))
	}
}

func (p *place) size() int64 { return int64(cap(p.reply)) + wordCost }

// hold counts other memory that the connection has taken, or has given back.
func (o *outbox) hold(bytes int64) {
	o.mu.Lock()
	o.count(bytes)
	o.mu.Unlock()
	o.server.evict()
}

// holdAhead counts input that has been read ahead. That is no part of the connection's
// share, which the reader could then never get back under. A program that writes has not stalled.
func (o *outbox) holdAhead(bytes int64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.ahead += bytes
	o.count(bytes)
	o.limitWrite()
}

// count needs o.mu.
func (o *outbox) count(bytes int64) {
	if o.released {
		return
	}
	o.held.Add(bytes)
	o.server.buffered.Add(bytes)
	if bytes < 0 {
		o.drained.Broadcast()
	}
}

// awaitRoom returns once the connection is within its share, or has no reply that it could read.
// A program that reads nothing meanwhile is taken for one that never does: see stopSending.
func (o *outbox) awaitRoom(share int64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	hasRoom := func() bool { return o.held.Load()-o.ahead <= share || o.first == nil }
	if hasRoom() {
		return
	}
	o.full = true
	o.limitWrite()
	for !hasRoom() {
		o.drained.Wait()
	}
	o.full = false
	_ = o.socket.SetWriteDeadline(time.Time{})
}

// limitWrite gives the present write, or the next, stallTime if the reader is waiting for it. It needs o.mu.
func (o *outbox) limitWrite() {
	if o.full {
		_ = o.socket.SetWriteDeadline(time.Now().Add(stallTime))
	}
}

// send writes replies until there will be no more.
func (o *outbox) send() {
	defer o.stopSending()
	var batch net.Buffers
	for o.awaitReply() {
		var last *place
		var size int64
		batch, last, size = o.nextBatch(batch[:0])
		unsent := batch
		_, err := unsent.WriteTo(o.socket)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			o.server.closing(o.socket, notReading, nil)
		}
		if err != nil {
			return
		}
		if cap(batch) > keptWords {
			batch = nil
		}
		o.sent(last, size)
	}
}

// awaitReply reports whether there is another reply, once that is known.
func (o *outbox) awaitReply() bool {
	o.mu.Lock()
	for !o.deaf && (o.first == nil && !o.complete || o.first != nil && !o.first.filled) {
		o.sendable.Wait()
	}
	ready := o.first != nil && o.first.reply != nil
	pipelined := ready && o.first.next != nil
	o.mu.Unlock()
	if pipelined {
		runtime.Gosched() // the replies that came with this one can then share its system call
	}
	return ready
}

// nextBatch appends the replies that can be sent now, and returns the place of the last.
func (o *outbox) nextBatch(batch net.Buffers) (_ net.Buffers, last *place, size int64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.limitWrite()
	for p := o.first; p != nil && p.reply != nil && len(batch) < maxBatch && size < maxBatchBytes; p = p.next {
		batch, last, size = append(batch, p.reply), p, size+p.size()
	}
	return batch, last, size
}

func (o *outbox) sent(last *place, size int64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.deaf {
		return
	}
	o.first, o.delivered, o.owedSince = last.next, last.number, time.Now()
	if o.first == nil {
		o.last = nil
	}
	o.count(-size)
}

// finish lets send return once every place has been sent.
func (o *outbox) finish() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.complete = true
	o.sendable.Signal()
}

// stopSending drops the replies, now and from now on, and shows the program the end of them.
// The connection can still be read, so the commands of a program that has hung up are all performed.
func (o *outbox) stopSending() {
	if socket, ok := o.socket.(interface{ CloseWrite() error }); ok {
		_ = socket.CloseWrite()
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	for p := o.first; p != nil; {
		if p.filled {
			o.count(-p.size())
		}
		next := p.next
		*p, p = place{}, next // a command in progress still points to its place, and so to all that follow
	}
	o.first, o.last, o.deaf = nil, nil, true
	o.sendable.Signal()
	o.drained.Broadcast()
}

// release gives back everything that the connection holds.
func (o *outbox) release() {
	o.stopSending()
	o.mu.Lock()
	defer o.mu.Unlock()
	o.count(-o.held.Load())
	o.released = true
}
