package client

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// A pageRoom bounds the pages that one consumer holds, however many groups it reads. A page takes the consumer's own place,
// or else bytes that consumers share. So one that has stopped can slow the others, but never stop them.
type pageRoom struct{ own, shared *semaphore.Weighted }

// longestReserved is how long a group that does not answer can keep the consumer's own place from the others.
const longestReserved = time.Second

func newPageRoom(shared *semaphore.Weighted) *pageRoom {
	if shared == nil {
		return nil
	}
	return &pageRoom{semaphore.NewWeighted(1), shared}
}

// read returns a page for which there is room, and what gives that back, which may be called again.
// It drops a page that finds none, and reads it again in its turn. It calls waiting before each wait, and the result after it.
func (r *pageRoom) read(ctx context.Context, read func() ([]byte, error), waiting func() (done func())) (_ []byte, release func(), _ error) {
	releaseOwn := func() { r.own.Release(1) }
	for stopReserving := func() bool { return false }; ; stopReserving = time.AfterFunc(longestReserved, releaseOwn).Stop {
		page, err := read()
		size := int64(len(page))
		switch {
		case r == nil:
			return page, func() {}, err
		case stopReserving() || r.own.TryAcquire(1):
			return page, sync.OnceFunc(releaseOwn), err
		case r.shared.TryAcquire(size):
			return page, sync.OnceFunc(func() { r.shared.Release(size) }), err
		case err != nil:
			return nil, func() {}, err
		}
		done := waiting()
		err = r.own.Acquire(ctx, 1)
		done()
		if err != nil {
			return nil, func() {}, err
		}
	}
}
