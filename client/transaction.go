package client

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"

	"example.com/muster/internal/store/keyspace"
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
	writes []*write
	claims map[string]string // the key that each alias is given to
	err    error             // the first mistake
}

// Transaction returns an empty transaction.
func (s *Store[T]) Transaction() *Transaction[T] {
	return &Transaction[T]{store: s, claims: map[string]string{}}
}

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

func (t *Transaction[T]) reject(format string, args ...any) {
	t.err = cmp.Or(t.err, fmt.Errorf("%w: %s", ErrRejected, fmt.Sprintf(format, args...)))
}

func (t *Transaction[T]) add(name, key string, options []Option, args ...any) {
	c := new(command)
	c.add(name, key)
	c.add(args...)
	w := newWrite(c, key, options)
	t.writes = append(t.writes, w)
	for _, r := range w.aliases {
		if other, claimed := t.claims[r.alias]; claimed {
			t.reject("%q and %q cannot both have the alias %q", other, key, r.alias)
		}
		t.claims[r.alias] = key
	}
	if w.id != "" {
		t.reject("give the ID to Commit, and not to one write")
	}
	if first := t.writes[0].key; keyspace.HashSlot([]byte(key)) != keyspace.HashSlot([]byte(first)) {
		t.reject("%q and %q have different hash slots: give them one {hash tag}", first, key)
	}
}

// Commit makes the writes exactly once, and returns their stamps in the order in
// which they were added. If a condition of any would fail, none is made, and the error
// is a [TransactionError] about the first. After [ErrUnknown], either all
// were made or none. The only option that Commit takes is [ID].
func (t *Transaction[T]) Commit(ctx context.Context, options ...Option) (stamps []Stamp, err error) {
	whole := newWrite(new(command), "", options)
	switch {
	case t.err != nil || len(t.writes) == 0:
		return nil, t.err
	case whole.command.words > 0 || len(whole.aliases) > 0:
		return nil, fmt.Errorf("%w: Commit takes no option but ID", ErrRejected)
	}
	err = t.store.client.withAliases(ctx, whole.id, t.writes, func(id string) (err error) {
		stamps, err = t.perform(ctx, id)
		return err
	})
	return stamps, err
}

// perform makes the writes under one ID.
func (t *Transaction[T]) perform(ctx context.Context, id string) ([]Stamp, error) {
	call := newCall([]any{"SESSION.ATOMIC", t.writes[0].key})
	defer call.recycle()
	for _, w := range t.writes {
		whole := command{w.command.words, slices.Clip(w.command.body)}
		w.addTokens(&whole)
		call.add(whole.words)
		call.body, call.words = append(call.body, whole.body...), call.words+whole.words
	}
	call.add("ID", id)

	reply, err := t.store.client.perform(ctx, lasting, call)
	stamps, each := make([]Stamp, len(t.writes)), fieldsOf(reply, &err)
	for i := range stamps {
		stamps[i] = each.array().stamp()
	}
	if err != nil {
		return nil, t.blame(err)
	}
	return stamps, nil
}

var failedWrite = regexp.MustCompile(`\(in write (\d+)\)\)$`)

// blame finds the write that a failed condition is about.
func (t *Transaction[T]) blame(err error) error {
	if found := failedWrite.FindStringSubmatch(err.Error()); found != nil {
		if n, _ := strconv.Atoi(found[1]); 1 <= n && n <= len(t.writes) {
			return &TransactionError{n - 1, t.writes[n-1].key, err}
		}
	}
	return err
}
