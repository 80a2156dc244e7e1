package client

import (
	"context"
	"fmt"
)

// EventKind says what happened to a session.
type EventKind string

// The kinds of event.
const (
	Created    EventKind = "created"
	Updated    EventKind = "updated" // by any write that is none of the others
	HandedOver EventKind = "handover"
	Deleted    EventKind = "deleted"
	Expired    EventKind = "expired"
	TimerFired EventKind = "timer"
)

// An Event is something that happened to a session.
type Event[T any] struct {
	Kind EventKind
	// Session is as the event left it or, if that removed it, as it was just before.
	Session[T]
	// Serial rises with each event of one key. So an event is a repeat if you have handled one of that key with a Serial as great.
	Serial int64
	// FormerOwner is set in a handover.
	FormerOwner string
	// Timer is the name of the timer that fired, and Times how many of its
	// times have come since its last event. That is one, unless it is a whole period late.
	Timer string
	Times int64
}

// A Selection says which events a consumer wants. The zero value selects all.
type Selection struct {
	Prefix string // of the key
	Kinds  []EventKind
	// NoValues leaves the sessions' values out, so that a consumer can fall much further behind before it misses an event.
	// Read such events through [Bytes].
	NoValues bool
}

// SubscribeEvents makes the fleet keep every selected event from now on, until the consumer of this name has handled it.
// A consumer that exists keeps its events, and gets the new selection. Its name has nothing to do with those of [Client.Subscribe].
// If only some groups have it, the error is ErrUnknown: call it again.
func (c *Client) SubscribeEvents(ctx context.Context, name string, selection Selection) error {
	options := []any{"PREFIX", selection.Prefix}
	for _, kind := range selection.Kinds {
		options = append(options, string(kind))
	}
	if selection.NoValues {
		options = append(options, "NOVALUES")
	}
	return c.writeInAllGroups(ctx, "EVENTS.SUBSCRIBE", name, options...)
}

// UnsubscribeEvents is [Client.Unsubscribe] for a consumer of events.
func (c *Client) UnsubscribeEvents(ctx context.Context, name string) error {
	return c.unsubscribe(ctx, selectedEvents, name)
}

// EventConsumer says what to do about events.
type EventConsumer[T any] struct {
	// Name is the one given to SubscribeEvents.
	Name string
	// Handle is given each event at least once, and never before it has returned nil for the earlier events of that key.
	// Repeats follow a crash, an error, a move, or a page that takes over five seconds while another process has the same name.
	Handle func(context.Context, Event[T]) error
	// HandlePage, if set in place of Handle, is given a page of one group's events, in order. So it can work on many keys at once.
	HandlePage func(context.Context, []Event[T]) error
	// Undecodable is given, in place of Handle, each event whose value the store's codec rejects. If it is nil, the error is ErrUndecodable.
	Undecodable func(context.Context, Event[[]byte], error) error
	// Missed is told that so many of this consumer's events were dropped unread, or at least one after a restore or a
	// lossy recover. Their sessions may have moved, so list the prefix again in all groups. If it is nil, the error is ErrMissed.
	Missed func(ctx context.Context, group int, count int64) error
	// Concurrent lets these functions be called for several groups at once.
	Concurrent bool
	// InGroup, if set, confines this process to some groups. It is asked when the call begins, and as groups change. See [Client.Placements].
	InGroup func(group int) bool
}

// ConsumeEvents is [Store.Consume] for a consumer of events, except that it never subscribes.
// If some group lacks the consumer, and so may have kept no events for it, the error is ErrNotFound.
func (s *Store[T]) ConsumeEvents(ctx context.Context, consumer EventConsumer[T]) error {
	if (consumer.Handle == nil) == (consumer.HandlePage == nil) {
		return fmt.Errorf("%w: set one of EventConsumer.Handle and HandlePage", ErrRejected)
	}
	return s.client.consume(ctx, &reader{
		family: selectedEvents, name: consumer.Name, missed: consumer.Missed, concurrent: consumer.Concurrent, inGroup: consumer.InGroup,
		handle: func(ctx context.Context, events *fields) error { return s.handleEvents(ctx, consumer, events) },
	})
}

// handleEvents takes the next event of a page. For HandlePage it takes all up to the first that is undecodable.
func (s *Store[T]) handleEvents(ctx context.Context, consumer EventConsumer[T], events *fields) (err error) {
	var page []Event[T]
	var undecodable func() error
	for undecodable == nil && events.more() {
		raw := events.array().event()
		session, err := s.decode(raw.Info, raw.Value)
		event := Event[T]{raw.Kind, session, raw.Serial, raw.FormerOwner, raw.Timer, raw.Times}
		switch {
		case *events.err != nil:
			return *events.err
		case err != nil && consumer.Undecodable == nil:
			undecodable = func() error { return undecodableEvent(err) }
		case err != nil:
			undecodable = func() error { return consumer.Undecodable(ctx, raw, err) }
		case consumer.Handle != nil:
			return consumer.Handle(ctx, event)
		default:
			page = append(page, event)
		}
	}
	if page != nil {
		err = consumer.HandlePage(ctx, page)
	}
	if err == nil && undecodable != nil {
		err = undecodable()
	}
	return err
}

func (f *fields) event() Event[[]byte] {
	e := Event[[]byte]{Kind: EventKind(f.text()), Serial: f.number()}
	if e.Kind == TimerFired {
		e.Timer, e.Times = f.text(), f.number()
	} else {
		e.FormerOwner, _ = f.text(), f.number()
	}
	e.Info, e.Value = f.array().description()
	return e
}
