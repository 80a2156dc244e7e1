// Package recorder is the client side of a drill. It uses a fleet through an
// unmodified go-redis, the Go client and plain HTTP, and writes down every exchange.
// It judges nothing, and injects no fault.
package recorder

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/drill/record"
	"example.com/muster/internal/operate/admin"
)

const (
	// replyTimeout is how long a client waits on one process before it tries again.
	replyTimeout = 1500 * time.Millisecond
	// persistence is how long a write is repeated. It is well inside the two
	// minutes for which the store remembers an ID.
	persistence = time.Minute
	// lifetime lets a fleet rid itself of a recorder's sessions. No record
	// lasts so long, so the checks may take it that none expires.
	lifetime = 12 * time.Hour
	// seeds is how many addresses the cluster client starts from.
	seeds = 10
)

// Options shape the load.
type Options struct {
	Rate       int // requests a second, over all groups
	Clients    int // for each group
	ValueBytes int
	Seed       uint64
	// Spread puts the sessions in all hash slots, as a resize needs. A group of the
	// record is then only a share of the load, whichever groups of the fleet serve it.
	Spread bool
}

// A Recorder is a set of clients that share one record. Any goroutine may use it.
type Recorder struct {
	Options
	log      *record.Writer
	trust    *tls.Config // nil for plain TCP
	password string
	cluster  *redis.ClusterClient
	web      *http.Client

	prefix string // of its keys: no other recorder has it
	groups []*group
	lastID atomic.Int64

	mu       sync.Mutex
	sessions []*session // every one that it has used
}

// New makes a recorder of a fleet. It connects to nothing yet.
func New(config *fleet.Config, log *record.Writer, o Options) (*Recorder, error) {
	logging.Disable() // go-redis would report every fault that a drill causes
	trust, password, err := config.ClientCredentials(fleet.HostOf(config.Addr(0, 0)))
	if err != nil {
		return nil, err
	}
	r := &Recorder{Options: o, log: log, trust: trust, password: password, prefix: "drill:" + rand.Text()[:8]}
	var addrs []string
	for v := range config.All() {
		if addrs = append(addrs, config.Addr(v.Group, v.Slot)); len(addrs) == seeds {
			break
		}
	}
	r.cluster = redis.NewClusterClient(&redis.ClusterOptions{
		Addrs: addrs, TLSConfig: r.trust, Password: r.password,
		DialTimeout: replyTimeout, DialerRetries: 1, ReadTimeout: replyTimeout, MaxRedirects: 1,
	})
	r.cluster.OnNewNode(r.tap)
	r.web = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1}, Timeout: replyTimeout}
	for number, tag := range admin.OwnersOf(context.Background(), config).Tags()[:config.Groups] {
		if o.Spread {
			tag = "" // which is no tag
		}
		r.groups = append(r.groups, &group{number: number, tag: tag})
	}
	return r, nil
}

// Close drops the connections.
func (r *Recorder) Close() {
	r.cluster.Close()
	r.web.CloseIdleConnections()
}

// dial returns a client of one process, which follows no redirect and never resends.
func (r *Recorder) dial(addr string, timeout time.Duration) *redis.Client {
	client := redis.NewClient(&redis.Options{
		Addr: addr, TLSConfig: r.trust, Password: r.password,
		DialTimeout: timeout, DialerRetries: 1, ReadTimeout: timeout, MaxRetries: -1,
	})
	r.tap(client)
	return client
}

// newSession names a session that nobody has used, and notes it for the read-back.
func (r *Recorder) newSession(g *group) *session {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := &session{group: g.number, key: fmt.Sprintf("%s:{%s}%d", r.prefix, g.tag, len(r.sessions))}
	r.sessions = append(r.sessions, s)
	return s
}

// sleep reports whether it slept for all of d before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
