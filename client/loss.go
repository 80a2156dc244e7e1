package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/muster/internal/store/keyspace"
)

// A loss stops every call to its hash slots until it has been reported, and it counts as reported
// only when it is returned to the application. A method that takes several steps at once can return
// just one error. So it marks them (see asSteps), and whatever loss it drops stops a later call.

// A LossError says where acknowledged writes were lost. It matches [ErrLost],
// and [ErrMaybeLost] too unless it is Certain.
type LossError struct {
	// Group is the one that no longer has the writes.
	Group int
	// HashSlots are those that it served, in rising order. Whatever was read from
	// them may be newer than what they hold now. Do not change the slice.
	HashSlots []int
	// Certain is false if the group has no record of the time of the writes.
	Certain bool
}

func (e *LossError) Error() string { return fmt.Sprintf("%v (in group %d)", e.Unwrap(), e.Group) }

func (e *LossError) Unwrap() error {
	if e.Certain {
		return ErrLost
	}
	return ErrMaybeLost
}

// Covers reports whether a key or an alias is in one of the hash slots.
func (e *LossError) Covers(key string) bool { return e.has(keyspace.HashSlot([]byte(key))) }

func (e *LossError) has(hashSlot int) bool {
	_, found := slices.BinarySearch(e.HashSlots, hashSlot)
	return found
}

// losses are those that have been found and not yet reported.
type losses struct {
	mu      sync.Mutex // held while replacing the list
	list    atomic.Pointer[[]*LossError]
	found   atomic.Uint64
	latest  atomic.Pointer[LossError]
	telling sync.Mutex // held while Options.OnLoss runs
}

func (l *losses) unreported() []*LossError {
	if list := l.list.Load(); list != nil {
		return *list
	}
	return nil
}

// addLoss stops calls to the hash slots of a loss, and tells the application's callback.
func (c *Client) addLoss(loss *LossError) {
	l := &c.losses
	l.mu.Lock()
	defer l.mu.Unlock()
	l.list.Store(new(append(slices.Clip(l.unreported()), loss)))
	l.latest.Store(loss)
	l.found.Add(1)
	c.log(slog.LevelError, "acknowledged writes have been lost", "group", loss.Group, "certain", loss.Certain)
	if c.options.OnLoss != nil {
		go func() {
			l.telling.Lock()
			defer l.telling.Unlock()
			c.options.OnLoss(loss)
		}()
	}
}

// claim takes a loss off the list, and reports whether it was still there.
func (l *losses) claim(loss *LossError) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	list := l.unreported()
	i := slices.Index(list, loss)
	if i >= 0 {
		l.list.Store(new(slices.Concat(list[:i], list[i+1:])))
	}
	return i >= 0
}

// report takes the error that a method is about to return after its steps. A loss in it then stops no more calls,
// unless that method is itself a step.
func (l *losses) report(ctx context.Context, err error) error {
	if loss, ok := errors.AsType[*LossError](err); ok && !isStep(ctx) {
		l.claim(loss)
	}
	return err
}

type stepKey struct{}

// asSteps returns a context for calls whose errors may never reach the application.
// They fail with a loss, and leave it unreported. The context must not reach the application either.
func asSteps(ctx context.Context) context.Context { return context.WithValue(ctx, stepKey{}, true) }

func isStep(ctx context.Context) bool { return ctx.Value(stepKey{}) != nil }

// firstError chooses among the errors of a method's steps. It keeps a loss and
// a write that may have been applied, since the application must act on each.
func firstError(errs ...error) error {
	var lost, unknown error
	for _, err := range errs {
		if lost == nil && errors.Is(err, ErrLost) {
			lost = err
		}
		if unknown == nil && errors.Is(err, ErrUnknown) {
			unknown = err
		}
	}
	if lost != nil && unknown != nil && !errors.Is(lost, ErrUnknown) {
		return errors.Join(lost, unknown)
	}
	return cmp.Or(lost, unknown, cmp.Or(errs...))
}
