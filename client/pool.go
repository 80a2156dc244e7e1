package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/muster/internal/store/keyspace"
)

// ErrPoolEmpty means that every value of a pool is in use, in quarantine, or has been taken or given up in the last seconds.
var ErrPoolEmpty = errors.New("muster: the pool has no free value")

// A Pool gives out the values of a range, such as IP addresses. A value belongs to the session that carries its
// alias, and no two ever do. It returns to the pool by itself when that session ends, or if no session is given it.
//
//	address, err := pool.Take(ctx, key)
//	store.Create(ctx, key, owner, PDU{IP: address.Value}, address.Option())
type Pool struct {
	client *Client
	name   string
}

// Pool returns the pool with this name, which is a key. It sends nothing.
func (c *Client) Pool(name string) Pool { return Pool{c, name} }

// Create makes the pool, unless it exists just so. The error is ErrExists if it has another range or quarantine.
// first and last are both integers, IPv4 addresses, or IPv6 prefixes of one length. A value that
// has been given up goes to no other session for at least the quarantine.
//
// A new pool of addresses needs every group. It gets ErrRejected while some are still reserved under a pool that has since been changed or deleted.
func (p Pool) Create(ctx context.Context, first, last string, quarantine time.Duration) error {
	if quarantine < 0 {
		return fmt.Errorf("%w: a quarantine cannot be negative", ErrRejected)
	}
	if err := p.client.Raw().CheckRange(ctx, p.name, first, last); err != nil {
		return err
	}
	_, err := p.client.do(ctx, lasting, "POOL.CREATE", p.name, first, last, "QUARANTINE", milliseconds(quarantine), "ID", rand.Text())
	return err
}

// CheckRange is the check that [Pool.Create] makes first. It passes a pool that exists.
func (r Raw) CheckRange(ctx context.Context, pool, first, last string) error {
	if !strings.ContainsAny(first, ".:") {
		return nil
	}
	c := r.client
	if exists, err := numberOf(c.do(ctx, harmless, "EXISTS", pool)); err != nil || exists > 0 {
		return err
	}
	strays, err := r.Strays(ctx, pool, first, last)
	if strays > 0 {
		return fmt.Errorf("%w: %d addresses of this range are still reserved under a pool that has been changed or deleted: "+
			"end their sessions, and try again a minute later", ErrRejected, strays)
	}
	return err
}

// Strays returns a group's count of the addresses in a range that are still reserved under another pool, which has lost them.
// It is zero only if no group has any, or if there is an error.
func (r Raw) Strays(ctx context.Context, pool, first, last string) (int64, error) {
	c, errFound := r.client, errors.New("found")
	var found atomic.Int64
	err := c.inAllGroups(ctx, groupsAtOnce, func(ctx context.Context, a anchor) error {
		strays, err := numberOf(c.doAnchored(ctx, harmless, "POOL.STRAYS", a.key, pool, first, last))
		if strays > 0 {
			found.Store(int64(strays))
			return errFound
		} else if err != nil && strings.Contains(err.Error(), "ERR unknown command") { // release 7
			return nil
		}
		return err
	})
	if n := found.Load(); n > 0 {
		return n, nil
	}
	return 0, err
}

// EachPool visits every pool, one at a time, and perhaps more than once. Only a client with [Options.RepairsAliases] gets
// the definitions, and not from release 7. It calls progress after each page of keys.
func (r Raw) EachPool(ctx context.Context, visit func(name, definition []byte), progress func()) error {
	c := r.client
	return c.inAllGroups(ctx, 1, func(ctx context.Context, a anchor) error {
		for cursor, more := "0", true; more; more = cursor != "0" {
			reply, err := c.doAnchored(ctx, harmless, "SESSION.SCAN", a.key, cursor, "COUNT", 1000, "TYPE", "pool")
			page := fieldsOf(reply, &err)
			cursor = page.text()
			for names := page.array(); err == nil && names.more(); {
				err = c.visitPool(ctx, names.text(), visit)
			}
			if err != nil {
				return err
			}
			progress()
		}
		return nil
	})
}

func (c *Client) visitPool(ctx context.Context, name string, visit func(name, definition []byte)) error {
	reply, err := c.do(ctx, harmless, "POOL.INFO", name)
	if errors.Is(err, ErrNotFound) || errors.Is(err, errWrongType) { // it has just been deleted
		return nil
	}
	f := fieldsOf(reply, &err)
	_, _ = f.number(), f.number()
	var definition []byte
	if f.more() {
		definition = f.bytes()
	}
	if err == nil {
		visit([]byte(name), definition)
	}
	return err
}

// Info returns how many values the pool has, and how many could be taken now. The error is ErrNotFound if there is no such pool.
func (p Pool) Info(ctx context.Context) (size, free int64, _ error) {
	reply, err := p.client.do(ctx, harmless, "POOL.INFO", p.name)
	f := fieldsOf(reply, &err)
	size, free = f.number(), f.number()
	return size, free, err
}

// Alias returns the alias of a value, for [Store.Lookup]. Write the value as the pool does, which is as package netip does.
// A write with any other spelling, or with a value that the pool does not have, fails with ErrRejected.
func (p Pool) Alias(value string) string {
	return string(keyspace.AppendPoolStem(nil, []byte(p.name))) + keyspace.PoolMark + value
}

// Taken is a pool's value that is reserved for the session with a key. It is that session's only once a write with its Option has succeeded.
type Taken struct {
	Key, Value, Alias string
	token             string
}

// Option gives the value to a write's session, at no further round trip. After ten seconds the value may have
// gone back to the pool. The write then reserves it again, or fails with [ErrAliasTaken] if it can no longer be had.
func (t Taken) Option() Option { return func(w *write) { w.addAlias(*t.reservation()) } }

// Token is that of the reservation, for a program that makes its write as a raw command.
func (t Taken) Token() string { return t.token }

func (t Taken) reservation() *reservation {
	return &reservation{alias: t.Alias, key: t.Key, token: t.token, fromPool: true}
}

// Take reserves a free value for the session with this key. The error is [ErrPoolEmpty] if there is none, and ErrNotFound if there is no such pool.
func (p Pool) Take(ctx context.Context, key string) (Taken, error) {
	// A take whose outcome is unknown needs no settling, since its value goes back.
	call := newCall([]any{"POOL.TAKE", p.name, key, "ID", rand.Text()}).prepare(key)
	defer call.recycle()
	reply, err := p.client.perform(ctx, minor, call)
	if err == ErrNotFound { // a null, where a missing pool's error has words too
		return Taken{}, ErrPoolEmpty
	} else if err != nil && strings.Contains(err.Error(), "(APPLIED ") {
		return p.Take(ctx, key)
	}
	f := fieldsOf(reply, &err)
	t := Taken{Key: key, Value: f.text(), Alias: f.text(), token: f.text()}
	if err != nil {
		return Taken{}, err
	}
	p.client.guesses.remember(t.Alias, key)
	return t, nil
}

// TakeAhead begins a [Pool.Take], and returns a function that waits for its outcome. Call it as soon as the
// key is known, so that the take overlaps the other steps of an establishment. The outcome may be left unread.
func (p Pool) TakeAhead(ctx context.Context, key string) (outcome func() (Taken, error)) {
	var t Taken
	var err error
	var taking sync.WaitGroup
	taking.Go(func() { t, err = p.Take(asSteps(ctx), key) })
	return func() (Taken, error) {
		taking.Wait()
		return t, p.client.losses.report(ctx, err)
	}
}
