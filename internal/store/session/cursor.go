package session

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// A listing's cursor is a row, with a tag above it. A restore puts the sessions in other rows, so a listing that went on
// across one would skip some. The tag stands for the last restore, and is zero if there has been none.
// From LossesLevel on, a recovery that may lose writes counts as a restore, since an older log has other rows too.
//
//	| tag (12) | row (26) |
const (
	CursorRowBits, CursorTagBits = 26, 12
	// CursorTagLevel is the feature level from which cursors have tags. An older build would take one for the listing's end.
	CursorTagLevel = 4
)

var _ [1<<CursorRowBits - maxRows]struct{} // every row fits

// cursorTags is how many tags there are for restored stores.
const cursorTags = 1<<CursorTagBits - 1

// cursorTag returns the bits that this store's cursors have above their row.
func (s *Store) cursorTag() uint64 {
	if s.RestoreNumber() == 0 || s.level < CursorTagLevel {
		return 0
	}
	return (1 + (s.RestoreNumber()-1)%cursorTags) << CursorRowBits
}

// numberedRestoresLevel is the feature level from which a restore's founding gives it a number.
const numberedRestoresLevel = 5

func (s *Store) isNumbered() bool { return s.restoreNumber != 0 && s.level >= numberedRestoresLevel }

// RestoreNumber returns the number from which the tag of the last restore comes, or zero if there has been none.
func (s *Store) RestoreNumber() uint64 {
	if s.isNumbered() || s.restoration.Floor == 0 {
		return s.restoreNumber
	}
	return 1 + xxh3.Hash(binary.BigEndian.AppendUint64(nil, s.restoration.Floor))%cursorTags // it was made below that level
}

// NumberRestore is part of a restore's founding. witnessed is the greatest [Store.LossCeiling] that the group's witnesses have, or zero.
// Going on from that, no tag comes again in 4,094 restores. The log alone may have been rolled back past
// a restore, whose number would be the very next, so from the log it takes a random step to another tag.
func (s *Store) NumberRestore(witnessed, random uint64) {
	witnessed %= 1 << arrivalsShift
	switch last := s.RestoreNumber(); {
	case s.level < numberedRestoresLevel:
		s.restoreNumber = 0
	case witnessed != 0 && witnessed >= last && witnessed < 1<<(arrivalsShift-1):
		s.restoreNumber = witnessed + 1
	default:
		s.restoreNumber = last + 1 + random%(cursorTags-1)
	}
}

// rowOf returns the row at which a listing goes on, unless its cursor is from before a restore.
func (s *Store) rowOf(cursor uint64) (_ row, ok bool) {
	if cursor >= 1<<(CursorRowBits+CursorTagBits) { // no store gives such a cursor, and Redis takes it for the end
		return maxRows, true
	}
	p := cursor % (1 << CursorRowBits)
	return row(p), cursor == 0 || cursor-p == s.cursorTag()
}
