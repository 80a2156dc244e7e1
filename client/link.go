package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"sync"
	"sync/atomic"
	"time"
)

// A Link lets a later write be sent right behind the one that has it, and yet never overtake that. See [Raw.WriteLinked].
type Link struct {
	key    []byte
	id     string
	queued chan struct{}
	once   sync.Once
}

// NewLink returns a link for one write, with that write's first key.
func NewLink(key []byte) *Link { return &Link{key: key, id: rand.Text(), queued: make(chan struct{})} }

// Queued is closed once the link's write is in its group's queue. It may never be.
func (l *Link) Queued() <-chan struct{} { return l.queued }

// NoteQueued closes that channel. It is exported for a program's tests, which may stand in for [Raw].
func (l *Link) NoteQueued() { l.once.Do(func() { close(l.queued) }) }

// WriteLinked is [Raw.Write] for a command that has no ID of its own. Unless earlier is nil, the write is applied only if
// the group has performed that link's. Otherwise the reply is the error EARLY, and the write will never be applied.
// So a caller need wait only until the earlier write is queued, and makes this one anew if it was early.
func (r Raw) WriteLinked(ctx context.Context, words [][]byte, own, earlier *Link) ([]byte, error) {
	call, err := rawCall(words)
	if err != nil {
		return nil, err
	}
	call.add("ONCE", own.id)
	if earlier != nil {
		call.add("AFTER", earlier.key, earlier.id)
	}
	call.addWords(words)
	call.link = own
	return r.perform(ctx, lasting, call)
}

const (
	// linksLevel is the feature level from which a group takes AFTER.
	linksLevel = 7
	// askLevelEvery is how soon a group below it is asked again.
	askLevelEvery = 10 * time.Second
)

// links is what the client knows of whether a group takes them.
type links struct {
	taken   atomic.Bool
	nextAsk atomic.Int64 // a reading of clock
}

// TakesLinks reports whether a key's group is known to have the feature level for [Raw.WriteLinked]. If not, it asks in the background.
func (r Raw) TakesLinks(key []byte) bool {
	l := &r.client.groupOf(key).links
	if l.taken.Load() {
		return true
	}
	next, now := l.nextAsk.Load(), clock()
	due := int64(now) >= next && l.nextAsk.CompareAndSwap(next, int64(now+askLevelEvery))
	if due {
		go r.askLevel(l, bytes.Clone(key))
	}
	return false
}

func (r Raw) askLevel(l *links, key []byte) {
	ctx, cancel := context.WithTimeout(r.client.ctx, askLevelEvery)
	defer cancel()
	has, _ := r.HasLevel(ctx, key, linksLevel)
	l.taken.Store(has)
}
