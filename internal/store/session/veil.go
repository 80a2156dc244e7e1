package session

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"example.com/muster/internal/store/keyspace"
)

// A backup holds remembered replies, so that a restore keeps each write together with its ID. But a reply has
// a version and a fence, which a backup must not show. So a reply is veiled as it leaves: half of a hash of its
// ID replaces that ID, and the other half is XORed into its numbers. It stays so in the restored store.
// Only a repeat of the write brings the ID that finds it, and gives the numbers back.

// veilOf returns the ID under which a veiled reply is kept, and the masks of its numbers.
func veilOf(id replyID) (veiled replyID, version, fence uint64) {
	be := binary.BigEndian
	var input [16]byte
	be.PutUint64(input[:], id.Hi)
	be.PutUint64(input[8:], id.Lo)
	sum := sha256.Sum256(input[:])
	return replyID{Hi: be.Uint64(sum[:]), Lo: be.Uint64(sum[8:])}, be.Uint64(sum[16:]), be.Uint64(sum[24:])
}

// forBackup returns a veiled copy of a reply, with no log time in it.
func (r reply) forBackup() reply {
	if !r.veiled {
		id, version, fence := veilOf(r.id)
		r.id, r.version, r.fence, r.veiled = id, r.version^version, r.fence^fence, true
	}
	r.until = 0
	return r
}

// recall is find for a reply that may be veiled.
func (rs *replies) recall(id replyID, now time.Duration) *reply {
	if r := rs.find(id, now); r != nil || rs.veiled == 0 {
		return r
	}
	veiled, version, fence := veilOf(id)
	r := rs.find(veiled, now)
	if r == nil || !r.veiled {
		return nil
	}
	plain := *r
	plain.version, plain.fence = r.version^version, r.fence^fence
	return &plain
}

// reply returns what a ReplyItem holds, and whether that is well-formed.
func (it *Item) reply() (reply, bool) {
	d := newDecoder(it.Value)
	r := d.reply()
	hashSlot, known := r.hashSlot()
	return r, len(it.Value) == replyBytes && r.veiled && r.status() < endOfStatuses && known && hashSlot < keyspace.HashSlots
}

// HashSlot returns the hash slot of a session, a reservation or a reply.
func (it *Item) HashSlot() int {
	if it.Kind != ReplyItem {
		return keyspace.HashSlot(it.Key)
	}
	r, _ := it.reply()
	hashSlot, _ := r.hashSlot()
	return hashSlot
}
