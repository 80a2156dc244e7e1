package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"
)

// ErrMissed means that a consumer fell so far behind that events were dropped before it read them.
var ErrMissed = errors.New("muster: events were missed")

// ErrUndecodable means that the store's codec rejects an event's value. The fleet keeps the event.
var ErrUndecodable = errors.New("muster: an event cannot be decoded")

func undecodableEvent(cause error) error {
	return fmt.Errorf("%w: %w; set the consumer's Undecodable to handle or skip it", ErrUndecodable, cause)
}

// Subscribe makes the fleet keep every session that expires from now on, until
// the consumer of this name has handled it. Call it before creating sessions.
// A consumer that exists keeps its place. If only some groups have it, the error is ErrUnknown: call it again.
func (c *Client) Subscribe(ctx context.Context, name string) error {
	return c.writeInAllGroups(ctx, "EXPIRED.SUBSCRIBE", name)
}

// Unsubscribe forgets a consumer, and what was kept for it. It never undoes a
// Subscribe that is called after it has returned, even if it returned an error.
// If only some groups have forgotten it, the error is ErrUnknown: call it again.
func (c *Client) Unsubscribe(ctx context.Context, name string) error {
	return c.unsubscribe(ctx, allExpiries, name)
}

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
	// error. If it is nil, Consume returns ErrUndecodable instead.
	Undecodable func(context.Context, Session[[]byte], error) error
	// Missed is told that so many of a group's expiries, of any prefix, were
	// dropped unread. If it is nil, Consume returns ErrMissed instead.
	Missed func(ctx context.Context, group int, count int64) error
	// Poll has no effect, since every leader sends notices.
	Poll time.Duration
}

// Consume calls a consumer's functions, one call at a time, until one of them
// fails or the context ends, and returns that error. It waits out failovers
// and outages. It subscribes if that has not been done.
//
// Processes that consume under one name share its events, and one that waits costs the fleet almost nothing.
func (s *Store[T]) Consume(ctx context.Context, consumer Consumer[T]) error {
	return s.client.consume(ctx, &reader{
		family: allExpiries, name: consumer.Name, missed: consumer.Missed, subscribes: true,
		handle: func(ctx context.Context, events *fields) error {
			info, value := events.array().description()
			if *events.err != nil || !strings.HasPrefix(info.Key, consumer.Prefix) {
				return *events.err
			}
			switch session, err := s.decode(info, value); {
			case err == nil:
				return consumer.Expired(ctx, session)
			case consumer.Undecodable != nil:
				return consumer.Undecodable(ctx, Session[[]byte]{info, value}, err)
			default:
				return undecodableEvent(err)
			}
		},
	})
}
