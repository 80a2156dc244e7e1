package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/muster/internal/keyspace"
)

// A Transaction is several writes that all take effect at one instant, or none
// does. Each must be to a key of its own, and the keys must share a hash slot, as
// they do if they have the same {hash tag}. It may have about 200 writes, with
// 1 MiB of values in all.
//
// Its methods are like those of [Store], but only collect the writes until
// [Transaction.Commit]. It is not safe for concurrent use.
type Transaction[T any] struct {
	store  *Store[T]
	writes []part
	err    error // the first mistake
}

// A part is one write of a transaction.
type part struct {
	key     string
	command command
	aliases []string
}

// Transaction returns an empty transaction.
func (s *Store[T]) Transaction() *Transaction[T] { return &Transaction[T]{store: s} }

// Create adds a write like [Store.Create].
func (t *Transaction[T]) Create(key, owner string, value T, options ...Option) {
	t.add("SESSION.CREATE", key, options, owner, t.encode(key, value))
}

// Update adds a write like [Store.Update].
func (t *Transaction[T]) Update(key string, fence int64, value T, options ...Option) {
	t.add("SESSION.UPDATE", key, options, fence, t.encode(key, value))
}

// Handover adds a write like [Store.Handover].
func (t *Transaction[T]) Handover(key string, fence int64, owner string, options ...Option) {
	t.add("SESSION.HANDOVER", key, options, fence, owner)
}

// HandoverWith adds a write like [Store.HandoverWith].
func (t *Transaction[T]) HandoverWith(key string, fence int64, owner string, value T, options ...Option) {
	t.add("SESSION.HANDOVER", key, options, fence, owner, "VALUE", t.encode(key, value))
}

// Touch adds a write like [Store.Touch].
func (t *Transaction[T]) Touch(key string, fence int64, ttl time.Duration) {
	t.add("SESSION.TOUCH", key, nil, fence, milliseconds(ttl))
}

// Delete adds a write like [Store.Delete].
func (t *Transaction[T]) Delete(key string, fence int64, options ...Option) {
	t.add("SESSION.DELETE", key, options, fence)
}

func (t *Transaction[T]) encode(key string, value T) []byte {
	encoded, err := t.store.codec.Encode(value)
	if err != nil {
		t.err = cmp.Or(t.err, fmt.Errorf("muster: encoding the value of %q: %w", key, err))
	}
	return encoded
}

func (t *Transaction[T]) add(name, key string, options []Option, args ...any) {
	var c command
	c.add(name, key)
	c.add(args...)
	w := &write{command: &c}
	for _, apply := range options {
		apply(w)
	}
	t.writes = append(t.writes, part{key, c, w.aliases})
	if w.id != "" {
		t.err = cmp.Or(t.err, fmt.Errorf("%w: give the ID to Commit, and not to one write", ErrRejected))
	}
	if first := t.writes[0].key; keyspace.HashSlot([]byte(key)) != keyspace.HashSlot([]byte(first)) {
		t.err = cmp.Or(t.err, fmt.Errorf("%w: %q and %q have different hash slots: give them one {hash tag}", ErrRejected, first, key))
	}
}

// Commit makes the writes exactly once, and returns their stamps in the order in
// which they were added. If a condition of any would fail, none is made, and the error
// is that of the first, whose position it mentions. After [ErrUnknown], either all
// were made or none. The only option that Commit takes is [ID].
func (t *Transaction[T]) Commit(ctx context.Context, options ...Option) ([]Stamp, error) {
	whole := &write{command: new(command)}
	for _, apply := range options {
		apply(whole)
	}
	switch {
	case t.err != nil || len(t.writes) == 0:
		return nil, t.err
	case whole.command.words > 0 || len(whole.aliases) > 0:
		return nil, fmt.Errorf("%w: Commit takes no option but ID", ErrRejected)
	case whole.id != "" && slices.ContainsFunc(t.writes, func(p part) bool { return len(p.aliases) > 0 }):
		return nil, fmt.Errorf("%w: a transaction cannot have both ID and Alias", ErrRejected)
	}
	// As for one write, an attempt that got REVOKED can never succeed, so the next may have a new ID.
	for wait := backoff(0); ; {
		stamps, err := t.store.client.commit(ctx, t.writes, cmp.Or(whole.id, rand.Text()))
		if !errors.Is(err, errRevoked) {
			return stamps, err
		}
		if err := wait.sleep(ctx); err != nil {
			return nil, outOfTime(err)
		}
	}
}

// commit reserves the writes' aliases, and then makes the writes under one ID.
func (c *Client) commit(ctx context.Context, writes []part, id string) ([]Stamp, error) {
	call := newCall([]any{"SESSION.ATOMIC", writes[0].key})
	defer call.recycle()
	for _, p := range writes {
		reserved, err := c.reserveAll(ctx, p.aliases, p.key)
		if err != nil {
			return nil, err
		}
		call.add(p.command.words + len(reserved))
		call.body, call.words = append(call.body, p.command.body...), call.words+p.command.words
		call.add(reserved...)
	}
	call.add("ID", id)

	reply, err := c.perform(ctx, lasting, call)
	stamps, each := make([]Stamp, len(writes)), fieldsOf(reply, &err)
	for i := range stamps {
		f := each.array()
		stamps[i] = Stamp{Version: f.number(), Fence: f.number()}
	}
	if err != nil {
		return nil, err
	}
	return stamps, nil
}
