package client

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"
)

// How much of a take-over runs at once.
const (
	takeOverGroups    = 8
	takeOverHandovers = 256 // in each of those groups
)

// TakeOver hands the sessions that pass a filter, one by one,
// to the owners that heir names. From its handover on, a session's old
// owner is fenced. TakeOver leaves a session alone if heir returns "" or its
// present owner, or if it changes hands meanwhile, so several survivors may
// run it at once. heir is called for one session at a time. Hashes and lists
// have no owner, and are left alone too. A store that writes for an owner ([Store.As]) can only take sessions for
// that owner, or give its own away.
//
// It returns the sessions that it handed over, with their new fences, even
// with an error; a group that is down does not stop the others. Each is as its handover left it, or
// has only its key, owner and stamp if the rest could no longer be read. An error speaks only of the other sessions. It is
// ErrFenced if a session stays with its owner because its heir has been fenced.
//
// It does not fence a Create. For an owner that has failed, [Client.FenceOwner] does that, and is much faster.
func (s *Store[T]) TakeOver(ctx context.Context, filter Filter, heir func(Info) string) ([]Info, error) {
	var taken []Info
	err := s.takeOver(ctx, filter, heir, func(info Info) { taken = append(taken, info) })
	return taken, err
}

// TakeOver is [Store.TakeOver] for one heir. It keeps nothing, and calls took for one session at a time.
func (r Raw) TakeOver(ctx context.Context, filter Filter, heir string, took func(Info)) error {
	return Bytes(r.client).takeOver(ctx, filter, func(Info) string { return heir }, took)
}

func (s *Store[T]) takeOver(ctx context.Context, filter Filter, heir func(Info) string, took func(Info)) error {
	var mu sync.Mutex
	take := func(ctx context.Context, info Info) error {
		mu.Lock()
		owner := heir(info)
		mu.Unlock()
		if owner == "" || owner == info.Owner {
			return nil
		}
		if s.owner != "" && s.owner != owner && s.owner != info.Owner {
			return fmt.Errorf(`%w: %q cannot give %q a session of %q: use the store's As("")`, ErrRejected, s.owner, owner, info.Owner)
		}
		info, handed, err := Bytes(s.client).As(s.owner).handOverListed(ctx, info, owner)
		if handed {
			mu.Lock()
			defer mu.Unlock()
			took(info)
		}
		return err
	}
	groups := s.client.atOnce(min(takeOverGroups, len(*s.client.fleet.anchors.Load())))
	handovers := s.client.atOnce(groups*takeOverHandovers) / groups
	places := new(sync.Map)
	return s.client.wherever(ctx, filter.Prefix, groups, func(ctx context.Context, a anchor) (failure error) {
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
}

// handOverListed hands over a session that a listing gave, unless it has gone or changed hands since.
func (s *Store[T]) handOverListed(ctx context.Context, listed Info, heir string) (_ Info, handed bool, _ error) {
	stamp, err := s.Handover(ctx, listed.Key, listed.Fence, heir, IfVersion(listed.Version))
	written := errors.Is(err, ErrConflict)
	if written { // an owner that keeps writing could win every such race
		stamp, err = s.Handover(ctx, listed.Key, listed.Fence, heir)
	}
	switch {
	case errors.Is(err, ErrFenced):
		now, err := s.Get(ctx, listed.Key)
		if err == nil && now.Fence == listed.Fence {
			err = fmt.Errorf("%w: %q stays with %q, because its heir %q has been fenced", ErrFenced, listed.Key, listed.Owner, heir)
		}
		return Info{}, false, unlessGone(err)
	case err != nil:
		return Info{}, false, unlessGone(err)
	case written:
		now, err := s.Get(ctx, listed.Key)
		if err != nil || now.Stamp != stamp {
			now.Info = Info{Key: listed.Key, Owner: heir, Stamp: stamp}
		}
		return now.Info, true, unlessGone(err)
	}
	listed.Owner, listed.Stamp = heir, stamp
	return listed, true, nil
}

// unlessGone drops an error which says that a key has no session.
func unlessGone(err error) error {
	if errors.Is(err, ErrNotFound) || errors.Is(err, errWrongType) {
		return nil
	}
	return err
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
