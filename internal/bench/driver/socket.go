package driver

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"strings"
	"sync"
	"syscall"
	"time"

	"example.com/muster/internal/fleet"
)

// socket is an authenticated connection whose writes never block, so that one goroutine can write
// to hundreds of them and a frozen voter holds up no other.
type socket struct {
	net.Conn // tcp, or TLS over it
	tcp      *eagerConn
}

func (f *Fleet) dial(ctx context.Context, addr string) (*socket, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	s := &socket{tcp: newEagerConn(conn.(*net.TCPConn))}
	s.Conn = s.tcp
	conn.SetDeadline(time.Now().Add(patience))
	if err := f.introduce(s, fleet.HostOf(addr)); err != nil {
		conn.Close()
		return nil, fmt.Errorf("%s: %w", addr, err)
	}
	conn.SetDeadline(time.Time{})
	return s, nil
}

func (f *Fleet) introduce(s *socket, host string) error {
	if f.config.NeedsTLS(host) {
		config, err := f.tls()
		if err != nil {
			return err
		}
		secure := tls.Client(s.tcp, config)
		if err := secure.Handshake(); err != nil {
			return err
		}
		s.Conn = secure
	}
	if f.config.NeedsPassword(host) {
		if err := f.authenticate(s); err != nil {
			return err
		}
	}
	// The operations on a connection are independent, so under overload some may be refused.
	// An older voter does that unasked, and its error is of no interest.
	_, err := s.ask("CLIENT", "UNORDERED")
	return err
}

func (f *Fleet) authenticate(s *socket) error {
	password, err := f.password()
	if err != nil {
		return err
	}
	reply, err := s.ask("AUTH", password)
	if err == nil && reply != "+OK" {
		err = fmt.Errorf("the password was not accepted: %s", reply)
	}
	return err
}

// ask sends a command whose reply is a single line, with nothing else in flight.
func (s *socket) ask(command, argument string) (string, error) {
	if _, err := s.Write(bulk(bulk([]byte("*2\r\n"), command), argument)); err != nil {
		return "", err
	}
	line, err := bufio.NewReader(s).ReadString('\n')
	return strings.TrimSpace(line), err
}

// eagerConn writes what the kernel will take at once, and keeps the rest for later.
type eagerConn struct {
	net.Conn
	raw     syscall.RawConn
	attempt func(fd uintptr) bool // writeNow, bound once

	mu      sync.Mutex // TLS may write while it reads
	kept    []byte
	writing []byte
	err     error
}

func newEagerConn(conn *net.TCPConn) *eagerConn {
	c := &eagerConn{Conn: conn}
	c.raw, c.err = conn.SyscallConn()
	c.attempt = c.writeNow
	return c
}

// Write with no bytes only tries again those that were kept.
func (c *eagerConn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.writing = p; len(c.kept) > 0 {
		c.kept = append(c.kept, p...)
		c.writing = c.kept
	}
	if len(c.writing) == 0 || c.err != nil {
		return 0, c.err
	}
	if err := c.raw.Write(c.attempt); err != nil {
		c.err = err
	}
	c.kept = append(c.kept[:0], c.writing...)
	return len(p), c.err
}

func (c *eagerConn) writeNow(fd uintptr) (done bool) {
	n, err := syscall.Write(int(fd), c.writing)
	if err != nil && err != syscall.EAGAIN && err != syscall.EINTR {
		c.err = err
	}
	c.writing = c.writing[max(n, 0):]
	return true
}

// backlog is how many bytes the kernel has not yet taken.
func (c *eagerConn) backlog() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.kept)
}
