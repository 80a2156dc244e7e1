package loop

import (
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// With hundreds of clients, a read brings only a command or two, and costs more than they do. So while the loop goes
// through a turn's readable connections from the front, helpers receive and decrypt for it from the back. The loop
// never waits for a helper to start, and no prefetch outlasts the gathering of input.

const (
	// A helper makes room for twice as much as the connection's last read brought, within these bounds.
	// The loop itself reads a connection that sends more.
	leastPrefetch, mostPrefetch = 4 << 10, 128 << 10
	// prefetchBudget bounds a turn's input that is read before any handler has agreed to it.
	prefetchBudget = 2 << 20
)

// A prefetch is a connection's state in this. Whoever holds its lock may use the connection's TLS input.
type prefetch struct {
	listed   bool // in Loop.prefetching, and not yet ended; only the loop uses this
	lastRead int  // likewise

	mu     sync.Mutex
	wanted int      // how much a helper may receive
	input  *fetched // what one got
}

// fetched is the outcome of one read.
type fetched struct {
	plain       []byte
	received    int
	filled      bool
	err, tlsErr error
}

var (
	idleFetched = sync.Pool{New: func() any { return new(fetched) }}
	idleRaw     = sync.Pool{New: func() any { return new([mostPrefetch]byte) }}
)

// prefetch sets the crew to read, if that is worth it.
func (l *Loop) prefetch(events []unix.EpollEvent) {
	if !l.mayBeHelped() {
		return
	}
	conns, load, room := l.prefetching, 0, 0
	for _, e := range slices.Backward(events) {
		if c := l.conns[e.Fd]; c != nil && e.Events == unix.EPOLLIN && c.mayPrefetch() && room < prefetchBudget {
			conns, load, room = append(conns, c), load+callLoad+c.prefetch.lastRead, room+c.prefetch.room()
		}
	}
	l.prefetching = conns
	if helpers := l.helpersFor(load); helpers > 0 {
		for _, c := range conns {
			p := &c.prefetch
			lockSoon(&p.mu)
			p.listed, p.wanted = true, p.room()
			p.mu.Unlock()
		}
		l.crew.add(&l.crew.first, (*Conn).fetch, conns, helpers)
	}
}

func (p *prefetch) room() int { return max(2*p.lastRead, leastPrefetch) }

func (c *Conn) mayPrefetch() bool {
	return c.urgency == Deferrable && c.wantsInput() && c.prefetch.room() <= mostPrefetch &&
		len(c.ahead.chunks) == 0 && !c.socket.limited.Load()
}

// fetch is a helper's chore.
func (c *Conn) fetch() {
	p := &c.prefetch
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.wanted == 0 {
		return
	}
	f, raw := idleFetched.Get().(*fetched), idleRaw.Get().(*[mostPrefetch]byte)
	defer idleRaw.Put(raw)
	n, err := rawReceive(c.fd, raw[:p.wanted])
	*f = fetched{plain: f.plain[:0], received: n, filled: n == p.wanted, err: err}
	p.wanted, p.input = 0, f
	if c.tls == nil {
		f.plain = append(f.plain, raw[:n]...)
	} else if err == nil {
		for c.socket.received, f.plain = raw[:n], slices.Grow(f.plain, n); f.tlsErr == nil; {
			f.plain, f.tlsErr = c.decryptRecord(f.plain)
		}
		c.socket.received = nil
	}
}

// endPrefetch keeps helpers from c's input from now on, and returns what one has read, if any has.
func (c *Conn) endPrefetch() (f *fetched) {
	if p := &c.prefetch; p.listed {
		lockSoon(&p.mu)
		f, p.input, p.listed, p.wanted = p.input, nil, false, 0
		p.mu.Unlock()
	}
	return f
}

// offerFetched does the rest of readOnce.
func (c *Conn) offerFetched(f *fetched) (offered bool) {
	defer idleFetched.Put(f)
	c.noteRead(f.received, f.filled, f.err)
	switch {
	case f.err != nil:
	case c.tls == nil:
		c.offer(f.plain)
	default:
		c.offerDecrypted(f.plain, f.tlsErr)
	}
	return f.err == nil
}

// endPrefetches is for the connections whose handlers chose not to read. Their input is withheld, as the rest of any read would be.
func (l *Loop) endPrefetches() {
	for _, c := range l.prefetching {
		if f := c.endPrefetch(); f != nil {
			c.offerFetched(f)
		}
	}
	clear(l.prefetching)
	l.prefetching = l.prefetching[:0]
}

// lockSoon takes a lock that a helper holds for a few microseconds. To be parked and woken would take the loop far longer.
func lockSoon(mu *sync.Mutex) {
	const tries = 1 << 15
	for range tries {
		if mu.TryLock() {
			return
		}
	}
	mu.Lock()
}
