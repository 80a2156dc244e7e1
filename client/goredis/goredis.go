// Package goredis makes a go-redis client for the fleet of a Muster client. It is
// a package of its own so that programs which do not need go-redis do not link it.
package goredis

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/maintnotifications"

	"example.com/muster/client"
	"example.com/muster/client/internal/identity"
	"example.com/muster/internal/config/password"
)

// New returns a go-redis client with the addresses, TLS and credentials of c, for plain commands such as INCR.
// Those have no ID, so a write that gets no reply is not repeated, and fails with [client.ErrUnknown].
// It has its own connections, which the caller must close, and none of the bounds, quick failover or reports of losses that c has.
func New(c *client.Client) *redis.ClusterClient {
	o := c.Options()
	credentials := o.Credentials
	if credentials == nil {
		credentials = func(context.Context) (string, string, error) { return o.Username, o.Password, nil }
	}
	var fleet identity.Fleet
	_ = fleet.Admit(c.FleetName()) // the first is always admitted
	options := &redis.ClusterOptions{
		Addrs: o.Addrs,
		Dialer: func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := o.Dialer(ctx, network, addr)
			if err != nil {
				return nil, notSent{err}
			} else if o.TLS == nil {
				return conn, nil
			}
			secure := tls.Client(conn, o.TLS)
			if err := logIn(ctx, secure, credentials); err != nil {
				conn.Close()
				return nil, notSent{err}
			}
			return secure, nil
		},
		OnConnect: func(ctx context.Context, conn *redis.Conn) error {
			info, err := conn.Info(ctx, identity.Section).Result()
			return cmp.Or(err, fleet.Admit(identity.NameIn(info)))
		},
		DialTimeout: time.Second, DialerRetries: 1,
		ReadTimeout: max(o.AttemptTimeout, time.Second), ContextTimeoutEnabled: true,
		// It must give its name, or a voter would take it for a library that cannot keep a WATCH.
		Protocol: 2, DisableRoutingPolicies: true,
		MaintNotificationsConfig: &maintnotifications.Config{Mode: maintnotifications.ModeDisabled},
	}
	if o.TLS == nil {
		options.CredentialsProviderContext = credentials
	}
	cluster := redis.NewClusterClient(options)
	cluster.AddHook(pipelineHook{})
	cluster.OnNewNode(func(node *redis.Client) { node.AddHook(attemptHook{cluster}) })
	return cluster
}

// logIn is done beneath go-redis, which cannot sign a connection, and would send the password itself.
func logIn(ctx context.Context, conn *tls.Conn, credentials func(context.Context) (string, string, error)) error {
	user, secret, err := credentials(ctx)
	if err != nil || secret == "" {
		return err
	}
	conn.SetDeadline(time.Now().Add(loginTimeout))
	defer conn.SetDeadline(time.Time{})
	if err := conn.HandshakeContext(ctx); err != nil {
		return err
	}
	user = cmp.Or(user, "default")
	secret, err = password.ToSend(user, secret, conn.ConnectionState())
	if err != nil {
		return fmt.Errorf("WRONGPASS %w", err)
	}
	if _, err := fmt.Fprintf(conn, "*3\r\n$4\r\nAUTH\r\n$%d\r\n%s\r\n$%d\r\n%s\r\n", len(user), user, len(secret), secret); err != nil {
		return err
	}
	reply, err := bufio.NewReader(conn).ReadSlice('\n') // nothing follows it
	if err == nil && reply[0] != '+' {
		err = errors.New(strings.TrimSpace(string(reply[1:])))
	}
	return err
}

const loginTimeout = 5 * time.Second
