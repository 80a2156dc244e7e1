package web

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"
)

// A stranger may send one request. Parsed headers take up to twenty times their
// size, so only maxLargeStrangers at a time may send more than smallRequest bytes.
// One is costly once it has sent more than a greeting, which fits HTTP/2's settings, or a handshake of over smallRequest.
const (
	greeting          = 256
	smallRequest      = 8 << 10
	maxLargeStrangers = 64
	maxHandshake      = 64 << 10
)

// A conn is what package http reads. It does its own TLS, so that it can see where a stranger's request ends.
type conn struct {
	net.Conn
	server *server
	socket net.Conn
	from   string
	// isOwners means that Config.Owners allow its caller.
	isOwners bool

	admitted chan struct{}
	// trial lasts for as long as it is a stranger, and open.
	trial    context.Context
	endTrial context.CancelFunc
	used     atomic.Int64 // when a request last began or ended
	headers  atomic.Int64 // the bytes of those in progress

	// Only Read changes the rest.
	handshake *limitedConn // under its TLS, until that is set up
	security  *tls.ConnectionState
	received  int
	large     bool
	frames    frames
}

func newConn(s *server, socket net.Conn) *conn {
	c := &conn{Conn: socket, server: s, socket: socket, isOwners: s.Owners.Made(socket), admitted: make(chan struct{})}
	c.from, _, _ = net.SplitHostPort(socket.RemoteAddr().String())
	c.trial, c.endTrial = context.WithCancel(context.Background())
	c.used.Store(int64(time.Since(started)))
	if s.TLS != nil {
		c.handshake = &limitedConn{socket, c, io.LimitedReader{R: socket, N: maxHandshake}}
		c.Conn = tls.Server(c.handshake, s.secure)
	}
	return c
}

type connKey struct{}

func withConn(ctx context.Context, c net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, c)
}

func connOf(r *http.Request) *conn { return r.Context().Value(connKey{}).(*conn) }

func (c *conn) isAdmitted() bool {
	select {
	case <-c.admitted:
		return true
	default:
		return false
	}
}

func (c *conn) Read(p []byte) (int, error) {
	if c.handshake != nil {
		if err := c.shakeHands(); err != nil {
			c.socket.Close()
			return 0, err
		}
	}
	if c.isAdmitted() {
		return c.Conn.Read(p)
	}
	if err := c.awaitLeave(); err != nil {
		return 0, err
	}
	n, err := c.Conn.Read(p[:min(len(p), smallRequest, c.frames.wanted())])
	c.received += n
	c.frames.follow(p[:n])
	if c.received > greeting {
		c.server.markCostly(c)
	}
	return n, err
}

// awaitLeave returns once a stranger may send more.
func (c *conn) awaitLeave() error {
	var tokens chan struct{}
	switch {
	case c.frames.requests > 1:
	case c.received >= smallRequest && !c.large:
		tokens = c.server.largeStrangers
	default:
		return nil
	}
	select {
	case tokens <- struct{}{}:
		c.large = true
		context.AfterFunc(c.trial, func() { <-tokens })
	case <-time.After(TransferTimeout):
		return os.ErrDeadlineExceeded
	case <-c.trial.Done():
		if !c.isAdmitted() {
			return net.ErrClosed
		}
	}
	return nil
}

func (c *conn) Close() error {
	err := c.Conn.Close() // it keeps its place while TLS says goodbye
	c.server.mu.Lock()
	defer c.server.mu.Unlock()
	c.server.forget(c)
	return err
}

func (s *server) configForClient(*tls.ClientHelloInfo) (*tls.Config, error) {
	config, err := s.TLS()
	if err != nil {
		s.warnings.Do(func() { s.Log.Warn("refusing every handshake", "error", err) })
		return nil, err
	}
	config = config.Clone()
	if s.HTTP2 {
		config.NextProtos = []string{"h2", "http/1.1"}
	}
	return config, nil
}

func (c *conn) shakeHands() error {
	ctx, cancel := context.WithTimeout(context.Background(), TransferTimeout)
	defer cancel()
	secure := c.Conn.(*tls.Conn)
	err := secure.HandshakeContext(ctx)
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		_, _ = io.WriteString(c.socket, "HTTP/1.0 400 Bad Request\r\n\r\nthis port needs TLS: use https\n")
	}
	if errors.As(err, new(*tls.CertificateVerificationError)) && c.server.Distrusted != nil {
		c.server.Distrusted(c.from)
	}
	if err == nil {
		c.handshake.reader.N = math.MaxInt64
		c.handshake, c.security = nil, new(secure.ConnectionState())
	}
	return err
}

type limitedConn struct {
	net.Conn
	owner  *conn
	reader io.LimitedReader
}

func (c *limitedConn) Read(p []byte) (int, error) {
	n, err := c.reader.Read(p)
	if c.reader.N < maxHandshake-smallRequest {
		c.owner.server.markCostly(c.owner)
	}
	return n, err
}
