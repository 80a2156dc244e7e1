package client

import (
	"context"
	"sync"
)

// A watcher gives each of its flights a goroutine if its context ends before its attempt has.
// Flights that follow each other with one context share a watch, so a call costs the context nothing.
type watcher struct {
	mu     sync.Mutex // may be taken while a group's is held
	latest *watch
}

// A watch is a list of flights whose contexts end together.
type watch struct {
	done  <-chan struct{}
	first *flight
	// stop is nil while the list is empty, so that a context never keeps a pipeline that has no calls.
	stop func() bool
	fire func()
}

// watched is a flight's part in this. Its watcher's mutex guards it, apart from droppable.
type watched struct {
	watch      *watch // nil unless it is in that list
	prev, next *flight
	// A flight that is droppable may be dropped, which is as if its context had ended. Its goroutine sets cancel.
	droppable, dropped bool
	cancel             context.CancelFunc
}

// add follows the queueing of a flight's attempt. The group's mutex must still be held.
func (ws *watcher) add(f *flight) {
	done := f.ctx.Done()
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if f.dropped {
		go f.carryOn(true)
		return
	}
	w := ws.latest
	if w == nil || w.first != nil && w.done != done {
		w = ws.newWatch()
	}
	if w.first == nil && done != nil {
		w.stop = context.AfterFunc(f.ctx, w.fire)
	} else if w.first != nil {
		w.first.prev = f
	}
	f.watch, f.prev, f.next = w, nil, w.first
	w.done, w.first = done, f
}

func (ws *watcher) newWatch() *watch {
	w := new(watch)
	w.fire = func() {
		ws.mu.Lock()
		defer ws.mu.Unlock()
		for w.first != nil {
			ws.wake(w.first)
		}
	}
	ws.latest = w
	return w
}

// remove reports true once at most, and only if no goroutine has been started for the flight, and now none will be.
func (ws *watcher) remove(f *flight) bool {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	listed := f.watch != nil
	if listed {
		ws.unlink(f)
	}
	return listed
}

func (ws *watcher) wake(f *flight) {
	ws.unlink(f)
	go f.carryOn(true)
}

func (ws *watcher) unlink(f *flight) {
	w := f.watch
	if f.prev == nil {
		w.first = f.next
	} else {
		f.prev.next = f.next
	}
	if f.next != nil {
		f.next.prev = f.prev
	}
	f.watch, f.prev, f.next = nil, nil, nil
	if w.first != nil || w.stop == nil {
		return
	}
	stopped := w.stop()
	w.stop = nil
	if !stopped && ws.latest == w { // it may be about to fire, and so can serve no other context
		ws.latest = nil
	}
}

// drop ends a flight as soon as may be. It still lands.
func (ws *watcher) drop(f *flight) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	f.dropped = true
	if f.watch != nil {
		ws.wake(f)
	} else if f.cancel != nil {
		f.cancel()
	}
}

// contextOf returns the context for a flight's goroutine, and what that must call when it is done.
func (ws *watcher) contextOf(f *flight) (context.Context, context.CancelFunc) {
	if !f.droppable {
		return f.ctx, func() {}
	}
	ctx, cancel := context.WithCancel(f.ctx)
	ws.mu.Lock()
	defer ws.mu.Unlock()
	f.cancel = cancel
	if f.dropped {
		cancel()
	}
	return ctx, cancel
}
