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
	// maxStrangers bounds the handshakes in progress on one listener.
	maxStrangers = 256
	// acceptPause is the wait after a failed accept. The usual cause is a
	// shortage of descriptors, which only time can cure.
	acceptPause = 100 * time.Millisecond
)

// Accept calls greet on a new goroutine for each connection to ln, until ln is
// closed. Greet does the handshakes, and then has the connection adopted or
// closes it.
//
// When too many handshakes are in progress the oldest is cut off. Turning the
// newest away would let a few idle sockets lock everyone out.
func Accept(ln net.Listener, log *slog.Logger, greet func(*Socket)) {
	var waiting strangers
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
		waiting.add(nc)
		go func() {
			defer waiting.remove(nc)
			greet(&Socket{TCPConn: nc.(*net.TCPConn)})
		}()
	}
}

// strangers are the connections still in their handshakes, oldest first.
type strangers struct {
	mu    sync.Mutex
	conns []net.Conn
}

func (s *strangers) add(nc net.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.conns) == maxStrangers {
		s.conns[0].Close()
		s.conns = slices.Delete(s.conns, 0, 1)
	}
	s.conns = append(s.conns, nc)
}

func (s *strangers) remove(nc net.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.Index(s.conns, nc); i >= 0 {
		s.conns = slices.Delete(s.conns, i, i+1)
	}
}
