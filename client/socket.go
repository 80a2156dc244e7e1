package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"example.com/muster/client/internal/coalesce"
	"example.com/muster/client/internal/identity"
	"example.com/muster/internal/config/password"
	"example.com/muster/internal/serve/replies"
)

// A socket's buffer starts at minRead. It doubles whenever a read fills it, up to
// maxRead, and beyond that only for as long as one reply needs.
const minRead, maxRead = 4 << 10, 256 << 10

// keepAlive is how often the kernel tests an idle connection. Calls have timeouts of their own, so
// that only keeps a firewall's memory of it fresh, and a fleet's clients hold many thousands.
const keepAlive = time.Minute

// A socket is a connection to a voter, and the input not yet taken from it.
type socket struct {
	fleet    string // as its voter has stated it
	net.Conn        // plain, or TLS
	addr     string
	login    login
	in       []byte
	taken    int     // bytes at the start of in
	client   *Client // is told what the voter says of the login
	loggedIn bool
	bytes    atomic.Int64 // of commands and replies; see wear.go

	posted  []byte                                // commands for the next exchange
	awaited []func(reply []byte, err error) error // one for each: what to do with its reply
}

// dialTimeout leaves time for a busy voter to get round to the handshake.
func (c *Client) dialTimeout() time.Duration { return max(c.options.AttemptTimeout, 5*time.Second) }

// tlsConfig returns a new configuration for a connection to a voter, or nil if there is no TLS.
func (c *Client) tlsConfig(addr string) *tls.Config {
	config := c.options.TLS.Clone()
	if config != nil {
		host, _, _ := net.SplitHostPort(addr)
		config.ServerName = cmp.Or(config.ServerName, *c.serverName.Load(), host)
		config.DynamicRecordSizingDisabled = true // or a batch takes a system call for each packet
	}
	return config
}

// open connects to a voter, through a poller if one is given. The password goes with the first exchange.
func (c *Client) open(ctx context.Context, addr string, poller *coalesce.Poller) (*socket, error) {
	return c.openTelling(ctx, addr, poller, func() {})
}

// openTelling calls accepted between the dial and the handshake.
func (c *Client) openTelling(ctx context.Context, addr string, poller *coalesce.Poller, accepted func()) (*socket, error) {
	login, err := c.loginFor(ctx, addr)
	if err != nil {
		return nil, err
	}
	c.dials.Add(1)
	conn, err := c.options.Dialer(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	if tcp, ok := conn.(*net.TCPConn); ok {
		// Closing then resets the connection. Otherwise the kernel would go on
		// trying to deliver writes that were abandoned, perhaps minutes later.
		tcp.SetLinger(0)
		if poller != nil {
			conn, err = poller.Adopt(tcp)
			if err != nil {
				return nil, err
			}
		}
	}
	accepted()
	return c.greet(ctx, conn, login)
}

// greet does the TLS handshake with a voter, if there is one, and posts the login and the question of which fleet it belongs to.
func (c *Client) greet(ctx context.Context, conn net.Conn, login login) (*socket, error) {
	addr, sent := login.addr, login.password
	if config := c.tlsConfig(addr); config != nil {
		secure := tls.Client(conn, config)
		if err := secure.HandshakeContext(ctx); err != nil {
			conn.Close()
			return nil, fmt.Errorf("%s: %w", addr, err)
		}
		proof, err := password.ToSend(login.username, sent, secure.ConnectionState())
		if err != nil {
			conn.Close()
			err = fmt.Errorf("%s: %w", addr, errorReply("WRONGPASS "+err.Error()))
			c.noteRefusal(login, err)
			return nil, err
		}
		conn, sent = secure, proof
	}
	s := &socket{Conn: conn, addr: addr, login: login, client: c, in: make([]byte, 0, minRead)}
	if login.username != "" {
		s.post("AUTH", login.username, sent)
	} else if login.password != "" {
		s.post("AUTH", sent)
	}
	s.postFor(s.checkFleet, "INFO", identity.Section)
	return s, nil
}

// checkFleet takes the answer to that question.
func (s *socket) checkFleet(reply []byte, err error) error {
	info, err := textOf(reply, err)
	s.fleet = identity.NameIn(info)
	return cmp.Or(err, s.client.identity.Admit(s.fleet))
}

// Close never blocks. It leaves out TLS's closing alert, which could.
func (s *socket) Close() error { return s.raw().Close() }

// raw returns the connection beneath any TLS.
func (s *socket) raw() net.Conn {
	if secure, ok := s.Conn.(*tls.Conn); ok {
		return secure.NetConn()
	}
	return s.Conn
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
		reply, err = s.next()
		if reply != nil {
			err = s.awaited[0](reply, errorIn(reply))
			s.awaited = s.awaited[1:]
		} else if err == nil {
			err = s.fill()
		}
	}
	if !stop() {
		err = ctx.Err()
	}
	if err == nil {
		if !s.loggedIn {
			s.loggedIn = true
			s.client.noteAcceptance(s.login)
		}
		return reply, nil
	}
	err = fmt.Errorf("%s: %w", s.addr, err)
	if _, bad := badLogin(err); bad {
		s.client.noteRefusal(s.login, err)
	}
	return nil, err
}

// next takes a whole reply from the input, or returns nil if there is none yet.
// The reply is valid until fill.
func (s *socket) next() ([]byte, error) {
	n, err := replies.Length(s.in[s.taken:])
	if n == 0 {
		return nil, err
	}
	s.taken += n
	return s.in[s.taken-n : s.taken], nil
}

// Connections share their room for input, so that a busy process finds it in its cache.
type inputRoom [64 << 10]byte

var idleInputs = sync.Pool{New: func() any { return new(inputRoom) }}

// A loan is where a socket's input has been moved to, if anywhere: a shared room, or the free end of an attendant's Scratch.
type loan struct {
	room *inputRoom
	by   *coalesce.Attendant
	own  []byte
}

// leastScratch is room for a whole record of TLS.
const leastScratch = 16 << 10

// borrow moves the input, unless it is much of a large reply. The attendant may be nil. Replies in a shared room are valid until giveBack.
func (s *socket) borrow(by *coalesce.Attendant) (l loan) {
	var to []byte
	switch rest := len(s.in) - s.taken; {
	case rest > len(l.room)/2:
		return loan{}
	case by != nil && cap(by.Scratch)-len(by.Scratch) >= rest+leastScratch:
		l.by, to = by, by.Scratch[len(by.Scratch):]
	default:
		l.room = idleInputs.Get().(*inputRoom)
		to = l.room[:0]
	}
	l.own, s.in, s.taken = s.in, append(to, s.in[s.taken:]...), 0
	return l
}

func (s *socket) giveBack(l loan) {
	if l.room == nil && l.by == nil {
		return
	}
	if l.by != nil {
		l.by.Scratch = l.by.Scratch[:len(l.by.Scratch)+s.taken]
	}
	if cap(l.own) > maxRead {
		l.own = make([]byte, 0, minRead)
	}
	s.in, s.taken = append(l.own[:0], s.in[s.taken:]...), 0
	if l.room != nil {
		idleInputs.Put(l.room)
	}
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
	s.in = s.in[:len(s.in)+n]
	s.bytes.Add(int64(n))
	if n > 0 {
		return nil // an error will come again
	}
	return err
}
