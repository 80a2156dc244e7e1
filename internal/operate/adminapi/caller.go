package adminapi

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"

	"example.com/muster/internal/operate/fleet"
)

// idleTimeout is how long a connection is kept for the next request.
const idleTimeout = 20 * time.Second

// A Caller sends requests to voters' HTTP ports, with TLS and a login wherever the fleet needs them.
// It keeps one connection to each voter, uses no proxy, and follows no redirect. It is safe for concurrent use.
type Caller struct {
	// Plain carries the requests that need no TLS. A test may replace it.
	Plain http.RoundTripper

	fleet *fleet.Config
	login func() (fleet.Login, error)
	// secure is made on first use, since a fleet on loopback needs no trust file.
	secure func() (*http.Transport, error)
}

// NewCaller takes a dialTimeout of zero to mean that only a request's context bounds its dial.
func NewCaller(f *fleet.Config, login func() (fleet.Login, error), dialTimeout time.Duration) *Caller {
	transport := func(config *tls.Config) *http.Transport {
		return &http.Transport{
			DialContext: (&net.Dialer{Timeout: dialTimeout}).DialContext, TLSClientConfig: config,
			MaxIdleConnsPerHost: 1, IdleConnTimeout: idleTimeout, DisableCompression: true,
		}
	}
	secure := sync.OnceValues(func() (*http.Transport, error) {
		config, err := f.DialTLS()
		return transport(config), err
	})
	return &Caller{fleet: f, login: login, Plain: transport(nil), secure: secure}
}

// A Header is one line of a request's.
type Header struct{ Name, Value string }

// Do sends a request to the voter with this client address.
func (c *Caller) Do(
	ctx context.Context, method, addr, path string, body []byte, headers ...Header,
) (*http.Response, error) {
	host, _, err := fleet.SplitAddr(addr)
	if err != nil {
		return nil, err
	}
	transport, scheme := c.Plain, "http://"
	if c.fleet.NeedsTLS(host) {
		transport, err = c.secure()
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
	if c.fleet.NeedsPassword(host) {
		login, err := c.login()
		if err != nil {
			return nil, err
		}
		request.SetBasicAuth(login.User, login.Password)
	}
	return transport.RoundTrip(request)
}

// Close drops the connections that are kept. The Caller can still be used.
func (c *Caller) Close() {
	(&http.Client{Transport: c.Plain}).CloseIdleConnections()
	if secure, err := c.secure(); err == nil {
		secure.CloseIdleConnections()
	}
}
