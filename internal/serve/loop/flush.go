package loop

import "golang.org/x/sys/unix"

// encryptSize is how much is encrypted for one write: little enough to still
// be in the processor's cache when the kernel copies it.
const encryptSize = 128 << 10

// maxRecord is the most data that one TLS record holds.
const maxRecord = 16 << 10

// flush writes the turn's output, or has the crew do so.
func (l *Loop) flush() {
	l.endLoans()
	load := 0
	for _, c := range l.dirty {
		if c.mayLend() {
			load += callLoad + c.Unsent()
		}
	}
	if helpers := l.helpersFor(load); helpers > 0 && !l.stopped {
		l.lend(helpers)
	}
	for _, c := range l.dirty {
		if c.mayWrite() {
			c.written = writeResult{any: true, err: c.write(&c.output)}
		}
	}
	for _, c := range l.dirty {
		c.dirty = false
		if !c.loan.active {
			c.afterWrite()
		} else if c.output.len() > 0 || c.paused || c.closing {
			c.awaitLoan()
		}
		c.rewatch()
	}
	clear(l.dirty)
	l.dirty = l.dirty[:0]
}

// A writeResult is what write leaves for afterWrite.
type writeResult struct {
	any bool
	err error
}

func (c *Conn) mayWrite() bool {
	return !c.closed && !c.loan.active && c.written.err == nil && c.Unsent() > 0
}

// write sends until all is sent or the kernel will take no more. A helper may call it, so it touches
// nothing but o, the writing half of TLS, and the outlet.
func (c *Conn) write(o *output) error {
	for {
		data := o.next()
		if c.tls == nil && len(data) > 0 {
			n, err := c.socket.outlet.send(data)
			o.take(n)
			if err != nil {
				return err
			}
			continue
		}
		if err := c.socket.outlet.flush(); err != nil || len(data) == 0 {
			return err
		}
		c.socket.outlet.atOnce.Store(len(data) <= maxRecord)
		n, err := c.tls.Write(data[:min(len(data), encryptSize)])
		o.take(n)
		if err != nil {
			return err
		}
	}
}

// afterWrite acts on a write's result.
func (c *Conn) afterWrite() {
	drained, wrote, err := c.Unsent() == 0, c.written.any, c.written.err
	c.written = writeResult{}
	failed := err != nil && err != unix.EAGAIN
	if !failed && !c.closed && c.closing && drained && c.splice == nil {
		c.notifyClose()
	}
	if failed || c.closed || c.closing && drained && c.splice == nil {
		c.finish(err)
		return
	}
	if c.splice != nil && drained {
		c.splice.begin(c.fd)
	}
	c.limitSpare()
	if c.paused && wrote && drained {
		c.later(c.drained)
	}
}

// rewatch has the poller watch for what is needed next.
func (c *Conn) rewatch() {
	var events uint32
	if c.wantsInput() || c.readsAhead() {
		events |= unix.EPOLLIN
	}
	if !c.loan.active && c.Unsent() > 0 {
		events |= unix.EPOLLOUT
	}
	if events != c.watched && !c.closed {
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

// notifyClose tells a TLS client that nothing has been cut off. If the kernel has no room for that, the client goes without.
func (c *Conn) notifyClose() {
	if c.tls != nil && c.tls.CloseWrite() == nil {
		_ = c.socket.outlet.flush()
	}
}
