package replica

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/protocol/history"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/storage"
)

func TestATrailLeadsOnOnlyFromItsOwnEntries(t *testing.T) {
	foundings := []roster.Founding{{Era: 5, Index: 1, ID: roster.FoundingID{1}}, {Era: 9, Index: 13, ID: roster.FoundingID{2}}}
	trail, last := Trail{}, storage.EntryID{Term: 6, Index: 10}
	for _, term := range []uint64{6, 7, 9, 10} {
		e := &pb.Entry{Term: &term, Index: new(last.Index + 1)}
		trail.Extend(last, e)
		last = IDOf(e)
	}
	for name, c := range map[string]struct {
		era         uint64
		id          byte
		term, index uint64
		entries     int
	}{
		"its start":                          {5, 1, 6, 10, 4},
		"the entry before a founding":        {5, 1, 7, 12, 2},
		"a founding":                         {9, 2, 9, 13, 1},
		"before its start":                   {5, 1, 6, 9, 0},
		"after its end":                      {9, 2, 10, 15, 0},
		"another term at its start":          {5, 1, 7, 10, 0},
		"another term's entry":               {5, 1, 8, 12, 0},
		"a rival founding's entry":           {5, 3, 7, 12, 0},
		"a fenced era that reached its term": {5, 1, 9, 13, 0},
	} {
		at := history.Position{Era: c.era, Founding: roster.FoundingID{c.id}, Entry: storage.EntryID{Term: c.term, Index: c.index}}
		if entries, ok := trail.EntriesSince(at, foundings); len(entries) != c.entries || ok != (c.entries > 0) {
			t.Errorf("[fork] from %s: %d entries, want %d", name, len(entries), c.entries)
		}
	}
}

func TestRaftIsNeverGivenAFounding(t *testing.T) {
	r := New(1)
	var voters roster.BySlot[roster.Occupant]
	for slot := range roster.DataSlots {
		voters[slot].Slot = slot
	}
	r.Found(roster.FoundingID{1}, 1, false, voters, time.Time{})
	r.LogFounding()
	_, _, stored := decodeStored(r.Trail.Entries)
	if appended := CheckEntries(r.Trail.Entries); stored != nil || appended == nil {
		t.Errorf("on disk: %v; in an append: %v", stored, appended)
	}
}
