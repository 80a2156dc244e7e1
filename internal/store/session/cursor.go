package session

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// A listing's cursor is a row, with a tag above it. A restore puts the sessions in other rows, so a listing that went on
// across one would skip some. The tag stands for the last restore, and is zero if there has been none.
// From LossesLevel on, a recovery that may lose writes counts as a restore, since an older log has other rows too.
//
//	| tag (23) | row (26) |
//
// A restore that was made below WideTagsLevel keeps its tag of NarrowTagBits, so an upgrade ends no listing.
const (
	CursorRowBits, CursorTagBits, NarrowTagBits = 26, 23, 12
	// CursorTagLevel is the feature level from which cursors have tags. An older build would take one for the listing's end.
	CursorTagLevel = 4
	// WideTagsLevel is the same for tags of more than NarrowTagBits.
	WideTagsLevel = SeventhLevel
)

var _ [1<<CursorRowBits - maxRows]struct{} // every row fits

const (
	// The narrow tags follow zero, and the wide ones follow those.
	narrowTags, wideTags = 1<<NarrowTagBits - 1, 1<<CursorTagBits - 1<<NarrowTagBits
	// firstWideNumber is the least number of a restore that has a wide tag.
	firstWideNumber = 1 << 24
	// longestWitnessedStep lets narrowTags restores in a row have different tags.
	longestWitnessedStep = (wideTags - 1) / (narrowTags - 1)
)

func (s *Store) hasWideTag() bool {
	return s.restoreNumber >= firstWideNumber && s.level >= WideTagsLevel
}

// cursorTag returns the bits that this store's cursors have above their row.
func (s *Store) cursorTag() uint64 {
	switch {
	case s.RestoreNumber() == 0 || s.level < CursorTagLevel:
		return 0
	case s.hasWideTag():
		return (1 + narrowTags + s.restoreNumber%wideTags) << CursorRowBits
	}
	return (1 + (s.RestoreNumber()-1)%narrowTags) << CursorRowBits
}

// numberedRestoresLevel is the feature level from which a restore's founding gives it a number.
const numberedRestoresLevel = 5

func (s *Store) isNumbered() bool { return s.restoreNumber != 0 && s.level >= numberedRestoresLevel }

// RestoreNumber returns the number from which the tag of the last restore comes, or zero if there has been none.
func (s *Store) RestoreNumber() uint64 {
	if s.isNumbered() || s.restoration.Floor == 0 {
		return s.restoreNumber
	}
	return 1 + xxh3.Hash(binary.BigEndian.AppendUint64(nil, s.restoration.Floor))%narrowTags // it was made below that level
}

// NumberRestore is part of a restore's founding. witnessed is the greatest [Store.LossCeiling] that the group's witnesses have, or zero.
//
// The log, or the witnesses too, may have been rolled back past a restore, whose number would be the very next. So each step is random.
// From the witnesses' number it is short, and no tag comes again in 4,094 restores. From the log's, it is to any other tag.
func (s *Store) NumberRestore(witnessed, random uint64) {
	witnessed %= 1 << arrivalsShift
	last, steps := s.RestoreNumber(), uint64(narrowTags-1)
	isWitnessed := witnessed != 0 && witnessed >= last && witnessed < 1<<(arrivalsShift-1)
	if isWitnessed {
		last, steps = witnessed, 1
	}
	switch {
	case s.level < numberedRestoresLevel:
		s.restoreNumber = 0
		return
	case s.level < WideTagsLevel:
	case isWitnessed && last >= firstWideNumber:
		steps = longestWitnessedStep
	default:
		last, steps = max(last, firstWideNumber), wideTags-1
	}
	s.restoreNumber = last + 1 + random%steps
}

// rowOf returns the row at which an op's listing goes on, unless its cursor is from before a restore.
func (s *Store) rowOf(op *Op) (_ row, ok bool) {
	cursor, tagBits := op.Cursor, CursorTagBits
	if op.Kind.Writes() && s.level < WideTagsLevel { // as every voter of that level applies it
		tagBits = NarrowTagBits
	}
	if cursor >= 1<<(CursorRowBits+tagBits) { // no store gives such a cursor, and Redis takes it for the end
		return maxRows, true
	}
	p := cursor % (1 << CursorRowBits)
	return row(p), cursor == 0 || cursor-p == s.cursorTag()
}
