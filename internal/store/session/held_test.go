package session

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/store/writeid"
)

func reckon(s *Store, date writeid.Birth) {
	s.RaiseLevel(HeldBirthsLevel)
	if s.NeedsReckoning(date) {
		do(s, *ReckonOp(date))
	}
}

func TestADatedIDAppliesOnceWhateverDatesTheStoreIsTold(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	repeatAtRandom(t, func(s *Store, now writeid.Birth) {
		if wrongBy := [...]time.Duration{0, 0, -time.Hour, time.Hour, 20000 * time.Hour}; rng.IntN(8) == 0 {
			reckon(s, now.Add(wrongBy[rng.IntN(len(wrongBy))]))
		}
	})
}

func TestBirthsInTheFutureRefuseNoNewIDAndAreReleasedOnceTheyArePast(t *testing.T) {
	later := someDay.Add(time.Hour)
	s, early := datingStore(), bornAt(later, "early")
	do(s, *early)
	s.Advance(time.Minute)
	reckon(s, someDay)
	s.Advance(30 * time.Minute)
	s = reload(t, s)
	if export := s.Export(); !export.Births.Has(later) {
		t.Errorf("[exactly-once] a backup has only the births %v", export.Births)
	} else {
		export.Close()
	}

	m, target := lowerHalf(), datingStore()
	do(s, *MoveOp(Freeze, m))
	deliver(t, m, &s, &target, func(**Store) {})
	reckon(target, someDay.Add(30*time.Minute))
	target.Advance(30 * time.Minute)
	if repeat, fresh := do(target, *early), do(target, *bornAt(later, "new")); !repeat.Repeated || fresh.Status != OK {
		t.Errorf("[exactly-once] when the time has come, the repeat gets %v, and a new ID %v", repeat.Status, fresh.Status)
	}

	target.Advance(time.Hour)
	before := target.Memory()
	reckon(target, later.Add(30*time.Minute))
	if status := do(target, *early).Status; status != TooLate || target.Memory() >= before {
		t.Errorf("[exactly-once] long after it, the repeat gets %v, and memory has gone from %d to %d", status, before, target.Memory())
	}
}

func TestNoBirthIsHeldAheadOfTheRepliesOfItsParcel(t *testing.T) {
	s, m, target, early := datingStore(), lowerHalf(), datingStore(), bornAt(someDay.Add(time.Hour), "early")
	for i := range 12_000 { // so that unpacking takes several entries
		do(s, Op{Kind: Create, Key: key(i), Owner: []byte("smf"), Value: make([]byte, 1000)})
	}
	do(s, *early)
	do(s, *MoveOp(Freeze, m))
	deliver(t, m, &s, &target, func(each **Store) {
		if *each == target {
			reckon(target, someDay)
			target.Advance(target.Now() + 2*time.Second)
		}
	})
	reckon(target, someDay)
	target.Advance(time.Hour)
	if res := do(target, *early); !res.Repeated {
		t.Errorf("[exactly-once] the repeat gets %v, and not its first reply", res.Status)
	}
}

func TestHoldingPutsNoBirthBehindTheHorizonBeforeItsTime(t *testing.T) {
	s := datingStore()
	do(s, *bornAt(someDay, "first"))
	reckon(s, someDay.Add(-time.Hour))
	reckon(s, someDay.Add(time.Hour))
	if status := do(s, *bornAt(someDay, "delayed")).Status; status != OK {
		t.Errorf("[exactly-once] an ID within its window gets %v", status)
	}
}

// A limit: until the reply was forgotten, the store saw nothing to tell the fast clocks from right ones.
func TestABirthThatIsForgottenBeforeClocksAreCorrectedRefusesNewIDs(t *testing.T) {
	s, later := datingStore(), someDay.Add(time.Hour)
	do(s, *bornAt(later, "early"))
	reckon(s, later)
	s.Advance(ReplyWindow + time.Minute)
	reckon(s, someDay)
	if repeat, fresh := do(s, *bornAt(later, "early")), do(s, *bornAt(later, "new")); repeat.Status != TooLate || fresh.Status != TooLate {
		t.Errorf("[exactly-once] the repeat gets %v, and a new ID %v", repeat.Status, fresh.Status)
	}
}

func TestOpenBugARestorePutsHeldBirthsBehindTheHorizon(t *testing.T) {
	s, later := datingStore(), someDay.Add(time.Hour)
	do(s, *bornAt(later, "early"))
	reckon(s, someDay)
	openbug.Shows(t, s.Emptied("restore").horizon.hides(bornAt(later, "new").ID), "a new ID is too late, though the group had every reply of its birth")
}
