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
// [Store.GetMany] and a [Batch] read and write many at once, and [Client.Placements] says which group each is in.
// A [Pipeline] keeps many calls in progress from one goroutine.
//
// Everything else is safe for concurrent use, and one Client is enough for a process:
// the calls of all its goroutines share one connection to each group. The client
// bounds the calls that it holds ([Options.MaxCalls]). For metrics, traces and
// logs see [Options.Hook] and [Options.Logger]. For tests, package clienttest starts a fleet.
package client

// To follow a call, read retry.go (the caller's goroutine), admission.go, group.go (the queue,
// and which voter it goes to) and conn.go (the connection). watchdog.go notices
// that calls are late, search.go then finds the new leader, and outage.go slows that down if there is none.
// detour.go goes through a follower to a leader that is out of reach.
// spare.go keeps connections ready for that. layout.go follows moves of hash slots.
// everywhere.go calls every group, and lanes.go makes many calls at once.
// spacing.go says when a connection sends, and throttle.go and backlog.go which calls go first.
// flight.go makes calls with no goroutine: those of pipeline.go, and the steps of lookup.go and reserve.go.
// process.go has what all clients share.
// position.go finds lost writes, and loss.go reports them.

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/muster/client/internal/coalesce"
	"example.com/muster/client/internal/identity"
	"example.com/muster/internal/store/cacheline"
	"example.com/muster/internal/store/keyspace"
)

// Options say how to reach a fleet. On loopback, Addrs is enough.
type Options struct {
	// Addrs are the client addresses of a few voters, of any groups. They are
	// only a way in: the client learns the rest from them.
	Addrs []string
	// Owner is the name under which this process owns sessions. Its stores then cannot write another owner's, whatever
	// fence they have read: see [Store.As]. Set it in any process that may be fenced.
	Owner string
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
	// gets at most half, and groups that are down leave room for the rest. Emergency
	// calls may raise a group's part to twice what is free, or two thirds. The whole
	// bound is for outages and bursts: if more than an eighth of it stays in use while
	// calls are being served, for six seconds, or for half a second if some are being
	// refused, that eighth becomes the bound until the overload ends. The default is 65,536.
	MaxCalls int
	// AttemptTimeout is how long a connection to a voter that still leads may be
	// silent before its calls are repeated on a fresh one. It doubles while that
	// keeps happening, so writes that take longer on the fleet's disks still
	// succeed. A failover does not wait for it. The default is 500 ms.
	AttemptTimeout time.Duration
	// Dialer, if set, opens connections in place of the client's own, which remembers
	// where each name last led and so outlasts a failure of DNS. TLS is added
	// to what it returns.
	Dialer func(ctx context.Context, network, addr string) (net.Conn, error)
	// Username names the user to log in as. A call that its role or prefixes forbid
	// fails with ErrNotPermitted, and listings and expiries leave out other keys.
	Username string
	// OnLoss, if set, is told of each loss of acknowledged writes as soon as the client finds it, so that one
	// place can drop what is cached of those hash slots. One call fails with the same error as well.
	// It runs on a goroutine of its own, for one loss at a time, and may use the client.
	OnLoss func(*LossError)
	// Credentials, if set in place of Username and Password, is asked for them before each new connection, so
	// that a password can be rotated. A failover waits for it, so it should answer from memory or a local file.
	Credentials func(context.Context) (username, password string, err error)
	// Hook, if set, sees every command, for metrics and tracing.
	Hook Hook
	// Logger, if set, is told of new leaders, outages, refused logins and losses, but never of single calls.
	Logger *slog.Logger
	// RepairsAliases is only for `muster recover`. It has a group answer though its aliases are known to be wrong. That
	// lets the repair read what it must mend. It is off because any other program would get wrong look-ups, so only the
	// repair turns it on. See journal/bugs/operators-pod-cannot-reopen-aliases.md.
	RepairsAliases bool
}

// Client is a connection to a fleet.
type Client struct {
	// Every call reads these, so they are together.
	options   Options // with the defaults filled in
	poller    *coalesce.Poller
	hadDoubts atomic.Bool
	losses    losses
	admission admission
	givenUp   givenUp

	names *names // nil if the program has its own Dialer
	// serverName is the one in the first voter's certificate, once there has been one.
	serverName atomic.Pointer[string]
	identity   identity.Fleet
	refused    refusedLogins
	fleet      fleetMap

	writes   writes
	idWindow atomic.Int64  // a duration
	doubts   sync.Map      // from an ownID to its continuity: see noteDoubt
	conns    atomic.Uint64 // numbers them
	guesses  guesses
	readies  readies
	watched  atomic.Int64 // see watchTime
	hadCalls bool         // in the watchdog's last round
	// See spare.go. Only the watchdog uses lastTended.
	searchDials *dialBudget
	lastTended  int
	places      int
	// groupsDown are in a long outage, and lastRecovery is the reading of clock when one last ended.
	groupsDown, lastRecovery atomic.Int64

	ctx     context.Context // ends at Close, and with it every goroutine and connection
	cancel  context.CancelFunc
	workers sync.WaitGroup

	detours, detoursBeginning     atomic.Int64
	retries, leaderChanges, dials atomic.Uint64
	records                       chan slog.Record // nil without a logger
}

// Dial connects to a fleet. It fails with [ErrRejected] if the login is refused, and otherwise with
// [ErrUnavailable]: at once if no voter listens, or after about ten seconds if they are too busy to
// take the connection. The connection to a group is made at the first call that needs it.
func Dial(ctx context.Context, o Options) (*Client, error) {
	switch {
	case len(o.Addrs) == 0:
		return nil, errors.New("muster: Options.Addrs is empty: give it a voter's address, such as 127.0.0.1:7000")
	case o.Username != "" && o.Password == "":
		return nil, errors.New("muster: Options.Username needs Options.Password")
	case o.Credentials != nil && o.Password != "":
		return nil, errors.New("muster: set Options.Credentials or Options.Password, not both")
	case o.MaxCalls < 0 || o.AttemptTimeout < 0:
		return nil, errors.New("muster: Options.MaxCalls and Options.AttemptTimeout cannot be negative")
	}
	c := newClient(o)
	var err error
	c.poller, err = process.join(c)
	if err != nil {
		return nil, fmt.Errorf("muster: %w", err)
	}
	if o.Logger != nil {
		c.records = make(chan slog.Record, logBacklog)
		go c.writeLog()
	}
	l, err := c.firstLayout(ctx)
	if err != nil {
		c.Close()
		return nil, err
	}
	c.serverName.Store(&l.serverName)
	c.adopt(l)
	c.workers.Go(c.followMap)
	return c, nil
}

func newClient(o Options) *Client {
	o.Addrs, o.TLS = slices.Clone(o.Addrs), o.TLS.Clone()
	o.MaxCalls, o.AttemptTimeout = cmp.Or(o.MaxCalls, 1<<16), cmp.Or(o.AttemptTimeout, 500*time.Millisecond)
	c := &Client{options: o, searchDials: newSearchDials()}
	if o.Dialer == nil {
		c.names = new(names)
		c.options.Dialer = c.names.dial
	}
	c.admission.busy = make(chan struct{}, 1)
	c.serverName.Store(new(string))
	c.refused.last = map[login]refusedLogin{}
	c.admission.maxCalls = int64(o.MaxCalls)
	c.admission.bound.Store(c.admission.maxCalls)
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.fleet.byNumber, c.fleet.outdated = map[int]*group{}, make(chan string, 1)
	c.fleet.reloading = make(chan struct{}, 1)
	c.fleet.groups.Store(new([]*group))
	return c
}

// prefetch is for a client that is about to begin some calls.
func (c *Client) prefetch() {
	cacheline.Prefetch(&c.options.Hook)
	cacheline.Prefetch(&c.hadDoubts)
	cacheline.Prefetch(&c.admission)
}

// Options returns the client's options, with the defaults and the fleet's server name filled in.
func (c *Client) Options() Options {
	o := c.options
	o.Addrs, o.TLS = slices.Clone(o.Addrs), c.tlsConfig(o.Addrs[0])
	return o
}

// FleetName returns the name of the fleet that Dial reached. The client uses no voter of any other.
func (c *Client) FleetName() string { return c.identity.Name() }

// Close closes the connections. Calls in progress and later ones fail with [ErrClosed]. It may be called again.
func (c *Client) Close() error {
	c.cancel()
	c.fleet.mu.Lock() // a group that is added from now on is born closed
	for _, g := range *c.fleet.groups.Load() {
		g.close()
	}
	c.fleet.mu.Unlock()
	c.workers.Wait()
	process.leave(c)
	return nil
}

// Ping returns nil if every group has a leader that has a quorum and serves this client. So it also opens
// the connections that later calls need. It finds lost writes as any call does, but leaves them for the next to report.
func (c *Client) Ping(ctx context.Context) error {
	return c.everywhere(ctx, groupsAtOnce, func(ctx context.Context, a anchor) error {
		_, err := c.doAnchored(ctx, pinging, "SESSION.LIST", a.key, "0", "COUNT", 1)
		if errors.Is(err, ErrLost) {
			return nil
		}
		return err
	})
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
