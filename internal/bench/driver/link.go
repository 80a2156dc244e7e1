package driver

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"example.com/muster/internal/bench"
	"example.com/muster/internal/bench/ledger"
)

const (
	// maxUnsent bounds the bytes that a link holds for a voter that is not reading.
	maxUnsent = 1 << 20
	// A link's read buffer starts at minRead and doubles whenever a read fills it, up to maxRead,
	// which is more than any one reply.
	minRead, maxRead = 8 << 10, 2 << 20
)

// link is one connection, from its dial to its end. Its own goroutine dials and reads; all else
// happens on the client's.
type link struct {
	addr    string
	born    time.Time
	deliver func([]ledger.Answer)
	tickets chan ledger.Ticket // the requests in flight, in order
	socket  atomic.Pointer[socket]
	heard   atomic.Bool
	close   context.CancelFunc
	done    chan struct{}

	up     bool // as of the last flush
	out    []byte
	unsent int // bytes that the kernel refused at the last flush
	quiet  time.Time
}

func newLink(c *client, addr string, now time.Time) *link {
	ctx, cancel := context.WithCancel(context.Background())
	l := &link{
		addr: addr, born: now, quiet: now, deliver: c.config.Deliver,
		tickets: make(chan ledger.Ticket, c.config.Pipeline), close: cancel, done: make(chan struct{}),
	}
	go func() {
		defer close(l.done)
		defer cancel()
		if s, err := c.route.fleet.dial(ctx, addr); err == nil {
			context.AfterFunc(ctx, func() { s.tcp.Close() })
			l.socket.Store(s)
			l.read(s, c)
		}
	}()
	return l
}

func (l *link) room() bool {
	return l.up && len(l.tickets) < cap(l.tickets) && len(l.out)+l.unsent < maxUnsent
}

func (l *link) send(r *bench.Request) {
	l.out = appendRequest(l.out, r)
	l.tickets <- r.Ticket
}

func (l *link) flush() {
	s := l.socket.Load()
	if l.up = s != nil; !l.up || len(l.out)+l.unsent == 0 {
		return
	}
	var err error
	if len(l.out) > 0 {
		_, err = s.Write(l.out)
	} else {
		_, err = s.tcp.Write(nil)
	}
	if err != nil {
		l.close()
	}
	l.out, l.unsent = l.out[:0], s.tcp.backlog()
}

// silence is how long the link has had requests in flight without any reply.
func (l *link) silence(now time.Time) time.Duration {
	if len(l.tickets) == 0 || l.heard.Swap(false) {
		l.quiet = now
	}
	return now.Sub(l.quiet)
}

func (l *link) ended() bool {
	select {
	case <-l.done:
		return true
	default:
		return false
	}
}

// abandonRequests answers for the requests left on a link that has ended.
func (l *link) abandonRequests() {
	l.up = false
	var lost []ledger.Answer
	for len(l.tickets) > 0 {
		lost = append(lost, ledger.Answer{Ticket: <-l.tickets, Outcome: ledger.Lost})
	}
	l.deliver(lost)
}

// read delivers all the replies of each read together, until the connection is of no more use.
func (l *link) read(s *socket, c *client) {
	buf := make([]byte, 0, minRead)
	var answers []ledger.Answer
	for inStep := true; inStep; {
		n, err := s.Read(buf[len(buf):cap(buf)])
		if err != nil || n == 0 {
			return
		}
		buf = buf[:len(buf)+n]
		filled := len(buf) == cap(buf)

		var rest []byte
		answers, rest, inStep = l.parse(answers[:0], buf)
		l.heard.Store(true)
		for i := range answers {
			if a := &answers[i]; a.Outcome == ledger.Moved {
				c.route.redirect(l.addr, a.Value)
			} else if a.Outcome.Final() && !c.served.Load() {
				c.served.Store(true)
			}
		}
		l.deliver(answers)

		if buf = append(buf[:0], rest...); filled && cap(buf) < maxRead {
			buf = slices.Grow(buf, 2*cap(buf)-len(buf))
		}
	}
}

// parse matches the whole replies in buf with their requests.
func (l *link) parse(answers []ledger.Answer, buf []byte) (_ []ledger.Answer, rest []byte, inStep bool) {
	for {
		a, n := parseReply(buf)
		if n == 0 {
			return answers, buf, true
		}
		select {
		case a.Ticket = <-l.tickets:
		default:
			return answers, nil, false
		}
		if answers, buf = append(answers, a), buf[n:]; a.Outcome == ledger.Garbled {
			return answers, nil, false
		}
	}
}
