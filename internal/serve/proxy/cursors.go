package proxy

import (
	"fmt"
	"hash/fnv"

	"example.com/muster/internal/store/session"
)

// A cursor of SCAN holds all that there is to remember, so it is good on any connection to any proxy. If the
// map has changed or the group has been restored, the scan starts again: SCAN may return a key twice.
//
//	| row × anchors + index of an anchor (30) | hash of the anchors, XOR the tag of that group's cursor (23) |
//
// The tag has no room of its own. A changed hash leaves a wrong one, so the group refuses that cursor.
//
// Some libraries keep a cursor in a JavaScript number, which has 53 bits. That is enough for a fleet of a billion keys. A longer
// cursor is doubled, and gets the bits of longCursor. Rounding then makes it even, by which it is refused.
const (
	mapBits, rowBits = session.CursorTagBits, session.CursorRowBits
	exactBits        = 53
	longCursor       = 1<<62 | 1
)

var errRoundedCursor = refusal(failure("ERR invalid cursor: keep it as a string, since a JavaScript number rounds it"))

func hashOf(anchors []string) uint64 {
	h := fnv.New64a()
	for _, anchor := range anchors {
		fmt.Fprintln(h, anchor)
	}
	return h.Sum64()%(1<<mapBits-1) + 1
}

func packCursor(index, tag, row uint64, anchors []string) uint64 {
	cursor := (row*uint64(len(anchors))+index)<<mapBits | (tag ^ hashOf(anchors))
	if cursor >= 1<<exactBits {
		return cursor<<1 | longCursor
	}
	return cursor
}

// unpackCursor gives the start of the fleet for a cursor that cannot be of these anchors.
func unpackCursor(cursor uint64, anchors []string) (index, tag, row uint64, whole bool) {
	if cursor >= 1<<exactBits {
		if cursor&longCursor != longCursor {
			return 0, 0, 0, false
		}
		cursor = (cursor &^ longCursor) >> 1
	}
	place, count := cursor>>mapBits, uint64(len(anchors))
	index, tag, row = place%count, cursor%(1<<mapBits)^hashOf(anchors), place/count
	if tag != 0 && row == 0 || row >= 1<<rowBits {
		return 0, 0, 0, true
	}
	return index, tag, row, true
}
