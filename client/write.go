package client

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"
)

// An Option adds a condition or a change to a write.
type Option func(*write)

type write struct {
	args    []any
	aliases []string // to be reserved first
}

func option(args ...any) Option { return func(w *write) { w.args = append(w.args, args...) } }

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
// one more round trip, however many they are.
func Alias(alias string) Option {
	return func(w *write) {
		if !slices.Contains(w.aliases, alias) {
			w.aliases = append(w.aliases, alias)
		}
	}
}

// Unalias removes an alias, if the session has it.
func Unalias(alias string) Option { return option("UNALIAS", alias) }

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
func (c *Client) write(ctx context.Context, args []any, options []Option) (Stamp, error) {
	w := write{args: args}
	for _, apply := range options {
		apply(&w)
	}
	for wait := backoff(0); ; {
		reserved, err := c.reserveAll(ctx, w.aliases, args[1].(string))
		if err != nil {
			return Stamp{}, err
		}
		// REVOKED is remembered under its ID like any outcome, so no copy of
		// that attempt can succeed later, and the next may safely have a new ID.
		reply, err := c.do(ctx, lasting, slices.Concat(w.args, reserved, []any{"ID", rand.Text()})...)
		if !errors.Is(err, errRevoked) {
			f := fieldsOf(reply, &err)
			stamp := Stamp{Version: f.number(), Fence: f.number()}
			return stamp, err
		}
		if err := wait.sleep(ctx); err != nil {
			return Stamp{}, outOfTime(err)
		}
	}
}
