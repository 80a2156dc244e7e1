// Package driver connects the load generator to a Muster fleet.
//
// It speaks the Redis protocol itself because a stock client allocates and wakes a goroutine for
// each request, and waits out a long timeout on a leader that has frozen. Both would be measured
// as if they were the store's.
package driver

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"example.com/muster/internal/bench"
	"example.com/muster/internal/fleet"
	"example.com/muster/internal/keyspace"
)

// patience bounds a dial, a probe and a reading of a voter's meters.
const patience = 2 * time.Second

// Fleet is a bench.Store.
type Fleet struct {
	config   *fleet.Config
	routes   []*route
	tls      func() (*tls.Config, error)
	password func() (string, error)
	http     *http.Client
}

// New returns a driver for a fleet. It reads credentials only if some voter needs them.
func New(config *fleet.Config) *Fleet {
	f := &Fleet{config: config, tls: sync.OnceValues(config.DialTLS), password: sync.OnceValues(config.Password)}
	f.http = &http.Client{Timeout: patience, Transport: &http.Transport{
		DisableCompression: true,
		DialTLSContext:     f.dialHTTPS,
	}}
	for g, prefix := range KeyPrefixes(config.Groups) {
		f.routes = append(f.routes, newRoute(f, g, prefix))
	}
	return f
}

// Reach returns an error unless some voter of the group accepts a connection.
func (f *Fleet) Reach(ctx context.Context, group int) (err error) {
	for _, addr := range f.config.Peers(group) {
		var s *socket
		if s, err = f.dial(ctx, addr); err == nil {
			return s.tcp.Close()
		}
	}
	return fmt.Errorf("no voter of group %d answers: %w; start the fleet with muster up --dir %s", group, err, f.config.Dir)
}

// Groups implements bench.Store.
func (f *Fleet) Groups() int { return f.config.Groups }

// KeyPrefix implements bench.Store.
func (f *Fleet) KeyPrefix(group int) string { return f.routes[group].prefix }

// KeyPrefixes returns, for each of so many groups, a prefix whose hash tag falls in it.
func KeyPrefixes(groups int) (prefixes []string) {
	for _, tag := range keyspace.Even(groups).Anchors() {
		prefixes = append(prefixes, "bench:{"+tag+"}:")
	}
	return prefixes
}

// Open implements bench.Store.
func (f *Fleet) Open(config bench.ClientConfig) bench.Client {
	return &client{config: config, route: f.routes[config.Group], links: make([]*link, config.Connections)}
}

// Usage implements bench.Store. It asks the voters' home addresses, and any that a redirect named.
func (f *Fleet) Usage(ctx context.Context, group int) map[string]bench.Usage {
	usage := map[string]bench.Usage{}
	var mu sync.Mutex
	var wg sync.WaitGroup
	for _, addr := range f.routes[group].known() {
		wg.Go(func() {
			metrics, err := f.metrics(ctx, addr)
			if err != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			usage[addr] = bench.Usage{
				CPU:          time.Duration(metrics["process_cpu_seconds_total"] * float64(time.Second)),
				PrivateBytes: int64(metrics["muster_private_memory_bytes"]),
				Elections:    int64(metrics["muster_elections_total"]),
			}
		})
	}
	wg.Wait()
	return usage
}

// metrics returns a voter's metrics by name, without their labels.
func (f *Fleet) metrics(ctx context.Context, addr string) (map[string]float64, error) {
	host, scheme := fleet.HostOf(addr), "http://"
	if f.config.NeedsTLS(host) {
		scheme = "https://"
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, scheme+fleet.HTTPAddr(addr)+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	if f.config.NeedsPassword(host) {
		password, err := f.password()
		if err != nil {
			return nil, err
		}
		request.SetBasicAuth("bench", password)
	}
	response, err := f.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", request.URL, response.Status)
	}
	metrics, lines := map[string]float64{}, bufio.NewScanner(response.Body)
	for lines.Scan() {
		if line := lines.Text(); !strings.HasPrefix(line, "#") && strings.Contains(line, " ") {
			value, _ := strconv.ParseFloat(line[strings.LastIndexByte(line, ' ')+1:], 64)
			metrics[line[:strings.IndexAny(line, "{ ")]] = value
		}
	}
	return metrics, lines.Err()
}

func (f *Fleet) dialHTTPS(ctx context.Context, network, addr string) (net.Conn, error) {
	config, err := f.tls()
	if err != nil {
		return nil, err
	}
	return (&tls.Dialer{Config: config}).DialContext(ctx, network, addr)
}
