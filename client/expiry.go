package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// ErrMissed means that a consumer fell so far behind that expired sessions
// were dropped before it read them.
var ErrMissed = errors.New("muster: expired sessions were missed")

// Subscribe makes the fleet keep every session that expires from now on, until
// the consumer of this name has handled it. Call it before creating sessions.
// A consumer that exists keeps its place. If only some groups have it, the error is ErrUnknown: call it again.
func (c *Client) Subscribe(ctx context.Context, name string) error {
	var w fleetWrite
	return w.outcome(c.inAllGroups(ctx, groupsAtOnce, func(ctx context.Context, a anchor) error {
		// With an ID, a delayed copy cannot undo a later Unsubscribe.
		return w.step(c.doAnchored(ctx, lasting, "EXPIRED.SUBSCRIBE", a.key, name, "ID", rand.Text()))
	}))
}

// Unsubscribe forgets a consumer, and what was kept for it. It never undoes a
// Subscribe that is called after it has returned, even if it returned an error.
// If only some groups have forgotten it, the error is ErrUnknown: call it again.
func (c *Client) Unsubscribe(ctx context.Context, name string) error {
	var w fleetWrite
	return w.outcome(c.inAllGroups(ctx, groupsAtOnce, func(ctx context.Context, a anchor) error {
		version, err := numberOf(c.doAnchored(ctx, harmless, "EXPIRED.VERSION", a.key, name))
		if err == nil {
			err = w.step(c.doAnchored(ctx, lasting, "EXPIRED.UNSUBSCRIBE", a.key, name, "IFVERSION", version))
		}
		if errors.Is(err, ErrNotFound) || errors.Is(err, ErrConflict) {
			return nil // there was no such consumer, or a concurrent Subscribe came after this call
		}
		return err
	}))
}

// A fleetWrite is one that each group applies apart.
type fleetWrite struct{ applied atomic.Bool }

// step takes one group's answer. STALE may follow an attempt that was applied.
func (w *fleetWrite) step(_ rawReply, err error) error {
	if err == nil || errors.Is(err, errStale) {
		w.applied.Store(true)
	}
	return err
}

// outcome turns an error that means "not applied" into ErrUnknown, if some group may have applied the write.
func (w *fleetWrite) outcome(err error) error {
	if err == nil || !w.applied.Load() || errors.Is(err, ErrUnknown) {
		return err
	}
	var unknown error = fmt.Errorf("%w: it has reached only some groups: %v", ErrUnknown, err)
	if where, ok := errors.AsType[*GroupError](err); ok {
		unknown = &GroupError{where.Group, where.Addr, fmt.Errorf("%w: it has reached only some groups: %v", ErrUnknown, where.Err)}
	}
	if loss, ok := errors.AsType[*LossError](err); ok {
		unknown = errors.Join(loss, unknown)
	}
	for _, cause := range [...]error{ErrClosed, context.Canceled, context.DeadlineExceeded} {
		if errors.Is(err, cause) {
			unknown = errors.Join(unknown, cause)
		}
	}
	return unknown
}

const groupsAtOnce = 32

// Consumer says what to do about sessions that expire.
type Consumer[T any] struct {
	// Name is the one given to Subscribe. The fleet keeps a cursor under it, so
	// whichever process consumes under that name goes on where the last stopped.
	Name string
	// Prefix, if set, skips the sessions whose keys lack it.
	Prefix string
	// Expired is given each session as it was last written, at least once: again after a crash or
	// an error, or if a page of 100 takes over five seconds while another process consumes under the same name.
	Expired func(context.Context, Session[T]) error
	// Undecodable is given, in place of Expired, each session whose value the
	// store's codec rejects, such as somebody's plain key, with the codec's
	// error. If it is nil, such sessions are skipped.
	Undecodable func(context.Context, Session[[]byte], error) error
	// Missed is told that so many of a group's expiries, of any prefix, were
	// dropped unread. If it is nil, Consume returns ErrMissed instead.
	Missed func(ctx context.Context, group int, count int64) error
	// Poll is how often a group is asked while its leader is too old to send notices. The default is 500 ms.
	Poll time.Duration
}

// Consume calls a consumer's functions, one call at a time, until one of them
// fails or the context ends, and returns that error. It waits out failovers
// and outages. It subscribes if that has not been done.
//
// Processes that consume under one name share its events, and one that waits costs the fleet almost nothing.
func (s *Store[T]) Consume(ctx context.Context, consumer Consumer[T]) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var turn sync.Mutex
	// A feed ends by itself when its anchor is stale. Events stay with the group in which they
	// arose, and so does its cursor, so the feed for that group's next anchor goes on from there.
	type end struct {
		anchor anchor
		err    error
	}
	running, ends := map[string]bool{}, make(chan end)
	var wait backoff
	for lastStale := clock(); ; {
		for _, a := range *s.client.fleet.anchors.Load() {
			if ctx.Err() == nil && !running[a.key] {
				running[a.key] = true
				f := feed[T]{Consumer: consumer, store: s, group: a.group, anchor: a.key, turn: &turn}
				go func() { ends <- end{a, f.follow(ctx)} }()
			}
		}
		if len(running) == 0 {
			return s.client.losses.report(context.Cause(ctx))
		}
		e := <-ends
		delete(running, e.anchor.key)
		switch {
		case !errors.Is(e.err, errStale):
			stop(e.err)
		case slices.Contains(*s.client.fleet.anchors.Load(), e.anchor):
			if clock()-lastStale > time.Second {
				wait = 0
			}
			_ = s.client.reloadAfter(ctx, e.anchor, &wait) // it fails only if ctx has ended
			lastStale = clock()
		}
	}
}

// A feed is a consumer at work in one group.
type feed[T any] struct {
	Consumer[T]
	store  *Store[T]
	group  int
	anchor string
	turn   *sync.Mutex // held while a function of the consumer runs

	listener     *listener
	polls        bool   // the leader sends no notices
	moved        bool   // the last page moved the cursor
	failed       bool   // a function of the consumer has, so its error is none of the fleet's
	acknowledged string // the last cursor
}

func (f *feed[T]) follow(ctx context.Context) error {
	listeners := &f.store.client.knownGroup(f.group).listeners
	f.listener = listeners.add(f.Name)
	defer listeners.remove(f.listener)
	for {
		err := f.awaitTurn(ctx)
		if err == nil {
			err = f.handlePage(ctx)
		}
		if errors.Is(err, ErrNotFound) && !f.failed {
			_, err = f.command(ctx, minor, "EXPIRED.SUBSCRIBE", "ID", rand.Text())
		}
		if err != nil {
			return err
		}
	}
}

// awaitTurn returns when there may be events for this process.
func (f *feed[T]) awaitTurn(ctx context.Context) error {
	for {
		wait := cmp.Or(f.Poll, 500*time.Millisecond)
		if !f.polls {
			ms, err := numberOf(f.command(ctx, harmless, "EXPIRED.NOTIFY"))
			if err != nil && strings.Contains(err.Error(), "ERR unknown command") {
				f.polls = true
				return nil
			} else if err != nil {
				return err
			}
			wait = time.Duration(ms) * time.Millisecond
		} else if f.moved {
			wait = 0
		}
		select {
		case <-f.listener.readNow:
			return nil
		case <-f.listener.askAgain:
			f.polls = false
		case <-time.After(wait):
			if f.polls {
				return nil
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// handlePage reads a page, delivers it and acknowledges it.
func (f *feed[T]) handlePage(ctx context.Context) error {
	reply, err := f.command(ctx, harmless, "EXPIRED.READ")
	page := fieldsOf(reply, &err)
	cursor, missed, events := page.text(), page.number(), page.array()
	// A page may be empty because its events are other users'.
	// The cursor has then moved, and the next page comes only after that is acknowledged.
	f.moved = err == nil && (missed > 0 || events.more() || cursor != f.acknowledged)
	if !f.moved {
		return err
	}
	if err := f.deliver(ctx, missed, events); err != nil {
		f.failed = true
		return err
	}
	_, err = f.command(ctx, minor, "EXPIRED.ACK", cursor)
	f.acknowledged = cursor
	return err
}

// command outlasts any outage, since all of a feed's may be repeated for ever.
func (f *feed[T]) command(ctx context.Context, effect effect, name string, more ...any) ([]byte, error) {
	for c := f.store.client; ; {
		call := newCall(append([]any{name, f.anchor, f.Name}, more...))
		call.anchored, call.forEvents, call.acknowledges = true, true, name == "EXPIRED.ACK"
		reply, err := c.perform(asSteps(ctx), effect, call)
		call.recycle()
		if !errors.Is(err, ErrUnavailable) || sleep(ctx, longestBackoff) != nil {
			return reply, err
		}
	}
}

func (f *feed[T]) deliver(ctx context.Context, missed int64, events *fields) error {
	f.turn.Lock()
	defer f.turn.Unlock()
	if missed > 0 {
		if f.Missed == nil {
			return fmt.Errorf("%w: %d in group %d; set Consumer.Missed to repair that and go on",
				ErrMissed, missed, f.group)
		}
		if err := f.Missed(ctx, f.group, missed); err != nil {
			return err
		}
	}
	for events.more() && ctx.Err() == nil {
		info, value := events.array().description()
		if *events.err != nil {
			return *events.err
		}
		if !strings.HasPrefix(info.Key, f.Prefix) {
			continue
		}
		session, err := f.store.decode(info, value)
		switch {
		case err == nil:
			err = f.Expired(ctx, session)
		case f.Undecodable != nil:
			err = f.Undecodable(ctx, Session[[]byte]{info, value}, err)
		default:
			continue // the value will never decode, so stopping here would block all later events for good
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}
