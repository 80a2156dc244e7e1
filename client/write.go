package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"
)

// An Option adds a condition or a change to a write.
type Option func(*write)

type write struct {
	command *command
	aliases []string     // to be reserved first
	ahead   reservations // from Reserve
	id      string
}

func option(args ...any) Option { return func(w *write) { w.command.add(args...) } }

// IfVersion makes a write fail with ErrConflict unless the session has this version.
func IfVersion(version int64) Option { return option("IFVERSION", version) }

// TTL makes the session expire after ttl from now, or never if that is
// Forever. Without it a write keeps the expiry.
func TTL(ttl time.Duration) Option { return option("TTL", milliseconds(ttl)) }

// Tag gives the session a tag, in place of any of that name.
func Tag(name, value string) Option { return option("TAG", name, value) }

// Untag removes a tag, if the session has it.
func Untag(name string) Option { return option("UNTAG", name) }

// Alias gives the session a further key, such as "ip:10.45.0.7". The write
// fails with ErrAliasTaken if another session carries it. Aliases cost a write
// one more round trip, however many they are, unless [Client.Reserve] has made it already.
func Alias(alias string) Option {
	return func(w *write) {
		if !slices.Contains(w.aliases, alias) {
			w.aliases = append(w.aliases, alias)
		}
	}
}

// Unalias removes an alias, if the session has it.
func Unalias(alias string) Option { return option("UNALIAS", alias) }

// ID gives a write this ID, of up to 64 bytes, in place of a random one. If the
// write is made again within the fleet's window for IDs (by default two minutes),
// with the same ID and arguments and from any process,
// it has no second effect and gets the first outcome. That is one way
// to settle ErrUnknown. Only a result or a failed condition settles it: any other
// error speaks of the later call alone. ID cannot be combined with Alias.
func ID(id string) Option { return func(w *write) { w.id = id } }

// milliseconds rounds up, so that nothing expires early.
func milliseconds(ttl time.Duration) int64 {
	switch {
	case ttl == Forever:
		return -1
	case ttl <= 0:
		return 0 // which is rejected, where -1 would mean Forever
	}
	return int64((ttl-1)/time.Millisecond) + 1
}

// write performs a command whose first argument is a session's key, exactly once.
// It recycles the call.
func (c *Client) write(ctx context.Context, call *call, options []Option) (Stamp, error) {
	defer call.recycle()
	w := &write{command: &call.command}
	for _, apply := range options {
		apply(w)
	}
	if len(w.aliases) == 0 {
		return c.writeOnce(ctx, call, w.id)
	}
	if w.id != "" {
		return Stamp{}, fmt.Errorf("%w: a write cannot have both ID and Alias", ErrRejected)
	}
	for wait, unreserved := backoff(0), call.command; ; call.command = unreserved {
		reserved, err := w.reserve(ctx, c, string(call.key))
		if err != nil {
			return Stamp{}, err
		}
		// REVOKED is remembered under its ID like any outcome, so no copy of
		// that attempt can succeed later, and the next may safely have a new ID.
		call.add(reserved...)
		if stamp, err := c.writeOnce(ctx, call, ""); !errors.Is(err, errRevoked) {
			return stamp, err
		}
		if err := wait.sleep(ctx); err != nil {
			return Stamp{}, outOfTime(err)
		}
	}
}

// reserve reserves the write's aliases. The first time, it uses what was reserved ahead if that covers them all.
func (w *write) reserve(ctx context.Context, c *Client, key string) ([]any, error) {
	ahead := w.ahead
	if w.ahead = (reservations{}); ahead.key == key && ahead.aliases == len(w.aliases) {
		return ahead.options, nil
	}
	return c.reserveAll(ctx, w.aliases, key)
}

// writeOnce performs a write under one ID, which is random if none is given.
func (c *Client) writeOnce(ctx context.Context, call *call, id string) (Stamp, error) {
	if id == "" {
		id = rand.Text()
	}
	call.add("ID", id)
	reply, err := c.perform(ctx, lasting, call)
	f := fieldsOf(reply, &err)
	stamp := Stamp{Version: f.number(), Fence: f.number()}
	return stamp, err
}
