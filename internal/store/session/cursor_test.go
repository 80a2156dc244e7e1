package session

import (
	"testing"

	"example.com/muster/internal/lab/openbug"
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
	s.RaiseLevel(CursorTagLevel)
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
	before.RaiseLevel(CursorTagLevel)
	for floor := range uint64(10 * narrowTags) {
		if s := restoredAgain(t, before, 0, 1+floor); s.cursorTag() == before.cursorTag() || s.cursorTag() == 0 {
			t.Fatalf("with the floor %d, the tag is %d", 1+floor, s.cursorTag())
		}
	}
}

func TestWithWitnessesNoTagComesAgainThoughEveryDiskIsLost(t *testing.T) {
	seen, witnessed := map[uint64]bool{0: true}, uint64(0)
	for floor := range uint64(narrowTags) {
		s := restoredAgain(t, New(), witnessed, longestWitnessedStep-1)
		if seen[s.cursorTag()] {
			t.Fatalf("restore %d has an earlier one's tag", floor)
		}
		seen[s.cursorTag()], witnessed = true, s.RestoreNumber()
	}
}

// sharing counts the founder's choices, of so many in a row, that give the tag of a restore which it has not heard of.
func sharing(witnessed, choices uint64) (shared int) {
	s := New()
	s.RaiseLevel(NewestLevel)
	tagOf := func(random uint64) uint64 {
		s.restoreNumber = 0
		s.NumberRestore(witnessed, random)
		return s.cursorTag()
	}
	forgotten := tagOf(1)
	for random := range choices {
		shared += int(bit(tagOf(1000+random) == forgotten))
	}
	return shared
}

func TestOpenBugARestoreThatNothingRemembersCanShareItsTag(t *testing.T) {
	shared := sharing(0, 8_384_511)
	if shared > 1 {
		t.Errorf("%d of the founder's choices share it", shared)
	}
	openbug.Shows(t, shared == 1, "one of the founder's choices shares it")
}

func TestWitnessesThatWentBackPastARestoreRarelyGiveItsTag(t *testing.T) {
	if shared := sharing(firstWideNumber+1, 2047); shared != 1 {
		t.Errorf("%d of the founder's choices share it", shared)
	}
}

func TestAnUpgradeEndsNoListingAndTheNextRestoreEndsAll(t *testing.T) {
	for _, anchor := range []uint64{AnyAnchor, New().moves.digest} {
		s := New()
		s.RaiseLevel(WideTagsLevel - 1)
		s.NumberRestore(5000, 0)
		set(s, key(1), 1)
		set(s, key(2), 1)
		page := func(cursor uint64) Result { return do(s, Op{Kind: Scan, Fence: anchor, Limit: 1, Cursor: cursor}) }
		narrow := page(0).Cursor
		s.RaiseLevel(WideTagsLevel)
		upgraded := page(narrow).Status
		s.NumberRestore(s.LossCeiling(), 0)
		wide := page(0).Cursor
		if upgraded != OK || page(narrow).Status == OK || len(page(wide).Page) != 1 || wide>>CursorRowBits <= narrowTags {
			t.Errorf("the cursor %x gave %v after the upgrade, and %v after a restore, whose own is %x", narrow, upgraded, page(narrow).Status, wide)
		}
		s.restoreNumber = 0 // a rollback
		if res := page(wide); res.Status == OK {
			t.Errorf("a store that was never restored took %x, and gave %d sessions", wide, len(res.Page))
		}
	}
}
