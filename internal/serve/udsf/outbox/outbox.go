// Package outbox delivers notices at least once, and in order for each subject and subscriber, or else reports their loss.
//
// A notice that cannot be delivered at once is parked in the fleet, as a session, so that a dead callback holds up
// neither the events behind it nor other callbacks. Later notices of its chain are parked behind it. Each chain belongs
// to one of a fixed number of lanes, and those share a bounded room, so parked notices cannot fill the store.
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
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/muster/client"
	"example.com/muster/internal/serve/udsf/sbi"
)

// A Notice is one POST to a callback.
type Notice struct {
	// Subject is the key that it is about, and Subscriber that of its subscription, if it has one.
	Subject, Subscriber string
	// Nonce tells its subscription from a later one with the same key.
	Nonce string
	// Serial rises along a chain.
	Serial int64
	URI    string
	// Message is called only when it is needed, since many notices may carry one large record.
	Message func() (http.Header, []byte)
}

// chain names the notices that are parked behind each other. Every release must give it the same name.
func (n Notice) chain() string { return digest(n.Subject + " " + n.Subscriber) }

// strand names the part of its chain within which a notice keeps its order, or is empty for the whole. Those of a
// subscription follow it to a new callback. Any others stay with their URI, so a dead one must not hold up the next.
func (n Notice) strand() string {
	if n.Subscriber != "" {
		return ""
	}
	return digest(n.URI)
}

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
	Full    = "full"    // its host had no room
	Expired = "expired" // the callback failed for all of Retention
)

// The outcomes of an attempt, other than a loss.
const Delivered, Parked = "delivered", "parked"

// An Outbox is one process's part in that. Set all its exported fields.
type Outbox struct {
	Fleet  *client.Client
	Prefix string
	// Lanes must be the same in all processes.
	Lanes func() int64
	// Post returns an error that matches [sbi.ErrRefused] if another attempt is useless.
	Post func(ctx context.Context, uri string, header http.Header, body []byte) error
	// CallbackOf returns where a subscriber's notice now goes, or "" if it is no longer wanted.
	CallbackOf func(ctx context.Context, n Notice) (string, error)
	Lost       func(Loss)
	Count      func(outcome string)
	Warn       func(message string, args ...any)

	shunned  sync.Map // of hosts
	backlogs sync.Map // by lane
	room     room
	retries  sync.WaitGroup
	sending  atomic.Int64 // the notices of all Sends in progress
}

// calls has a token for each call to the fleet that this process's outboxes have in progress.
// Requests share their client, which takes some thousands for an overload.
var calls = make(chan struct{}, 512)

// Call makes a call to the fleet when there is room. It waits out an overload, since a failure would begin the whole page again.
func Call[T any](ctx context.Context, f func() (T, error)) (none T, _ error) {
	select {
	case calls <- struct{}{}:
		defer func() { <-calls }()
	case <-ctx.Done():
		return none, ctx.Err()
	}
	for {
		result, err := f()
		if !errors.Is(err, client.ErrOverloaded) || errors.Is(err, client.ErrUnknown) || !sbi.Sleep(ctx, 50*time.Millisecond) {
			return result, err
		}
	}
}

// find lists a lane's notices.
func (o *Outbox) find(ctx context.Context, lane string, where client.Condition, limit int) ([]client.Info, error) {
	return Call(ctx, func() ([]client.Info, error) {
		return o.Fleet.Find(ctx, client.Filter{Prefix: o.noticesOf(lane), Where: where}, limit)
	})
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
	case errors.Is(ctx.Err(), context.Canceled): // through no fault of the callback
		return false
	default:
		o.Warn("a callback has failed, and will be tried again", "host", n.host(), "error", err)
		return false
	}
	return true
}

// each calls a function for each entry of a map, so many at a time, and returns the first error.
func each[V any](m map[string]V, atOnce int, f func(string, V) error) error {
	var all errgroup.Group
	all.SetLimit(atOnce)
	for key, value := range m {
		all.Go(func() error { return f(key, value) })
	}
	return all.Wait()
}
