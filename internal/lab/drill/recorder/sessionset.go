package recorder

import (
	"context"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/muster/internal/lab/drill/record"
)

// A SessionSet is many sessions of one group that are all written at once, to fill a
// voter's hands before it is frozen.
type SessionSet struct {
	r        *Recorder
	sessions []*session

	mu      sync.Mutex
	pending map[*call]bool // writes sent by a DirectConn, still without a reply
}

// NewSessionSet creates n sessions.
func (r *Recorder) NewSessionSet(ctx context.Context, group, n int) *SessionSet {
	c := &SessionSet{r: r, pending: map[*call]bool{}}
	for range n {
		c.sessions = append(c.sessions, r.newSession(r.group(group)))
	}
	r.settleAll(ctx, r.aimedCalls(c.sessions, record.Create))
	return c
}

// MoveOn does what clients would once they have given up on a process. Half
// send their writes again by the cluster client, with the same IDs, and half
// leave them be. Then every session is read, and every other one written anew.
// It returns how many writes were still in flight.
func (c *SessionSet) MoveOn(ctx context.Context) int {
	var again []*call
	c.mu.Lock()
	inFlight := len(c.pending)
	for original := range c.pending {
		if len(again) < inFlight/2 {
			again = append(again, &call{Request: original.Request, datedID: original.datedID, session: original.session, aimed: true})
		}
	}
	c.mu.Unlock()
	c.r.settleAll(ctx, again)
	c.r.settleAll(ctx, c.r.aimedCalls(c.sessions, record.Get))
	c.r.settleAll(ctx, c.r.aimedCalls(c.sessions[:len(c.sessions)/2], record.Update))
	return inFlight
}

// A DirectConn is an open connection to one process, which waits long for replies.
type DirectConn struct {
	set    *SessionSet
	client *redis.Client
}

// DirectConn connects now, while the process can still shake hands.
func (c *SessionSet) DirectConn(ctx context.Context, addr string, patience time.Duration) (*DirectConn, error) {
	client := c.r.dial(addr, patience)
	return &DirectConn{c, client}, client.Ping(ctx).Err()
}

// Write sends one update for every session in a pipeline, and waits for the replies.
func (d *DirectConn) Write(ctx context.Context) {
	c := d.set
	calls := c.r.aimedCalls(c.sessions, record.Update)
	c.mu.Lock()
	for _, call := range calls {
		c.pending[call] = true
	}
	c.mu.Unlock()

	c.r.send(ctx, d.client, calls...)

	c.mu.Lock()
	defer c.mu.Unlock()
	for _, call := range calls {
		delete(c.pending, call)
	}
}

// Read is like Write, with a read of every session.
func (d *DirectConn) Read(ctx context.Context) {
	d.set.r.send(ctx, d.client, d.set.r.aimedCalls(d.set.sessions, record.Get)...)
}

// Close ends the connection.
func (d *DirectConn) Close() { d.client.Close() }
