// Package client is the Go client for Muster.
//
// Every write carries an ID and is repeated, through failovers and lost
// replies, until its outcome is certain. So a call that returns nil took effect
// exactly once, and a call that returns an error took none, unless the error is
// [ErrUnknown].
//
// [Dial] a fleet, then make a [Store] for each type of session. A Store reads
// and writes sessions by key, finds them by alias ([Store.Lookup]), hands a
// failed owner's sessions to others ([Store.TakeOver]) and reports those that
// expire ([Store.Consume]). A [Transaction] writes several sessions, all or none.
//
// Everything else is safe for concurrent use, and one Client is enough for a process:
// the calls of all its goroutines share one connection to each group. The client
// bounds the calls that it holds ([Options.MaxCalls]), and logs nothing.
package client

// To follow a call, read retry.go (the caller's goroutine), admission.go, group.go (the queue,
// and which voter it goes to) and conn.go (the connection). watchdog.go notices
// that calls are late, and search.go then finds the new leader. layout.go follows moves of hash slots.

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/muster/client/internal/coalesce"
	"example.com/muster/internal/keyspace"
)

// Options say how to reach a fleet. On loopback, Addrs is enough.
type Options struct {
	// Addrs are the client addresses of a few voters, of any groups. They are
	// only a way in: the client learns the rest from them.
	Addrs []string
	// TLS should trust the fleet's credentials/ca.pem. Voters are verified by the
	// fleet's server name, NAME.muster.internal, since their addresses change. If
	// ServerName is empty, the first voter is verified by its host in Addrs, and
	// the name is taken from its certificate.
	TLS *tls.Config
	// Password is the one that `muster user add` printed for Username. With no
	// Username it is the default user's: a line of the fleet's credentials/passwords.
	Password string
	// MaxCalls bounds the calls in progress. Beyond it a call fails at once with
	// ErrOverloaded. No group may have more calls than are still free, so one group
	// gets at most half, and groups that are down leave room for the rest. The whole
	// bound is for outages and bursts: if more than an eighth of it stays in use for
	// half a second while calls are being served, that eighth becomes the bound until
	// the overload ends. The default is 65,536.
	MaxCalls int
	// AttemptTimeout is how long a connection to a voter that still leads may be
	// silent before its calls are repeated on a fresh one. It doubles while that
	// keeps happening, so writes that take longer on the fleet's disks still
	// succeed. A failover does not wait for it. The default is 500 ms.
	AttemptTimeout time.Duration
	// Dialer, if set, opens connections in place of a [net.Dialer]. TLS is added
	// to what it returns.
	Dialer func(ctx context.Context, network, addr string) (net.Conn, error)
	// Username names the user to log in as. A call that its role or prefixes forbid
	// fails with ErrNotPermitted, and listings and expiries leave out other keys.
	Username string
	// Urgent makes leaders begin a round for this client's calls without waiting to gather
	// others. That saves each step of a call a few milliseconds, and costs the fleet a round.
	// So use it in a second client, for a small share of the calls, such as creates with aliases.
	Urgent bool
	// OnLoss, if set, is told of each loss of acknowledged writes as soon as the client finds it, so that one
	// place can drop what is cached of those hash slots. One call fails with the same error as well.
	// It runs on a goroutine of its own, for one loss at a time, and may use the client.
	OnLoss func(*LossError)
}

// Client is a connection to a fleet.
type Client struct {
	options Options // with the defaults filled in
	fleet   fleetMap
	poller  *coalesce.Poller

	writes    writes        // position.go
	losses    losses        // loss.go
	conns     atomic.Uint64 // numbers them
	guesses   guesses
	admission admission
	// busy wakes the watchdog when a call begins and is the only one.
	busy    chan struct{}
	watched atomic.Int64 // see watchTime

	ctx     context.Context // ends at Close, and with it every goroutine and connection
	cancel  context.CancelFunc
	workers sync.WaitGroup

	retries, leaderChanges atomic.Uint64

	redisMu sync.Mutex
	redis   *redis.ClusterClient // nil until it is asked for
}

// Dial connects to a fleet. It fails at once if no voter answers. The connection
// to a group is made at the first call that needs it.
func Dial(ctx context.Context, o Options) (*Client, error) {
	switch {
	case len(o.Addrs) == 0:
		return nil, errors.New("muster: Options.Addrs is empty: give it a voter's address, such as 127.0.0.1:7000")
	case o.Username != "" && o.Password == "":
		return nil, errors.New("muster: Options.Username needs Options.Password")
	case o.MaxCalls < 0 || o.AttemptTimeout < 0:
		return nil, errors.New("muster: Options.MaxCalls and Options.AttemptTimeout cannot be negative")
	}
	o.Addrs, o.TLS = slices.Clone(o.Addrs), o.TLS.Clone()
	o.MaxCalls, o.AttemptTimeout = cmp.Or(o.MaxCalls, 1<<16), cmp.Or(o.AttemptTimeout, 500*time.Millisecond)
	if o.Dialer == nil {
		o.Dialer = new(net.Dialer).DialContext
	}
	l, err := discover(ctx, o)
	if err != nil {
		return nil, fmt.Errorf("muster: cannot reach the fleet through %v (is it running, and are TLS, the user and the password right?): %w", o.Addrs, err)
	}
	if o.TLS != nil {
		o.TLS = o.TLS.Clone() // attempts at other addresses may still be reading the original
		o.TLS.ServerName = cmp.Or(o.TLS.ServerName, l.serverName)
	}

	c := &Client{options: o, busy: make(chan struct{}, 1)}
	c.admission.maxCalls = int64(o.MaxCalls)
	c.admission.bound.Store(c.admission.maxCalls)
	if c.poller, err = coalesce.New(); err != nil {
		return nil, fmt.Errorf("muster: %w", err)
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.fleet.byNumber, c.fleet.outdated = map[int]*group{}, make(chan string, 1)
	c.fleet.groups.Store(new([]*group))
	c.adopt(l)
	c.workers.Go(c.followMap)
	c.workers.Go(c.watch)
	return c, nil
}

// Close closes the connections. Calls in progress fail.
func (c *Client) Close() error {
	c.cancel()
	c.fleet.mu.Lock() // a group that is added from now on is born closed
	for _, g := range *c.fleet.groups.Load() {
		g.close()
	}
	c.fleet.mu.Unlock()
	c.workers.Wait()
	c.poller.Close()

	c.redisMu.Lock()
	defer c.redisMu.Unlock()
	if c.redis != nil {
		return c.redis.Close()
	}
	return nil
}

// groupOf returns the group that serves a key.
func (c *Client) groupOf(key []byte) *group { return c.fleet.owners[keyspace.HashSlot(key)].Load() }

// Voters returns the client addresses of the voters that hold a key, as last heard.
func (c *Client) Voters(key string) []string {
	g := c.groupOf([]byte(key))
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Clone(g.route.members)
}

// Stats are a client's counters, for an application's metrics.
type Stats struct {
	// Retries counts the attempts at commands other than their first.
	Retries uint64
	// Overloads counts the calls that failed with ErrOverloaded.
	Overloads uint64
	// LeaderChanges counts the times that the client turned to another voter.
	LeaderChanges uint64
	// Losses counts the times that a group was found to have lost acknowledged writes. See ErrLost.
	Losses uint64
}

// Stats returns the counts since Dial.
func (c *Client) Stats() Stats {
	return Stats{
		Retries: c.retries.Load(), Overloads: c.admission.refusals.Load(),
		LeaderChanges: c.leaderChanges.Load(), Losses: c.losses.found.Load(),
	}
}
