package recorder

import (
	"context"
	"net"
	"sync"

	"github.com/redis/go-redis/v9"
)

// An endpoint is an address that a client dials, which may be a name. Several
// processes can share a name, and the record must say which of them answered.
// go-redis does not tell which connection carried a command, so an endpoint
// keeps all its connections at one IP address: when the name moves, it closes
// those to the old one.
type endpoint struct {
	name string

	mu    sync.Mutex
	addr  string // where the connections lead; empty before the first
	conns []net.Conn
	moves int
}

func (e *endpoint) follow(dial redis.DialHook) redis.DialHook {
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := dial(ctx, network, addr)
		if err == nil {
			e.add(conn)
		}
		return conn, err
	}
}

func (e *endpoint) add(conn net.Conn) {
	e.mu.Lock()
	defer e.mu.Unlock()
	addr := conn.RemoteAddr().String()
	if e.addr != "" && addr != e.addr {
		for _, old := range e.conns {
			old.Close()
		}
		e.conns = nil
		e.moves++
	}
	if e.addr = addr; addr != e.name { // an IP address never moves
		e.conns = append(e.conns, conn)
	}
}

func (e *endpoint) moveCount() int {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.moves
}

// addrSince returns the IP address and port of an exchange that began at a
// moveCount, or the name if it may have gone to either of two.
func (e *endpoint) addrSince(moves int) string {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.addr == "" || e.moves != moves {
		return e.name
	}
	return e.addr
}
