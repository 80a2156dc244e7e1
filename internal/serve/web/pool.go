package web

import (
	"net"
	"time"
)

// A pool has connections by the address that they come from.
type pool map[string]map[*conn]struct{}

func (p pool) add(c *conn) {
	if p[c.from] == nil {
		p[c.from] = map[*conn]struct{}{}
	}
	p[c.from][c] = struct{}{}
}

func (p pool) remove(c *conn) {
	delete(p[c.from], c)
	if len(p[c.from]) == 0 {
		delete(p, c.from)
	}
}

func (p pool) has(c *conn) bool {
	_, found := p[c.from][c]
	return found
}

func (p pool) size() (n int) {
	for _, conns := range p {
		n += len(conns)
	}
	return n
}

// leastNeeded returns the connection that has gone unused for longest, from the address that has most. It may return nil.
func (p pool) leastNeeded(eligible func(*conn) bool) (least *conn) {
	most := 0
	for _, conns := range p {
		for c := range conns {
			if eligible(c) && (len(conns) > most || len(conns) == most && c.used.Load() < least.used.Load()) {
				least, most = c, len(conns)
			}
		}
	}
	return least
}

func anyConn(*conn) bool { return true }

// strangersShare is how many places the known connections leave to strangers, and how many of those may be costly.
func (s *server) strangersShare() int { return max(s.MaxConnections/5, 1) }

// Accept never waits for room, since those that wait in the kernel cannot be told apart.
func (s *server) Accept() (net.Conn, error) {
	socket, err := s.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := newConn(s, socket)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.strangers.size()+s.known.size() >= s.MaxConnections {
		s.evict(s.strangers.leastNeeded(anyConn), crowded)
	}
	s.strangers.add(c)
	return c, nil
}

// markCostly counts a stranger among those that have sent enough to take much memory.
func (s *server) markCostly(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.strangers.has(c) || s.costly.has(c) {
		return
	}
	if s.costly.size() >= s.strangersShare() {
		s.evict(s.costly.leastNeeded(anyConn), crowded)
	}
	s.costly.add(c)
}

// promote gives a stranger a place among the known connections. It reports false if all of those are busy.
func (s *server) promote(c *conn) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.strangers.has(c) {
		return c.isAdmitted()
	}
	if s.known.size() >= s.MaxConnections-s.strangersShare() {
		idle := s.known.leastNeeded(func(c *conn) bool { return c.headers.Load() == 0 })
		if idle == nil {
			return false
		}
		s.evict(idle, crowded)
	}
	s.strangers.remove(c)
	s.costly.remove(c)
	s.known.add(c)
	close(c.admitted)
	c.endTrial()
	return true
}

var started = time.Now()

// charge counts the headers of a request that begins or ends. Beyond the bound, the connection that has most is closed.
func (s *server) charge(c *conn, bytes int64) {
	c.used.Store(int64(time.Since(started)))
	c.headers.Add(bytes)
	total := s.headers.Add(bytes)
	if bytes < 0 || total <= int64(s.MaxHeaders) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	var largest *conn
	var most, open int64 // the requests of closed connections are about to end
	for _, conns := range s.known {
		for c := range conns {
			held := c.headers.Load()
			open += held
			if held > most {
				largest, most = c, held
			}
		}
	}
	if open > int64(s.MaxHeaders) {
		s.evict(largest, outOfMemory)
	}
}

// evict needs s.mu.
func (s *server) evict(c *conn, reason string) {
	s.Dropped(reason)
	s.warnings.Do(func() { s.Log.Warn("closed an HTTP connection to make room", "client", c.from, "reason", reason) })
	s.forget(c)
	c.socket.Close()
}

// forget needs s.mu.
func (s *server) forget(c *conn) {
	s.strangers.remove(c)
	s.costly.remove(c)
	s.known.remove(c)
	c.endTrial()
}
