package sbi

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

const maxURI, maxRedirects = 2048, 3

// ErrRefused marks the failure of a callback that another attempt would not mend.
var ErrRefused = errors.New("refused")

// Networks are where callbacks may go.
type Networks []netip.Prefix

// Allow reports whether an address is in one of the networks. The unspecified address, which leads to this host, never is.
func (n Networks) Allow(addr netip.Addr) bool {
	addr = addr.Unmap()
	return !addr.IsUnspecified() && slices.ContainsFunc(n, func(p netip.Prefix) bool { return p.Contains(addr) })
}

// Check returns a problem if a URI can never be called. A host's name is judged later, by each address that it leads to.
func (n Networks) Check(uri string) error {
	u, err := url.Parse(uri)
	if err != nil || len(uri) > maxURI || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "" || u.User != nil {
		return Malformed("a callback must be an http or https URI of up to %d bytes, with no user", maxURI)
	}
	if addr, err := netip.ParseAddr(u.Hostname()); len(n) == 0 || err == nil && !n.Allow(addr) {
		return Problemf(http.StatusForbidden, "", "callbacks may not go to %s: the operator can allow that with --callback-network", u.Hostname())
	}
	return nil
}

// A Caller posts to callbacks.
type Caller struct{ client http.Client }

// NewCaller returns a caller that connects only to some networks. It checks each
// address as it connects, so neither DNS nor a redirect can lead it elsewhere.
func NewCaller(networks Networks, config func() (*tls.Config, error)) *Caller {
	return &Caller{newClient(networks.dial, config)}
}

// dial fails with ErrRefused only if none of a host's addresses is allowed.
func (n Networks) dial(ctx context.Context, network, host string) (net.Conn, error) {
	var allowed atomic.Bool
	dialer := net.Dialer{Timeout: patience, Control: func(_, address string, _ syscall.RawConn) error {
		if to, err := netip.ParseAddrPort(address); err != nil || !n.Allow(to.Addr()) {
			return fmt.Errorf("%w: %s is in no --callback-network", ErrRefused, address)
		}
		allowed.Store(true)
		return nil
	}}
	conn, err := dialer.DialContext(ctx, network, host)
	if errors.Is(err, ErrRefused) && allowed.Load() { // a dialer returns only the first address's error
		err = fmt.Errorf("no allowed address of %s takes a connection", host)
	}
	return conn, err
}

// patience bounds each step of making a connection, and of checking a silent one.
const patience = 5 * time.Second

type dialFunc func(ctx context.Context, network, host string) (net.Conn, error)

// withTLS asks for a configuration for each connection, since the authorities may change.
func (dial dialFunc) withTLS(present func() (*tls.Config, error)) dialFunc {
	if present == nil {
		return nil
	}
	return func(ctx context.Context, network, host string) (net.Conn, error) {
		config, err := present()
		if err != nil {
			return nil, err
		}
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(host)
		config.NextProtos = []string{"h2"}
		socket, err := dial(ctx, network, host)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		secure := tls.Client(socket, config)
		if err := secure.HandshakeContext(ctx); err != nil {
			socket.Close()
			return nil, err
		}
		return secure, nil
	}
}

// newClient returns a client of HTTP/2 alone. It uses no proxy, and follows only the redirects that keep the method.
func newClient(dial dialFunc, config func() (*tls.Config, error)) http.Client {
	transport := &http.Transport{
		DialContext: dial, DialTLSContext: dial.withTLS(config),
		IdleConnTimeout: time.Minute, MaxConnsPerHost: 4, MaxResponseHeaderBytes: 64 << 10,
		Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{SendPingTimeout: patience, PingTimeout: patience},
	}
	transport.Protocols.SetHTTP2(true)
	transport.Protocols.SetUnencryptedHTTP2(true)
	return http.Client{Transport: transport, CheckRedirect: func(r *http.Request, via []*http.Request) error {
		if r.Method != via[0].Method || len(via) > maxRedirects {
			return http.ErrUseLastResponse
		}
		return nil
	}}
}

// Post returns nil once a callback has accepted a body.
func (c *Caller) Post(ctx context.Context, uri string, header http.Header, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, uri, bytes.NewReader(body))
	if err != nil {
		return fmt.Errorf("%w: %v", ErrRefused, err)
	}
	request.Header = header
	reply, err := c.client.Do(request)
	if err != nil {
		return errors.Unwrap(err) // without the URI, which may name a subscriber
	}
	reply.Body.Close()
	switch status := reply.StatusCode; {
	case status/100 == 2:
		return nil
	case status >= 500 || status == http.StatusRequestTimeout || status == http.StatusTooManyRequests:
		return errors.New(reply.Status)
	}
	return fmt.Errorf("%w: %s", ErrRefused, reply.Status)
}
