package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync/atomic"
)

// A fleetWrite is one that each group applies apart.
type fleetWrite struct{ applied atomic.Bool }

// step takes one group's answer. STALE may follow an attempt that was applied.
func (w *fleetWrite) step(reply rawReply, err error) error {
	if err == nil || reply != nil || errors.Is(err, errStale) {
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

// writeInAllGroups sends each group a write about a consumer or an owner. With an ID, a delayed copy cannot undo a later call.
func (c *Client) writeInAllGroups(ctx context.Context, command, name string, options ...any) error {
	var w fleetWrite
	return w.outcome(c.inAllGroups(ctx, groupsAtOnce, func(ctx context.Context, a anchor) error {
		return w.step(c.doAnchored(ctx, lasting, append([]any{command, a.key, name, "ID", rand.Text()}, options...)...))
	}))
}
