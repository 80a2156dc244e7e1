package admin

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"time"
)

// A command's own slowness is no evidence about a voter. So a look does not go by the clock, but by a stopwatch that all
// but stands still while this process is behind with its work, or is not given a processor. See journal/bugs/status-called-a-sound-fleet-down.md.

const (
	// tick is the stopwatch's step. One that comes half of that late shows that the process could not keep up.
	tick = 25 * time.Millisecond
	// lateTick is what such a step counts for, so that a look ends even on a machine that is never on time.
	lateTick = tick / 10
)

// A stopwatch counts the time in which this process would have noticed an answer.
type stopwatch struct {
	mu      sync.Mutex
	elapsed time.Duration
	alarms  map[*alarm]bool
}

type alarm struct {
	at   time.Duration
	ring func()
}

type stopwatchKey struct{}

// withStopwatch returns a context that has one, which runs until stop is called.
func withStopwatch(ctx context.Context) (_ context.Context, stop func()) {
	if ctx.Value(stopwatchKey{}) != nil {
		return ctx, func() {}
	}
	w, stopped := &stopwatch{alarms: map[*alarm]bool{}}, make(chan struct{})
	go w.run(stopped)
	return context.WithValue(ctx, stopwatchKey{}, w), func() { close(stopped) }
}

func (w *stopwatch) run(stopped <-chan struct{}) {
	for last := time.Now(); ; last = time.Now() {
		select {
		case <-stopped:
			return
		case <-time.After(tick):
		}
		runtime.Gosched() // a timer's goroutine passes those that are waiting to run
		w.advance(time.Since(last))
	}
}

// advance takes one step, which has lasted so long by the clock.
func (w *stopwatch) advance(took time.Duration) {
	if took > tick+tick/2 {
		took = lateTick
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.elapsed += took
	for a := range w.alarms {
		if a.at <= w.elapsed {
			delete(w.alarms, a)
			a.ring()
		}
	}
}

// afterFunc is like [time.AfterFunc], by the context's stopwatch if it has one. ring must not block.
func afterFunc(ctx context.Context, d time.Duration, ring func()) (stop func()) {
	w, _ := ctx.Value(stopwatchKey{}).(*stopwatch)
	if w == nil || d <= 0 {
		timer := time.AfterFunc(d, ring)
		return func() { timer.Stop() }
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	a := &alarm{w.elapsed + d, ring}
	w.alarms[a] = true
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.alarms, a)
	}
}

// withTimeout is like [context.WithTimeout], by that stopwatch. Only the context's cause tells that it has run out.
func withTimeout(ctx context.Context, d time.Duration) (context.Context, context.CancelFunc) {
	if d <= 0 {
		return context.WithTimeout(ctx, d)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	stop := afterFunc(ctx, d, func() { cancel(context.DeadlineExceeded) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// whyEnded returns the error of a request, or if its context has ended it, the cause of that.
func whyEnded(ctx context.Context, err error) error {
	if errors.Is(err, context.Canceled) && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
