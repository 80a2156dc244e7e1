package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/config/resolver"
	"example.com/muster/internal/store/bounded"
)

// longestReply bounds what is read from a voter. A reply that can grow past that must be a [LongReply] or a [Stream].
const longestReply = 4 << 20

// A LongReply has a bound of its own.
type LongReply interface{ LongestReply() int64 }

// A Stream takes a reply of any length, as that arrives.
type Stream func(io.Reader) error

// Client speaks to the voters of one fleet. It is safe for concurrent use.
type Client struct {
	Config *fleet.Config
	Caller *adminapi.Caller
	// SkipsLost has looks take the processes of lost sites for silent, without asking.
	SkipsLost bool
}

// NewClient returns a client that uses TLS and the password wherever the fleet requires them.
func NewClient(f *fleet.Config) *Client {
	resolver.Default.Load(f.Dir)
	return &Client{Config: f, Caller: adminapi.NewCaller(f, f.Login, 0)}
}

// Close drops the connections that are kept for the next look. The client can still be used.
func (c *Client) Close() { c.Caller.Close() }

// Get requests a path, such as /readyz, from the voter with this client address.
func (c *Client) Get(ctx context.Context, addr, path string) (*http.Response, error) {
	return c.Caller.Do(ctx, http.MethodGet, addr, path, nil)
}

// Fetch is call for a page, with a timeout.
func (c *Client) Fetch(ctx context.Context, timeout time.Duration, addr, path string, out any) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return c.Call(ctx, http.MethodGet, addr, path, nil, out)
}

// Call sends a request, and decodes the reply into out, if any.
func (c *Client) Call(ctx context.Context, method, addr, path string, body []byte, out any) error {
	response, err := c.Caller.Do(ctx, method, addr, path, body)
	if err != nil {
		return &UnreachableError{Addr: addr, Err: err}
	}
	return ReadReply(addr, response, out)
}

// ReadReply decodes a reply into out, if any, and closes it. A voter sends bytes as they are, and all else as JSON.
func ReadReply(addr string, response *http.Response, out any) error {
	defer response.Body.Close()
	if read, isStream := out.(Stream); isStream && response.StatusCode/100 == 2 {
		if err := read(response.Body); err != nil {
			return fmt.Errorf("reading the answer of %s: %w", addr, err)
		}
		return nil
	}
	limit := int64(longestReply)
	if long, ok := out.(LongReply); ok {
		limit = long.LongestReply()
	}
	reply, err := bounded.ReadAtMost(response.Body, limit)
	raw, wantsRaw := out.(*[]byte)
	switch {
	case errors.Is(err, bounded.ErrTooLong):
		return fmt.Errorf("%s gives an answer that this command cannot read: %w", addr, err)
	case err != nil:
		return &UnreachableError{Addr: addr, Err: err}
	case response.StatusCode/100 != 2:
		return &RefusedError{addr, response.StatusCode, strings.TrimSpace(string(reply))}
	case wantsRaw:
		*raw = reply
	case out != nil && json.Unmarshal(reply, out) != nil:
		return fmt.Errorf("%s does not answer like a voter of this version", addr)
	}
	if checked, ok := out.(interface{ CheckBounds() error }); ok {
		if err := checked.CheckBounds(); err != nil {
			return fmt.Errorf("%s gives an answer that no honest voter gives, so its host may have been stolen: %w", addr, err)
		}
	}
	return nil
}
