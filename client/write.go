package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/muster/internal/store/writeid"
)

// An Option adds a condition or a change to a write.
type Option func(*write)

// A write is a command on one session, and what its options have asked for besides words.
type write struct {
	command *command
	key     string
	aliases []*reservation
	// A write gives up the aliases that it removes, or all if it deletes its session.
	removes   []string
	deletes   bool
	creates   bool   // it is a Put that fails if the session exists
	sum       *int64 // is set if it adds to a counter
	id        string
	lacksDate bool  // and so is rejected
	err       error // why it cannot be made, if it has only been collected
}

func newWrite(c *command, key string, options []Option) *write {
	w := &write{command: c, key: key}
	w.apply(options)
	return w
}

func (w *write) apply(options []Option) {
	for _, apply := range options {
		apply(w)
	}
}

// addAlias keeps the reservation's token only if it is for the write's own key.
func (w *write) addAlias(r reservation) {
	if r.key != w.key {
		r.key, r.token = w.key, ""
	}
	if i := slices.IndexFunc(w.aliases, func(old *reservation) bool { return old.alias == r.alias && old.lookup == r.lookup }); i < 0 {
		w.aliases = append(w.aliases, &r)
	} else if r.token != "" {
		w.aliases[i] = &r
	}
}

// addTokens ends a command with the options by which the write takes its aliases.
func (w *write) addTokens(c *command) {
	for _, r := range w.aliases {
		if r.isLookup {
			c.add("LOOKUP", r.lookup.name, r.lookup.value, r.token)
		} else {
			c.add("ALIAS", r.alias, r.token)
		}
	}
}

func (w *write) lacksTokens() bool { return slices.ContainsFunc(w.aliases, (*reservation).lacksToken) }

// givesUp reports whether the write takes an alias from the session that carries it.
func (w *write) givesUp(taken *AliasError) bool {
	return w.key == taken.Key && (w.deletes || slices.Contains(w.removes, taken.Alias))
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
// fails with ErrAliasTaken if another session carries it, unless that one gives it up in the same [Transaction].
// Aliases cost a write one more round trip, however many they are, unless they have the key's {hash tag}, or [Client.Reserve] has made it already.
func Alias(alias string) Option { return func(w *write) { w.addAlias(reservation{alias: alias}) } }

// Unalias removes an alias, if the session has it. Of this and [Alias] for one name, the later option counts.
func Unalias(alias string) Option {
	return func(w *write) {
		w.command.add("UNALIAS", alias)
		w.removes = append(w.removes, alias)
		w.aliases = slices.DeleteFunc(w.aliases, func(r *reservation) bool { return !r.isLookup && r.alias == alias }) // those are sent last
	}
}

// ID gives a write this ID, of up to 64 bytes, in place of a random one. If the
// write is made again, with the same ID and arguments and from any process, by a call that
// begins within the fleet's window for IDs (by default two minutes) of when the first began, it has
// no second effect and gets the first outcome, however long that call takes. That is one way
// to settle ErrUnknown. Only a result or a failed condition settles it: any other
// error speaks of the later call alone. Only Put can combine ID with Alias or LookupTag.
//
// The ID must be dated, or the write fails with [ErrRejected]: make it a UUIDv7, or <unix ms>-<anything>, with the time at which the write
// was first made. A call that comes after the window, or after a restore or a recover that has lost the write, fails with [ErrTooLate].
func ID(id string) Option {
	_, dated := writeid.BirthOf([]byte(id))
	return func(w *write) { w.id, w.lacksDate = id, !dated && id != "" }
}

// IdempotencyKey is [ID] for a gateway whose protocol gives it keys that have no date, and lets those expire.
// A write whose key the fleet has forgotten, or lost in a restore or a recover, is a new write.
func IdempotencyKey(key string) Option { return func(w *write) { w.id, w.lacksDate = key, false } }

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
func (s *Store[T]) write(ctx context.Context, call *call, key string, options []Option) (Stamp, error) {
	return s.client.performWrite(ctx, call, call.asWrite(s.owner, key, options))
}

// asWrite applies a write's options. The result lasts as long as the call.
func (c *call) asWrite(owner, key string, options []Option) *write {
	if c.write == nil {
		c.write = new(write)
	}
	w := c.write
	*w = write{command: &c.command, key: key}
	w.apply(options)
	w.actFor(owner)
	c.ownID = w.ownID(key, w.id)
	return w
}

func (c *Client) performWrite(ctx context.Context, call *call, w *write) (Stamp, error) {
	defer call.recycle()
	if len(w.aliases) == 0 {
		call.add("ID", idOr(w.id))
		return stampOf(c.perform(ctx, lasting, call))
	}
	c.reserveInWrite(w)
	return stampOf(c.performAliased(ctx, call, w))
}

// performAliased is perform for a write that has yet to be given its tokens and its ID.
func (c *Client) performAliased(ctx context.Context, call *call, w *write) (reply []byte, err error) {
	unreserved := call.command
	call.hurried = true
	err = c.withAliases(ctx, w.id, []*write{w}, func(id string) (err error) {
		call.command = unreserved
		w.addTokens(&call.command)
		call.add("ID", id)
		reply, err = c.perform(ctx, lasting, call)
		return err
	})
	return reply, err
}

// idOr returns the ID that the caller gave, or else a random one.
func idOr(given string) string {
	if given != "" {
		return given
	}
	return rand.Text()
}

// withAliases reserves the writes' aliases and calls perform, until no reservation has been revoked in between.
// REVOKED is remembered under its ID like any outcome, so no copy of that
// attempt can succeed later, and the next may safely have a new ID.
func (c *Client) withAliases(ctx context.Context, id string, writes []*write, perform func(id string) error) error {
	if id != "" && slices.ContainsFunc(writes, func(w *write) bool { return len(w.aliases) > 0 }) {
		return fmt.Errorf("%w: ID cannot be combined with Alias", ErrRejected)
	}
	for began, wait := clock(), backoff(0); clock()-began < patience; {
		err := c.reserveAll(ctx, writes...)
		if err == nil {
			err = c.lossOfAliases(ctx, writes...)
		}
		if err == nil {
			err = perform(idOr(id))
		}
		if !errors.Is(err, errRevoked) {
			return err
		}
		atOnce := false
		for _, w := range writes {
			atOnce = dropTokens(w, err)
		}
		if atOnce {
			continue
		}
		if err := wait.sleep(ctx); err != nil {
			return outOfTime(err)
		}
	}
	return errAlwaysRevoked
}
