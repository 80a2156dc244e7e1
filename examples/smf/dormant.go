package main

import (
	"context"
	"errors"
	"time"

	"example.com/muster/client"
)

// A session that has had no traffic for a while becomes dormant. It keeps its address.
const (
	inactivity        = "inactivity" // a timer
	stateTag, dormant = "state", "dormant"
)

// quiet starts the timer after which a session is dormant.
func (s *smf) quiet(ctx context.Context, subscriber string, after time.Duration) error {
	session, err := s.sessions.Get(ctx, sessionPrefix+subscriber)
	if err == nil {
		_, err = s.sessions.Schedule(ctx, session.Key, session.Fence, client.SetTimer(client.Timer{Name: inactivity, After: after}))
	}
	return err
}

// markDormant acts on those timers, whichever instance set them. If a session has been
// written since its timer fired, the event is a repeat or out of date, and the write fails.
func (s *smf) markDormant(ctx context.Context) error {
	return s.sessions.ConsumeEvents(ctx, client.EventConsumer[pduSession]{
		Name: timerConsumer, Concurrent: true,
		Handle: func(ctx context.Context, timer client.Event[pduSession]) error {
			return outlast(ctx, func() error {
				_, err := s.sessions.As(timer.Owner).Patch(ctx, timer.Key, timer.Fence, client.IfVersion(timer.Version), client.Tag(stateTag, dormant))
				if errors.Is(err, client.ErrConflict) || errors.Is(err, client.ErrFenced) || errors.Is(err, client.ErrNotFound) {
					return nil
				}
				return err
			})
		},
		Missed:      func(context.Context, int, int64) error { return nil }, // a session that stays awake does no harm
		Undecodable: skipForeign[client.Event[[]byte]],
	})
}

func (s *smf) countDormant(ctx context.Context) (int64, error) {
	return s.muster.Count(ctx, client.Filter{Prefix: sessionPrefix, Tags: map[string]string{stateTag: dormant}})
}
