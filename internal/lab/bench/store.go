package bench

import (
	"context"
	"time"

	"example.com/muster/internal/lab/bench/oracle"
)

// Store is the system under load. Package target makes a Muster fleet into one.
type Store interface {
	Groups() int
	// KeyPrefix begins the name of every key in a group.
	KeyPrefix(group int) string
	Open(ClientConfig) Client
	// Usage reads the meters of some groups' processes, by name.
	Usage(ctx context.Context, groups []int) map[string]Usage
}

// Notifier is a Store that has expiry events, which every load needs but a plain one.
// All the clients of a run consume under one name, so an event may go to any of them.
type Notifier interface {
	Subscribe(ctx context.Context, name string) error
	Unsubscribe(ctx context.Context, name string) error
	// Consume describes each session that expires as a read would, until ctx ends or it fails.
	Consume(ctx context.Context, name string, expired func(key string, a *oracle.Answer)) error
}

// ClientConfig describes a Client.
type ClientConfig struct {
	Group       int
	Connections int
	// FirstConnection numbers the first of those among the group's. It is 0 in every
	// lane of a plain load that does not say how many there are to be, so that they may share one.
	FirstConnection int
	Pipeline        int           // most requests in flight on a connection
	Deadline        time.Duration // after which a silent connection is given up
	// Deliver takes exactly one answer for each request sent. It keeps nothing, and may be called
	// from any goroutine, but not from within Room or Send.
	Deliver func([]oracle.Answer)
}

// Client sends requests to one group. Its methods are called from one goroutine and never block.
type Client interface {
	// Room reports whether Send may be called.
	Room() bool
	// Send queues a request, and keeps no part of it.
	Send(*Request)
	// Flush is called on every tick, after that tick's requests.
	Flush()
	Close()
}

// Request is one attempt at an operation.
type Request struct {
	*oracle.Op
	Name     []byte // of the key
	Value    []byte
	TTL      time.Duration // for an Expire
	Deadline time.Duration // by the generator's clock, when the operation has failed
	Untimed  bool          // it is one of a sweep's, so it does not matter which connection takes it
}

// AwaitWrite waits until a create that has reserved its aliases ahead is due to write. It is
// timed from that moment, so a reservation that takes longer still counts against it.
func (r *Request) AwaitWrite(ctx context.Context) { _ = sleepUntil(ctx, r.Due+r.Ahead) }

// Usage is a reading of one process's meters. CPU and Elections count from its start.
type Usage struct {
	CPU          time.Duration
	PrivateBytes int64
	Elections    int64
	Unread       bool // the process did not answer
}
