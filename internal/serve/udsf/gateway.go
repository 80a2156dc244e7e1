package udsf

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"example.com/muster/client"
	"example.com/muster/internal/config/redact"
	"example.com/muster/internal/serve/audit"
	"example.com/muster/internal/serve/loopback"
	"example.com/muster/internal/serve/udsf/sbi"
	"example.com/muster/internal/serve/web"
)

// Config is all that a gateway is told.
type Config struct {
	Fleet *client.Client
	// Storages are written REALM/STORAGE.
	Storages []string
	// Lookups are the tags by which a new storage finds records without asking every group. Nil means the default.
	Lookups []string
	// Root is the URI at which callers reach the gateways, and Instance this one's UUID.
	Root, Instance string
	// Replicated means that other gateways have the same Instance.
	Replicated bool
	// These are asked at each use, since their files may change. Any may be nil.
	// ClientTLS is for callbacks and the NRF, and Authorities are those of the callers.
	ServerTLS, ClientTLS func() (*tls.Config, error)
	Authorities          func() (*sbi.Authorities, error)
	Tokens               func() (*sbi.Tokens, error)
	Callbacks            sbi.Networks
	// Owners, if set, are the only local users that are served.
	Owners loopback.Owners
	// NRF, if set, is the API root at which to register.
	NRF                         string
	Timeout                     time.Duration
	MaxRequests, MaxConnections int
	Log                         *slog.Logger
}

const (
	// MaxBuffers bounds the bodies of the requests in progress, and of the replies to reads.
	MaxBuffers = 256 << 20
	// MaxConnections is Config.MaxConnections if descriptors are plentiful.
	MaxConnections = 5120
	// headersPerRequest is several times the usual, since requests that are being shed have headers too.
	headersPerRequest = 8 << 10
)

// A Gateway serves some storages.
type Gateway struct {
	Config
	realms  map[string]map[string]*storage
	gate    *sbi.Gate
	caller  *sbi.Caller
	metrics *metrics
	audit   *audit.Log
	warn    func(message string, args ...any)
	// longSearches has a token for each search of many results that is in progress.
	longSearches chan struct{}
	// paces has a *pace.Group for each group.
	paces sync.Map
}

// New opens the storages, and creates those that are new.
func New(ctx context.Context, config Config) (*Gateway, error) {
	config.Log = redact.Logger(config.Log)
	g := &Gateway{
		Config: config, realms: map[string]map[string]*storage{}, longSearches: make(chan struct{}, longSearchesAtOnce),
		gate:   &sbi.Gate{Instance: config.Instance, MaxRequests: int64(config.MaxRequests), MaxBytes: MaxBuffers},
		caller: sbi.NewCaller(config.Callbacks, config.ClientTLS), audit: audit.New(config.Log),
	}
	g.metrics, g.warn = newMetrics(g), g.seldom()
	for _, name := range config.Storages {
		s, err := g.open(ctx, name)
		if err != nil {
			return nil, fmt.Errorf("the storage %s: %w", name, err)
		}
		if g.realms[s.realm] == nil {
			g.realms[s.realm] = map[string]*storage{}
		}
		g.realms[s.realm][s.id] = s
	}
	return g, nil
}

// Serve answers requests and sends notices until the context ends. Then it lets the requests in progress finish.
func (g *Gateway) Serve(ctx context.Context, listener net.Listener) error {
	root, err := url.Parse(g.Root)
	if err != nil {
		return err
	}
	port := web.Config{
		Handler: g.routes(), Log: g.Log, TLS: g.ServerTLS, HTTP2: true, Name: root.Hostname(), Dropped: g.metrics.countDrop, Distrusted: g.auditHandshake,
		MaxConnections: g.MaxConnections, MaxHeader: 64 << 10, MaxHeaders: max(g.MaxRequests*headersPerRequest, MaxBuffers/2),
		ReplyTimeout: g.Timeout + 2*web.TransferTimeout, Grace: g.Timeout + time.Second, Owners: g.Owners,
	}
	if g.Tokens != nil || g.Authorities != nil {
		port.Admit = g.admit
	}

	tasks, ctx := errgroup.WithContext(ctx)
	g.gate.Start(ctx)
	for _, storages := range g.realms {
		for _, s := range storages {
			tasks.Go(func() error { return s.run(ctx) })
		}
	}
	if g.NRF != "" {
		tasks.Go(func() error { return g.register(ctx) })
	}
	tasks.Go(func() error { return web.Serve(ctx, gatheringListener{listener}, port) })
	return tasks.Wait()
}

// seldom returns a way to log a warning that could otherwise come with every request.
func (g *Gateway) seldom() func(message string, args ...any) {
	sometimes := rate.Sometimes{Interval: 10 * time.Second}
	return func(message string, args ...any) { sometimes.Do(func() { g.Log.Warn(message, args...) }) }
}

// serve takes one request from its headers to its reply.
func (g *Gateway) serve(w http.ResponseWriter, r *http.Request, op operation) {
	q := &request{w: w, r: r, began: time.Now()}
	g.gate.Describe(w.Header())
	priority, err := sbi.Priority(r.Header)
	q.priority = priority
	err = cmp.Or(g.authorize(w, r, op), err) // before the gate, where a refusal would take another's place
	if err == nil && g.gate.Enter(priority) {
		defer func() { g.gate.Leave(q.held) }()
		err = g.perform(q, op)
	} else if err == nil {
		err = sbi.ErrCongested
	}
	if err != nil {
		problem := problemOf(err)
		if problem == sbi.ErrCongested {
			g.gate.Shed()
		} else if problem.Status == http.StatusInternalServerError {
			g.warn("a request has failed", "operation", op.name, "error", err)
		}
		q.fail(problem)
	}
	g.metrics.observe(op.name, q.status, time.Since(q.began))
}

func (g *Gateway) perform(q *request, op operation) error {
	storages := g.realms[q.r.PathValue("realm")]
	q.storage = storages[q.r.PathValue("storage")]
	if storages == nil {
		return notFound("realm")
	} else if q.storage == nil {
		return notFound("storage")
	}
	if err := q.parse(); err != nil {
		return err
	}
	deadline, err := sbi.Deadline(q.r.Header, q.began, time.Now(), g.Timeout)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(q.r.Context(), deadline)
	defer cancel()
	q.ctx, err = q.untilLoss(withPriority(ctx, q.priority))
	if err != nil {
		return err
	} else if err := q.awaitFeed(); err != nil {
		return err
	}
	defer q.leaveWindow()
	return op.perform(q)
}

const lowestEmergency = 7

// withPriority maps the standard's 32 priorities to the voters' three. The default leaves the choice to them.
func withPriority(ctx context.Context, priority int) context.Context {
	switch {
	case priority <= lowestEmergency:
		return client.WithPriority(ctx, client.PriorityEmergency)
	case priority < sbi.DefaultPriority:
		return client.WithPriority(ctx, client.PriorityExisting)
	case priority > sbi.DefaultPriority:
		return client.WithPriority(ctx, client.PriorityNew)
	}
	return ctx
}
