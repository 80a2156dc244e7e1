package session

import (
	"testing"

	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/store/keyspace"
)

func TestALargerEventBufferCountsTowardTheStoreAndOutlastsAFounding(t *testing.T) {
	const writes = 50
	s := New()
	s.RaiseLevel(NewestLevel)
	s.SetTerms(Terms{EventBufferMiB: 48})
	selectFor(s, "stopped", "", AllEvents)
	for range writes {
		do(s, Op{Kind: Set, Key: key(0), Value: make([]byte, MaxValue)})
	}
	if lag, dropped := s.Lags()[0], s.TakeDropped(); lag.Unread != 47 || lag.Missed != 3 || dropped != 3 || s.TakeDropped() != 0 || s.Memory() < 16<<20 {
		t.Fatalf("%+v, with %d dropped and a memory of %d", lag, dropped, s.Memory())
	}

	m := lowerHalf()
	m.HashSlots[0].Last = keyspace.HashSlots - 1
	do(s, *MoveOp(Freeze, m))
	s.FinishPacking()
	s.SetTerms(Terms{}) // as in a store that has been loaded
	s.Adopt(keyspace.FirstOwnership(m.FirstGroups, m.Source), nil, nil)
	if dropped := s.TakeDropped(); dropped != 0 || s.SelectedBytes() < 47<<20 {
		t.Errorf("[diverged] the founding has dropped %d events, and kept %d bytes", dropped, s.SelectedBytes())
	}
}

func TestOpenBugSelectedEventsTakeMemoryThatNoLimitCounts(t *testing.T) {
	s := New()
	s.RaiseLevel(NewestLevel)
	selectFor(s, "stopped", "", AllEvents)
	for range 30 {
		do(s, Op{Kind: Set, Key: key(0), Value: make([]byte, MaxValue)})
	}
	openbug.Shows(t, s.Memory() < s.SelectedBytes()/2, "a store that holds %d bytes of events counts %d", s.SelectedBytes(), s.Memory())
}
