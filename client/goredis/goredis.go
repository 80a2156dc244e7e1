// Package goredis makes a go-redis client for the fleet of a Muster client. It is
// a package of its own so that programs which do not need go-redis do not link it.
package goredis

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/maintnotifications"

	"example.com/muster/client"
)

// New returns a go-redis client with the addresses, TLS and credentials of c, for plain commands such as INCR.
// Those have no ID, and it may send one twice. It has its own connections, which the caller must close,
// and none of the bounds, quick failover or reports of losses that c has.
func New(c *client.Client) *redis.ClusterClient {
	o := c.Options()
	return redis.NewClusterClient(&redis.ClusterOptions{
		Addrs: o.Addrs,
		Dialer: func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := o.Dialer(ctx, network, addr)
			if err == nil && o.TLS != nil {
				conn = tls.Client(conn, o.TLS)
			}
			return conn, err
		},
		CredentialsProviderContext: func(ctx context.Context) (string, string, error) {
			if o.Credentials != nil {
				return o.Credentials(ctx)
			}
			return o.Username, o.Password, nil
		},
		DialTimeout: time.Second, DialerRetries: 1,
		ReadTimeout: max(o.AttemptTimeout, time.Second), ContextTimeoutEnabled: true,
		Protocol: 2, DisableIdentity: true, DisableRoutingPolicies: true,
		MaintNotificationsConfig: &maintnotifications.Config{Mode: maintnotifications.ModeDisabled},
	})
}
