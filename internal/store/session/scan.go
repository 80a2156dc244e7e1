package session

// A client scans the groups one by one, and misses the keys that move to one which it has finished or does not know.
// An anchor shows that. A plain SCAN has none, so its cursor carries a count of the group's moves instead.
//
//	| moves | the cursor of cursor.go |
//
// The count has the bits that the tag leaves. How often it has wrapped is XORed into the tag.
const (
	// plainCursorBits is what a JavaScript number holds exactly.
	plainCursorBits = 53
	// movesLevel is the feature level from which cursors have that count. An older build would take one for the scan's end.
	movesLevel = 5
	// lapsLevel is the one from which they have its wraps.
	lapsLevel = 6
)

// A countLayout says how a count shares a cursor with a tag.
type countLayout struct {
	tagBits int
	modulus uint64
	// scatter multiplies the wraps. It is odd, so different wraps stay different.
	scatter uint64
}

var (
	besideNarrowTag = countLayout{NarrowTagBits, 32749, 1}
	// This count wraps often. Scattered, a few wraps do not make up for the short step to the next restore's tag.
	besideWideTag = countLayout{CursorTagBits, 1 << (plainCursorBits - CursorRowBits - CursorTagBits), 5184443}
)

// scanUnanchored is scan for a plain SCAN. It returns Stale if hash slots have moved since the first page, or are moving.
func (s *Store) scanUnanchored(t *table, op *Op, res *Result) Status {
	if s.moves.isMoving() {
		return Stale
	}
	return s.scanWhile(s.moves.count(), t, op, res)
}

// scanWhile is scan with a cursor that carries a count. It returns Stale if that has changed since the first page.
func (s *Store) scanWhile(count uint64, t *table, op *Op, res *Result) Status {
	page, laps, layout := *op, uint64(0), besideNarrowTag
	if s.hasWideTag() {
		layout = besideWideTag
	}
	if s.level >= lapsLevel {
		laps = count / layout.modulus * layout.scatter % (1 << layout.tagBits) << CursorRowBits
	}
	count %= layout.modulus
	movesShift := CursorRowBits + layout.tagBits
	if op.Cursor != 0 && op.Cursor < 1<<plainCursorBits {
		if op.Cursor>>movesShift != count {
			return Stale
		}
		page.Cursor = op.Cursor%(1<<movesShift) ^ laps
	}
	page.Fence = s.moves.digest
	status := s.scan(t, &page, res)
	if res.Cursor != 0 {
		res.Cursor ^= count<<movesShift | laps
	}
	if status == OldCursor && laps != 0 {
		return Stale // either may be the cause, and this asks more of the client
	}
	return status
}

// count grows by at least one with each hash slot that leaves the group or arrives.
func (ms *moves) count() (n uint64) {
	if ms.ownership != nil {
		for _, r := range ms.ownership.Map.Moved() {
			n += uint64(r.Epoch) * uint64(r.Len())
		}
	}
	return n
}

func (ms *moves) isMoving() bool { return ms.ownership != nil && len(ms.ownership.Frozen) > 0 }
