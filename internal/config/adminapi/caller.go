package adminapi

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/config/password"
	"example.com/muster/internal/config/resolver"
)

// idleTimeout is how long a connection is kept for the next request.
const idleTimeout = 20 * time.Second

// A Caller sends requests to voters' HTTP ports, with TLS and a login wherever the fleet needs them.
// It keeps one connection to each voter, uses no proxy, and follows no redirect. It is safe for concurrent use.
type Caller struct {
	// Plain carries the requests that need no TLS. A test may replace it.
	Plain http.RoundTripper
	// Names may be replaced before the first request.
	Names *resolver.Resolver

	fleet *fleet.Config
	login func() (fleet.Login, error)
	// trust is made on first use, since a fleet on loopback needs no trust file.
	trust  func() (*tls.Config, error)
	dialer net.Dialer

	mu     sync.Mutex
	secure map[Callee]*http.Transport // a connection serves only the callee for which it was checked
}

// NewCaller takes a dialTimeout of zero to mean that only a request's context bounds its dial.
func NewCaller(f *fleet.Config, login func() (fleet.Login, error), dialTimeout time.Duration) *Caller {
	c := &Caller{Names: resolver.Default, fleet: f, login: login, trust: sync.OnceValues(f.DialTLS), secure: map[Callee]*http.Transport{}}
	c.dialer.Timeout = dialTimeout
	c.Plain = c.newTransport()
	return c
}

func (c *Caller) newTransport() *http.Transport {
	dial := func(ctx context.Context, _, addr string) (net.Conn, error) { return c.Names.Dial(ctx, c.dialer, addr) }
	return &http.Transport{
		DialContext: dial, MaxIdleConnsPerHost: 1, IdleConnTimeout: idleTimeout, DisableCompression: true,
	}
}

func (c *Caller) secureTransport(to Callee) (*http.Transport, error) {
	config, err := c.trust()
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.secure[to] == nil {
		t := c.newTransport()
		t.TLSClientConfig = config
		if to != anyVoter {
			t.DialTLSContext = func(ctx context.Context, _, addr string) (net.Conn, error) { return c.dial(ctx, config, to, addr) }
		}
		c.secure[to] = t
	}
	return c.secure[to], nil
}

// A Header is one line of a request's.
type Header struct{ Name, Value string }

// Do sends a request to whichever voter of the fleet has this client address.
func (c *Caller) Do(
	ctx context.Context, method, addr, path string, body []byte, headers ...Header,
) (*http.Response, error) {
	return c.DoAt(ctx, anyVoter, method, addr, path, body, headers...)
}

// DoAt is Do, but sends nothing of the request unless that voter is the callee. Without TLS it cannot tell.
func (c *Caller) DoAt(
	ctx context.Context, to Callee, method, addr, path string, body []byte, headers ...Header,
) (*http.Response, error) {
	host, _, err := fleet.SplitAddr(addr)
	if err != nil {
		return nil, err
	}
	secure, logIn := c.fleet.NeedsTLS(host), c.fleet.NeedsPassword(host)
	response, err := c.do(ctx, to, secure, logIn, method, addr, path, body, headers)
	if err != nil || (secure || response.StatusCode != http.StatusForbidden) && (logIn || response.StatusCode != http.StatusUnauthorized) {
		return response, err
	}
	// A voter goes on demanding TLS or a password until it restarts, though fleet.toml has turned that off.
	if again, err := c.do(ctx, to, true, logIn || c.hasLogin(), method, addr, path, body, headers); err == nil {
		response.Body.Close()
		return again, nil
	}
	return response, nil
}

func (c *Caller) hasLogin() bool {
	_, err := c.login()
	return err == nil
}

func (c *Caller) do(
	ctx context.Context, to Callee, secure, logIn bool, method, addr, path string, body []byte, headers []Header,
) (_ *http.Response, err error) {
	host, transport, scheme := fleet.HostOf(addr), c.Plain, "http://"
	if secure {
		transport, err = c.secureTransport(to)
		if err != nil {
			return nil, err
		}
		scheme = "https://"
	}
	request, err := http.NewRequestWithContext(ctx, method, scheme+fleet.HTTPAddr(addr)+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	for _, h := range headers {
		request.Header.Set(h.Name, h.Value)
	}
	if logIn {
		login, err := c.login()
		if err != nil {
			return nil, err
		}
		request = WithLogin(request, login)
	}
	response, err := transport.RoundTrip(request)
	if errors.Is(err, context.DeadlineExceeded) && c.Names.Known(host) == nil {
		err = &resolver.Error{Host: host, Err: err} // package http does not wait for the dial's own error
	}
	return response, err
}

// WithLogin returns the request with a login. Under TLS that is a proof for whichever connection
// the request gets: see package password.
func WithLogin(request *http.Request, login fleet.Login) *http.Request {
	if request.URL.Scheme != "https" {
		request.SetBasicAuth(login.User, login.Password)
		return request
	}
	sign := func(got httptrace.GotConnInfo) {
		if conn, ok := got.Conn.(*tls.Conn); ok {
			logInOn(conn, request, login)
		}
	}
	return request.WithContext(httptrace.WithClientTrace(request.Context(), &httptrace.ClientTrace{GotConn: sign}))
}

// logInOn leaves out a password that must not be sent. The voter then refuses the login, and so is not taken to be down.
func logInOn(conn *tls.Conn, request *http.Request, login fleet.Login) {
	proof, _ := password.ToSend(login.User, login.Password, conn.ConnectionState())
	request.SetBasicAuth(login.User, proof)
}

// Close drops the connections that are kept. The Caller can still be used.
func (c *Caller) Close() {
	(&http.Client{Transport: c.Plain}).CloseIdleConnections()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, t := range c.secure {
		t.CloseIdleConnections()
	}
}
