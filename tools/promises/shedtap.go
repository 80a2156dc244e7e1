package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"sync"
)

const shedReply = "-TRYAGAIN overloaded"

// A shedTap reads what voters send to one Go client. So the evidence of an overload does not come from the client under test.
type shedTap struct {
	mu     sync.Mutex
	seen   bool
	lastAt float64 // when a voter last refused that client as overloaded
}

// throttleMemory is the most seconds for which a refusal may make the client hold back new calls. The client's own is half that.
const throttleMemory = 1

// excuses reports whether a call that began at some time may now fail as overloaded. It must have waited for a quarter
// of its time, and a voter must have refused the client meanwhile, or just before.
func (t *shedTap) excuses(from float64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return now()-from >= rec.lifeOfID()/4 && t.seen && t.lastAt >= from-throttleMemory
}

type dialFunc = func(ctx context.Context, network, addr string) (net.Conn, error)

// around returns a dialer for a client that has no TLS of its own, since the tap has to see plain text.
func (t *shedTap) around(dial dialFunc, config *tls.Config) dialFunc {
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		raw, err := dial(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		if tcp, ok := raw.(*net.TCPConn); ok {
			tcp.SetLinger(0) // as the client does, so that abandoned writes are not delivered later
		}
		c := &tappedConn{Conn: raw, raw: raw, tap: t}
		if config != nil {
			c.Conn = tls.Client(raw, config)
		}
		return c, nil
	}
}

type tappedConn struct {
	net.Conn
	raw  net.Conn
	tap  *shedTap
	tail []byte // the end of the input so far, in which a refusal may have begun
}

func (c *tappedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	input := append(c.tail, p[:n]...)
	if bytes.Contains(input, []byte(shedReply)) {
		c.tap.mu.Lock()
		c.tap.seen, c.tap.lastAt = true, now()
		c.tap.mu.Unlock()
	}
	c.tail = input[max(len(input)-len(shedReply)+1, 0):]
	return n, err
}

// Close leaves out TLS's closing alert, which could block.
func (c *tappedConn) Close() error { return c.raw.Close() }
