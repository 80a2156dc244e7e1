package session

import (
	"math/bits"

	"example.com/muster/internal/store/keyspace"
)

// A hashSlotSet can be asked about a million rows or replies in a millisecond.
type hashSlotSet [keyspace.HashSlots / 64]uint64

// hashSlotsOf returns those of a move that pass a test.
func hashSlotsOf(m *keyspace.Move, test func(hashSlot int) bool) (set hashSlotSet) {
	for _, r := range m.HashSlots {
		for hashSlot := r.First; hashSlot <= r.Last; hashSlot++ {
			set[hashSlot/64] |= bit(test(hashSlot)) << (hashSlot % 64)
		}
	}
	return set
}

func (set *hashSlotSet) has(hashSlot uint16) bool {
	return hashSlot < keyspace.HashSlots && set[hashSlot/64]&(1<<(hashSlot%64)) != 0
}

// seek looks at up to limit rows in use, from one on, and stops at the first whose hash slot is in a set. It returns the row after the last that it looked at.
func (t *table) seek(from row, set *hashSlotSet, limit int) (next row, looked int, found bool) {
	next = from
	for word, mask := int(from/64), ^uint64(0)<<(from%64); word < len(t.used.words); word, mask = word+1, ^uint64(0) {
		used := t.used.words[word] & mask
		if used == 0 {
			continue
		}
		for hashSlots := t.hashSlots.run(64 * word); used != 0; used &= used - 1 {
			i := bits.TrailingZeros64(used)
			next, looked, found = row(64*word+i+1), looked+1, set.has(hashSlots[i])
			if found || looked == limit {
				return next, looked, found
			}
		}
	}
	return next, looked, false
}

// shares has what a table holds in each hash slot, so that planning a move looks at no record.
// It is in blocks, of which a small table has few.
type shares [keyspace.HashSlots / sharesPerBlock]*[sharesPerBlock]share

const sharesPerBlock = 64

type share struct {
	records, postings int32
	bytes             int64
}

func (all *shares) of(hashSlot int) share {
	if block := all[hashSlot/sharesPerBlock]; block != nil {
		return block[hashSlot%sharesPerBlock]
	}
	return share{}
}

func (all *shares) add(hashSlot int, more share) {
	if all[hashSlot/sharesPerBlock] == nil {
		all[hashSlot/sharesPerBlock] = new([sharesPerBlock]share)
	}
	sh := &all[hashSlot/sharesPerBlock][hashSlot%sharesPerBlock]
	*sh = share{sh.records + more.records, sh.postings + more.postings, sh.bytes + more.bytes}
}
