package loop

import (
	"errors"
	"io"
	"net"
	"time"
)

const (
	// readSize is the most that one connection contributes to a turn.
	readSize = 32 << 10
	// keepSize is the largest buffer that a connection holds on to when empty.
	keepSize = 256 << 10
	// lingerTime is how long Close waits for the other side to take our output.
	lingerTime = 5 * time.Second
)

// A Handler speaks a protocol on one connection. Its methods are called on
// the loop, and never from inside a method of Conn.
type Handler interface {
	// Received offers input, valid only during the call, and learns how much
	// of it was consumed. The rest is offered again when more has arrived, so
	// it is the handler that must bound it.
	Received(data []byte) (consumed int)
	// Drained reports that Unsent has fallen to zero.
	Drained()
	// Ended reports that the other side will send no more. Output still flows.
	Ended()
	// Closed is the last call. The error is nil if the handler asked for it.
	Closed(err error)
}

// A Conn is a connection that belongs to a loop. None of its methods blocks,
// and all are harmless once it has closed.
type Conn struct {
	loop    *Loop
	nc      net.Conn
	handler Handler

	in      []byte // received and not yet consumed
	out     []byte // not yet given to the writer
	spare   []byte // the buffer that the writer used last
	writing int    // bytes that the writer holds

	reading bool // the reader has been asked for more
	paused  bool
	dirty   bool
	closing bool
	closed  bool

	reads  chan struct{}
	writes chan []byte
}

// Adopt takes over nc, whose handshakes are complete, and serves it with the
// handler that accept returns.
func (l *Loop) Adopt(nc net.Conn, accept func(*Conn) Handler) {
	c := &Conn{loop: l, nc: nc, reads: make(chan struct{}, 1), writes: make(chan []byte, 1)}
	l.conns[c] = struct{}{}
	c.handler = accept(c)
	go c.reader()
	go c.writer()
	c.readMore()
}

// RemoteAddr returns the address of the other side.
func (c *Conn) RemoteAddr() net.Addr { return c.nc.RemoteAddr() }

// Output returns the buffer to append output to. It is valid until the next
// flush, so callers ask for it each time.
func (c *Conn) Output() *[]byte {
	c.markDirty()
	return &c.out
}

// Unsent returns how much output the kernel has yet to accept. Nothing here
// bounds it: a handler that sees it grow must pause, drop or abort.
func (c *Conn) Unsent() int { return len(c.out) + c.writing }

// Pause stops input until Resume.
func (c *Conn) Pause() { c.paused = true }

// Resume restarts input, beginning with what was left unconsumed.
func (c *Conn) Resume() {
	if c.paused {
		c.paused = false
		c.loop.Post(func() { c.offer(nil) })
	}
}

// Close stops input, and closes the connection once its output is written.
func (c *Conn) Close() {
	c.closing = true
	c.nc.SetWriteDeadline(time.Now().Add(lingerTime))
	c.markDirty()
}

// Abort closes the connection and discards its output.
func (c *Conn) Abort() { c.finish(nil) }

func (c *Conn) markDirty() {
	if !c.dirty {
		c.dirty = true
		c.loop.dirty = append(c.loop.dirty, c)
	}
}

func (c *Conn) finish(err error) {
	if c.closed {
		return
	}
	c.closed, c.closing = true, true
	delete(c.loop.conns, c)
	close(c.reads)
	close(c.writes)
	go c.nc.Close() // TLS says goodbye, which can block
	c.loop.Post(func() { c.handler.Closed(err) })
}

func (c *Conn) reader() {
	buf := make([]byte, readSize)
	for range c.reads {
		n, err := c.nc.Read(buf)
		c.loop.Post(func() { c.read(buf[:n], err) })
	}
}

func (c *Conn) read(data []byte, err error) {
	switch {
	case c.closing:
	case len(data) > 0 || err == nil:
		c.reading = false
		c.offer(data)
	case !errors.Is(err, io.EOF):
		c.finish(err)
	case c.paused:
		c.reading = false // the end will be read again, after what is unconsumed
	default:
		c.handler.Ended()
	}
}

// offer gives the handler what it left unconsumed, followed by data.
func (c *Conn) offer(data []byte) {
	c.in = append(c.in, data...)
	if len(c.in) > 0 && !c.paused && !c.closing {
		if n := c.handler.Received(c.in); n == len(c.in) {
			c.in = recycle(c.in)
		} else if n > 0 {
			c.in = c.in[:copy(c.in, c.in[n:])]
		}
	}
	c.readMore()
}

func (c *Conn) readMore() {
	if !c.reading && !c.paused && !c.closing {
		c.reading = true
		c.reads <- struct{}{}
	}
}

func (c *Conn) flush() {
	switch {
	case c.closed:
		c.out = nil
	case c.writing > 0:
	case len(c.out) > 0:
		c.writing = len(c.out)
		c.writes <- c.out
		c.out, c.spare = c.spare, nil
	case c.closing:
		c.finish(nil)
	}
}

func (c *Conn) writer() {
	for buf := range c.writes {
		_, err := c.nc.Write(buf)
		c.loop.Post(func() { c.wrote(buf, err) })
	}
}

func (c *Conn) wrote(buf []byte, err error) {
	c.writing, c.spare = 0, recycle(buf)
	switch {
	case err != nil:
		c.finish(err)
	case len(c.out) > 0 || c.closing:
		c.markDirty()
	default:
		c.handler.Drained()
	}
}

// recycle empties buf for another use, unless it is too large to keep.
func recycle(buf []byte) []byte {
	if cap(buf) > keepSize {
		return nil
	}
	return buf[:0]
}
