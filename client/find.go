package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"example.com/muster/internal/store/filter"
)

const (
	// searchesAtOnce is how many groups one search asks at a time.
	searchesAtOnce = 128
	// longestPage is the most sessions that a voter puts in one reply.
	longestPage = 1024
	// shortestPage begins a listing.
	shortestPage = 100
)

// Find returns the sessions that pass a filter, in order of key, or any limit of them if that is above zero.
// It asks the groups side by side, unless a {hash tag} in the prefix, or [ByLookupOnly], tells it which to ask.
//
// It finds every session that passes throughout the call, and only those that pass at some instant of it.
// It is no snapshot. If a group that it needs does not answer, it returns an error and no sessions.
func (c *Client) Find(ctx context.Context, filter Filter, limit int) ([]Info, error) {
	found, err := c.find(ctx, filter, limit)
	var infos []Info
	for _, s := range found {
		infos = append(infos, s.Info)
	}
	return infos, err
}

// Find is [Client.Find] with the sessions' values. It leaves out hashes and lists.
func (s *Store[T]) Find(ctx context.Context, filter Filter, limit int) ([]Session[T], error) {
	found, err := s.client.find(ctx, filter, limit, "WITHVALUES")
	var sessions []Session[T]
	for _, raw := range found {
		session, err := s.decode(raw.Info, raw.Value)
		if err != nil {
			return nil, err
		}
		sessions = append(sessions, session)
	}
	return sessions, err
}

func (c *Client) find(ctx context.Context, filter Filter, limit int, options ...any) ([]Session[[]byte], error) {
	found, err := c.findByLookup(ctx, filter, len(options) > 0)
	if err == errNoLookup {
		found, err = c.findInGroups(ctx, filter, limit, options)
	}
	if err != nil {
		return nil, err
	}
	slices.SortFunc(found, func(a, b Session[[]byte]) int { return cmp.Compare(a.Key, b.Key) })
	if limit > 0 {
		found = found[:min(limit, len(found))]
	}
	return found, nil
}

func (c *Client) findInGroups(ctx context.Context, filter Filter, limit int, options []any) ([]Session[[]byte], error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var mu sync.Mutex
	found, places := map[string]Session[[]byte]{}, new(sync.Map)
	enough := func() bool { return limit > 0 && len(found) >= limit }
	q := filter.query("SESSION.FIND", append(options, "COUNT", cmp.Or(max(limit, 0), longestPage))...)
	err := c.wherever(ctx, filter.Prefix, searchesAtOnce, func(ctx context.Context, a anchor) error {
		return c.follow(ctx, a, places, q, func(f *fields) bool {
			mu.Lock()
			defer mu.Unlock()
			for all := f.array(); all.more(); {
				if info, value := all.array().description(); *f.err == nil {
					found[info.Key] = Session[[]byte]{info, value}
				}
			}
			if enough() {
				stop()
			}
			return !enough()
		})
	})
	if enough() && !errors.Is(err, ErrLost) {
		err = nil
	}
	return slices.Collect(maps.Values(found)), err
}

// errNoLookup means that a filter has no lookup, or one that its group refuses, as when the value is too common.
var errNoLookup = errors.New("every group must be asked")

// findByLookup reads each session that has reserved the filter's lookup, and applies the filter to it.
// By the invariant in internal/store/session/lookup.go, those include all that carried it when the keys were read.
func (c *Client) findByLookup(ctx context.Context, f Filter, withValues bool) (found []Session[[]byte], _ error) {
	where := f.condition()
	if where.lookup == nil {
		return nil, errNoLookup
	}
	passes, err := where.compile()
	if err != nil {
		return nil, err
	}
	keys, err := c.keysOf(asSteps(ctx), where.lookup, f.Prefix)
	if err != nil {
		return nil, c.losses.report(ctx, err)
	}
	read := make([]Found[[]byte], len(keys))
	_ = each(keys, c.atOnce(len(keys)+1), func(key string) error {
		s := &read[slices.Index(keys, key)]
		s.Session, s.Err = Bytes(c).Get(asSteps(ctx), key)
		if !withValues {
			s.Value = nil // at once, since another group may keep the search waiting
		}
		return nil
	})
	for _, s := range read {
		if s.Err == nil && passes(s.Info) && (f.Owner == "" || f.Owner == s.Owner) {
			found = append(found, s.Session)
		} else if !errors.Is(s.Err, ErrNotFound) && !errors.Is(s.Err, errWrongType) {
			err = firstError(err, s.Err)
		}
	}
	if err != nil {
		return nil, c.losses.report(ctx, err)
	}
	if err := c.lossAnywhere(ctx, where.lookup.value); err != nil { // the result says that no other session has the lookup
		return nil, err
	}
	return found, nil
}

func (c *Client) keysOf(ctx context.Context, l *lookup, prefix string) (keys []string, _ error) {
	reply, err := c.do(ctx, harmless, "LOOKUP.KEYS", l.value, l.name, "PREFIX", prefix, "ONLY")
	if errors.Is(err, ErrRejected) && !errors.Is(err, ErrNotPermitted) {
		return nil, errNoLookup
	}
	for f := fieldsOf(reply, &err); f.more(); {
		keys = append(keys, f.text())
	}
	slices.Sort(keys)
	return slices.Compact(keys), err
}

// Matches reports whether the condition holds for a session that has been read. One that a search would reject holds for none.
func (c Condition) Matches(info Info) bool {
	passes, err := c.compile()
	return c.words == nil || err == nil && passes(info)
}

// compile returns the condition as a function.
func (c Condition) compile() (func(Info) bool, error) {
	var words [][]byte
	for _, word := range c.words {
		words = append(words, fmt.Append(nil, word))
	}
	parsed, _, err := filter.Parse(nil, words)
	if err != nil {
		return nil, fmt.Errorf("%w: %v", ErrRejected, err)
	}
	return func(info Info) bool {
		var tags []filter.Tag
		for name := range info.Tags {
			for _, value := range info.TagValues(name) {
				tags = append(tags, filter.Tag{Name: []byte(name), Value: []byte(value)})
			}
		}
		return parsed.Matches([]byte(info.Key), tags)
	}, nil
}

// Count returns how many sessions [Client.Find] would. A key that is deleted and created again meanwhile may count twice.
func (c *Client) Count(ctx context.Context, filter Filter) (int64, error) {
	if found, err := c.findByLookup(ctx, filter, false); err != errNoLookup {
		return int64(len(found)), err
	}
	var mu sync.Mutex
	counts, q := map[anchor]int64{}, filter.query("SESSION.COUNT")
	for {
		err := c.wherever(ctx, filter.Prefix, searchesAtOnce, func(ctx context.Context, a anchor) error {
			var count int64
			err := c.follow(ctx, a, new(sync.Map), q, func(f *fields) bool {
				count += f.number()
				return true
			})
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				counts[a] = count
			}
			return err
		})
		if count, alone := counts[anchor{filter.Prefix, oneHashSlot}]; alone || err != nil {
			return count, err
		}
		// Only the anchors of one map cover each hash slot just once.
		total, whole := int64(0), true
		for _, a := range *c.fleet.anchors.Load() {
			count, done := counts[a]
			total, whole = total+count, whole && done
		}
		if whole {
			return total, nil
		}
	}
}
