package proxy

import (
	"runtime"
	"sync"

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
