package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
)

// This is the client's side of the protocol in internal/session/alias.go.

// Lookup reads the session that carries an alias.
// The error is ErrNotFound if, at some instant during the call, none did.
//
// As a rule it waits for only one of the fleet's rounds, and two if there is no such session.
func (s *Store[T]) Lookup(ctx context.Context, alias string) (Session[T], error) {
	c := s.client
	var key string
	var err error
	guessed, resolved := c.guesses.await(alias), make(chan struct{})
	resolve := newCall([]any{"ALIAS.GET", alias})
	resolve.early = len(guessed) == 0
	go func() {
		defer close(resolved)
		defer resolve.recycle()
		var reply []byte
		reply, err = c.perform(asSteps(ctx), harmless, resolve)
		key = fieldsOf(reply, &err).text()
	}()
	// No two sessions carry one alias, so finding it on a guessed one settles the
	// matter. The alias is resolved meanwhile, so that a wrong guess costs no time.
	select {
	case guess := <-guessed:
		if found, err := s.describe(ctx, "SESSION.DESCRIBE", guess, "ALIAS", alias); err == nil || errors.Is(err, ErrLost) {
			return found, err
		}
		<-resolved
	case <-resolved:
	}
	if err != nil {
		return Session[T]{}, c.losses.report(err)
	}
	c.guesses.remember(alias, key)
	return s.describe(ctx, "SESSION.DESCRIBE", key, "ALIAS", alias)
}

// Reserve takes the first step of giving aliases to the session with this key, so that the
// write which has the returned option needs only one round trip. Call it as soon as the
// aliases are known. If the write comes more than two seconds later, it may have to reserve again.
func (c *Client) Reserve(ctx context.Context, key string, aliases ...string) (Option, error) {
	aliases = slices.Compact(slices.Sorted(slices.Values(aliases)))
	reserved, err := c.reserveAll(ctx, aliases, key)
	if err != nil {
		return nil, err
	}
	return func(w *write) {
		for _, alias := range aliases {
			Alias(alias)(w)
		}
		w.ahead = reservations{key, len(aliases), reserved}
	}, nil
}

// reservations are the options by which a write to key takes so many aliases.
type reservations struct {
	key     string
	aliases int
	options []any
}

func (c *Client) reservation(ctx context.Context, effect effect, alias string) (key, token string, err error) {
	reply, err := c.do(ctx, effect, "ALIAS.GET", alias)
	f := fieldsOf(reply, &err)
	key, token = f.text(), f.text()
	return key, token, err
}

// reserveAll reserves aliases side by side, and returns the options by which a
// write takes them. If that write never comes, the fleet sweeps them away.
func (c *Client) reserveAll(ctx context.Context, aliases []string, key string) ([]any, error) {
	options, errs := make([][]any, len(aliases)), make([]error, len(aliases))
	var all sync.WaitGroup
	for i, alias := range aliases {
		all.Go(func() {
			token, err := c.reserve(asSteps(ctx), alias, key)
			if err == nil {
				c.guesses.remember(alias, key)
			}
			options[i], errs[i] = []any{"ALIAS", alias, token}, err
		})
	}
	all.Wait()
	return slices.Concat(options...), c.losses.report(firstError(errs...))
}

func (c *Client) reserve(ctx context.Context, alias, key string) (token string, err error) {
	for {
		if token, err = textOf(c.do(ctx, minor, "ALIAS.RESERVE", alias, key)); !errors.Is(err, ErrExists) {
			return token, err
		}
		if err := c.evict(ctx, alias, key); err != nil {
			return "", err
		}
	}
}

// evict ends another session's reservation, unless that session carries the
// alias. So an alias is free the moment its session lets go of it, with no
// wait for the sweeper.
func (c *Client) evict(ctx context.Context, alias, forKey string) error {
	holder, token, err := c.reservation(ctx, harmless, alias)
	switch {
	case errors.Is(err, ErrNotFound), err == nil && holder == forKey:
		return nil
	case err != nil:
		return err
	}
	receipt, err := textOf(c.do(ctx, minor, "SESSION.REVOKE", holder, alias, token))
	switch {
	case errors.Is(err, ErrExists):
		return fmt.Errorf("%w: %q carries %q", ErrAliasTaken, holder, alias)
	case err != nil:
		return err
	}
	_, err = c.do(ctx, minor, "ALIAS.RELEASE", alias, receipt)
	return err
}
