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
	// gracePerPending, times maxPending, is how long a new connection is safe from being
	// cut off. So idle sockets cannot slow admission below a thousand a second.
	gracePerPending = time.Millisecond
	// sweepEvery is how often a full port looks for callers that have hung up while they waited.
	sweepEvery = 20 * time.Millisecond
	// acceptPause is the wait after a failed accept. The usual cause is a
	// shortage of descriptors, which only time can cure.
	acceptPause = 100 * time.Millisecond
	// refusalsPerPause bounds what turning a flood away costs. It is high
	// because honest clients wait in the kernel's queue behind the flood.
	refusalsPerPause, refusalPause = 8, time.Millisecond
)

// Accept calls handshake on a new goroutine for each connection to ln, until ln is
// closed. That function must have the connection adopted, or close it.
//
// At most maxPending handshakes run at once. Beyond that the oldest is cut off,
// since refusing the newest would let a few idle sockets lock everyone out. The
// oldest first gets a grace period, while new connections queue in the kernel, so
// that many honest clients that connect together do not cut each other off.
//
// Each connection takes a token (see limiter.go), which [Socket.Trust] returns.
// One that waits for it counts as pending.
func Accept(ln net.Listener, maxPending int, log *slog.Logger, handshake func(*Socket)) {
	pending, limiter, turn := pendingHandshakes{limit: maxPending}, newHandshakeLimiter(maxPending), new(turnstile)
	refused, warnings, sweeps := 0, rate.Sometimes{Interval: time.Minute}, rate.Sometimes{Interval: sweepEvery}
	turnAway := func(socket *Socket) {
		warnings.Do(func() {
			log.Warn("turning away a flood of connections that show no credential",
				"listener", ln.Addr(), "from", socket.RemoteAddr())
		})
		socket.SetLinger(0)
		socket.Close()
	}
	queue := backlog{ln: ln}
	sweep := func() {
		if dismissed := turn.dismissAbandoned(); dismissed {
			queue.shorten()
		}
	}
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
		queue.restoreIfDue()
		socket := &Socket{TCPConn: nc.(*net.TCPConn), turn: turn}
		if socket.abandonedHello() {
			socket.Close()
			continue
		}
		socket.ticket = limiter.admit(nc.RemoteAddr().(*net.TCPAddr).IP)
		if socket.ticket == nil {
			turnAway(socket)
			refused++
			if refused%refusalsPerPause == 0 {
				time.Sleep(refusalPause)
			}
			continue
		}
		retransmitSoon(socket.TCPConn)
		for !pending.enter(socket) {
			sweeps.Do(sweep)
			time.Sleep(gracePerPending)
		}
		go func() {
			defer pending.leave(socket)
			if !socket.awaitToken() {
				turnAway(socket)
				return
			}
			handshake(socket)
			socket.ticket.expire(socket.wastedHandshake)
		}()
	}
}

var started = time.Now()

func uptime() time.Duration { return time.Since(started) }

// pendingHandshakes holds the connections whose handshake function is running.
type pendingHandshakes struct {
	limit   int
	mu      sync.Mutex
	sockets []*Socket // oldest first
}

// enter reports whether there was, or could be made, room for s.
func (p *pendingHandshakes) enter(s *Socket) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.sockets) == p.limit {
		oldest := p.sockets[0]
		if uptime() < time.Duration(oldest.safeUntil.Load()) {
			return false
		}
		oldest.Close()
		p.sockets = slices.Delete(p.sockets, 0, 1)
	}
	s.safeUntil.Store(int64(uptime() + time.Duration(p.limit)*gracePerPending))
	p.sockets = append(p.sockets, s)
	return true
}

func (p *pendingHandshakes) leave(s *Socket) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sockets = slices.DeleteFunc(p.sockets, func(other *Socket) bool { return other == s })
}
