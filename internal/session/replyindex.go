package session

import (
	"math/bits"
	"time"

	"github.com/zeebo/xxh3"
)

// replies is a replyQueue with an index by ID.
//
// The index is an array of the serial number of each bucket's newest reply,
// from which a chain leads back through the older ones. Since replies leave in
// the order in which they came, nothing is ever deleted from it: a number that
// is no longer in the queue ends a chain. Nor is it ever rehashed, which would
// be a pause. When the load changes, new replies go to an index of a better
// size, and the old one is consulted until its last reply has gone.
//
// A bucket that is empty, or so old that the numbers have wrapped around, may
// lead into another bucket's chain. That costs a comparison, and is harmless.
type replies struct {
	replyQueue
	first   uint32       // the serial number of the oldest
	indexes []replyIndex // oldest first; the last takes new replies
}

// indexPiece buckets are allocated at a time, when first needed.
const indexPiece = 1024

type replyIndex struct {
	pieces []*[indexPiece]uint32 // a power of two of them
	count  int                   // of its replies that are still in the queue
}

func (x *replyIndex) piece(id xxh3.Uint128) **[indexPiece]uint32 {
	return &x.pieces[id.Lo/indexPiece&uint64(len(x.pieces)-1)]
}

// head returns the position in the queue at which an ID's chain starts, or -1.
func (rs *replies) head(x *replyIndex, id xxh3.Uint128) int {
	if piece := *x.piece(id); piece != nil {
		if i := int(piece[id.Lo%indexPiece] - rs.first); i < rs.len {
			return i
		}
	}
	return -1
}

func (rs *replies) find(id xxh3.Uint128, now time.Duration) *reply {
	for x := range rs.indexes {
		for i := rs.head(&rs.indexes[x], id); i >= 0; {
			r := rs.at(i)
			if r.id == id && !r.forgotten(now) {
				return r
			}
			if i -= int(r.back); r.back == 0 {
				break
			}
		}
	}
	return nil
}

func (rs *replies) add(r reply) {
	x := rs.current()
	if i := rs.head(x, r.id); i >= 0 {
		r.back = uint32(rs.len - i)
	}
	piece := x.piece(r.id)
	if *piece == nil {
		*piece = new([indexPiece]uint32)
	}
	(*piece)[r.id.Lo%indexPiece] = rs.first + uint32(rs.len)
	x.count++
	rs.push(r)
}

// current returns an index with between one and sixteen buckets for each reply.
func (rs *replies) current() *replyIndex {
	needed := rs.len/indexPiece + 1
	if n := len(rs.indexes); n == 0 || len(rs.indexes[n-1].pieces) < needed || len(rs.indexes[n-1].pieces) > 16*needed {
		rs.indexes = append(rs.indexes, replyIndex{pieces: make([]*[indexPiece]uint32, 1<<bits.Len(uint(2*needed-2)))})
	}
	return &rs.indexes[len(rs.indexes)-1]
}

// forget drops up to limit replies whose time is over.
func (rs *replies) forget(now time.Duration, limit int) {
	for ; limit > 0 && rs.len > 0 && rs.at(0).forgotten(now); limit-- {
		rs.pop()
		rs.first++
		if rs.indexes[0].count--; rs.indexes[0].count == 0 {
			rs.indexes[0] = replyIndex{}
			rs.indexes = rs.indexes[1:]
		}
	}
}
