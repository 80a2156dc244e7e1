package session

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// A listing's cursor is a row, with a tag above it. A restore puts the sessions in other rows, so a listing that went on
// across one would skip some. The tag stands for the last restore, and is zero if there has been none.
//
//	| tag (12) | row (26) |
const (
	CursorRowBits, CursorTagBits = 26, 12
	// CursorTagLevel is the feature level from which cursors have tags. An older build would take one for the listing's end.
	CursorTagLevel = 4
)

var _ [1<<CursorRowBits - maxRows]struct{} // every row fits

// cursorTag returns the bits that this store's cursors have above their row.
func (s *Store) cursorTag() uint64 {
	if s.restoration.Floor == 0 || s.level < CursorTagLevel {
		return 0
	}
	hash := xxh3.Hash(binary.BigEndian.AppendUint64(nil, s.restoration.Floor))
	return (1 + hash%(1<<CursorTagBits-1)) << CursorRowBits
}

// rowOf returns the row at which a listing goes on, unless its cursor is from before a restore.
func (s *Store) rowOf(cursor uint64) (_ row, ok bool) {
	if cursor >= 1<<(CursorRowBits+CursorTagBits) { // no store gives such a cursor, and Redis takes it for the end
		return maxRows, true
	}
	p := cursor % (1 << CursorRowBits)
	return row(p), cursor == 0 || cursor-p == s.cursorTag()
}
