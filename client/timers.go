package client

import (
	"context"
	"time"
)

// A Timer makes a [TimerFired] event, and keeps its session. A session may have 16, which end with it.
// Subscribe before you set one: a timer that no consumer has selected fires unheard.
type Timer struct {
	Name string // up to 128 bytes
	// After counts as a TTL does: it stands still while its group is down, and is proof against wrong clocks.
	After time.Duration
	// At, if set, is used in place of After. It waits until three of the group's five wall clocks have reached it, whatever has happened meanwhile.
	At time.Time
	// Every, if set, repeats the timer. It is at least 10 ms. The timer then fires so many Times in all, or for ever if that is zero.
	Every time.Duration
	Times int64
	// Expire makes the session expire at At, with an [Expired] event in place of the timer's.
	Expire bool
}

// SetTimer gives the session a timer, in place of any of that name.
func SetTimer(t Timer) Option {
	words := []any{"TIMER", t.Name, "AFTER", milliseconds(max(t.After, 0))}
	if !t.At.IsZero() {
		words[2], words[3] = "AT", max(t.At.Add(time.Millisecond-1).UnixMilli(), 0)
	}
	if t.Expire {
		words = append(words, "EXPIRE")
	}
	if t.Every != 0 {
		words = append(words, "EVERY", milliseconds(t.Every))
	}
	if t.Times != 0 {
		words = append(words, "TIMES", t.Times)
	}
	return option(words...)
}

// CancelTimer removes a timer, if the session has it. An event that it has made already is still delivered, with the earlier version.
func CancelTimer(name string) Option { return option("UNTIMER", name) }

// Schedule sets and cancels timers, and keeps the value. Its options are SetTimer, CancelTimer, IfVersion and ID.
func (s *Store[T]) Schedule(ctx context.Context, key string, fence int64, options ...Option) (Stamp, error) {
	return s.write(ctx, newCall([]any{"SESSION.SCHEDULE", key, fence}), key, options)
}

// Timers returns a session's timers that have yet to fire, each with what is left of After and Times. The error is ErrNotFound if there is no session.
func (s *Store[T]) Timers(ctx context.Context, key string) ([]Timer, error) {
	reply, err := s.client.do(ctx, harmless, "SESSION.TIMERS", key)
	var timers []Timer
	for all := fieldsOf(reply, &err); all.more(); {
		f := all.array()
		t := Timer{Name: f.text()}
		if clock, ms := f.text(), f.number(); clock == "after" {
			t.After = time.Duration(ms) * time.Millisecond
		} else {
			t.At, t.Expire = time.UnixMilli(ms), clock == "expire"
		}
		t.Every, t.Times = time.Duration(f.number())*time.Millisecond, f.number()
		timers = append(timers, t)
	}
	return timers, err
}
