package client

import (
	"context"
	"net"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/maintnotifications"
)

// Redis returns a go-redis client for the same fleet, for plain commands such as
// INCR. Those have no ID, and it may send one twice. It is made at the first call
// and closed by [Client.Close]. It has its own connections and its own logger, and
// none of this package's bounds or quick failover.
func (c *Client) Redis() *redis.ClusterClient {
	c.redisMu.Lock()
	defer c.redisMu.Unlock()
	if c.redis == nil {
		o := c.options
		c.redis = redis.NewClusterClient(&redis.ClusterOptions{
			Addrs: o.Addrs, Username: o.Username, Password: o.Password,
			Dialer:      func(ctx context.Context, _, addr string) (net.Conn, error) { return o.dialTLS(ctx, addr, nil) },
			DialTimeout: time.Second, DialerRetries: 1, ReadTimeout: max(o.AttemptTimeout, time.Second), ContextTimeoutEnabled: true,
			Protocol: 2, DisableIdentity: true, DisableRoutingPolicies: true,
			MaintNotificationsConfig: &maintnotifications.Config{Mode: maintnotifications.ModeDisabled},
		})
		if c.ctx.Err() != nil {
			c.redis.Close()
		}
	}
	return c.redis
}
