package loop

import (
	"slices"
	"sync"
	"sync/atomic"
)

// A leader at its peak encrypts and sends each entry to four followers, which takes as long as applying it. That needs none of
// the state that the loop owns, so an overworked loop hands it to a crew of helpers (loan.go). Any other loop has none, and
// wakes none. A second crew, of one, makes a busy loop's blocking calls (blocking.go). journal/io-threads.md has the measurements.

const (
	// A system call on a socket costs about as much as this many more bytes in it.
	callLoad = 8 << 10
	// helperLoad is how much work, in bytes, makes it worth waking one more helper.
	helperLoad = 128 << 10
	// A helper ends when it has had no chore for so many holds of its thread.
	idleHolds = int(period / longestHold)
)

// A chore is work for any helper.
type chore interface{ do() }

// A crew is the helpers of one loop. Each holds its thread while it waits, as a busy loop does (poller.go).
// Waking a parked goroutine would cost several times as much, and Go would first offer it the loop's own thread.
type crew struct {
	// bell is a futex, which changes whenever chores are added.
	bell atomic.Uint32

	mu              sync.Mutex
	queue           queue
	running, asleep int
}

type queue struct {
	chores []chore
	next   int
}

func (q *queue) pop() (c chore) {
	if q.next < len(q.chores) {
		c, q.chores[q.next] = q.chores[q.next], nil
		q.next++
	}
	if 2*q.next >= len(q.chores) {
		q.chores, q.next = slices.Delete(q.chores, 0, q.next), 0
	}
	return c
}

func (l *Loop) mayBeHelped() bool { return l.alwaysHelped || l.Helpers != nil && l.Overworked() }

// helpersFor returns how many helpers are worth waking for so much work.
func (l *Loop) helpersFor(load int) int {
	if l.alwaysHelped {
		return 2
	}
	if load < helperLoad || !l.mayBeHelped() {
		return 0
	}
	return min(load/helperLoad, l.Helpers())
}

// assign queues some chores, and has at least so many of a crew's helpers awake.
func assign[C chore](w *crew, helpers int, chores ...C) {
	if len(chores) == 0 {
		return
	}
	w.mu.Lock()
	for _, c := range chores {
		w.queue.chores = append(w.queue.chores, c)
	}
	wake := min(helpers-(w.running-w.asleep), w.asleep)
	for ; w.running < helpers; w.running++ {
		go w.help()
	}
	w.bell.Add(1)
	w.mu.Unlock()
	if wake > 0 {
		rawFutexWake(&w.bell, wake)
	}
}

func (w *crew) help() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for idle := 0; ; {
		switch c := w.queue.pop(); {
		case c != nil:
			idle = 0
			w.mu.Unlock()
			c.do()
			w.mu.Lock()
		case idle == idleHolds:
			w.running--
			return
		default:
			idle++
			w.asleep++
			rung := w.bell.Load()
			w.mu.Unlock()
			goyield()
			rawFutexWait(&w.bell, rung, longestHold)
			w.mu.Lock()
			w.asleep--
		}
	}
}
