package session

// Most searches find a few sessions. Were each weighed as a full page, a connection could have only a dozen in flight.
// So a search is first tried on a small page. If it ends there, it is held to such a page, and weighed as one.
// Writes that come in between can then cost it a cursor, but cannot make it heavy.

// small divides each bound on a search's page by smallPages. No search has another use for this bit.
const small, smallPages = Versioned, 16

// pageDivisor returns by how much the bounds on the op's page are divided.
func (op *Op) pageDivisor() int {
	if op.isSearch() && op.Flags&small != 0 {
		return smallPages
	}
	return 1
}

func (op *Op) isSearch() bool { return op.Kind == Find || op.Kind == FindInHashSlot }

// Lighten holds a search to a small page if it would now end there, and returns its weight. For any other op it returns zero.
// A page may overrun by one record, so the caller must add what any one may yet grow by.
func (s *Store) Lighten(op *Op) (weight int) {
	if !op.isSearch() || op.Cursor != 0 {
		return 0
	}
	op.Flags |= small
	if res := s.Peek(op); res.Status != OK || res.Cursor != 0 {
		op.Flags &^= small
		return 0
	}
	return ByteWeight*op.size() + pageWeight/smallPages + s.sessions.largest
}
