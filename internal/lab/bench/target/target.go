// Package target connects the load generator to a Muster fleet. It uses only the public
// API of package client, so every figure is one that an application can get.
package target

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"
	"unsafe"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"example.com/muster/client"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/lab/bench/oracle"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/store/keyspace"
)

// seedGroups is how many groups' home addresses the client is given to begin with.
const seedGroups = 2

// Fleet is a bench.Store.
type Fleet struct {
	config   *fleet.Config
	options  client.Options
	prefixes []string
	ballast  any // see Load.Ballast
	callers  bench.Callers
	async    bool
	http     *http.Client

	// clients stand for so many applications: each has its own connection to every group.
	clients []*client.Client
}

// Dial connects to a fleet with the clients that a load needs.
// It reads credentials only if the voters need them.
func Dial(ctx context.Context, config *fleet.Config, load bench.Load) (_ *Fleet, err error) {
	f := &Fleet{config: config, prefixes: KeyPrefixes(admin.OwnersOf(ctx, config))}
	for group := range f.prefixes {
		if load.Spread {
			f.prefixes[group] = fmt.Sprintf("bench:%d:", group)
		}
	}
	for group := range min(config.Groups, seedGroups) {
		homes := config.Peers(group)
		f.options.Addrs = append(f.options.Addrs, homes...)
	}
	if f.options.TLS, f.options.Password, err = config.ClientCredentials(fleet.HostOf(f.options.Addrs[0])); err != nil {
		return nil, err
	}
	f.options.MaxCalls, f.async = load.MaxCalls, load.Async
	f.callers.Limit, f.ballast = int64(load.Callers), ballast(load)
	f.http = &http.Client{Timeout: meterTimeout, Transport: &http.Transport{DisableCompression: true, TLSClientConfig: f.options.TLS}}
	f.clients, err = dial(ctx, f.options, load.ClientCount())
	if err != nil {
		f.Close()
		return nil, fmt.Errorf("%w\nstart the fleet with muster up --dir %s", err, config.Dir)
	}
	return f, nil
}

func dial(ctx context.Context, options client.Options, count int) (clients []*client.Client, _ error) {
	for range count {
		c, err := client.Dial(ctx, options)
		if err != nil {
			return clients, err
		}
		clients = append(clients, c)
	}
	return clients, nil
}

// An object stands for a piece of an application's state. The collector must follow its pointers.
type object struct {
	next, other *object
	_           [112]byte
}

// ballast returns what the heap is to hold. That of a plain or asynchronous load only makes collections rarer.
func ballast(load bench.Load) any {
	size := max(load.Ballast, 0) << 20
	if load.Plain || load.Async {
		return make([]byte, size)
	}
	// Each subscriber has a list of four objects, which also point to those of a recent subscriber.
	subscribers := make([]*object, size/int(4*unsafe.Sizeof(object{})))
	for i := range subscribers {
		for range 4 {
			subscribers[i] = &object{next: subscribers[i], other: subscribers[i-rand.N(min(i+1, 1000))]}
		}
	}
	return subscribers
}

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
	return fmt.Sprintf("client     %d retries, %d calls refused as overloaded, %d changes of leader, %d dials",
		s.Retries, s.Overloads, s.LeaderChanges, s.Dials)
}

// Stats returns the sum of the clients' counters.
func (f *Fleet) Stats() (sum client.Stats) {
	for _, c := range f.clients {
		s := c.Stats()
		sum.Retries += s.Retries
		sum.Overloads += s.Overloads
		sum.LeaderChanges += s.LeaderChanges
		sum.Dials += s.Dials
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
	if f.async {
		return newAsync(config, f.clients, int(f.callers.Limit))
	}
	return f.callers.Blocking(config, func(ctx context.Context, connection int, r *bench.Request) oracle.Answer {
		return perform(ctx, f.clients[connection], r)
	})
}

// Subscribe implements bench.Notifier.
func (f *Fleet) Subscribe(ctx context.Context, name string) error {
	return f.clients[0].Subscribe(ctx, name)
}

// Unsubscribe implements bench.Notifier.
func (f *Fleet) Unsubscribe(ctx context.Context, name string) error {
	return f.clients[0].Unsubscribe(ctx, name)
}

// Consume implements bench.Notifier. Every client consumes.
func (f *Fleet) Consume(ctx context.Context, name string, expired func(string, *oracle.Answer)) error {
	consumer := client.Consumer[[]byte]{
		Name: name, Prefix: "bench:",
		Expired: func(_ context.Context, s client.Session[[]byte]) error {
			a := found(xxh3.HashString(s.Key), &s)
			expired(s.Key, &a)
			return nil
		},
		// The generator finds out for itself whether any of those were its own.
		Missed: func(context.Context, int, int64) error { return nil },
	}
	all, ctx := errgroup.WithContext(ctx)
	for _, c := range f.clients {
		all.Go(func() error {
			time.Sleep(rand.N(time.Second / 2)) // separate applications would not keep in step
			return client.Bytes(c).Consume(ctx, consumer)
		})
	}
	return all.Wait()
}
