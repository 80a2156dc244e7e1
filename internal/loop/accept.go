package loop

import (
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// gracePerPlace, times the number of places, is how long a stranger is safe.
	// So idle sockets cannot slow admission below a thousand a second.
	gracePerPlace = time.Millisecond
	// acceptPause is the wait after a failed accept. The usual cause is a
	// shortage of descriptors, which only time can cure.
	acceptPause = 100 * time.Millisecond
	// refusalsPerPause bounds what turning a flood away costs. It is high
	// because honest callers wait in the kernel's queue behind the flood.
	refusalsPerPause, refusalPause = 8, time.Millisecond
)

// Accept calls greet on a new goroutine for each connection to ln, until ln is
// closed. Greet does the handshakes, and then has the connection adopted or
// closes it.
//
// Only so many strangers are greeted at once. When every place is taken, the
// oldest is cut off, since turning the newest away would let a few idle sockets
// lock everyone out. But it is first given some time, while newcomers queue in
// the kernel, since a crowd of honest clients must not trample itself.
//
// Each stranger pays a toll (see toll.go), until [Socket.Trust] gives it back.
func Accept(ln net.Listener, places int, log *slog.Logger, greet func(*Socket)) {
	lobby, toll, turn := lobby{places: places}, newToll(places), make(chan struct{}, 1)
	refused, complaints := 0, rate.Sometimes{Interval: time.Minute}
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
		socket := &Socket{TCPConn: nc.(*net.TCPConn), turn: turn}
		if socket.refund = toll.pay(uptime(), nc.RemoteAddr().(*net.TCPAddr).IP); socket.refund == nil {
			complaints.Do(func() {
				log.Warn("turning away a flood of connections that show no credential", "listener", ln.Addr(), "from", nc.RemoteAddr())
			})
			socket.SetLinger(0)
			socket.Close()
			if refused++; refused%refusalsPerPause == 0 {
				time.Sleep(refusalPause)
			}
			continue
		}
		for !lobby.enter(socket) {
			time.Sleep(gracePerPlace)
		}
		go func() {
			defer lobby.leave(socket)
			greet(socket)
		}()
	}
}

var started = time.Now()

func uptime() time.Duration { return time.Since(started) }

// A lobby holds the connections that are being greeted.
type lobby struct {
	places    int
	mu        sync.Mutex
	strangers []*Socket // oldest first
}

// enter reports whether there was, or could be made, a place for s.
func (l *lobby) enter(s *Socket) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.strangers) == l.places {
		oldest := l.strangers[0]
		if uptime() < time.Duration(oldest.safeUntil.Load()) {
			return false
		}
		oldest.Close()
		l.strangers = slices.Delete(l.strangers, 0, 1)
	}
	s.safeUntil.Store(int64(uptime() + time.Duration(l.places)*gracePerPlace))
	l.strangers = append(l.strangers, s)
	return true
}

func (l *lobby) leave(s *Socket) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.strangers = slices.DeleteFunc(l.strangers, func(other *Socket) bool { return other == s })
}
