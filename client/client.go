// Package client is the Go client for Muster.
//
// It adds to go-redis what a stock client cannot know: every write carries an
// ID and is repeated, through failovers and lost replies, until its outcome is
// certain. So a call that returns nil took effect exactly once, and a call
// that returns an error took none, unless the error is [ErrUnknown].
//
// [Dial] a fleet, then make a [Store] for each type of session. A Store reads
// and writes sessions by key, finds them by alias ([Store.Lookup]), hands a
// failed owner's sessions to others ([Store.TakeOver]) and reports those that
// expire ([Store.Consume]). Everything is safe for concurrent use.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/maintnotifications"
)

// Options say how to reach a fleet. On loopback, Addrs is enough.
type Options struct {
	// Addrs are the client addresses of a few voters, of any groups. They are
	// only a way in: the client learns the rest from them.
	Addrs []string
	// TLS should trust the fleet's credentials/ca.pem.
	TLS *tls.Config
	// Password is a line of the fleet's credentials/passwords.
	Password string
	// AttemptTimeout is how long a silent voter is waited for before another
	// is looked for. The default is one second. If two attempts time out, a
	// call doubles it for each further one, so writes that take longer than this
	// on the fleet's disks still succeed, but only after several tries.
	AttemptTimeout time.Duration
	// Connections bounds the calls in flight to one group. The default is 64.
	Connections int
}

// Client is a connection to a fleet.
type Client struct {
	cluster *redis.ClusterClient
	// anchors has, for each group, a key that routes to it.
	anchors []string
}

// Dial connects to a fleet. It fails at once if no voter answers.
func Dial(ctx context.Context, o Options) (*Client, error) {
	if len(o.Addrs) == 0 {
		return nil, errors.New("muster: Options.Addrs is empty: give it a voter's address, such as 127.0.0.1:7000")
	}
	timeout := cmp.Or(o.AttemptTimeout, time.Second)
	c := &Client{cluster: redis.NewClusterClient(&redis.ClusterOptions{
		Addrs: o.Addrs, TLSConfig: o.TLS, Password: o.Password, PoolSize: cmp.Or(o.Connections, 64),
		DialTimeout: timeout, DialerRetries: 1, ReadTimeout: timeout, ContextTimeoutEnabled: true,
		Protocol: 2, DisableIdentity: true, DisableRoutingPolicies: true,
		MaintNotificationsConfig: &maintnotifications.Config{Mode: maintnotifications.ModeDisabled},
	})}
	if err := c.findAnchors(ctx); err != nil {
		c.Close()
		return nil, fmt.Errorf("muster: cannot reach the fleet through %v (is it running, and are TLS and the password right?): %w", o.Addrs, err)
	}
	return c, nil
}

// findAnchors asks each voter that it was given in turn, since the cluster
// client would ask only leaders, and the one that it chose might be down.
func (c *Client) findAnchors(ctx context.Context) (err error) {
	o := c.cluster.Options()
	for _, addr := range o.Addrs {
		voter := redis.NewClient(&redis.Options{
			Addr: addr, TLSConfig: o.TLSConfig, Password: o.Password, MaxRetries: -1,
			DialTimeout: o.DialTimeout, DialerRetries: 1, ReadTimeout: o.ReadTimeout, ContextTimeoutEnabled: true,
		})
		c.anchors, err = voter.Do(ctx, "SESSION.GROUPS").StringSlice()
		if voter.Close(); err == nil {
			break
		}
	}
	return err
}

// Close closes the connections. Calls in progress fail.
func (c *Client) Close() error { return c.cluster.Close() }

// Redis returns the client underneath, for plain commands such as INCR. Those
// have no ID, and it may send one twice.
func (c *Client) Redis() *redis.ClusterClient { return c.cluster }
