package sim

import (
	"fmt"
	"iter"
	"runtime/debug"
	"time"
)

// A thread runs production code, which may block on the disk. It is a
// coroutine: one runs at a time, and only when the agenda says so. While it is
// parked between two system calls, the rest of the world goes on.
type thread struct {
	owner *Process // nil while it is spare
	task  func()

	resume func() (struct{}, bool)
	park   func(struct{}) bool
	stop   func()
}

// spawn runs task on a thread of p, until it ends or first sleeps.
func (w *World) spawn(p *Process, task func()) {
	t := w.spareThread()
	t.owner, t.task = p, task
	w.enter(t)
}

func (w *World) spareThread() *thread {
	for _, t := range w.threads {
		if t.owner == nil {
			return t
		}
	}
	t := &thread{}
	t.resume, t.stop = iter.Pull(func(park func(struct{}) bool) {
		defer func() {
			if v := asViolation(recover()); v != nil {
				panic(v)
			}
		}()
		for t.park = park; ; {
			t.task()
			if t.owner = nil; !park(struct{}{}) {
				return
			}
		}
	})
	w.threads = append(w.threads, t)
	return t
}

func (w *World) enter(t *thread) {
	outer := w.running
	w.running = t
	t.resume()
	w.running = outer
}

// sleep parks the running thread. If its process is paused meanwhile, it sleeps on.
func (w *World) sleep(d time.Duration) {
	t, p := w.running, w.running.owner
	if !p.dead {
		w.After(d, func() { p.whenAwake(func() { w.enter(t) }) })
		t.park(struct{}{})
	}
}

// asViolation turns a panic into a violation while its stack can still be read.
func asViolation(panicked any) *Violation {
	if v, ok := panicked.(*Violation); ok || panicked == nil {
		return v
	}
	return &Violation{Check: "panic", Detail: fmt.Sprintf("%v\n%s", panicked, debug.Stack())}
}
