// Package outbox delivers notices at least once, and in order for each subject and subscriber, or else reports their loss.
//
// A notice that cannot be delivered at once is parked in the fleet, as a session, so that a dead callback holds up
// neither the events behind it nor other callbacks. Later notices of its chain are parked behind it. Each chain belongs
// to one of a fixed number of lanes, and a lane has bounded room, so parked notices cannot fill the store.
//
//	PREFIX{lane}/n/CHAIN/SERIAL    a notice, whose TTL ends the attempts
//	PREFIX{lane}/tick              has a repeating timer, whose events make some process retry the lane
//	PREFIX{lane}/turn              exists while one does
//
// The owner must consume the expiries and timers of those keys, and pass them to [Outbox.Handle].
package outbox

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/muster/client"
	"example.com/muster/internal/serve/udsf/sbi"
)

const (
	// sendTime is how long Send tries callbacks. After five seconds, the store gives a page of events to another process too.
	sendTime = 2 * time.Second
	// shunTime is how long Send parks, untried, the notices to a host that has kept it waiting.
	shunTime = 30 * time.Second
	// chainsAtOnce bounds the concurrent posts to one host, for one page of events or one lane.
	chainsAtOnce = 64
)

// A Notice is one POST to a callback.
type Notice struct {
	// Subject is the key that it is about, and Subscriber that of its subscription, if it has one. Together they make its chain.
	Subject, Subscriber string
	// Nonce tells its subscription from a later one with the same key.
	Nonce string
	// Serial rises along a chain.
	Serial int64
	URI    string
	// Message is called only when it is needed, since many notices may carry one large record.
	Message func() (http.Header, []byte)
}

func (n Notice) chain() string { return digest(n.Subject + " " + n.Subscriber) }

func (n Notice) host() string {
	if u, err := url.Parse(n.URI); err == nil {
		return u.Host
	}
	return ""
}

func digest(text string) string { return fmt.Sprintf("%.12x", sha256.Sum256([]byte(text))) }

// A Loss is of notices that will never be delivered.
type Loss struct {
	Reason, About string
	Count         int64
}

// The reasons for a loss.
const (
	Refused = "refused" // by the callback, or because of its address
	Full    = "full"    // its lane had no room
	Expired = "expired" // the callback failed for all of Retention
)

// The outcomes of an attempt, other than a loss.
const Delivered, Parked = "delivered", "parked"

// An Outbox is one process's part in that. Set all its exported fields.
type Outbox struct {
	Fleet  *client.Client
	Prefix string
	// Lanes must be the same in all processes.
	Lanes int
	// Post returns an error that matches [sbi.ErrRefused] if another attempt is useless.
	Post func(ctx context.Context, uri string, header http.Header, body []byte) error
	// CallbackOf returns where a subscriber's notice now goes, or "" if it is no longer wanted.
	CallbackOf func(ctx context.Context, n Notice) (string, error)
	Lost       func(Loss)
	Count      func(outcome string)
	Warn       func(message string, args ...any)

	shunned sync.Map // of hosts
	parking sync.Map // a mutex for each lane
	retries sync.WaitGroup
}

// Send returns nil once each notice has been delivered, parked or reported as lost.
func (o *Outbox) Send(ctx context.Context, notices []Notice) error {
	hosts := map[string]map[string][]Notice{}
	hostOf := map[string]string{} // a chain stays together, even if its URI changes
	for _, n := range notices {
		chain := n.chain()
		if _, known := hostOf[chain]; !known {
			hostOf[chain] = n.host()
		}
		host := hostOf[chain]
		if hosts[host] == nil {
			hosts[host] = map[string][]Notice{}
		}
		hosts[host][chain] = append(hosts[host][chain], n)
	}
	posting, cancel := context.WithTimeout(ctx, sendTime)
	defer cancel()
	var mu sync.Mutex
	undelivered := map[string][]Notice{} // by lane
	err := each(hosts, len(hosts), func(_ string, chains map[string][]Notice) error {
		return each(chains, chainsAtOnce, func(chain string, notices []Notice) error {
			waiting, err := o.Fleet.Find(ctx, client.Filter{Prefix: o.noticesOf(o.laneOf(chain)), Where: client.Equal(chainTag, chain)}, 1)
			for err == nil && len(waiting) == 0 && len(notices) > 0 && o.tryPromptly(posting, notices[0]) {
				notices = notices[1:]
			}
			mu.Lock()
			defer mu.Unlock()
			if len(notices) > 0 {
				undelivered[o.laneOf(chain)] = append(undelivered[o.laneOf(chain)], notices...)
			}
			return err
		})
	})
	if err != nil {
		return err
	}
	return each(undelivered, chainsAtOnce, func(lane string, notices []Notice) error { return o.park(ctx, lane, notices) })
}

// tryPromptly is try for a notice behind which events are waiting.
func (o *Outbox) tryPromptly(ctx context.Context, n Notice) bool {
	host := n.host()
	if _, shunned := o.shunned.Load(host); shunned || ctx.Err() != nil {
		return false
	}
	settled := o.try(ctx, n)
	if !settled && ctx.Err() != nil {
		if _, already := o.shunned.Swap(host, true); !already {
			time.AfterFunc(shunTime, func() { o.shunned.Delete(host) })
		}
	}
	return settled
}

// try posts a notice, and reports whether it needs no further attempt.
func (o *Outbox) try(ctx context.Context, n Notice) bool {
	header, body := n.Message()
	header.Set("Muster-Serial", strconv.FormatInt(n.Serial, 10))
	switch err := o.Post(ctx, n.URI, header, body); {
	case err == nil:
		o.Count(Delivered)
	case errors.Is(err, sbi.ErrRefused):
		o.Lost(Loss{Refused, fmt.Sprintf("%s: %v", n.host(), err), 1})
	default:
		o.Warn("a callback has failed, and will be tried again", "host", n.host(), "error", err)
		return false
	}
	return true
}

// each calls a function for each entry of a map, so many at a time, and returns the first error.
func each[V any](m map[string]V, atOnce int, f func(string, V) error) error {
	var calls errgroup.Group
	calls.SetLimit(atOnce)
	for key, value := range m {
		calls.Go(func() error { return f(key, value) })
	}
	return calls.Wait()
}
