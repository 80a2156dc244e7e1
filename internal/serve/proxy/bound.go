package proxy

import (
	"container/heap"
	"context"
	"sync"
	"time"
)

// A bound is a weighted semaphore that serves the oldest request first. One that
// gives up its claims to make others thus comes back to the place that it had.
type bound struct {
	mu      sync.Mutex
	free    int64
	waiters waiters
}

type waiter struct {
	since  time.Time
	amount int64
	served chan struct{}
	index  int // in the heap, or -1 once it has left
}

func newBound(size int64) *bound { return &bound{free: size} }

func (b *bound) TryAcquire(amount int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	fits := len(b.waiters) == 0 && amount <= b.free
	if fits {
		b.free -= amount
	}
	return fits
}

// Acquire reports whether it has taken the amount before ctx ended.
func (b *bound) Acquire(ctx context.Context, amount int64, since time.Time) bool {
	w := &waiter{since: since, amount: amount, served: make(chan struct{})}
	b.mu.Lock()
	heap.Push(&b.waiters, w)
	b.serve()
	b.mu.Unlock()
	select {
	case <-w.served:
	case <-ctx.Done():
	}
	if ctx.Err() == nil {
		return true
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if w.index < 0 {
		b.free += amount
	} else {
		heap.Remove(&b.waiters, w.index)
	}
	b.serve()
	return false
}

func (b *bound) Release(amount int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.free += amount
	b.serve()
}

// serve needs b.mu.
func (b *bound) serve() {
	for len(b.waiters) > 0 && b.waiters[0].amount <= b.free {
		w := heap.Pop(&b.waiters).(*waiter)
		b.free -= w.amount
		close(w.served)
	}
}

type waiters []*waiter

func (ws waiters) Len() int           { return len(ws) }
func (ws waiters) Less(i, j int) bool { return ws[i].since.Before(ws[j].since) }

func (ws waiters) Swap(i, j int) {
	ws[i], ws[j] = ws[j], ws[i]
	ws[i].index, ws[j].index = i, j
}

func (ws *waiters) Push(x any) {
	w := x.(*waiter)
	w.index, *ws = len(*ws), append(*ws, w)
}

func (ws *waiters) Pop() any {
	last := len(*ws) - 1
	w := (*ws)[last]
	w.index, (*ws)[last], *ws = -1, nil, (*ws)[:last]
	return w
}
