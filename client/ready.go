package client

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/muster/internal/store/keyspace"
)

const (
	// A value that is kept ready is reserved again after renewEvery, so that half of the fleet's grace is always left.
	renewEvery = 5 * time.Second
	// refillPause follows a take in the background that has failed.
	refillPause = time.Second
)

// Ready has a few of a pool's values at hand. A reservation names its session, so this is
// for a function that chooses its sessions' keys. Otherwise use [Pool.TakeAhead].
type Ready struct {
	pool   Pool
	newKey func() string
	values chan readyValue

	hashSlot int
	word     []byte // the pool's name, as it appears in a command
	// changes counts this client's commands that may have deleted the pool.
	changes atomic.Uint64
}

type readyValue struct {
	Taken
	changes uint64 // as its take began
}

// KeepReady keeps up to n values taken, each for a key from newKey, until ctx ends or the client is closed.
// They are not free for others meanwhile. newKey may be called concurrently, and must never repeat itself.
//
// If the pool is deleted, its values are given up: at once if this client has done that, and otherwise within five seconds.
func (p Pool) KeepReady(ctx context.Context, n int, newKey func() string) *Ready {
	r := &Ready{pool: p, newKey: newKey, values: make(chan readyValue), hashSlot: keyspace.HashSlot([]byte(p.name)), word: appendBulk(nil, p.name)}
	ctx, cancel := context.WithCancel(ctx)
	detach := context.AfterFunc(p.client.ctx, cancel)
	p.client.readies.edit(func(all []*Ready) []*Ready { return append(all, r) })
	context.AfterFunc(ctx, func() {
		detach()
		p.client.readies.edit(func(all []*Ready) []*Ready {
			return slices.DeleteFunc(all, func(other *Ready) bool { return other == r })
		})
	})
	for range n {
		go r.keepOne(asSteps(ctx))
	}
	return r
}

func (r *Ready) keepOne(ctx context.Context) {
	for ctx.Err() == nil {
		changes := r.changes.Load()
		t, err := r.pool.Take(ctx, r.newKey())
		if err == nil {
			err = r.offer(ctx, readyValue{t, changes})
		}
		if err != nil {
			_ = sleep(ctx, refillPause)
		}
	}
}

// offer returns nil once a caller has the value. A renewal fails if the pool no longer has it.
func (r *Ready) offer(ctx context.Context, t readyValue) (err error) {
	for err == nil {
		select {
		case r.values <- t:
			return nil
		case <-time.After(renewEvery):
			t.token, err = r.pool.client.reserve(ctx, t.reservation())
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

// Take returns a value and the key that it is for, at once if one is ready. Otherwise it is [Pool.Take] with a new key.
func (r *Ready) Take(ctx context.Context) (Taken, error) {
	if t, found := r.atHand(); found {
		return t, nil
	}
	t, err := r.pool.Take(ctx, r.newKey())
	if errors.Is(err, ErrPoolEmpty) { // the last may have come here meanwhile
		if t, found := r.atHand(); found {
			return t, nil
		}
	}
	return t, err
}

func (r *Ready) atHand() (_ Taken, found bool) {
	for {
		select {
		case v := <-r.values:
			if v.changes == r.changes.Load() {
				return v.Taken, true
			}
		default:
			return Taken{}, false
		}
	}
}

// readies are those of a client that still keep values.
type readies struct {
	mu  sync.Mutex // is held to replace all
	all atomic.Pointer[[]*Ready]
}

func (rs *readies) list() []*Ready {
	if all := rs.all.Load(); all != nil {
		return *all
	}
	return nil
}

func (rs *readies) edit(change func([]*Ready) []*Ready) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.all.Store(new(change(slices.Clone(rs.list()))))
}

// noteEnded follows every raw call. A write that names a pool, and is none of the pools' own commands, may have deleted it.
func (rs *readies) noteEnded(call *call) {
	for _, r := range rs.list() {
		if r.hashSlot == call.hashSlot && call.effect.writes() && bytes.Contains(call.body, r.word) && !strings.HasPrefix(strings.ToUpper(call.name()), "POOL.") {
			r.changes.Add(1)
		}
	}
}
