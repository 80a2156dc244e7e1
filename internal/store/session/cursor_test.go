package session

import (
	"testing"
)

// listAcrossARestore takes one session, restores the store, and asks for the rest of the five.
func listAcrossARestore(t *testing.T) Result {
	s := New()
	for i := range 10 {
		set(s, key(i), 1)
	}
	for i := range 5 {
		remove(s, key(i))
	}
	cursor := expectStatus(t, s, &Op{Kind: Scan, Fence: AnyAnchor, Limit: 1}, OK).Cursor
	s = restored(t, s, exported(s)...)
	s.RaiseLevel(FloorLevel) // as every founding does
	return do(s, Op{Kind: Scan, Fence: AnyAnchor, Limit: 10, Cursor: cursor})
}

func TestACursorFromBeforeARestoreIsRefused(t *testing.T) {
	if res := listAcrossARestore(t); res.Status != OldCursor {
		t.Errorf("it got status %d, and %d sessions", res.Status, len(res.Page))
	}
}

// restoredAgain returns the store that a restore leaves in place of a log, by a founder that has a number from witnesses, or zero.
func restoredAgain(t *testing.T, log *Store, witnessed, floor uint64) *Store {
	s := log.Emptied("again")
	s.RaiseLevel(NewestLevel)
	s.NumberRestore(witnessed, floor)
	s.restoration.Floor = floor
	return reload(t, s)
}

func TestNoRestoreHasTheTagOfTheOneBefore(t *testing.T) {
	before := restored(t, New()) // as 939c3e24 leaves it
	before.RaiseLevel(FloorLevel)
	for floor := range uint64(10 * cursorTags) {
		if s := restoredAgain(t, before, 0, 1+floor); s.cursorTag() == before.cursorTag() || s.cursorTag() == 0 {
			t.Fatalf("with the floor %d, the tag is %d", 1+floor, s.cursorTag())
		}
	}
}

func TestWithWitnessesNoTagComesAgainThoughEveryDiskIsLost(t *testing.T) {
	seen, witnessed := map[uint64]bool{0: true}, uint64(0)
	for floor := range uint64(cursorTags) {
		s := restoredAgain(t, New(), witnessed, 1+floor)
		if seen[s.cursorTag()] {
			t.Fatalf("restore %d has an earlier one's tag", floor)
		}
		seen[s.cursorTag()], witnessed = true, s.RestoreNumber()
	}
}

func TestARestoreThatNothingRemembersCanShareItsTag(t *testing.T) {
	forgotten, shared := restoredAgain(t, New(), 0, 1), 0
	for floor := range uint64(cursorTags - 1) {
		if restoredAgain(t, New(), 0, 1000+floor).cursorTag() == forgotten.cursorTag() {
			shared++
		}
	}
	if shared != 1 {
		t.Errorf("%d of the founder's %d choices share it", shared, cursorTags-1)
	}
}
