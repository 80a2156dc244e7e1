package resolver

import (
	"context"
	"net"
	"net/netip"
	"os"
	"strings"
	"time"
)

// otherServersAfter is how long the first name server has to itself. The system's resolver would give it five seconds, in every query.
const otherServersAfter = 100 * time.Millisecond

func askSystem(ctx context.Context, host string) ([]netip.Addr, error) {
	if strings.HasSuffix(host, ".svc") {
		host = inCluster(host, resolvConf())
	}
	return askInTurn(ctx, host, net.DefaultResolver, func() []string { return laterServers(resolvConf()) })
}

func resolvConf() string {
	text, _ := os.ReadFile("/etc/resolv.conf") // it only offers short cuts: the system's resolver gets there too
	return string(text)
}

// askInTurn returns the first resolver's answer, unless that is late and one of some other servers has an address sooner.
func askInTurn(ctx context.Context, host string, first *net.Resolver, others func() []string) ([]netip.Addr, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	found := make(chan []netip.Addr, 1)
	defer time.AfterFunc(otherServersAfter, func() {
		for _, server := range others() {
			go func() {
				if addrs, err := only(server).LookupNetIP(ctx, "ip", host); err == nil {
					select {
					case found <- addrs:
						cancel()
					default:
					}
				}
			}()
		}
	}).Stop()
	// A resolver of its own keeps this query from joining an earlier one, whose datagram may have been lost.
	addrs, err := (&net.Resolver{PreferGo: first.PreferGo, Dial: first.Dial}).LookupNetIP(ctx, "ip", host)
	if err != nil && len(found) > 0 {
		return <-found, nil
	}
	return addrs, err
}

// only returns a resolver that follows the system's settings, but asks one server.
func only(server string) *net.Resolver {
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, server)
	}}
}

// laterServers returns the second and third name servers of a resolv.conf. The system ignores any more.
func laterServers(conf string) (servers []string) {
	for line := range strings.Lines(conf) {
		if words := strings.Fields(line); len(words) > 1 && words[0] == "nameserver" && literal(words[1]) != nil {
			servers = append(servers, net.JoinHostPort(words[1], "53"))
		}
	}
	return servers[min(1, len(servers)):min(3, len(servers))]
}
