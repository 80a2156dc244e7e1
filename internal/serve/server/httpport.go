package server

import (
	"bufio"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/config/users"
	"example.com/muster/internal/serve/audit"
	"example.com/muster/internal/serve/loop"
	"example.com/muster/internal/serve/web"
)

const (
	httpReadTimeout = 10 * time.Second
	httpIdleTimeout = 2 * time.Minute
	maxHTTPConns    = 256
	maxHeaderBytes  = 16 << 10
	// requestsPerSecond bounds each user, since any voter's hints.key is a login at every other voter.
	requestsPerSecond = 500
	// longestWait is about twice what it takes to serve one request from each connection.
	longestWait = time.Second

	// tlsHandshakeRecord is the first byte of TLS, and of no HTTP request.
	tlsHandshakeRecord = 0x16
)

// serveHTTP speaks HTTP with and without TLS on one port, since a kubelet's
// probes may be plain even where everything else must not be.
//
// loop.Accept counts every connection as a pending handshake for as long as it is open.
// That bounds their number, and idle ones cannot keep a probe out. For the one
// exception, see protectFromEviction.
func (s *server) serveHTTP(ln net.Listener) {
	sniffed := &sniffedListener{Listener: ln, audit: s.audit, conns: make(chan net.Conn), closed: make(chan struct{})}
	defer close(sniffed.closed)
	handler := s.routes()
	if !s.needPassword && !s.needTLS && fleet.IsLoopback(s.cfg.Host) {
		handler = web.RefuseForeignNames(handler, "")
	}
	port := &http.Server{
		Handler:        web.LogPanics(s.identify(handler), s.log, func() {}),
		ConnContext:    rememberConn,
		ReadTimeout:    httpReadTimeout,
		IdleTimeout:    httpIdleTimeout,
		MaxHeaderBytes: maxHeaderBytes,
		ErrorLog:       slog.NewLogLogger(s.log.Handler(), slog.LevelDebug), // unauthenticated clients must not fill the log

		DisableGeneralOptionsHandler: true, // or net/http would answer "OPTIONS *" without identify
	}
	defer port.SetKeepAlivesEnabled(false)
	go port.Serve(sniffed)
	config := s.credentials.ServerTLS()
	loop.Accept(ln, maxHTTPConns, s.log, func(nc *loop.Socket) { sniffed.sniff(nc, config, s.needPassword || !s.owners.Made(nc)) })
}

type connKey struct{}

func rememberConn(ctx context.Context, conn net.Conn) context.Context {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	return context.WithValue(ctx, connKey{}, conn)
}

// identify attaches its user to each request. A connection gets only one request, and few bytes, unless its user
// has business on this port. Work here is charged to nobody, so a password for sessions must buy none.
func (s *server) identify(next http.Handler) http.Handler {
	var paces sync.Map // of *rate.Limiter, by user
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r = s.authenticate(r)
		if user := userOf(r); user == nil || !user.May(users.Observe) {
			w.Header().Set("Connection", "close")
		} else {
			connOf(r).Trust()
			pace, _ := paces.LoadOrStore(user.Name, rate.NewLimiter(requestsPerSecond, requestsPerSecond))
			if connOf(r).mustLogIn && !awaitTurn(pace.(*rate.Limiter)) {
				http.Error(w, "the user "+user.Name+" is sending too many requests; try again", http.StatusServiceUnavailable)
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}

// awaitTurn reports false at once if the wait would be too long. A request goes on waiting after
// its connection has been evicted, so nothing else bounds how many wait.
func awaitTurn(pace *rate.Limiter) bool {
	ctx, cancel := context.WithTimeout(context.Background(), longestWait)
	defer cancel()
	return pace.Wait(ctx) == nil
}

// protectFromEviction keeps idle connections from crowding out an operator's request, which may
// take seconds. The connection ends with the request.
func protectFromEviction(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Connection", "close")
	connOf(r).release()
}

// A sniffedListener yields connections that have been found to be with or without TLS.
type sniffedListener struct {
	net.Listener
	audit  *audit.Log
	conns  chan net.Conn
	closed chan struct{}
}

func (l *sniffedListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// sniff hands nc to Accept, under TLS if that is what its first byte says, and
// waits until it is closed or protected.
func (l *sniffedListener) sniff(nc *loop.Socket, config *tls.Config, mustLogIn bool) {
	done := make(chan struct{})
	peeked := &peekedConn{nc, bufio.NewReaderSize(nc, 1), sync.OnceFunc(func() { close(done) }), mustLogIn}
	nc.LimitUntilTrusted()
	nc.SetDeadline(time.Now().Add(httpReadTimeout))
	first, err := peeked.reader.Peek(1)
	conn := net.Conn(peeked)
	if err == nil && first[0] == tlsHandshakeRecord {
		secure := tls.Server(conn, config)
		conn, err = secure, shakeHands(nc, secure, "HTTP port", l.audit)
	}
	if err != nil {
		nc.Close()
		return
	}
	nc.SetDeadline(time.Time{})
	select {
	case l.conns <- conn:
		<-done
	case <-l.closed:
		nc.Close()
	}
}

type peekedConn struct {
	*loop.Socket
	reader  *bufio.Reader
	release func()
	// mustLogIn is false if it may be the default user with no password.
	mustLogIn bool
}

func connOf(r *http.Request) *peekedConn { return r.Context().Value(connKey{}).(*peekedConn) }

func (c *peekedConn) Read(p []byte) (int, error) { return c.reader.Read(p) }

func (c *peekedConn) Close() error {
	defer c.release()
	return c.Socket.Close()
}
