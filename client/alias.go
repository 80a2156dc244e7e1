package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
)

// This is the client's side of the protocol in internal/session/alias.go.

// Lookup reads the session that carries an alias, in at most two round trips.
// The error is ErrNotFound if, at some instant during the call, none did.
func (s *Store[T]) Lookup(ctx context.Context, alias string) (Session[T], error) {
	key, _, err := s.client.reservation(ctx, alias)
	if err != nil {
		return Session[T]{}, err
	}
	return s.describe(ctx, "SESSION.DESCRIBE", key, "ALIAS", alias)
}

func (c *Client) reservation(ctx context.Context, alias string) (key, token string, err error) {
	reply, err := c.do(ctx, harmless, "ALIAS.GET", alias)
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
			token, err := c.reserve(ctx, alias, key)
			options[i], errs[i] = []any{"ALIAS", alias, token}, err
		})
	}
	all.Wait()
	return slices.Concat(options...), cmp.Or(errs...)
}

func (c *Client) reserve(ctx context.Context, alias, key string) (token string, err error) {
	for {
		if token, err = textOf(c.do(ctx, harmless, "ALIAS.RESERVE", alias, key)); !errors.Is(err, ErrExists) {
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
	holder, token, err := c.reservation(ctx, alias)
	switch {
	case errors.Is(err, ErrNotFound), err == nil && holder == forKey:
		return nil
	case err != nil:
		return err
	}
	receipt, err := textOf(c.do(ctx, harmless, "SESSION.REVOKE", holder, alias, token))
	switch {
	case errors.Is(err, ErrExists):
		return fmt.Errorf("%w: %q carries %q", ErrAliasTaken, holder, alias)
	case err != nil:
		return err
	}
	_, err = c.do(ctx, harmless, "ALIAS.RELEASE", alias, receipt)
	return err
}
