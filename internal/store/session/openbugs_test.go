package session

import (
	"testing"

	"example.com/muster/internal/lab/openbug"
)

func TestOpenBugAPlainScanMissesMovesThatWrapItsCount(t *testing.T) {
	s := New()
	create(s, 0, 1, 0)
	create(s, 1, 1, 0)
	var first Result
	s.scanWhile(0, &s.sessions, &Op{Kind: Scan, Limit: 1}, &first)
	status := s.scanWhile(movesModulus, &s.sessions, &Op{Kind: Scan, Limit: 1, Cursor: first.Cursor}, new(Result))
	openbug.Shows(t, first.Cursor != 0 && status == OK, "the scan goes on after %d hash slots have moved", movesModulus)
}
