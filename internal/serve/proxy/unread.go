package proxy

import (
	"errors"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"
)

// One Redis server never fails a read for lack of time. So a program may take a failed read for a bad record, and
// delete the key, as rtpengine does on another connection. That delete would wait for the group, and destroy a good
// record when it returned. So the first delete of a key that could not be read is refused.

const (
	// unreadTime is how long after a failed read a delete is taken for its consequence.
	unreadTime = time.Minute
	// maxUnread is how many of the latest failed reads are sure to be remembered.
	maxUnread = 32 << 10
)

var errUnread = errors.New("a read of this key has just failed, which says nothing of its value: send the command again if you mean to delete it")

// unreadKeys are the keys whose last read failed, with the time of that. They are kept as hashes.
type unreadKeys struct {
	latest atomic.Pointer[time.Time] // nil if there is no key, so that most commands need no lock

	mu           sync.Mutex
	newer, older map[uint64]time.Time // a key is in at most one
}

var unreadSeed = maphash.MakeSeed()

func (u *unreadKeys) add(keys [][]byte) {
	u.mu.Lock()
	defer u.mu.Unlock()
	now := time.Now()
	for _, key := range keys {
		if u.newer == nil || len(u.newer) == maxUnread {
			u.older, u.newer = u.newer, map[uint64]time.Time{}
		}
		hash := maphash.Bytes(unreadSeed, key)
		delete(u.older, hash)
		u.newer[hash] = now
		u.latest.Store(&now)
	}
}

// remove forgets some keys, and reports whether a read of any had failed within unreadTime.
func (u *unreadKeys) remove(keys [][]byte) (found bool) {
	if u.latest.Load() == nil {
		return false
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, key := range keys {
		hash := maphash.Bytes(unreadSeed, key)
		for _, times := range [...]map[uint64]time.Time{u.newer, u.older} {
			if failed, has := times[hash]; has {
				delete(times, hash)
				found = found || time.Since(failed) < unreadTime
			}
		}
	}
	if latest := u.latest.Load(); latest != nil && time.Since(*latest) >= unreadTime {
		u.newer, u.older = nil, nil
		u.latest.Store(nil)
	}
	return found
}
