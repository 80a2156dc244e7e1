package proxy

import (
	"net"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// TCP sends the end of a connection after its input. So a program may have hung up while the proxy's socket has only unread input
// to show for it. Before the proxy asks who has hung up, it therefore looks at the far end of each connection whose input is flowing.
// If that is out of sight, all that it can do is to make room for the rest. See journal/bugs/a-hang-up-was-hidden-behind-a-long-pipeline.md.

// mostDrained ends the draining of a program that keeps sending. It is more than two sockets' buffers hold with Linux's defaults.
const mostDrained = 48 << 20

// An inflow finds the connections whose programs may have sent more than has arrived. hangUps.mu guards it.
type inflow struct {
	// poller is an epoll instance for which nobody waits. It reports each arrival once, if some input is still unread.
	poller      int
	diagnostics diagnostics
	// flowing has those that had unread input or a large read, until nothing more is on its way.
	flowing map[*conn]struct{}
	// reads keeps the poller from looking while one read has emptied a socket, and has yet to acknowledge that or to be noted in justRead.
	reads sync.RWMutex

	readMu   sync.Mutex // in place of hangUps.mu
	justRead []*conn
}

// A flow is a TCP connection's part in that.
type flow struct {
	question []byte // about its far end, or nil once that has been out of sight
	// When so many segments had arrived, the program had room to send so many more without an acknowledgement.
	segments, room uint32
	noted          atomic.Bool // it is in justRead
}

func (f *inflow) open() (err error) {
	f.poller, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err == nil {
		f.flowing, f.diagnostics = map[*conn]struct{}{}, openDiagnostics()
	}
	return os.NewSyscallError("epoll_create1", err)
}

func (f *inflow) close() {
	unix.Close(f.poller)
	unix.Close(int(f.diagnostics))
}

// watch leaves out Unix sockets, which show a hang-up at once.
func (f *inflow) watch(c *conn, fd int32) error {
	socket, isTCP := c.socket.(*net.TCPConn)
	if !isTCP {
		return nil
	}
	c.flow.question = questionAbout(socket.RemoteAddr(), socket.LocalAddr())
	c.in.direct.afterLargeRead = func() {
		if !c.flow.noted.Swap(true) {
			f.readMu.Lock()
			defer f.readMu.Unlock()
			f.justRead = append(f.justRead, c)
		}
	}
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: fd}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(f.poller, unix.EPOLL_CTL_ADD, int(fd), &event))
}

// uncover needs h.mu. It finds the hang-ups that are stuck behind input, or lets them arrive.
func (h *hangUps) uncover() {
	f := &h.inflow
	for seen, n := 0, len(h.events); n == len(h.events) && seen <= len(h.watched); seen += n {
		f.reads.Lock()
		n = h.poll(f.poller)
		f.reads.Unlock()
		for _, event := range h.events[:n] {
			if c := h.watched[event.Fd]; c != nil && c.mayBeHeldBack() {
				f.flowing[c] = struct{}{}
			}
		}
	}
	f.readMu.Lock()
	for _, c := range f.justRead {
		c.flow.noted.Store(false)
		f.flowing[c] = struct{}{}
	}
	f.justRead = nil
	f.readMu.Unlock()
	for c := range f.flowing {
		settled := c.hasDeparted() || f.settle(c)
		if settled {
			delete(f.flowing, c)
		}
	}
}

// mayBeHeldBack saves most questions: a few small packets fill neither the proxy's buffer nor the sender's congestion window.
func (c *conn) mayBeHeldBack() bool {
	return c.in.direct.unread() >= minInput || c.flow.question != nil && c.in.direct.segments()-c.flow.segments >= c.flow.room
}

// settle reports whether a connection can hide no hang-up until more input arrives.
func (f *inflow) settle(c *conn) bool {
	if c.flow.question != nil {
		segments := c.in.direct.segments()
		switch state, room := f.diagnostics.ask(c.flow.question); state {
		case idle:
			c.flow.segments, c.flow.room = segments, room
			return true
		case sending:
			return false
		case hungUp:
			if !hasEvent(c.socket, unix.POLLRDHUP) { // or the other poller has it, in its order
				c.depart()
			}
			return true
		}
		c.flow.question = nil
	}
	return c.in.direct.unread() < minInput || c.authenticated.Load() && c.server.mayReadAhead() && c.in.drain()
}

// drain reads ahead until the socket is empty, and reports whether it got that far. It never waits for the program.
func (in *intake) drain() (emptied bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for last := in.received + mostDrained; !in.ended; {
		switch unread := in.direct.unread(); {
		case unread == 0:
			return true
		case in.received >= last || !in.conn.server.mayReadAhead():
			return false
		case in.inSocket:
			in.changed.Wait() // that read is about to return, since there is input
		default:
			buf := make([]byte, min(unread, maxInput))
			if n := in.noteRead(in.direct.read(buf)); n > 0 {
				in.keep(piece{buf[:n], in.lastRead, in.direct.unread() > 0})
			}
		}
	}
	return true
}
