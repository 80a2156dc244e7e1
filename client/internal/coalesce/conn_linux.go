package coalesce

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A conn is a TCP connection that a Poller serves. One goroutine may read while another
// writes. It has no deadlines: to interrupt it, close it.
type conn struct {
	poller        *Poller
	local, remote net.Addr

	// mu is held, for reading, during each system call, so that fd is not closed and reused meanwhile.
	mu sync.RWMutex
	fd int // -1 once closed

	// Events are edge-triggered. Each channel holds one that has not been waited for.
	readable, writable chan struct{}
	// drained is set while the last read emptied the socket, which saves a read that would find nothing.
	drained bool
	// ending is set once the other side has finished, after which no more events come.
	ending  atomic.Bool
	reader  atomic.Pointer[reader] // nil until Serve, and then served
	served  reader
	output  output
	wroteAt time.Time
}

// leastRetransmitTimeout is just over the 40 ms for which Linux may delay an acknowledgement.
const leastRetransmitTimeout = 50 * time.Millisecond

// Adopt closes tcp, and returns the same connection as served by p.
func (p *Poller) Adopt(tcp *net.TCPConn) (net.Conn, error) {
	defer tcp.Close()
	c := &conn{
		poller: p, local: tcp.LocalAddr(), remote: tcp.RemoteAddr(), drained: true,
		readable: make(chan struct{}, 1), writable: make(chan struct{}, 1),
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil, err
	}
	closed := raw.Control(func(fd uintptr) { c.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if closed != nil || err != nil {
		return nil, errors.Join(closed, os.NewSyscallError("fcntl", err))
	}

	err = unix.SetsockoptInt(c.fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(DeliveryTime.Milliseconds()))
	if err != nil {
		unix.Close(c.fd)
		return nil, os.NewSyscallError("setsockopt", err)
	}
	// Kernels before 6.15 refuse this, and wait their usual 200 ms for a lost packet.
	_ = unix.SetsockoptInt(c.fd, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(leastRetransmitTimeout.Microseconds()))

	p.mu.Lock()
	defer p.mu.Unlock()
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(c.fd)}
	if err := unix.EpollCtl(p.sockets, unix.EPOLL_CTL_ADD, c.fd, &event); err != nil {
		unix.Close(c.fd)
		return nil, os.NewSyscallError("epoll_ctl", err)
	}
	p.conns[event.Fd] = c
	return c, nil
}

// ready notes events, and returns the reader that must now run, if any.
func (c *conn) ready(events uint32) (r *reader) {
	const ended = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
	if events&ended != 0 {
		c.ending.Store(true)
	}
	if events&(unix.EPOLLIN|ended) != 0 {
		signal(c.readable)
		r = c.reader.Load()
	}
	if events&(unix.EPOLLOUT|ended) != 0 {
		signal(c.writable)
	}
	return r
}

func (c *conn) Read(p []byte) (int, error) {
	for r := c.reader.Load(); len(p) > 0; {
		mayHaveInput := c.awaitInput(r)
		if !mayHaveInput {
			return 0, unix.EAGAIN
		}
		n, err := c.transfer(unix.SYS_RECVFROM, p)
		if r != nil {
			r.quota -= n
		}
		c.drained = err == unix.EAGAIN || err == nil && n < len(p) && !c.ending.Load()
		switch {
		case err == nil && n == 0:
			c.drained = false
			return 0, io.EOF
		case err != unix.EAGAIN:
			return n, err
		}
	}
	return 0, nil
}

func (c *conn) Write(p []byte) (written int, _ error) {
	gathered := c.output.gather(p)
	if gathered {
		return len(p), nil
	}
	c.acknowledgeLate()
	for written < len(p) {
		n, err := c.transfer(unix.SYS_SENDTO, p[written:])
		written += n
		if err == unix.EAGAIN {
			<-c.writable
		} else if err != nil {
			return written, err
		}
	}
	return written, nil
}

// acknowledgeLate lets the next request carry the acknowledgement of this one's reply, if it comes within 40 ms.
// On a connection that is seldom used, Linux would otherwise answer every reply with a packet of its own.
// The kernel forgets the option whenever those 40 ms run out.
func (c *conn) acknowledgeLate() {
	last := c.wroteAt
	c.wroteAt = time.Now()
	if c.wroteAt.Sub(last) < 20*time.Millisecond {
		return
	}
	c.mu.RLock()
	defer c.mu.RUnlock()
	var off int32
	unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(c.fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK,
		uintptr(unsafe.Pointer(&off)), unsafe.Sizeof(off), 0)
}

func (c *conn) transfer(call uintptr, p []byte) (int, error) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for c.fd >= 0 {
		n, _, errno := unix.RawSyscall6(call, uintptr(c.fd), uintptr(unsafe.Pointer(&p[0])),
			uintptr(len(p)), unix.MSG_NOSIGNAL, 0, 0)
		if errno == 0 {
			return int(n), nil
		} else if errno != unix.EINTR {
			return 0, errno
		}
	}
	return 0, net.ErrClosed
}

func (c *conn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.fd < 0 {
		return net.ErrClosed
	}
	p := c.poller
	p.mu.Lock()
	delete(p.conns, int32(c.fd))
	p.mu.Unlock()
	err := unix.Close(c.fd) // which also takes it out of the epoll set
	c.fd = -1
	if r := c.ready(unix.EPOLLHUP); r != nil {
		signal(r.turn)
	}
	return err
}

func (c *conn) LocalAddr() net.Addr              { return c.local }
func (c *conn) RemoteAddr() net.Addr             { return c.remote }
func (c *conn) SetDeadline(time.Time) error      { return os.ErrNoDeadline }
func (c *conn) SetReadDeadline(time.Time) error  { return os.ErrNoDeadline }
func (c *conn) SetWriteDeadline(time.Time) error { return os.ErrNoDeadline }

// HasEnded reports whether a connection is known to have ended, without reading from it.
func HasEnded(nc net.Conn) bool {
	c, adopted := nc.(*conn)
	return adopted && c.ending.Load()
}
