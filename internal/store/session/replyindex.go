package session

import (
	"math/rand/v2"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/muster/internal/store/growth"
)

// replies is a replyQueue with a hash index.
//
// A busy group has millions of replies, so every access to the index misses the cache.
// This index needs one access for each write, at an address that can be prefetched.
// Dropping a reply does not touch it: the reply's slot just becomes stale, and is removed
// when its shard fills and is rebuilt. Shards are small, so a rebuild is short.
type replies struct {
	replyQueue
	shards *[1 << shardBits]shard // nil until the first reply
	legacy int                    // how many replies are not secure
	veiled int                    // how many have come from a backup
	kept   []slot                 // room for one shard's live slots while it is rebuilt
}

const (
	shardBits = 9
	// leastSlots keeps a small store from rebuilding a shard every few replies.
	leastSlots = 64
)

// hashKey is random in each process. A reply's id is the same on every voter, so a client
// can compute it, and without a secret key could make all of its replies collide.
var hashKey = xxh3.Uint128{Hi: rand.Uint64() | 1, Lo: rand.Uint64() | 1}

// replyHash is a multiply-shift hash, and a variable so that a test can make ids collide.
var replyHash = func(id replyID) uint64 { return id.Hi*hashKey.Hi + id.Lo*hashKey.Lo }

func (rs *replies) locate(id replyID) (s *shard, hash uint32) {
	h := replyHash(id)
	return &rs.shards[h>>(64-shardBits)], uint32(h>>(32-shardBits)) | 1
}

// position returns the index in the queue of a slot's reply, and false if the slot is unused or stale.
func (rs *replies) position(sl slot) (int, bool) {
	i := int(sl.number - uint32(rs.first))
	return i, sl.hash != 0 && i < rs.len
}

// prefetch asks for what finding and adding a reply will touch.
func (rs *replies) prefetch(id replyID) {
	if rs.len > 0 {
		s, hash := rs.locate(id)
		s.prefetch(hash)
	}
}

// find returns the newest reply with an id. There can be two after a hash slot has left and come back.
func (rs *replies) find(id replyID, now time.Duration) (found *reply) {
	if rs.len == 0 {
		return nil
	}
	s, hash := rs.locate(id)
	newest := -1
	for i := s.home(hash); s.live > 0 && s.slots[i].hash != 0; i = s.after(i) {
		if s.slots[i].hash != hash {
			continue
		}
		if at, ok := rs.position(s.slots[i]); ok && at > newest && rs.at(at).id == id && !rs.at(at).forgotten(now) {
			newest, found = at, rs.at(at)
		}
	}
	return found
}

func (rs *replies) add(r reply) {
	if rs.shards == nil {
		rs.shards = new([1 << shardBits]shard)
	}
	s, hash := rs.locate(r.id)
	s.live++
	if s.isFull() {
		rs.rebuild(s, hash)
	}
	s.insert(slot{hash, uint32(rs.end())})
	rs.push(r)
	rs.count(&r, 1)
}

// count records that a reply has come or gone.
func (rs *replies) count(r *reply, change int) {
	if !r.secure {
		rs.legacy += change
	}
	if r.veiled {
		rs.veiled += change
	}
}

// index builds the index of a queue that was filled without one. It groups the slots by
// shard first, so that each shard is built within the processor's cache.
func (rs *replies) index() {
	if rs.len == 0 {
		return
	}
	rs.shards = new([1 << shardBits]shard)
	for i := range rs.len {
		growth.Note(ReplyMemoryBytes - replyBytes)
		rs.count(rs.at(i), 1)
		s, hash := rs.locate(rs.at(i).id)
		s.live++
		if s.slots == nil {
			s.slots = make([]slot, 0, rs.len>>shardBits*9/8)
		}
		s.slots = append(s.slots, slot{hash, uint32(rs.first) + uint32(i)})
	}
	for i := range rs.shards {
		if s := &rs.shards[i]; s.live > 0 {
			growth.Note(len(s.slots) * (ReplyMemoryBytes - replyBytes))
			rs.rebuild(s, s.slots[0].hash)
		}
	}
}

// rebuild removes a shard's stale slots, and leaves about two to three slots for each live reply.
func (rs *replies) rebuild(s *shard, random uint32) {
	rs.kept = rs.kept[:0]
	for _, sl := range s.slots {
		if _, ok := rs.position(sl); ok {
			rs.kept = append(rs.kept, sl)
		}
	}
	size := len(s.slots)
	if live := int(s.live); size < max(leastSlots, 2*live) || size > leastSlots+3*live {
		size = max(leastSlots, between(2*live, 3*live, random))
	}
	s.refill(size, rs.kept)
}

// overdue reports whether more than n replies are ready to be dropped.
func (rs *replies) overdue(now time.Duration, n int) bool {
	return rs.len > n && rs.at(n).forgotten(now)
}

// forget drops up to limit replies whose time is over.
func (rs *replies) forget(now time.Duration, limit int) {
	for ; limit > 0 && rs.len > 0 && rs.at(0).forgotten(now); limit-- {
		s, hash := rs.locate(rs.at(0).id)
		rs.count(rs.at(0), -1)
		rs.pop()
		s.live--
		if s.live == 0 {
			*s = shard{}
		} else if len(s.slots) > leastSlots+8*int(s.live) {
			rs.rebuild(s, hash)
		}
	}
}
