package loop

import (
	"math"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// A backlog is the kernel's queue of connections to a listener. It is usually as long as the kernel allows, so that
// a burst loses no SYN. But a voter that is short of CPU would reach no caller in so long a queue before that
// had given up. So it is short for a while after callers have given up at a full port. See journal/crowds.md.
type backlog struct {
	ln         net.Listener
	shortUntil time.Duration // zero while it is long
}

const shortBacklog, shortBacklogTime = 256, 3 * time.Second

func (b *backlog) shorten() {
	if b.shortUntil == 0 {
		setBacklog(b.ln, shortBacklog)
	}
	b.shortUntil = uptime() + shortBacklogTime
}

func (b *backlog) restoreIfDue() {
	if b.shortUntil != 0 && uptime() >= b.shortUntil {
		b.shortUntil = 0
		setBacklog(b.ln, math.MaxInt32)
	}
}

// setBacklog drops no connection that is queued already.
func setBacklog(ln net.Listener, length int) {
	switch ln := ln.(type) {
	case interface{ Parts() []net.Listener }:
		for _, part := range ln.Parts() {
			setBacklog(part, length)
		}
	case *net.TCPListener:
		if raw, err := ln.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { _ = unix.Listen(int(fd), length) })
		}
	}
}
