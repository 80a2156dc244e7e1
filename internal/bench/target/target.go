// Package target connects the load generator to a Muster fleet. It uses only the public
// API of package client, so every figure is one that an application can get.
package target

import (
	"context"
	"fmt"
	"net/http"

	"example.com/muster/client"
	"example.com/muster/internal/bench"
	"example.com/muster/internal/bench/ledger"
	"example.com/muster/internal/fleet"
	"example.com/muster/internal/keyspace"
)

// seedGroups is how many groups' home addresses the client is given to begin with.
const seedGroups = 2

// Fleet is a bench.Store.
type Fleet struct {
	config   *fleet.Config
	options  client.Options
	prefixes []string
	ballast  []byte // see Load.Ballast
	callers  bench.Callers
	http     *http.Client

	// clients has one client, which all lanes share, unless the load asks for more
	// connections. Then it has one for each, as so many applications would.
	clients []*client.Client
}

// Dial connects to a fleet with the clients that a load needs.
// It reads credentials only if the voters need them.
func Dial(ctx context.Context, config *fleet.Config, load bench.Load) (_ *Fleet, err error) {
	f := &Fleet{config: config, prefixes: KeyPrefixes(config.Keyspace())}
	for group := range f.prefixes {
		if load.Spread {
			f.prefixes[group] = fmt.Sprintf("bench:%d:", group)
		}
	}
	for group := range min(config.Groups, seedGroups) {
		homes := config.Peers(group)
		f.options.Addrs = append(f.options.Addrs, homes[:]...)
	}
	if f.options.TLS, f.options.Password, err = config.ClientCredentials(fleet.HostOf(f.options.Addrs[0])); err != nil {
		return nil, err
	}
	f.options.MaxCalls = load.MaxCalls
	f.callers.Limit, f.ballast = int64(load.Callers), make([]byte, max(load.Ballast, 0)<<20)
	f.http = &http.Client{Timeout: meterTimeout, Transport: &http.Transport{DisableCompression: true, TLSClientConfig: f.options.TLS}}
	for range max(load.Connections, 1) {
		c, err := client.Dial(ctx, f.options)
		if err != nil {
			f.Close()
			return nil, fmt.Errorf("%w\nstart the fleet with muster up --dir %s", err, config.Dir)
		}
		f.clients = append(f.clients, c)
	}
	return f, nil
}

// Options returns what its clients were dialled with.
func (f *Fleet) Options() client.Options { return f.options }

// Client returns the client that carries the load, or the first of them.
func (f *Fleet) Client() *client.Client { return f.clients[0] }

// Close closes the clients.
func (f *Fleet) Close() {
	for _, c := range f.clients {
		c.Close()
	}
	f.http.CloseIdleConnections()
}

// Summary is a line for the end of a report. The client's retries are within a call,
// so the generator does not see them.
func (f *Fleet) Summary() string {
	s := f.Stats()
	return fmt.Sprintf("client     %d retries, %d calls refused as overloaded, %d changes of leader", s.Retries, s.Overloads, s.LeaderChanges)
}

// Stats returns the sum of the clients' counters.
func (f *Fleet) Stats() (sum client.Stats) {
	for _, c := range f.clients {
		s := c.Stats()
		sum.Retries += s.Retries
		sum.Overloads += s.Overloads
		sum.LeaderChanges += s.LeaderChanges
	}
	return sum
}

// Groups implements bench.Store.
func (f *Fleet) Groups() int { return f.config.Groups }

// KeyPrefix implements bench.Store.
func (f *Fleet) KeyPrefix(group int) string { return f.prefixes[group] }

// KeyPrefixes returns, for each group, a prefix whose hash tag falls in it.
func KeyPrefixes(m keyspace.Map) (prefixes []string) {
	for _, tag := range m.Tags() {
		prefixes = append(prefixes, "bench:{"+tag+"}:")
	}
	return prefixes
}

// Open implements bench.Store.
func (f *Fleet) Open(config bench.ClientConfig) bench.Client {
	var stores []*client.Store[[]byte]
	for _, c := range f.clients {
		stores = append(stores, client.Bytes(c))
	}
	return f.callers.Blocking(config, func(ctx context.Context, connection int, r *bench.Request) ledger.Answer {
		return perform(ctx, stores[connection], r)
	})
}
