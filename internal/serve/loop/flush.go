package loop

import (
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const (
	// encryptSize is how much is encrypted for one write: little enough to still
	// be in the processor's cache when the kernel copies it.
	encryptSize = 128 << 10

	// A write costs about as much as this many more bytes in it.
	writeOverhead = 8 << 10
	// helperLoad is how much writing makes it worth waking one more thread.
	helperLoad = 128 << 10
	maxHelpers = 2
)

// flush writes the turn's output.
func (l *Loop) flush() {
	load := 0
	for _, c := range l.dirty {
		load += writeOverhead + c.Unsent()
	}
	if helpers := min(load/helperLoad, len(l.dirty)-1, maxHelpers); helpers > 0 {
		writeTogether(l.dirty, helpers)
	} else {
		for _, c := range l.dirty {
			c.write()
		}
	}
	for _, c := range l.dirty {
		c.dirty = false
		c.afterWrite()
	}
	clear(l.dirty)
	l.dirty = l.dirty[:0]
}

// writeTogether shares out the encrypting and sending, which near its peak is a
// third of a leader's work. Connections have nothing in common, and the loop
// does nothing else meanwhile, so there is nothing to lock. The loop takes its
// own share, and so never waits for a helper that is slow to start.
func writeTogether(conns []*Conn, helpers int) {
	var (
		taken   atomic.Int32
		pending sync.WaitGroup
	)
	pending.Add(len(conns))
	write := func() {
		for i := int(taken.Add(1)) - 1; i < len(conns); i = int(taken.Add(1)) - 1 {
			conns[i].write()
			pending.Done()
		}
	}
	for range helpers {
		go write()
	}
	write()
	pending.Wait()
}

// A writeResult is what write leaves for afterWrite.
type writeResult struct {
	any bool
	err error
}

// write sends until all is sent or the kernel will take no more. It touches
// nothing but c.
func (c *Conn) write() {
	encrypted := &c.socket.unsent
	var n int
	var err error
	c.written.any = c.Unsent() > 0
	for output := c.nextOutput(); c.Unsent() > 0 && err == nil && !c.closed; output = c.nextOutput() {
		switch {
		case c.tls == nil:
			n, err = rawSend(c.fd, output)
			c.takeOutput(n)
		case encrypted.len() == 0:
			n, err = c.tls.Write(output[:min(len(output), encryptSize)])
			c.takeOutput(n)
		default:
			n, err = rawSend(c.fd, encrypted.bytes())
			encrypted.take(n)
		}
	}
	c.written.err = err
}

// afterWrite acts on a write's result, and has the poller watch for what is
// needed next.
func (c *Conn) afterWrite() {
	drained := c.Unsent() == 0
	err := c.written.err
	failed := err != nil && err != unix.EAGAIN
	if failed || c.closed || c.closing && drained && c.splice == nil {
		c.finish(err)
		return
	}
	if c.splice != nil && drained {
		c.splice.begin(c.fd)
	}
	c.limitSpare()
	if c.paused && c.written.any && drained {
		c.loop.later(c.drained)
	}
	var events uint32
	if c.wantsInput() || c.readsAhead() {
		events |= unix.EPOLLIN
	}
	if !drained {
		events |= unix.EPOLLOUT
	}
	if events != c.watched {
		c.watched = events
		if err := c.loop.poller.watch(unix.EPOLL_CTL_MOD, c.fd, events, bool(c.urgency)); err != nil {
			c.finish(err)
		}
	}
}

func (c *Conn) drained() {
	if !c.closed {
		c.handler.Drained()
	}
}
