package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"time"

	"example.com/muster/client/internal/coalesce"
)

// A socket's buffer starts at minRead. It doubles whenever a read fills it, up to
// maxRead, and beyond that only for as long as one reply needs.
const minRead, maxRead = 4 << 10, 256 << 10

// A socket is a connection to a voter, and the input not yet taken from it.
type socket struct {
	net.Conn // plain, or TLS
	addr     string
	in       []byte
	taken    int // bytes at the start of in

	posted  []byte                                // commands for the next exchange
	awaited []func(reply []byte, err error) error // one for each: what to do with its reply
}

func (o *Options) dialTimeout() time.Duration { return max(o.AttemptTimeout, 3*time.Second) }

// dialTLS connects, with TLS if the options ask for it, and through a poller if one is given.
func (o *Options) dialTLS(ctx context.Context, addr string, poller *coalesce.Poller) (net.Conn, error) {
	conn, err := o.Dialer(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	if tcp, ok := conn.(*net.TCPConn); ok {
		// Closing then resets the connection. Otherwise the kernel would go on
		// trying to deliver writes that were abandoned, perhaps minutes later.
		tcp.SetLinger(0)
		if poller != nil {
			if conn, err = poller.Adopt(tcp); err != nil {
				return nil, err
			}
		}
	}
	if o.TLS == nil {
		return conn, nil
	}
	config := o.TLS.Clone()
	config.DynamicRecordSizingDisabled = true // or a batch takes a system call for each packet
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(addr)
	}
	secure := tls.Client(conn, config)
	if err := secure.HandshakeContext(ctx); err != nil {
		conn.Close()
		return nil, fmt.Errorf("%s: %w", addr, err)
	}
	return secure, nil
}

// open connects to a voter. The password goes with the first exchange.
func (o *Options) open(ctx context.Context, addr string, poller *coalesce.Poller) (*socket, error) {
	conn, err := o.dialTLS(ctx, addr, poller)
	if err != nil {
		return nil, err
	}
	s := &socket{Conn: conn, addr: addr, in: make([]byte, 0, minRead)}
	if o.Username != "" {
		s.post("AUTH", o.Username, o.Password)
	} else if o.Password != "" {
		s.post("AUTH", o.Password)
	}
	return s, nil
}

// Close never blocks. It leaves out TLS's closing alert, which could.
func (s *socket) Close() error {
	if secure, ok := s.Conn.(*tls.Conn); ok {
		return secure.NetConn().Close()
	}
	return s.Conn.Close()
}

// post adds a command to the next exchange, which saves a round trip.
func (s *socket) post(words ...any) {
	s.postFor(func(_ []byte, err error) error { return err }, words...)
}

// postFor is post with a function that takes the reply. Its error ends the exchange.
func (s *socket) postFor(take func(reply []byte, err error) error, words ...any) {
	var c command
	c.add(words...)
	s.posted = c.appendTo(s.posted)
	s.awaited = append(s.awaited, take)
}

// exchange sends the posted commands and one more, with nothing else in flight. It returns
// the last reply, which is valid until the next exchange, or the first error. After an
// error the socket is of no more use.
func (s *socket) exchange(ctx context.Context, words ...any) (reply []byte, err error) {
	stop := context.AfterFunc(ctx, func() { s.Close() })
	s.post(words...)
	_, err = s.Write(s.posted)
	for s.posted = nil; err == nil && len(s.awaited) > 0; {
		if reply, err = s.next(); reply != nil {
			err = s.awaited[0](reply, errorIn(reply))
			s.awaited = s.awaited[1:]
		} else if err == nil {
			err = s.fill()
		}
	}
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", s.addr, err)
	}
	return reply, nil
}

// next takes a whole reply from the input, or returns nil if there is none yet.
// The reply is valid until fill.
func (s *socket) next() ([]byte, error) {
	n, err := replyLength(s.in[s.taken:])
	if n == 0 {
		return nil, err
	}
	s.taken += n
	return s.in[s.taken-n : s.taken], nil
}

// fill waits for more input.
func (s *socket) fill() error {
	rest, full := s.in[s.taken:], len(s.in) == cap(s.in)
	switch {
	case full && (cap(s.in) < maxRead || s.taken == 0):
		s.in = append(make([]byte, 0, 2*cap(s.in)), rest...)
	case cap(s.in) > maxRead && len(rest) == 0:
		s.in = make([]byte, 0, maxRead)
	case s.taken > 0:
		s.in = append(s.in[:0], rest...)
	}
	s.taken = 0
	n, err := s.Read(s.in[len(s.in):cap(s.in)])
	if s.in = s.in[:len(s.in)+n]; n > 0 {
		return nil // an error will come again
	}
	return err
}
