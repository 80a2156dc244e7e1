package client

import (
	"context"
	"errors"
	"iter"
	"strings"
	"sync"

	"example.com/muster/internal/store/keyspace"
)

// Filter selects sessions. Empty fields select all.
type Filter struct {
	// Prefix is that of the key. If it has a whole {hash tag}, only one group is asked.
	Prefix string
	Owner  string
	Tags   map[string]string // all of them
	Where  Condition
}

// condition joins Tags and Where.
func (f Filter) condition() Condition {
	if len(f.Tags) == 0 {
		return f.Where
	}
	all := []Condition{f.Where}
	for name, value := range f.Tags {
		all = append(all, Equal(name, value))
	}
	return And(all...)
}

// A query is a command that takes an anchor and a cursor, and what follows those.
type query struct {
	name    string
	options []any
	// grows makes each page twice as long as the last. A page takes a round, and the reader may want only the first few.
	grows bool
}

func (f Filter) query(name string, options ...any) query {
	options = append(options, "PREFIX", f.Prefix)
	if f.Owner != "" {
		options = append(options, "OWNER", f.Owner)
	}
	if where := f.condition(); where.words != nil {
		options = append(append(options, "WHERE"), where.words...)
	}
	return query{name: name, options: options}
}

// listing is the query for a filter that SESSION.LIST can apply, apart from its prefix. Every voter knows that, even during an upgrade.
func (f Filter) listing() query {
	q := query{name: "SESSION.LIST"}
	if f.Owner != "" {
		q.options = append(q.options, "OWNER", f.Owner)
	}
	for name, value := range f.Tags {
		q.options = append(q.options, "TAG", name, value)
	}
	return q
}

// List yields the sessions that pass a filter, group by group, fetching
// pages as they are needed. One that passes from the start to the end is
// yielded exactly once, even across failovers; or at least once, if hash
// slots move meanwhile. It stops after an error.
func (c *Client) List(ctx context.Context, filter Filter) iter.Seq2[Info, error] {
	return func(yield func(Info, error) bool) {
		listing, stop := context.WithCancel(ctx)
		defer stop()
		more, places := true, new(sync.Map)
		err := c.wherever(listing, filter.Prefix, 1, func(ctx context.Context, a anchor) error {
			if !more {
				return nil
			}
			err := c.eachPage(ctx, a, places, filter, func(page []Info) bool {
				for i := 0; more && i < len(page); i++ {
					more = yield(page[i], nil)
				}
				return more
			})
			if err != nil && !errors.Is(err, errStale) {
				yield(Info{}, c.losses.report(listing, err))
				more = false
			}
			if !more {
				stop()
			}
			return err
		})
		if err != nil && more {
			yield(Info{}, err)
		}
	}
}

// oneHashSlot is the group of an anchor that is a prefix with a hash tag. It stands only for the keys with that prefix.
const oneHashSlot = -1

// wherever is inAllGroups for the groups that can have keys with a prefix.
func (c *Client) wherever(ctx context.Context, prefix string, atOnce int, do func(ctx context.Context, a anchor) error) error {
	for keyspace.ThroughHashTag([]byte(prefix)) != nil {
		err := do(asSteps(ctx), anchor{prefix, oneHashSlot})
		if !errors.Is(err, errStale) {
			return c.losses.report(ctx, err)
		}
	}
	var s span
	if err := c.inAllGroups(context.WithValue(ctx, spanKey{}, &s), atOnce, do); err != nil {
		return err
	}
	return c.checkSpan(ctx, &s)
}

// eachPage lists one anchor's sessions, for as long as take returns true.
func (c *Client) eachPage(ctx context.Context, a anchor, places *sync.Map, filter Filter, take func([]Info) bool) error {
	q := filter.listing()
	if a.group == oneHashSlot || filter.Where.words != nil {
		q = filter.query("SESSION.FIND")
	}
	q.grows = true
	return c.follow(ctx, a, places, q, func(f *fields) bool {
		var page []Info
		for all := f.array(); all.more(); {
			if info, _ := all.array().description(); strings.HasPrefix(info.Key, filter.Prefix) {
				page = append(page, info)
			}
		}
		return *f.err == nil && take(page)
	})
}

// follow gives take what comes after the cursor in each reply to a query, for as long as it returns true. A group with a frozen
// hash slot gives the rest, and then says that the anchor is stale. So places has each anchor's cursor, from which the next try goes on.
func (c *Client) follow(ctx context.Context, a anchor, places *sync.Map, q query, take func(*fields) bool) error {
	const start, end = "0", "0"
	if a.group == oneHashSlot {
		places = new(sync.Map) // it is stale only if the hash slot has moved, and then so is the cursor
	}
	cursor, _ := places.LoadOrStore(a, start)
	args := append([]any{q.name, a.key, cursor}, q.options...)
	for count := shortestPage; ; count = min(2*count, longestPage) {
		words := args
		if q.grows {
			words = append(words, "COUNT", count)
		}
		page := newCall(words)
		page.anchored = a.group != oneHashSlot
		reply, err := c.perform(ctx, harmless, page)
		if err == nil {
			noteAnswer(ctx, page)
		}
		page.recycle()
		f := fieldsOf(reply, &err)
		args[2] = f.text()
		if err != nil || !take(f) || err != nil || args[2] == end {
			return err
		}
		places.Store(a, args[2])
	}
}
