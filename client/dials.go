package client

import (
	"context"
	"sync"
	"time"
)

// Dials that no call needs have budgets. Otherwise an overload, in which every group is late, would have
// every client add hundreds of handshakes a second to it. The clients of a process share its processors, and so these two.
var (
	spareDials     = dialBudget{gap: tendGap, burst: 2}
	allSearchDials = dialBudget{gap: 10 * time.Millisecond, burst: 600}
)

// newSearchDials returns one client's budget for asking about a leader that may only be slow.
func newSearchDials() *dialBudget { return &dialBudget{gap: 50 * time.Millisecond, burst: 100} }

// A dialBudget is a token bucket, kept as the time at which it will be full.
type dialBudget struct {
	gap   time.Duration // between two new tokens
	burst int

	mu     sync.Mutex
	fullAt time.Duration
}

// spend takes a token, if there is one.
func (b *dialBudget) spend() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := clock()
	next := max(b.fullAt, now) + b.gap
	if next-now > time.Duration(b.burst)*b.gap {
		return false
	}
	b.fullAt = next
	return true
}

// Clients that start together in one process take turns. Side by side, each handshake
// would last as long as all together, and so they could all run out of time.
var starting = make(chan struct{}, 32)

// longestStartingTurn keeps clients whose voters are silent from holding up the rest.
const longestStartingTurn = time.Second

// awaitTurnToStart returns early if ctx ends.
func awaitTurnToStart(ctx context.Context) (end func()) {
	select {
	case starting <- struct{}{}:
	case <-ctx.Done():
		return func() {}
	}
	end = sync.OnceFunc(func() { <-starting })
	time.AfterFunc(longestStartingTurn, end)
	return end
}
