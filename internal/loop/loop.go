// Package loop runs all of a process's callbacks on one goroutine, so that
// the state they share needs no locks.
//
// The loop works in turns. A turn feeds every handler the input that has
// arrived, runs the functions that other goroutines have posted, calls the
// owner's work function once, and then writes what all of them had to say:
// one write for each connection, however many messages it holds.
//
// Only [Loop.Post], [Loop.Now] and [Loop.Done] may be called from other
// goroutines.
package loop

import (
	"sync"
	"time"
)

// A Loop owns a set of connections and one timer.
type Loop struct {
	epoch   time.Time
	conns   map[*Conn]struct{}
	dirty   []*Conn // have output that this turn must flush
	stopped bool
	done    chan struct{}

	mu     sync.Mutex
	posted []func()
	wake   chan struct{}
}

// New returns a loop that is ready to Run.
func New() (*Loop, error) {
	return &Loop{
		epoch: time.Now(),
		conns: make(map[*Conn]struct{}),
		done:  make(chan struct{}),
		wake:  make(chan struct{}, 1),
	}, nil
}

// Now returns the monotonic time since the loop was made.
func (l *Loop) Now() time.Duration { return time.Since(l.epoch) }

// Post has f called on the loop, after everything posted before it. It never
// blocks. Functions posted to a loop that has stopped are not called.
func (l *Loop) Post(f func()) {
	l.mu.Lock()
	l.posted = append(l.posted, f)
	l.mu.Unlock()
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// Run takes turns until Stop is called, and then aborts every connection. It
// calls work at the end of each turn; work returns the time at which it wants
// another even if nothing arrives.
func (l *Loop) Run(work func() (wake time.Duration)) {
	defer close(l.done)
	timer := time.NewTimer(0)
	for !l.stopped {
		select {
		case <-l.wake:
		case <-timer.C:
		}
		l.runPosted()
		wake := work()
		l.Flush()
		timer.Reset(wake - l.Now())
	}
	for c := range l.conns {
		c.Abort()
	}
	l.runPosted()
}

// Stop makes this turn the last.
func (l *Loop) Stop() { l.stopped = true }

// Done is closed when Run returns.
func (l *Loop) Done() <-chan struct{} { return l.done }

// Flush starts writing all pending output now rather than at the turn's end.
func (l *Loop) Flush() {
	for _, c := range l.dirty {
		c.dirty = false
		c.flush()
	}
	clear(l.dirty)
	l.dirty = l.dirty[:0]
}

func (l *Loop) runPosted() {
	l.mu.Lock()
	posted := l.posted
	l.posted = nil
	l.mu.Unlock()
	for _, f := range posted {
		f()
	}
}
