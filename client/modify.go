package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/muster/internal/store/keyspace"
)

// Modify reads a session, lets change edit it, and writes it back unless
// another write came in between, in which case it starts again. So change may
// run more than once, and should do nothing else. An error from it ends Modify.
//
// change may set Value, TTL, Tags, MoreTags and Aliases, and Owner, which makes the write
// a handover. A TTL that it sets counts from the write. A [LookupTag] lasts as long as its
// value, whatever becomes of Aliases. Modify returns the session as written.
//
// It fails with ErrFenced if the session has another fence than the one given, or another owner than the store's ([Store.As]).
func (s *Store[T]) Modify(
	ctx context.Context, key string, fence int64, change func(*Session[T]) error,
) (none Session[T], err error) {
	for began, wait := clock(), backoff(0); clock()-began < patience; {
		session, err := s.Get(ctx, key)
		if err != nil {
			return none, err
		}
		if session.Fence != fence {
			return none, fmt.Errorf("%w: %q belongs to %q", ErrFenced, key, session.Owner)
		}
		ttlRead := session.TTL
		session.TTL = offTheMillisecond(ttlRead)
		before := session.Info
		before.Tags, before.Aliases = maps.Clone(before.Tags), slices.Clone(before.Aliases)
		before.MoreTags = maps.Clone(before.MoreTags)
		for name, values := range before.MoreTags {
			before.MoreTags[name] = slices.Clone(values)
		}
		if err := change(&session); err != nil {
			return none, err
		}

		args := []any{"SESSION.UPDATE", key, fence}
		if session.Owner != before.Owner {
			args = []any{"SESSION.HANDOVER", key, fence, session.Owner, "VALUE"}
		}
		session.Key, session.Aliases = key, withLookupsOf(before, session.Info)
		session.Stamp, err = s.writeValue(ctx, args, session.Value, edits(before, session.Info))
		if err == nil {
			if session.TTL == before.TTL {
				session.TTL = ttlRead
			}
			maps.DeleteFunc(session.MoreTags, func(name string, _ []string) bool { return session.TagValues(name) == nil })
			return session, nil
		}
		if !errors.Is(err, ErrConflict) {
			return none, err
		}
		if err := wait.sleep(ctx); err != nil {
			return none, outOfTime(err)
		}
	}
	return none, fmt.Errorf("%w: other writes to %q keep coming in between", ErrUnavailable, key)
}

// offTheMillisecond makes a TTL that was read differ from any that a program would choose, so that setting the same one shows as a change.
func offTheMillisecond(ttl time.Duration) time.Duration {
	if ttl <= 0 {
		return ttl
	}
	return ttl - time.Nanosecond
}

// withLookupsOf returns the aliases of after, with just those of before's lookups whose values it keeps.
func withLookupsOf(before, after Info) []string {
	aliases := slices.Clone(after.Aliases)
	for _, alias := range before.Aliases {
		switch {
		case keyspace.LookupOf([]byte(alias)) == nil:
		case !after.hasValueOf(alias):
			aliases = slices.DeleteFunc(aliases, func(other string) bool { return other == alias })
		case !slices.Contains(aliases, alias):
			aliases = append(aliases, alias)
		}
	}
	return aliases
}

// hasValueOf reports whether some tag has the value that a lookup's alias stands for.
func (info Info) hasValueOf(alias string) bool {
	name, _, _ := strings.Cut(alias, "{")
	return slices.ContainsFunc(info.TagValues(name), func(value string) bool {
		return strings.HasPrefix(alias, string(keyspace.AppendLookup(nil, []byte(name), []byte(value))))
	})
}

// edits returns the options that make after of before, if nothing else has changed it.
func edits(before, after Info) []Option {
	options := []Option{IfVersion(before.Version)}
	if after.TTL != before.TTL {
		options = append(options, TTL(after.TTL))
	}
	for name := range before.Tags {
		if _, kept := after.Tags[name]; !kept {
			options = append(options, Untag(name))
		}
	}
	for name := range after.Tags {
		if values := after.TagValues(name); !slices.Equal(values, before.TagValues(name)) {
			options = append(options, Tags(name, values...))
		}
	}
	for _, alias := range before.Aliases {
		if !slices.Contains(after.Aliases, alias) {
			options = append(options, Unalias(alias))
		}
	}
	for _, alias := range after.Aliases {
		if !slices.Contains(before.Aliases, alias) {
			options = append(options, Alias(alias))
		}
	}
	return options
}
