package client

import (
	"context"
	"net"

	"example.com/muster/internal/config/resolver"
)

// names lets the client reconnect, and follow a change of leader, while DNS is failing.
type names struct {
	resolver.Resolver
	endPrefetch func() // under the fleet's lock
}

func (n *names) dial(ctx context.Context, _, addr string) (net.Conn, error) {
	return n.Dial(ctx, net.Dialer{KeepAlive: keepAlive}, addr)
}

// prefetch looks up, in the background, each voter of a layout that it has no address for.
func (n *names) prefetch(ctx context.Context, l *layout) {
	var hosts []string
	for _, voters := range l.voters {
		for _, addr := range voters {
			if host, _, err := net.SplitHostPort(addr); err == nil && n.Known(host) == nil {
				hosts = append(hosts, host)
			}
		}
	}
	if n.endPrefetch != nil {
		n.endPrefetch()
	}
	if len(hosts) > 0 {
		ctx, n.endPrefetch = context.WithCancel(ctx)
		go n.Prefetch(ctx, hosts...)
	}
}
