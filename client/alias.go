package client

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"example.com/muster/internal/store/keyspace"
)

// This is the client's side of the protocol in internal/store/session/alias.go.

// Lookup reads the session that carries an alias.
// The error is ErrNotFound if, at some instant during the call, none did.
//
// As a rule it waits for only one of the fleet's rounds, and two if there is no such session.
// That session may have been lost in any group, so in place of ErrNotFound it returns any loss that it can find.
// It waits for a group that is down only if that has been through a recovery which may have lost this client's writes.
func (s *Store[T]) Lookup(ctx context.Context, alias string) (Session[T], error) {
	found, err := s.lookUp(ctx, alias)
	if errors.Is(err, ErrNotFound) {
		err = cmp.Or(s.client.lossAnywhere(ctx, alias), err)
	}
	return found, err
}

func (s *Store[T]) lookUp(ctx context.Context, alias string) (Session[T], error) {
	c := s.client
	var key string
	var err error
	guessed, tried, resolved := c.guesses.await(alias), make(chan string, 1), make(chan struct{})
	guessing, stopGuessing := context.WithCancel(ctx)
	defer stopGuessing()
	resolve := newCall([]any{"ALIAS.GET", alias})
	go func() {
		var reply []byte
		reply, err = c.perform(asSteps(ctx), harmless, resolve)
		key = fieldsOf(reply, &err).text()
		resolve.recycle()
		close(resolved)
		select {
		case guess := <-tried:
			if err == nil && key != guess || errors.Is(err, ErrNotFound) {
				stopGuessing() // its group may be down
			}
		case <-guessing.Done():
		}
	}()
	// No two sessions carry one alias, so finding it on a guessed one settles the
	// matter. The alias is resolved meanwhile, so that a wrong guess costs no time.
	noGuess := resolved
	if len(guessed) > 0 {
		noGuess = nil // a guess that is at hand is tried, even if resolving has already failed
	}
	select {
	case guess := <-guessed:
		tried <- guess
		found, err := s.describe(guessing, "SESSION.DESCRIBE", guess, "ALIAS", alias)
		if err == nil || errors.Is(err, ErrLost) {
			return found, err
		}
		<-resolved
	case <-noGuess:
	}
	if err != nil {
		return Session[T]{}, c.losses.report(ctx, err)
	}
	c.guesses.remember(alias, key)
	return s.describe(ctx, "SESSION.DESCRIBE", key, "ALIAS", alias)
}

// Reserve takes the first step of giving aliases to the session with this key, so that the
// write which has the returned option needs only one round trip. Call it as soon as the
// aliases are known. If the write comes more than two seconds later, it may have to reserve again.
func (c *Client) Reserve(ctx context.Context, key string, aliases ...string) (Option, error) {
	ahead := newWrite(nil, key, nil)
	for _, alias := range aliases {
		Alias(alias)(ahead)
	}
	if err := c.reserveAll(ctx, ahead); err != nil {
		return nil, err
	}
	return func(w *write) {
		for _, r := range ahead.aliases {
			w.addAlias(*r)
		}
	}, nil
}

// A reservation is an alias that a write is to give to the session with a key.
type reservation struct {
	alias, key string
	token      string // empty until it has been made
	// mayHaveHeir is set if the alias may be taken even though it can be reserved.
	mayHaveHeir bool
	// fromPool is set if a pool gave it. Should that have given it again, the later taker keeps it.
	fromPool bool
	// The voters make the alias of a lookup from its tag.
	isLookup bool
	lookup   lookup
}

// inherit takes the place of a token for an alias that the session, or another in its transaction, carries already.
const inherit = "INHERIT"

// inWrite takes the place of a token for an alias that the write is to reserve by itself.
const inWrite = "RESERVE"

// reserveInWrite chooses that for the aliases which have their key's hash slot. If it is refused, the write gets tokens.
func (c *Client) reserveInWrite(w *write) {
	for _, r := range w.aliases {
		name := r.alias
		if r.isLookup {
			name = r.lookup.value
		}
		if r.lacksToken() && keyspace.HashSlot([]byte(name)) == keyspace.HashSlot([]byte(w.key)) {
			r.token = inWrite
			if !r.isLookup {
				c.guesses.remember(r.alias, r.key)
			}
		}
	}
}

// dropTokens makes a write reserve its aliases again, after a refusal. It reports whether that may be done without a pause.
func dropTokens(w *write, refusal error) (atOnce bool) {
	for _, r := range w.aliases {
		atOnce = atOnce || r.token == inWrite || r.token == carried
		r.token, r.mayHaveHeir = "", !r.isLookup && errors.Is(refusal, errInherited)
	}
	return atOnce
}

func (r *reservation) lacksToken() bool { return r.token == "" }

// command returns the words that make the reservation.
func (r *reservation) command() []any {
	if r.isLookup {
		return []any{"LOOKUP.RESERVE", r.lookup.value, r.lookup.name, r.key}
	}
	return []any{"ALIAS.RESERVE", r.alias, r.key}
}

// reservationsAtOnce bounds those that one call makes at a time.
const reservationsAtOnce = 256

// reserveAll makes the reservations that one write, or those of one transaction, still lack, side by side.
// If a write never comes, the fleet sweeps its reservations away.
func (c *Client) reserveAll(ctx context.Context, writes ...*write) error {
	var lacking []*reservation
	for _, w := range writes {
		for _, r := range w.aliases {
			if r.lacksToken() {
				lacking = append(lacking, r)
			}
		}
	}
	return c.losses.report(ctx, each(lacking, c.atOnce(reservationsAtOnce), func(r *reservation) (err error) {
		r.token, err = c.reserve(asSteps(ctx), r)
		if taken, ok := errors.AsType[*AliasError](err); ok {
			if taken.Key == r.key || slices.ContainsFunc(writes, func(w *write) bool { return w.givesUp(taken) }) {
				r.token, err = inherit, nil
			}
		}
		if err == nil && !r.isLookup {
			c.guesses.remember(r.alias, r.key)
		}
		return err
	}))
}

func (c *Client) reserve(ctx context.Context, r *reservation) (token string, err error) {
	if r.mayHaveHeir {
		if err := c.requireFree(ctx, r.alias, r.key); err != nil {
			return "", err
		}
	}
	token, err = textOf(c.do(ctx, minor, r.command()...))
	for errors.Is(err, ErrExists) {
		if r.isLookup { // only if somebody has reserved that very alias by its name
			return "", &AliasError{Alias: r.lookup.name}
		}
		if r.fromPool {
			return "", &AliasError{Alias: r.alias}
		}
		token, err = c.evict(ctx, r)
	}
	if errors.Is(err, errInherited) { // which here means a pool's quarantine
		return "", &AliasError{Alias: r.alias}
	}
	return token, err
}

// evict replaces another session's reservation, unless that session or its heir carries the
// alias. So an alias is free the moment its session lets go of it, with no
// wait for the sweeper. ErrExists means that it should be called again.
func (c *Client) evict(ctx context.Context, r *reservation) (token string, err error) {
	reply, err := c.do(ctx, harmless, "ALIAS.GET", r.alias)
	f := fieldsOf(reply, &err)
	holder, token := f.text(), f.text()
	switch {
	case errors.Is(err, ErrNotFound), err == nil && holder == r.key:
		return textOf(c.do(ctx, minor, r.command()...))
	case errors.Is(err, ErrNotPermitted):
		return "", &AliasError{Alias: r.alias}
	case err != nil:
		return "", err
	}
	receipt, err := textOf(c.do(ctx, minor, "SESSION.REVOKE", holder, r.alias, token))
	switch {
	case errors.Is(err, ErrExists):
		return "", cmp.Or(c.requireFree(ctx, r.alias, holder), ErrExists)
	case err != nil:
		return "", err
	}
	// These share a round. If the second overtakes the first, it only gets ErrExists.
	both := c.performAll(ctx, minor, []*call{newCall([]any{"ALIAS.RELEASE", r.alias, receipt}), newCall(r.command())})
	return textOf(both[1].reply, cmp.Or(both[0].err, both[1].err))
}

// requireFree returns an AliasError if the session with this key carries the alias, or its heir does.
func (c *Client) requireFree(ctx context.Context, alias, key string) error {
	reply, err := c.do(ctx, harmless, "SESSION.DESCRIBE", key, "ALIAS", alias)
	carrier, _ := fieldsOf(reply, &err).description()
	switch {
	case errors.Is(err, ErrNotFound):
		return nil
	case err == nil, errors.Is(err, ErrNotPermitted):
		return &AliasError{alias, carrier.Key}
	}
	return err
}
