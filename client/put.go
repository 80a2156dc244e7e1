package client

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// Put creates or replaces a session that has no owner, and returns its version. It needs no fence, and fails with ErrFenced
// if the session has an owner. It replaces the value, the expiry and all tags, and keeps aliases and the timers that do not expire it.
// Besides the options of Update it takes [Digest], and one of [IfVersion], [IfAbsent] and [IfPresent].
// Its [ID] may be combined with [Alias] and [LookupTag].
func (s *Store[T]) Put(ctx context.Context, key string, value T, options ...Option) (version int64, created bool, _ error) {
	encoded, err := s.codec.Encode(value)
	if err != nil {
		return 0, false, fmt.Errorf("muster: encoding the value of %q: %w", key, err)
	}
	call := newCall([]any{"SESSION.PUT", key, encoded})
	defer call.recycle()
	reply, err := s.client.put(ctx, call, newWrite(&call.command, key, options))
	f := fieldsOf(reply, &err)
	version, created = f.number(), f.number() == 1
	return version, created, err
}

// carried takes the place of a token for a lookup that the session may have already.
const carried = "-"

// put first hopes that the session has its lookups. NEEDS is not remembered, so all attempts have one ID.
func (c *Client) put(ctx context.Context, call *call, w *write) (reply []byte, err error) {
	id, unreserved, inDoubt := idOr(w.id), call.command, false
	if w.id != "" || len(w.aliases) > 0 {
		call.ownID = w.ownID(w.key, id)
	}
	c.reserveInWrite(w)
	for _, r := range w.aliases {
		if r.isLookup && !w.creates && r.lacksToken() {
			r.token = carried
		}
	}
	for began, wait := clock(), backoff(0); err == nil; {
		if w.lacksTokens() {
			err = c.reserveAll(ctx, w)
		}
		if err == nil {
			err = c.lossOfAliases(ctx, w)
		}
		taken, isTaken := errors.AsType[*AliasError](err)
		if isTaken && (w.id != "" || inDoubt) {
			w.askForRefusal()
		} else if err != nil {
			break
		}
		call.command = unreserved
		w.addTokens(&call.command)
		call.add("ID", id)
		reply, err = c.perform(ctx, lasting, call)
		if !errors.Is(err, errRevoked) {
			inDoubt = inDoubt && !isOutcome(err)
			break
		}
		remembered := errors.Is(err, errInherited) || errors.Is(err, errRevokedForGood)
		if isTaken && remembered {
			return nil, taken
		} else if isTaken { // a repeat may yet be applied, so this must not pass for a failed condition
			err = fmt.Errorf("%w: the group's leader must be upgraded before it can refuse this ID for good: %v", ErrUnavailable, taken)
			break
		}
		if errors.Is(err, errNeedsInDoubt) && !inDoubt {
			var stop func()
			ctx, stop = context.WithTimeout(ctx, call.expires-clock()) // after which that attempt's ID may be forgotten
			defer stop()
			inDoubt = true
		}
		atOnce := dropTokens(w, err)
		if remembered && w.id != "" {
			return nil, ErrAliasTaken
		} else if remembered {
			id, inDoubt = idOr(""), false
		}
		err = nil
		if !atOnce && wait.sleep(ctx) != nil {
			err = outOfTime(ctx.Err())
		} else if clock()-began >= patience {
			err = errAlwaysRevoked
		}
	}
	if inDoubt && !errors.Is(err, ErrUnknown) {
		return nil, asUnknown(err)
	}
	return reply, err
}

// askForRefusal is for a put that has found an alias taken. Only the session's group knows whether another attempt
// with its ID has been applied. So the put is sent all the same, and gets that outcome, or a refusal that is remembered.
func (w *write) askForRefusal() {
	for _, r := range w.aliases {
		r.token = "TAKEN"
	}
}

// isOutcome reports whether a write's error, or its lack of one, covers every attempt that had its ID.
func isOutcome(err error) bool {
	for _, condition := range conditions {
		if errors.Is(err, condition) {
			return true
		}
	}
	return err == nil || errors.Is(err, errUnfit)
}

// asUnknown takes from an error its claim that the write had no effect.
func asUnknown(err error) error {
	unknown := fmt.Errorf("%w: %v", ErrUnknown, err)
	if loss, ok := errors.AsType[*LossError](err); ok {
		return errors.Join(loss, unknown)
	}
	return unknown
}

// Remove deletes a session that has no owner, and returns the version of that write. It may fail with
// ErrNotFound, or with ErrFenced if the session has an owner. It takes [IfVersion], [ID] and [Digest].
func (s *Store[T]) Remove(ctx context.Context, key string, options ...Option) (version int64, _ error) {
	call := newCall([]any{"SESSION.REMOVE", key})
	defer call.recycle()
	return numberOf(s.client.put(ctx, call, newWrite(&call.command, key, options)))
}

// IfAbsent makes a Put fail with ErrExists if the key has a session. It saves a round trip if the Put has lookups.
func IfAbsent() Option {
	return func(w *write) {
		w.command.add("IFABSENT")
		w.creates = true
	}
}

// IfPresent makes a Put fail with ErrNotFound unless the key has a session.
func IfPresent() Option { return option("IFPRESENT") }

// ExpiresAt makes the session expire at an instant, which no outage or restore delays. It sets a [Timer] with the name "expiry".
func ExpiresAt(instant time.Time) Option {
	return SetTimer(Timer{Name: "expiry", At: instant, Expire: true})
}

// Digest, of up to 64 bytes, stands for all the arguments of a Put, a Patch or a Remove that has an [ID]. A later write with
// the same key, ID and digest gets the first outcome, whatever its other arguments are. Make it a hash of the request that you serve.
func Digest(digest string) Option { return option("DIGEST", digest) }

// Tags gives a tag these values, in place of any that it has.
func Tags(name string, values ...string) Option {
	return func(w *write) {
		if len(values) == 0 {
			w.command.add("UNTAG", name)
		}
		for i, value := range values {
			w.command.add([...]string{"TAG", "ADDTAG"}[min(i, 1)], name, value)
		}
	}
}

// AddTag gives a tag one more value.
func AddTag(name, value string) Option { return option("ADDTAG", name, value) }

// LookupTag is [AddTag] for a value that few sessions share, such as a subscriber's number. For as long as the session keeps
// the value, [ByLookupOnly] finds it without asking every group. It costs a write what an [Alias] does. A Put costs no more if the
// session has all its lookups, and otherwise two more round trips. A user's prefixes must cover the name, which must have no {.
func LookupTag(name, value string) Option {
	return func(w *write) { w.addAlias(reservation{isLookup: true, lookup: lookup{name, value}}) }
}
