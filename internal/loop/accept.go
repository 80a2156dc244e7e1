package loop

import (
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// gracePerPlace, times the number of places, is how long a stranger is safe.
	// So idle sockets cannot slow admission below a thousand a second.
	gracePerPlace = time.Millisecond
	// acceptPause is the wait after a failed accept. The usual cause is a
	// shortage of descriptors, which only time can cure.
	acceptPause = 100 * time.Millisecond
)

// Accept calls greet on a new goroutine for each connection to ln, until ln is
// closed. Greet does the handshakes, and then has the connection adopted or
// closes it.
//
// Only so many strangers are greeted at once. When every place is taken, the
// oldest is cut off, since turning the newest away would let a few idle sockets
// lock everyone out. But it is first given some time, while newcomers queue in
// the kernel, since a crowd of honest clients must not trample itself.
func Accept(ln net.Listener, places int, log *slog.Logger, greet func(*Socket)) {
	lobby := lobby{places: places}
	for failing := false; ; {
		nc, err := ln.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			if !failing {
				log.Warn("cannot accept connections; check the limit on open files", "listener", ln.Addr(), "error", err)
			}
			failing = true
			time.Sleep(acceptPause)
			continue
		}
		failing = false
		for !lobby.enter(nc) {
			time.Sleep(gracePerPlace)
		}
		go func() {
			defer lobby.leave(nc)
			greet(&Socket{TCPConn: nc.(*net.TCPConn)})
		}()
	}
}

// A lobby holds the connections that are being greeted.
type lobby struct {
	places    int
	mu        sync.Mutex
	strangers []stranger // oldest first
}

type stranger struct {
	conn  net.Conn
	since time.Time
}

// enter reports whether there was, or could be made, a place for nc.
func (l *lobby) enter(nc net.Conn) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.strangers) == l.places {
		oldest := l.strangers[0]
		if time.Since(oldest.since) < time.Duration(l.places)*gracePerPlace {
			return false
		}
		oldest.conn.Close()
		l.strangers = slices.Delete(l.strangers, 0, 1)
	}
	l.strangers = append(l.strangers, stranger{nc, time.Now()})
	return true
}

func (l *lobby) leave(nc net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.strangers = slices.DeleteFunc(l.strangers, func(s stranger) bool { return s.conn == nc })
}
