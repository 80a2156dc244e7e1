package proxy

import (
	"net"
	"runtime"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.com/muster/internal/store/cacheline"
)

// postmen are the goroutines that deliver lones. Writing to a socket costs more than all the rest of a
// command, so the one that reads a group's replies could not keep up. There are none while there is no work.
type postmen struct {
	mu      sync.Mutex
	waiting []*lone
	next    int // in waiting
	working int
}

// A postman takes so many lones at a time, and another begins if more are left for each.
const postmansRound = 8

var mostPostmen = runtime.GOMAXPROCS(0)

func (p *postmen) add(l *lone) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.waiting = append(p.waiting, l)
	if len(p.waiting)-p.next > p.working*postmansRound && p.working < mostPostmen {
		p.working++
		go p.work()
	}
}

func (p *postmen) work() {
	var room [postmansRound]*lone
	for round := p.take(room[:]); len(round) > 0; round = p.take(room[:]) {
		for _, l := range round {
			cacheline.Prefetch(l)
		}
		for _, l := range round {
			l.conn.footprint.Prefetch()
		}
		for _, l := range round {
			l.deliver()
		}
	}
}

// take counts its caller out if there are none.
func (p *postmen) take(room []*lone) []*lone {
	p.mu.Lock()
	defer p.mu.Unlock()
	n := copy(room, p.waiting[p.next:])
	p.next += n
	if p.next >= len(p.waiting)/2 {
		left := copy(p.waiting, p.waiting[p.next:])
		clear(p.waiting[left:])
		p.waiting, p.next = p.waiting[:left], 0
	}
	if n == 0 {
		p.working--
	}
	return room[:n]
}

// direct writes to a socket without waiting. It does not tell Go's runtime, whose monitor would hand the processor to another thread during each.
type direct struct {
	raw     syscall.RawConn // nil if the socket has none
	attempt func(fd uintptr)
	bytes   []byte
	written int
}

func (d *direct) open(socket net.Conn) {
	if withFile, has := socket.(syscall.Conn); has {
		d.raw, _ = withFile.SyscallConn()
	}
	d.attempt = func(fd uintptr) {
		n, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(unsafe.Pointer(&d.bytes[0])), uintptr(len(d.bytes)), unix.MSG_NOSIGNAL, 0, 0)
		if errno == 0 {
			d.written = int(n)
		}
	}
}

// write returns how many bytes the socket took. An ordinary write of the rest will find any error.
func (d *direct) write(bytes []byte) int {
	d.bytes, d.written = bytes, 0
	if d.raw != nil && len(bytes) > 0 {
		_ = d.raw.Control(d.attempt)
	}
	d.bytes = nil
	return d.written
}
