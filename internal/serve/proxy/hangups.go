package proxy

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// hangUps asks the kernel which programs have hung up, about all connections at once, and in the order in which they did.
// A connection that has yet to be accepted may be one of them, so whoever asks also accepts those.
type hangUps struct {
	server *Server
	// asked counts the questions that have begun.
	asked atomic.Uint64

	mu sync.Mutex
	// poller is an epoll instance, or -1. It reports the end of each socket's input, once, and a connection that waits at the listener.
	poller   int
	watched  map[int32]*conn // by descriptor
	listener pollable        // nil unless the poller has it
	events   [64]unix.EpollEvent
	inflow   inflow // inflow.go
}

type pollable interface {
	net.Listener
	syscall.Conn
	SetDeadline(time.Time) error
}

const (
	listenerEvent = -1
	// mostAccepts ends one question in a flood of connections. It is the default length of the listener's queue.
	mostAccepts = 4096
)

// catchUp returns once every connection whose hang-up the kernel had or could get at the call is among the departures.
func (h *hangUps) catchUp() {
	before := h.asked.Load()
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.asked.Load() == before { // or another caller has asked since
		h.ask()
	}
}

// ask needs h.mu. It reports whether the kernel has nothing more to tell.
func (h *hangUps) ask() (all bool) {
	h.asked.Add(1)
	for accepts := 0; h.poller >= 0 && accepts < mostAccepts; {
		h.uncover()
		n := h.poll(h.poller)
		if n == 0 {
			return true
		}
		waiting := false
		for _, event := range h.events[:n] {
			if c := h.watched[event.Fd]; c != nil {
				c.depart()
			}
			waiting = waiting || event.Fd == listenerEvent
		}
		if waiting && n < len(h.events) { // the hang-ups that were reported with it may have come first
			h.accept()
			accepts++
		}
	}
	return h.poller < 0
}

// poll needs h.mu. It puts what an epoll instance has to report in h.events, and returns how many those are.
func (h *hangUps) poll(poller int) int {
	for {
		n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(poller), uintptr(unsafe.Pointer(&h.events)), uintptr(len(h.events)), 0, 0, 0)
		if errno == 0 {
			return int(n)
		} else if errno != unix.EINTR {
			panic(os.NewSyscallError("epoll_pwait", errno))
		}
	}
}

// accept needs h.mu.
func (h *hangUps) accept() {
	_ = h.listener.SetDeadline(time.Now().Add(acceptPause)) // in case the connection has gone again
	socket, err := h.listener.Accept()
	if err == nil {
		h.server.admit(socket)
	} else if !errors.Is(err, net.ErrClosed) {
		h.server.warn("cannot accept a connection", "error", err)
		_, _ = h.control(unix.EPOLL_CTL_MOD, h.listener, 0)
		time.AfterFunc(acceptPause, func() {
			h.mu.Lock()
			defer h.mu.Unlock()
			_, _ = h.control(unix.EPOLL_CTL_MOD, h.listener, unix.EPOLLIN)
		})
	}
}

// control needs h.mu. It says which events of a socket the poller reports, and returns the number that they will have.
func (h *hangUps) control(op int, socket syscall.Conn, events uint32) (number int32, err error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	closed := raw.Control(func(fd uintptr) {
		number = int32(fd)
		if socket == h.listener {
			number = listenerEvent
		}
		err = os.NewSyscallError("epoll_ctl", unix.EpollCtl(h.poller, op, int(fd), &unix.EpollEvent{Events: events, Fd: number}))
	})
	return number, errors.Join(closed, err)
}

// watch needs h.mu. A socket that is not the kernel's shows its end only to whoever reads it.
func (h *hangUps) watch(c *conn) (forget func(), err error) {
	socket, isKernels := c.socket.(syscall.Conn)
	if !isKernels {
		return func() {}, nil
	}
	number, err := h.control(unix.EPOLL_CTL_ADD, socket, unix.EPOLLRDHUP|unix.EPOLLONESHOT)
	if err == nil {
		err = h.inflow.watch(c, number)
	}
	if err != nil {
		return nil, err
	}
	h.watched[number] = c
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.inflow.flowing, c)
		if h.watched[number] == c {
			delete(h.watched, number)
		}
	}, nil
}

// serve admits connections until ctx ends. It then calls finish, until whose return catchUp still works.
func (h *hangUps) serve(ctx context.Context, listener net.Listener, finish func() error) error {
	poller, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return errors.Join(os.NewSyscallError("epoll_create1", err), listener.Close())
	}
	if err := h.inflow.open(); err != nil {
		return errors.Join(err, unix.Close(poller), listener.Close())
	}
	own, isKernels := listener.(pollable)
	_ = unix.SetNonblock(poller, isKernels) // so that Go's own poller can wait for it
	file := os.NewFile(uintptr(poller), "hang-ups")
	h.poller, h.listener, h.watched = poller, own, map[int32]*conn{}
	defer func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.poller = -1
		file.Close()
		h.inflow.close()
	}()
	if isKernels {
		err = h.askWhenReady(ctx, file)
		h.catchUp()
		listener.Close()
	} else {
		h.acceptAll(ctx, listener)
	}
	return errors.Join(err, finish())
}

// askWhenReady asks whenever the poller has something to report, until ctx ends.
func (h *hangUps) askWhenReady(ctx context.Context, poller *os.File) error {
	_, err := h.control(unix.EPOLL_CTL_ADD, h.listener, unix.EPOLLIN)
	raw, rawErr := poller.SyscallConn()
	defer context.AfterFunc(ctx, func() { _ = poller.SetReadDeadline(time.Now()) })()
	for err = errors.Join(err, rawErr); err == nil; {
		err = raw.Read(func(uintptr) (again bool) {
			h.mu.Lock()
			defer h.mu.Unlock()
			return !h.ask()
		})
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return nil
	}
	return err
}

// acceptAll is for a listener that is not the kernel's.
func (h *hangUps) acceptAll(ctx context.Context, listener net.Listener) {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
		h.mu.Lock()
		h.server.admit(socket)
		h.mu.Unlock()
	}
}
