package session

import (
	"testing"

	"example.com/muster/internal/lab/openbug"
)

// listAcrossARestore takes one session, restores the store at a feature level, and asks for the rest of the five.
func listAcrossARestore(t *testing.T, level int) Result {
	s := New()
	for i := range 10 {
		set(s, key(i), 1)
	}
	for i := range 5 {
		remove(s, key(i))
	}
	cursor := expectStatus(t, s, &Op{Kind: Scan, Fence: AnyAnchor, Limit: 1}, OK).Cursor
	s = restored(t, s, exported(s)...)
	s.RaiseLevel(level)
	return do(s, Op{Kind: Scan, Fence: AnyAnchor, Limit: 10, Cursor: cursor})
}

func TestACursorFromBeforeARestoreIsRefused(t *testing.T) {
	if res := listAcrossARestore(t, CursorTagLevel); res.Status != OldCursor {
		t.Errorf("it got status %d, and %d sessions", res.Status, len(res.Page))
	}
}

func TestOpenBugAListingSkipsSessionsAcrossARestoreBelowLevel4(t *testing.T) {
	res := listAcrossARestore(t, CursorTagLevel-1)
	openbug.Shows(t, res.Status == OK && res.Cursor == 0 && len(res.Page) < 4, "the listing ended after %d of the other 4 sessions", len(res.Page))
}
