package witness

import (
	"context"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/muster/internal/drill/record"
)

// A Crowd is many sessions of one group that are all written at once, to fill a
// voter's hands before it is frozen.
type Crowd struct {
	w        *Witness
	sessions []*session

	mu      sync.Mutex
	pending map[*call]bool // writes sent by a Hose, still without a reply
}

// NewCrowd creates n sessions.
func (w *Witness) NewCrowd(ctx context.Context, group, n int) *Crowd {
	c := &Crowd{w: w, pending: map[*call]bool{}}
	for range n {
		c.sessions = append(c.sessions, w.newSession(w.group(group)))
	}
	w.settleAll(ctx, w.aimedCalls(c.sessions, record.Create))
	return c
}

// MoveOn does what clients would once they have given up on a process. Half
// send their writes again by the cluster client, with the same IDs, and half
// leave them be. Then every session is read, and every other one written anew.
// It returns how many writes were still in flight.
func (c *Crowd) MoveOn(ctx context.Context) int {
	var again []*call
	c.mu.Lock()
	inFlight := len(c.pending)
	for original := range c.pending {
		if len(again) < inFlight/2 {
			again = append(again, &call{Request: original.Request, session: original.session, aimed: true})
		}
	}
	c.mu.Unlock()
	c.w.settleAll(ctx, again)
	c.w.settleAll(ctx, c.w.aimedCalls(c.sessions, record.Get))
	c.w.settleAll(ctx, c.w.aimedCalls(c.sessions[:len(c.sessions)/2], record.Update))
	return inFlight
}

// A Hose is an open connection to one process, which waits long for replies.
type Hose struct {
	crowd  *Crowd
	client *redis.Client
}

// Hose connects now, while the process can still shake hands.
func (c *Crowd) Hose(ctx context.Context, addr string, patience time.Duration) (*Hose, error) {
	client := c.w.dial(addr, patience)
	return &Hose{c, client}, client.Ping(ctx).Err()
}

// Write sends one update for every session in a pipeline, and waits for the replies.
func (h *Hose) Write(ctx context.Context) {
	c := h.crowd
	calls := c.w.aimedCalls(c.sessions, record.Update)
	c.mu.Lock()
	for _, call := range calls {
		c.pending[call] = true
	}
	c.mu.Unlock()

	c.w.send(ctx, h.client, calls...)

	c.mu.Lock()
	defer c.mu.Unlock()
	for _, call := range calls {
		delete(c.pending, call)
	}
}

// Read is like Write, with a read of every session.
func (h *Hose) Read(ctx context.Context) {
	h.crowd.w.send(ctx, h.client, h.crowd.w.aimedCalls(h.crowd.sessions, record.Get)...)
}

// Close ends the connection.
func (h *Hose) Close() { h.client.Close() }
