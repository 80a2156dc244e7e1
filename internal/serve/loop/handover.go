package loop

import (
	"slices"

	"golang.org/x/sys/unix"
)

// Release gives a connection up, with its buffers, so that another loop can Receive it. Nothing may use it in between.
// It reports false, and does nothing, if the connection is closing or this loop still owes it a call.
func (l *Loop) Release(c *Conn) bool {
	if c.closing || c.loan.active || c.callsDue > 0 {
		return false
	}
	delete(l.conns, int32(c.fd))
	l.poller.watch(unix.EPOLL_CTL_DEL, c.fd, 0, bool(c.urgency))
	if c.dirty {
		l.dirty = slices.DeleteFunc(l.dirty, func(other *Conn) bool { return other == c })
	}
	l.spare -= c.spare + c.spareLoan + c.spareEncrypted
	l.spareInput -= c.spareInput
	l.spareTLS -= c.tlsBuffers.part
	c.spare, c.spareLoan, c.spareEncrypted, c.spareInput, c.tlsBuffers.part = 0, 0, 0, 0, 0
	c.loop, c.dirty = nil, false
	l.released.Store(c, nil)
	return true
}

// Receive goes on with a connection that another loop has released, and with its handler.
func (l *Loop) Receive(c *Conn) {
	l.released.Delete(c)
	c.loop, l.conns[int32(c.fd)] = l, c
	if err := l.poller.watch(unix.EPOLL_CTL_ADD, c.fd, c.watched, bool(c.urgency)); err != nil {
		c.finish(err)
	}
	c.markDirty()
}

// later is [Loop.later] for a call that must find the connection still on this loop.
func (c *Conn) later(f func()) {
	c.callsDue++
	c.loop.later(func() {
		c.callsDue--
		f()
	})
}

// CloseReleased closes the connections that no loop has received. This loop and all its siblings must have stopped.
func (l *Loop) CloseReleased() {
	for c := range l.released.Range {
		c.(*Conn).socket.outlet.close()
	}
	l.released.Clear()
}
