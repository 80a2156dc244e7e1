package proxy

import (
	"net"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// TCP sends the end of a connection after its input. So a program may have hung up while the kernel has only a full buffer
// to show for it. Before the proxy asks who has hung up, it therefore reads ahead wherever much input is waiting.
// See journal/bugs/a-hang-up-was-hidden-behind-a-long-pipeline.md.

// mostDrained ends the draining of a program that keeps sending. It is more than two sockets' buffers hold with Linux's defaults.
const mostDrained = 48 << 20

// An inflow finds the connections that have unread input. hangUps.mu guards it.
type inflow struct {
	// poller is an epoll instance for which nobody waits. It reports each arrival once, if some input is still unread.
	poller int
	// undrained has those that may have input which could not be read ahead yet.
	undrained map[*conn]struct{}
	// largeReads keeps the poller from looking while one read has emptied a full buffer, and has yet to ask the sender for more.
	largeReads sync.RWMutex
}

func (f *inflow) open() (err error) {
	f.undrained = map[*conn]struct{}{}
	f.poller, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return os.NewSyscallError("epoll_create1", err)
}

// watch leaves out Unix sockets, which show a hang-up at once.
func (f *inflow) watch(c *conn, fd int32) error {
	if _, isTCP := c.socket.(*net.TCPConn); !isTCP {
		return nil
	}
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: fd}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(f.poller, unix.EPOLL_CTL_ADD, int(fd), &event))
}

// uncover needs h.mu. It lets the hang-ups arrive that are stuck behind input.
func (h *hangUps) uncover() {
	f := &h.inflow
	for seen, n := 0, len(h.events); n == len(h.events) && seen <= len(h.watched); seen += n {
		f.largeReads.Lock()
		n = h.poll(f.poller)
		f.largeReads.Unlock()
		for _, event := range h.events[:n] {
			if c := h.watched[event.Fd]; c != nil && c.in.direct.unread() >= minInput { // less fills no buffer
				f.undrained[c] = struct{}{}
			}
		}
	}
	for c := range f.undrained {
		if !h.server.mayReadAhead() {
			return
		}
		if c.hasDeparted() || c.authenticated.Load() && c.in.drain() {
			delete(f.undrained, c)
		}
	}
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
