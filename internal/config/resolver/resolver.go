// Package resolver turns host names into IP addresses, for voters, the operator's commands and the Go client alike.
//
// It remembers where each name last led, for as long as DNS gives no better answer. So DNS that is absent, slow
// or partly dead costs nothing until a process moves. It asks only when a caller does, so an idle process makes no query.
//
// An address is only a place to look. Whoever is found there must still prove who it is.
package resolver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// slowAnswer is how long a query may take before DNS counts as failing.
	slowAnswer = time.Second
	// queryTimeout bounds a query, which outlives its callers, so that a slow answer is there for the next.
	queryTimeout = 15 * time.Second
	// maxNames is several times the voters of the largest fleet.
	maxNames = 1 << 14
	// prefetchGap is the first wait before Prefetch asks again. It doubles up to lastPrefetchGap.
	prefetchGap, lastPrefetchGap = 5 * time.Second, 5 * time.Minute
	// warningGap is the least time between two warnings that DNS is failing.
	warningGap = time.Minute
)

// A Resolver is one process's memory of names. Its zero value is ready, and it is safe for concurrent use.
// Set its fields before the first call. Every method takes an IP address in place of a name too.
type Resolver struct {
	// Query asks DNS. If it is nil, the system's name servers are asked.
	Query func(ctx context.Context, host string) ([]netip.Addr, error)
	// Source, if it is valid, is the address that connections come from, where it can reach their destination.
	Source netip.Addr
	// Log, if set, is told when DNS begins to fail and when it answers again.
	Log *slog.Logger
	// Changed, if set, is called when there is something new to Save. It must not block or call the Resolver.
	Changed func()

	mu       sync.Mutex
	names    map[string]*name
	unsaved  bool
	trouble  error
	warnedAt time.Time
	warned   bool // of the present trouble
}

// Default is the resolver of an operator's command. A voter and a Go client each have their own.
var Default = new(Resolver)

// A name is what is known of one host.
type name struct {
	addrs  []netip.Addr // from the last answer that had any; replaced, and never edited
	latest *query       // nil if addrs are from a file
}

// A query's other fields are set before done is closed.
type query struct {
	began time.Time
	done  chan struct{}
	addrs []netip.Addr
	err   error
}

func (q *query) ended() bool {
	select {
	case <-q.done:
		return true
	default:
		return false
	}
}

// An Error means that DNS gave no address for a host.
type Error struct {
	Host string
	Err  error
}

func (e *Error) Unwrap() error { return e.Err }

func (e *Error) Error() string {
	if IsNotFound(e.Err) {
		return "DNS has no address for " + e.Host
	}
	if failure, ok := errors.AsType[net.Error](e.Err); ok && failure.Timeout() {
		return "DNS does not answer for " + e.Host
	}
	return fmt.Sprintf("DNS fails for %s: %v", e.Host, e.Err)
}

// IsNotFound reports whether an error is DNS's answer that there is no such name, as opposed to no answer.
func IsNotFound(err error) bool {
	failure, ok := errors.AsType[*net.DNSError](err)
	return ok && failure.IsNotFound
}

func literal(host string) []netip.Addr {
	if ip, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{ip.Unmap()}
	}
	return nil
}

// Known returns where a host last led, however long ago, or nil. It makes no query. The caller must not edit the result.
func (r *Resolver) Known(host string) []netip.Addr {
	r.mu.Lock()
	defer r.mu.Unlock()
	if n := r.names[host]; n != nil {
		return n.addrs
	}
	return literal(host)
}

// LookUp returns what DNS says of a host: at least one address, which the caller must not edit, or an [*Error].
// It takes the outcome of an earlier query that is no older than maxAge.
func (r *Resolver) LookUp(ctx context.Context, host string, maxAge time.Duration) ([]netip.Addr, error) {
	if ip := literal(host); ip != nil {
		return ip, nil
	}
	q := r.ask(host, maxAge)
	select {
	case <-q.done:
		return q.addrs, q.err
	case <-ctx.Done():
		return nil, &Error{host, ctx.Err()}
	}
}

// Prefetch looks up some hosts, one at a time, and returns once it has an address for each. Call it in
// the background for the processes that a failover would need, since DNS may be gone by then.
func (r *Resolver) Prefetch(ctx context.Context, hosts ...string) {
	unknown := func(host string) bool { return r.Known(host) == nil }
	for gap := prefetchGap; ; gap = min(2*gap, lastPrefetchGap) {
		for _, host := range hosts {
			if ctx.Err() == nil && unknown(host) {
				_, _ = r.LookUp(ctx, host, prefetchGap)
			}
		}
		if !slices.ContainsFunc(hosts, unknown) {
			return
		}
		select {
		case <-time.After(gap):
		case <-ctx.Done():
			return
		}
	}
}

// Trouble returns why DNS counts as failing, or nil. It does from a query that fails or is slow until one is answered promptly.
func (r *Resolver) Trouble() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.trouble
}

// ask returns a query that began within maxAge, or is under way and not yet slow. A slow one may have been lost.
func (r *Resolver) ask(host string, maxAge time.Duration) *query {
	r.mu.Lock()
	defer r.mu.Unlock()
	n := r.entry(host)
	if q := n.latest; q != nil && (time.Since(q.began) < maxAge || !q.ended() && time.Since(q.began) < slowAnswer) {
		return q
	}
	n.latest = &query{began: time.Now(), done: make(chan struct{})}
	go r.run(host, n, n.latest)
	return n.latest
}

func (r *Resolver) entry(host string) *name {
	if n := r.names[host]; n != nil {
		return n
	}
	if len(r.names) >= maxNames {
		maps.DeleteFunc(r.names, func(_ string, n *name) bool { return n.addrs == nil })
	}
	if r.names == nil || len(r.names) >= maxNames {
		r.names = map[string]*name{}
	}
	r.names[host] = new(name)
	return r.names[host]
}

func (r *Resolver) run(host string, n *name, q *query) {
	slow := time.AfterFunc(slowAnswer, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.setTrouble(&Error{host, context.DeadlineExceeded})
	})
	q.addrs, q.err = r.query(host)
	prompt := slow.Stop()

	r.mu.Lock()
	defer r.mu.Unlock()
	defer close(q.done)
	if prompt && IsNotFound(q.err) {
		r.setTrouble(nil)
	} else if prompt {
		r.setTrouble(q.err)
	}
	overtaken := n.latest.ended() && n.latest.err == nil
	if q.err != nil || overtaken || slices.Equal(q.addrs, n.addrs) {
		return
	}
	n.addrs, r.unsaved = q.addrs, true
	if r.Changed != nil {
		r.Changed()
	}
}

// query returns the addresses in order, so IPv4 comes first, as it does where a voter chooses which to listen on.
func (r *Resolver) query(host string) (addrs []netip.Addr, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), queryTimeout)
	defer cancel()
	ask := r.Query
	if ask == nil {
		ask = askSystem
	}
	found, err := ask(ctx, host)
	if err == nil && len(found) == 0 {
		err = &net.DNSError{Err: "no such host", Name: host, IsNotFound: true}
	}
	if err != nil {
		return nil, &Error{host, err}
	}
	for _, ip := range found {
		addrs = append(addrs, ip.Unmap())
	}
	slices.SortFunc(addrs, netip.Addr.Compare)
	return slices.Compact(addrs), nil
}

func (r *Resolver) setTrouble(err error) {
	r.trouble = err
	switch {
	case r.Log == nil:
	case err != nil && time.Since(r.warnedAt) >= warningGap:
		r.warnedAt, r.warned = time.Now(), true
		r.Log.Warn("DNS is failing, so the last known addresses are in use: check the name servers", "error", err)
	case err == nil && r.warned:
		r.warned = false
		r.Log.Info("DNS answers again")
	}
}
