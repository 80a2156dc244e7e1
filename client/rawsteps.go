package client

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/semaphore"
)

// These are Raw's calls that take several commands. A refusal is an error here, as it is from a Store, since any step may cause it.

// A RawWrite is a write to a session, whose aliases, lookups and ID are options in place of words.
type RawWrite struct {
	// Words begin with the command's name, in upper case, and its key.
	Words   [][]byte
	Options []Option
}

var errNoKey = fmt.Errorf("%w: give a command whose first argument is a key", ErrRejected)

func (w RawWrite) lacksKey() bool { return len(w.Words) < 2 }

// Reserved is [Alias] with a token that is at hand for this key. If that has been revoked, it is as [Taken.Option].
func (Raw) Reserved(key, alias, token string) Option {
	return func(w *write) {
		w.addAlias(reservation{alias: alias, key: key, token: token, fromPool: strings.Contains(alias, "@pool:")})
	}
}

// WriteAliased reserves a write's aliases and lookups, and performs it exactly once.
func (r Raw) WriteAliased(ctx context.Context, raw RawWrite) (reply []byte, err error) {
	if raw.lacksKey() {
		return nil, errNoKey
	}
	call := callFor(raw.Words[1])
	defer call.recycle()
	call.addWords(raw.Words)
	if key := string(raw.Words[1]); string(raw.Words[0]) == "SESSION.PUT" {
		reply, err = r.client.put(ctx, call, newWrite(&call.command, key, raw.Options))
	} else {
		w := call.asWrite("", key, raw.Options)
		r.client.reserveInWrite(w)
		reply, err = r.client.performAliased(ctx, call, w)
	}
	return bytes.Clone(reply), err
}

// CommitAliased is [Transaction.Commit], and returns the reply to SESSION.ATOMIC.
func (r Raw) CommitAliased(ctx context.Context, writes []RawWrite, options ...Option) ([]byte, error) {
	if slices.ContainsFunc(writes, RawWrite.lacksKey) {
		return nil, errNoKey
	}
	t := Bytes(r.client).Transaction()
	for _, raw := range writes {
		words := new(command)
		words.addWords(raw.Words)
		w := newWrite(words, string(raw.Words[1]), raw.Options)
		w.deletes = string(raw.Words[0]) == "SESSION.DELETE"
		if !bytes.HasPrefix(raw.Words[0], []byte("SESSION.")) {
			w.sum = new(int64)
		}
		t.writes = append(t.writes, w)
	}
	stamps, err := t.Commit(ctx, options...)
	if err != nil {
		return nil, err
	}
	reply := appendHeader(nil, '*', len(stamps))
	for i, stamp := range stamps {
		if sum := t.writes[i].sum; sum != nil {
			reply = fmt.Appendf(reply, ":%d\r\n", *sum)
		} else {
			reply = fmt.Appendf(reply, "*2\r\n:%d\r\n:%d\r\n", stamp.Version, stamp.Fence)
		}
	}
	return reply, nil
}

// Lookup is [Store.Lookup], and returns the session's description.
func (r Raw) Lookup(ctx context.Context, alias string) ([]byte, error) {
	l := r.client.readAlias(ctx, alias)
	defer l.read.recycle()
	return bytes.Clone(l.read.reply), l.checkAbsence(l.read.err)
}

// A RawConsumer is an [EventConsumer] whose events stay as the fleet sent them.
type RawConsumer struct {
	Name string
	// Expiries says that the name was given to [Client.Subscribe], and not to [Client.SubscribeEvents].
	Expiries bool
	// Room, if set, bounds the bytes of the pages that are being handled, and may be shared. One page of each consumer needs none.
	Room *semaphore.Weighted
	// Handle is given either a count of missed events or a page. It is called for several groups at once.
	Handle func(ctx context.Context, missed int64, events [][]byte) error
}

// Consume is [Store.ConsumeEvents], for a consumer of either family. It never subscribes.
func (r Raw) Consume(ctx context.Context, consumer RawConsumer) error {
	family := selectedEvents
	if consumer.Expiries {
		family = allExpiries
	}
	return r.client.consume(ctx, &reader{
		family: family, name: consumer.Name, concurrent: true, room: newPageRoom(consumer.Room),
		missed: func(ctx context.Context, _ int, count int64) error { return consumer.Handle(ctx, count, nil) },
		handle: func(ctx context.Context, events *fields) error {
			var page [][]byte
			for events.more() {
				before := events.rest
				events.array()
				page = append(page, before[:len(before)-len(events.rest)])
			}
			if *events.err != nil {
				return *events.err
			}
			return consumer.Handle(ctx, 0, page)
		},
	})
}
