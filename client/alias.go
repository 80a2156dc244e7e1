package client

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"example.com/muster/internal/store/keyspace"
)

// This is the client's side of the protocol in internal/store/session/alias.go.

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
	refusal    error  // of a request for it that reserve has yet to see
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

// call returns one that makes the reservation.
func (r *reservation) call() *call {
	if r.isLookup {
		return newCall([]any{"LOOKUP.RESERVE", r.lookup.value, r.lookup.name, r.key}).prepare(r.key)
	}
	return newCall([]any{"ALIAS.RESERVE", r.alias, r.key}).prepare(r.key)
}

// askFor makes one request for a reservation.
func (c *Client) askFor(ctx context.Context, r *reservation) (token string, _ error) {
	call := r.call()
	defer call.recycle()
	return textOf(c.perform(ctx, minor, call))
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
	c.askPlain(ctx, lacking)
	lacking = those(lacking, (*reservation).lacksToken)
	if len(lacking) == 0 {
		return nil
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
	err, r.refusal = r.refusal, nil
	if err == nil {
		token, err = c.askFor(ctx, r)
	}
	for errors.Is(err, ErrExists) {
		if r.isLookup { // only if somebody has reserved that very alias by its name
			return "", &AliasError{Alias: r.lookup.name}
		}
		token, err = c.evict(ctx, r)
	}
	if errors.Is(err, errStrayValue) { // which a session may carry from before its pool was changed
		if err := c.requireFree(ctx, r.alias, r.key); err != nil {
			return "", err
		}
	}
	if errors.Is(err, errInherited) || errors.Is(err, errStrayValue) && r.fromPool { // here the first means a pool's quarantine
		return "", &AliasError{Alias: r.alias}
	}
	return token, err
}

// needsMoreSteps reports whether the refusal of a first request for a reservation is one that only [Client.reserve] can judge.
func needsMoreSteps(refusal error) bool {
	return errors.Is(refusal, ErrExists) || errors.Is(refusal, errRevoked) || errors.Is(refusal, errStrayValue)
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
		return c.askFor(ctx, r)
	case errors.Is(err, ErrNotPermitted):
		return "", &AliasError{Alias: r.alias}
	case err != nil:
		return "", err
	case r.fromPool:
		return "", cmp.Or(c.requireFree(ctx, r.alias, holder), error(&AliasError{Alias: r.alias}))
	}
	receipt, err := textOf(c.do(ctx, minor, "SESSION.REVOKE", holder, r.alias, token))
	switch {
	case errors.Is(err, ErrExists):
		return "", cmp.Or(c.requireFree(ctx, r.alias, holder), ErrExists)
	case err != nil:
		return "", err
	}
	// These share a round. If the second overtakes the first, it only gets ErrExists.
	both := c.performAll(ctx, minor, []*call{newCall([]any{"ALIAS.RELEASE", r.alias, receipt}), r.call()})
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
