package client

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"example.com/muster/internal/store/keyspace"
)

// A Transaction is several writes that all take effect at one instant, or none
// does. Each but a counter must be to a key of its own, and the keys must share a hash slot, as
// they do if they have the same {hash tag}. It may have 1 MiB of values, and 1,024 words in all, which is
// about 200 writes with no options, or 145 with [Options.Owner]. One write may take an [Alias] from a session that another
// deletes or gives [Unalias]. The alias then passes at that instant, and is never free.
//
// Its methods are like those of [Store], but only collect the writes until
// [Transaction.Commit]. It is not safe for concurrent use.
type Transaction[T any] struct{ collector[T] }

// Transaction returns an empty transaction.
func (s *Store[T]) Transaction() *Transaction[T] { return &Transaction[T]{collector[T]{store: s}} }

// mistake returns the first reason why the writes cannot be a transaction, if there is one.
func (t *Transaction[T]) mistake() error {
	claims := map[string]string{} // the key that each alias is given to
	for _, w := range t.writes {
		if w.err != nil {
			return w.err
		}
		for _, r := range w.aliases {
			if r.isLookup { // which sessions may share
				continue
			}
			if other, claimed := claims[r.alias]; claimed {
				return fmt.Errorf("%w: %q and %q cannot both have the alias %q", ErrRejected, other, w.key, r.alias)
			}
			claims[r.alias] = w.key
		}
		if w.id != "" {
			return fmt.Errorf("%w: give the ID to Commit, and not to one write", ErrRejected)
		}
		if first := t.writes[0].key; keyspace.HashSlot([]byte(w.key)) != keyspace.HashSlot([]byte(first)) {
			return fmt.Errorf("%w: %q and %q have different hash slots: give them one {hash tag}", ErrRejected, first, w.key)
		}
	}
	return nil
}

// Commit makes the writes exactly once, and returns their stamps in the order in
// which they were added. If a condition of any would fail, none is made, and the error
// is a [TransactionError] about the first. After [ErrUnknown], either all
// were made or none. The only option that Commit takes is [ID].
func (t *Transaction[T]) Commit(ctx context.Context, options ...Option) (stamps []Stamp, err error) {
	whole := newWrite(new(command), "", options)
	switch err := t.mistake(); {
	case err != nil || len(t.writes) == 0:
		return nil, err
	case whole.command.words > 0 || len(whole.aliases) > 0:
		return nil, fmt.Errorf("%w: Commit takes no option but ID", ErrRejected)
	}
	err = t.store.client.withAliases(ctx, whole.id, t.writes, func(id string) (err error) {
		stamps, err = t.perform(ctx, id, whole.ownID(t.writes[0].key, whole.id))
		return err
	})
	return stamps, err
}

// perform makes the writes under one ID.
func (t *Transaction[T]) perform(ctx context.Context, id string, own ownID) ([]Stamp, error) {
	call := newCall([]any{"SESSION.ATOMIC", t.writes[0].key})
	defer call.recycle()
	for _, w := range t.writes {
		whole := command{w.command.words, slices.Clip(w.command.body)}
		w.addTokens(&whole)
		call.add(whole.words)
		call.body, call.words = append(call.body, whole.body...), call.words+whole.words
	}
	call.add("ID", id)
	call.ownID = own

	reply, err := t.store.client.perform(ctx, lasting, call)
	stamps, each := make([]Stamp, len(t.writes)), fieldsOf(reply, &err)
	for i, w := range t.writes {
		if w.sum != nil {
			*w.sum = each.number()
		} else {
			stamps[i] = each.array().stamp()
		}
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
