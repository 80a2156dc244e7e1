package client

import (
	"context"
	"errors"
	"iter"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

// Filter selects sessions. Empty fields select all.
type Filter struct {
	Prefix string // of the key
	Owner  string
	Tags   map[string]string // all of them
}

// List yields the sessions that pass a filter, group by group, fetching small
// pages as they are needed. One that passes from the start to the end is
// yielded exactly once, even across failovers; or at least once, if hash
// slots move meanwhile. It stops after an error.
func (c *Client) List(ctx context.Context, filter Filter) iter.Seq2[Info, error] {
	return func(yield func(Info, error) bool) {
		listing, stop := context.WithCancel(ctx)
		defer stop()
		more, places := true, new(sync.Map)
		err := c.inAllGroups(listing, 1, func(ctx context.Context, a anchor) error {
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
				yield(Info{}, c.losses.report(err))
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

// eachPage lists one group, for as long as take returns true. A group with a frozen hash slot gives the rest,
// and then says that the anchor is stale. So places has each anchor's cursor, from which the next try goes on.
func (c *Client) eachPage(ctx context.Context, a anchor, places *sync.Map, filter Filter, take func([]Info) bool) error {
	const start, end = "0", "0"
	cursor, _ := places.LoadOrStore(a, start)
	args := []any{"SESSION.LIST", a.key, cursor}
	if filter.Owner != "" {
		args = append(args, "OWNER", filter.Owner)
	}
	for name, value := range filter.Tags {
		args = append(args, "TAG", name, value)
	}
	for {
		reply, err := c.doAnchored(ctx, harmless, args...)
		f := fieldsOf(reply, &err)
		args[2] = f.text()
		var page []Info
		for all := f.array(); all.more(); {
			if info, _ := all.array().description(); strings.HasPrefix(info.Key, filter.Prefix) {
				page = append(page, info)
			}
		}
		if err != nil || !take(page) || args[2] == end {
			return err
		}
		places.Store(a, args[2])
	}
}

// How much of a take-over runs at once.
const (
	takeOverGroups    = 8
	takeOverHandovers = 32 // in each of those groups
)

// TakeOver hands the sessions that pass a filter, one by one,
// to the owners that heir names. From its handover on, a session's old
// owner is fenced. TakeOver leaves a session alone if heir returns "" or its
// present owner, or if it changes hands meanwhile, so several survivors may
// run it at once. heir is called for one session at a time. Hashes and lists
// have no owner, and are left alone too.
//
// It returns the sessions that it handed over, with their new fences, even
// with an error; a group that is down does not stop the others. It does not fence
// a Create. For an owner that has failed, [Client.FenceOwner] does that, and is much faster.
func (s *Store[T]) TakeOver(ctx context.Context, filter Filter, heir func(Info) string) ([]Info, error) {
	var mu sync.Mutex
	var taken []Info
	take := func(ctx context.Context, info Info) (err error) {
		mu.Lock()
		owner := heir(info)
		mu.Unlock()
		if owner == "" || owner == info.Owner {
			return nil
		}
		info.Owner = owner
		info.Stamp, err = s.Handover(ctx, info.Key, info.Fence, owner)
		if errors.Is(err, ErrFenced) || errors.Is(err, ErrNotFound) || errors.Is(err, errWrongType) {
			return nil
		} else if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		taken = append(taken, info)
		return nil
	}
	groups := s.client.atOnce(min(takeOverGroups, len(*s.client.fleet.anchors.Load())))
	handovers := s.client.atOnce(groups*takeOverHandovers) / groups
	places := new(sync.Map)
	err := s.client.inAllGroups(ctx, groups, func(ctx context.Context, a anchor) (failure error) {
		err := s.client.eachPage(ctx, a, places, filter, func(page []Info) bool {
			failure = firstError(failure, each(page, handovers, func(info Info) error { return take(ctx, info) }))
			return true
		})
		if errors.Is(err, errStale) {
			// Its hash slots will be listed again. That cures a failed handover, but not a loss or an unknown one.
			if failure != nil {
				places.Delete(a)
			}
			return firstError(err, failure)
		}
		return firstError(failure, err)
	})
	return taken, err
}

// each calls f on all items, so many at a time, and returns the first error.
func each[E any](items []E, atOnce int, f func(E) error) (err error) {
	if atOnce == 1 { // on the caller's goroutine, as an iterator's yield must be
		for _, item := range items {
			err = firstError(err, f(item))
		}
		return err
	}
	var all errgroup.Group
	all.SetLimit(atOnce)
	errs := make([]error, len(items))
	for i, item := range items {
		all.Go(func() error {
			errs[i] = f(item)
			return errs[i]
		})
	}
	return firstError(append([]error{all.Wait()}, errs...)...)
}
