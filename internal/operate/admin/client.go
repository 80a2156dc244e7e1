// Package admin is the operator's side of a fleet: it looks at the voters over
// HTTP, says what is wrong and what to do, and signs the three orders.
//
// Nothing here is trusted for safety. A voter checks every order against its
// own evidence, so a stale view can only get an order refused.
package admin

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"time"

	"example.com/muster/internal/operate/fleet"
)

const (
	// longestReply bounds what is read from a voter.
	longestReply = 4 << 20
	// idleTimeout is how long a connection is kept for the next look at the fleet.
	idleTimeout = 20 * time.Second
)

// Client speaks to the voters of one fleet. It is safe for concurrent use.
type Client struct {
	fleet *fleet.Config
	plain *http.Client
	// secure is made on first use, since a fleet on loopback needs no trust file.
	secure func() (*http.Client, error)
}

// NewClient returns a client that uses TLS and the password wherever the fleet requires them.
func NewClient(f *fleet.Config) *Client {
	return &Client{
		fleet: f,
		plain: newHTTPClient(nil),
		secure: sync.OnceValues(func() (*http.Client, error) {
			config, err := f.DialTLS()
			return newHTTPClient(config), err
		}),
	}
}

// newHTTPClient keeps a connection to every voter, and uses no proxy.
func newHTTPClient(config *tls.Config) *http.Client {
	return &http.Client{Transport: &http.Transport{
		TLSClientConfig:     config,
		MaxIdleConnsPerHost: 1,
		IdleConnTimeout:     idleTimeout,
		DisableCompression:  true,
	}}
}

// Close drops the connections that are kept for the next look. The client can still be used.
func (c *Client) Close() {
	c.plain.CloseIdleConnections()
	if secure, err := c.secure(); err == nil {
		secure.CloseIdleConnections()
	}
}

// Get requests a path, such as /readyz, from the voter with this client address.
func (c *Client) Get(ctx context.Context, addr, path string) (*http.Response, error) {
	return c.do(ctx, http.MethodGet, addr, path, nil)
}

// A header is one line of a request's.
type header struct{ name, value string }

func (c *Client) do(ctx context.Context, method, addr, path string, body []byte, headers ...header) (*http.Response, error) {
	host, _, err := fleet.SplitAddr(addr)
	if err != nil {
		return nil, err
	}
	client, scheme := c.plain, "http://"
	if c.fleet.NeedsTLS(host) {
		client, err = c.secure()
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
		request.Header.Set(h.name, h.value)
	}
	if c.fleet.NeedsPassword(host) {
		login, err := c.fleet.Login()
		if err != nil {
			return nil, err
		}
		request.SetBasicAuth(login.User, login.Password)
	}
	return client.Do(request)
}

// get is call for a page, with a timeout.
func (c *Client) get(ctx context.Context, timeout time.Duration, addr, path string, out any) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return c.call(ctx, http.MethodGet, addr, path, nil, out)
}

// call sends in, if any, as JSON, and decodes the reply into out, if any.
func (c *Client) call(ctx context.Context, method, addr, path string, in, out any) error {
	var body []byte
	if in != nil {
		var err error
		body, err = json.Marshal(in)
		if err != nil {
			return err
		}
	}
	response, err := c.do(ctx, method, addr, path, body)
	if err != nil {
		return &unreachableError{addr, err}
	}
	return readReply(addr, response, out)
}

// readReply decodes a reply into out, if any, and closes it.
func readReply(addr string, response *http.Response, out any) error {
	defer response.Body.Close()
	reply, err := io.ReadAll(io.LimitReader(response.Body, longestReply))
	switch {
	case err != nil:
		return &unreachableError{addr, err}
	case response.StatusCode/100 != 2:
		return &refusedError{addr, response.StatusCode, strings.TrimSpace(string(reply))}
	case out != nil && json.Unmarshal(reply, out) != nil:
		return fmt.Errorf("%s does not answer like a voter of this version", addr)
	}
	return nil
}

// refusedError is a voter's "no".
type refusedError struct {
	addr     string
	code     int
	sentence string
}

func (e *refusedError) Error() string { return fmt.Sprintf("%s answers: %s", e.addr, e.sentence) }

// unreachableError is the lack of any answer.
type unreachableError struct {
	addr string
	err  error
}

func (e *unreachableError) Unwrap() error { return e.err }

func (e *unreachableError) Error() string {
	switch {
	case errors.Is(e.err, syscall.ECONNREFUSED):
		return "nothing is running at " + e.addr
	case errors.Is(e.err, context.DeadlineExceeded):
		return e.addr + " does not answer: it is frozen, overloaded or cut off"
	}
	return fmt.Sprintf("cannot reach %s: %v", e.addr, cmp.Or(errors.Unwrap(e.err), e.err))
}
