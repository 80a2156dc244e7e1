// Package web is the HTTP server behind Muster's listeners. It bounds what any caller can take, and keeps
// those with no credential from crowding out the others.
//
// A connection is a stranger until one of its requests has been admitted. conn.go has what a stranger may send, and
// pool.go which connection makes way for another. guards.go has what a voter's port shares, which accepts for itself.
package web

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/muster/internal/serve/loopback"
)

// Config describes a server. It needs Handler and Log. The defaults suit a few scrapers and probes.
type Config struct {
	Handler http.Handler
	Log     *slog.Logger
	// TLS, if set, is asked for each new connection.
	TLS   func() (*tls.Config, error)
	HTTP2 bool
	// Admit, if set, reports whether a request has a credential. If not, it has replied.
	Admit func(http.ResponseWriter, *http.Request) bool
	// Owners, if set, are the only local users that are served.
	Owners loopback.Owners
	// Name is a host name that is served even on loopback with no TLS or credential. See RefuseForeignNames.
	Name string

	// MaxConnections bounds all connections. A fifth of it is kept for strangers, which may also use what the others leave.
	MaxConnections int
	// MaxHeader bounds the bytes of one request's headers, and MaxHeaders those of all requests in progress.
	MaxHeader, MaxHeaders int
	// ReplyTimeout runs from a request's headers to the end of its reply. Requests have Grace to finish at a shutdown.
	ReplyTimeout, Grace time.Duration
	// Dropped, if set, is told whenever the server ends a connection or a request, for one of the Reasons.
	Dropped func(reason string)
	// Distrusted, if set, is told the host of a caller whose certificate a handshake has refused.
	Distrusted func(from string)
}

const crowded, outOfMemory, panicked = "too_many_connections", "memory", "panic"

// Reasons are all that Config.Dropped is told.
var Reasons = []string{crowded, outOfMemory, panicked}

const (
	// TransferTimeout is how long a caller has to send a request.
	TransferTimeout = 10 * time.Second
	idleTimeout     = 10 * time.Minute
	maxStreams      = 1024
	// maxFrame is the least that HTTP/2 allows. A connection keeps a buffer as large as its largest frame.
	maxFrame = 16 << 10
)

type server struct {
	Config
	net.Listener
	secure *tls.Config // has the keys of session tickets
	// largeStrangers has a token for each stranger that has sent more than smallRequest.
	largeStrangers chan struct{}
	headers        atomic.Int64 // the sum of the connections' own
	warnings       rate.Sometimes

	mu               sync.Mutex
	strangers, known pool
	costly           pool // some of the strangers
}

// Serve answers requests until the context ends, and closes the listener.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	s := &server{
		Config: config.withDefaults(), Listener: listener, strangers: pool{}, known: pool{}, costly: pool{},
		largeStrangers: make(chan struct{}, maxLargeStrangers), warnings: rate.Sometimes{Interval: 10 * time.Second},
	}
	s.secure = &tls.Config{GetConfigForClient: s.configForClient}
	handler := LogPanics(s, s.Log, func() { s.Dropped(panicked) })
	if addr, ok := listener.Addr().(*net.TCPAddr); ok && addr.IP.IsLoopback() && s.TLS == nil && s.Admit == nil {
		handler = RefuseForeignNames(handler, s.Name)
	}
	web := &http.Server{
		Handler: untilAdmitted(handler), ConnContext: withConn, DisableGeneralOptionsHandler: true,
		ErrorLog:    slog.NewLogLogger(s.Log.Handler(), slog.LevelDebug), // strangers must not fill the log
		ReadTimeout: TransferTimeout, WriteTimeout: s.ReplyTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: s.MaxHeader,
		HTTP2:     &http.HTTP2Config{MaxConcurrentStreams: maxStreams, MaxReadFrameSize: maxFrame, SendPingTimeout: time.Minute},
		Protocols: new(http.Protocols),
	}
	web.Protocols.SetHTTP1(true)
	web.Protocols.SetUnencryptedHTTP2(s.HTTP2) // a conn hides its TLS

	failed := make(chan error, 1)
	go func() { failed <- web.Serve(s) }()
	defer web.Close()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	patience, cancel := context.WithTimeout(context.WithoutCancel(ctx), s.Grace)
	defer cancel()
	_ = web.Shutdown(patience) // what is still open then is closed
	<-failed
	return nil
}

func (c Config) withDefaults() Config {
	c.MaxConnections = cmp.Or(c.MaxConnections, 160)
	c.MaxHeader, c.MaxHeaders = cmp.Or(c.MaxHeader, 16<<10), cmp.Or(c.MaxHeaders, 8<<20)
	c.ReplyTimeout = cmp.Or(c.ReplyTimeout, TransferTimeout)
	if c.Dropped == nil {
		c.Dropped = func(string) {}
	}
	return c
}

// untilAdmitted makes a stranger's request its last, unless ServeHTTP admits that.
func untilAdmitted(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !connOf(r).isAdmitted() {
			w.Header().Set("Connection", "close")
		}
		next.ServeHTTP(w, r)
	})
}

func (s *server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	c, size := connOf(r), headerBytes(r)
	s.charge(c, size)
	defer s.charge(c, -size)
	if c.security != nil {
		r = r.WithContext(r.Context())
		r.TLS = c.security
	}
	if !c.isOwners {
		s.warnings.Do(func() {
			s.Log.Warn("refused another user of this machine, since the port has no password", "address", s.Addr())
		})
		http.Error(w, "this port has no password, so it serves only the fleet's own user and root", http.StatusForbidden)
		return
	}
	if s.Admit != nil && !s.Admit(w, r) {
		return
	}
	mayStay := c.isAdmitted() || s.promote(c)
	if mayStay {
		w.Header().Del("Connection")
	}
	s.Handler.ServeHTTP(w, r)
}

// headerBytes estimates the memory of a request's headers, of which HTTP/2 can send 64 KiB in twenty bytes.
func headerBytes(r *http.Request) int64 {
	const perRequest, perValue = 512, 64
	size := perRequest + len(r.Method) + len(r.Host) + len(r.RequestURI)
	for name, values := range r.Header {
		for _, value := range values {
			size += len(name) + len(value) + perValue
		}
	}
	return int64(size)
}
