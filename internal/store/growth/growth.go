// Package growth lets a process look at its memory in step with the work that fills it. Memory belongs to the whole process,
// so there is one watch for all its stores. That may delay the work or end the process, and changes no result.
package growth

import (
	"sync"
	"sync/atomic"
)

// step is how many bytes may be noted between two checks.
const step = 256 << 10

type watch struct {
	mu        sync.Mutex // is held during a check, so that all other work waits too
	unchecked int
	check     func()
}

var current atomic.Pointer[watch]

// Watch has Note call check after each step, until stop is called. It replaces any earlier watch.
func Watch(check func()) (stop func()) {
	w := &watch{check: check}
	current.Store(w)
	return func() { current.CompareAndSwap(w, nil) }
}

// Note says that its caller is about to work on so many bytes, and may keep a small multiple of them. Any goroutine may call it.
func Note(bytes int) {
	if w := current.Load(); w != nil {
		w.note(bytes)
	}
}

func (w *watch) note(bytes int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.unchecked += bytes
	if w.unchecked >= step {
		w.unchecked = 0
		w.check()
	}
}
