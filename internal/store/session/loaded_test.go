package session

import (
	"fmt"
	"testing"
	"time"

	"example.com/muster/internal/store/keyspace"
)

func incrementOnce(s *Store, name string, i int) Result {
	return do(s, Op{Kind: Increment, Key: []byte(name), Delta: 1, ID: fmt.Append(nil, name, i)})
}

func TestASalvageMakesNoEvents(t *testing.T) {
	saved, s := newestStore(), newestStore()
	selectFor(saved, "audit", "", AllEvents)
	for i := range 100 {
		create(saved, i, 1000, 0)
	}
	s.Adopt(keyspace.FirstOwnership(1, 0), nil, exported(saved))
	if events, _ := drainEvents(s, "audit"); s.Len() != 100 || len(events) > 0 {
		t.Errorf("%d sessions make %d events", s.Len(), len(events))
	}
	create(s, 100, 1, 0)
	if events, _ := drainEvents(s, "audit"); len(events) != 1 {
		t.Errorf("a later write makes %d events", len(events))
	}
}

func TestARestoredReplyKeepsJustTheTimeThatItHadLeft(t *testing.T) {
	const gap = 100 * time.Second
	s := newestStore()
	incrementOnce(s, "early", 0)
	s.Advance(gap)
	incrementOnce(s, "late", 0)
	left := time.Duration(s.replies.at(0).until)*time.Second - gap
	e := s.ExportCopy(keyspace.Even(1).Ranges())
	s = restored(t, s, e.Next(nil))
	e.Close()
	for _, c := range []struct {
		after time.Duration
		kept  int
	}{{left, 2}, {left + 2*time.Second, 1}, {left + gap - time.Second, 1}, {left + gap + 2*time.Second, 0}} {
		s.Advance(c.after)
		s.forgetReplies(c.after, 2)
		if s.replies.len != c.kept {
			t.Errorf("after %v it has %d replies, and should have %d", c.after, s.replies.len, c.kept)
		}
	}
}

func TestAHoldingCountsRepliesInTheirHashSlot(t *testing.T) {
	const writes = 10_000
	s := newestStore()
	for i := range writes {
		incrementOnce(s, "hot", i)
	}
	if h := s.Holding(0); len(h.Bytes) != 1 || h.Bytes[keyspace.HashSlot([]byte("hot"))] < writes*ReplyMemoryBytes {
		t.Errorf("the replies take %d bytes, and the holding has %v", s.ReplyMemory(), h.Bytes)
	}
}

func TestAfterALossEachConsumerIsListedWithWhatItReads(t *testing.T) {
	s := newestStore()
	for _, name := range []string{"a", "b", "c"} {
		subscribeToBoth(s, name)
	}
	recoverWithLoss(s)
	create(s, 1, 1, 0)
	for _, lag := range s.LagsWithGaps() {
		read := Op{Kind: Expired, Fence: AnyAnchor, Key: lag.Consumer, Limit: MaxPage}
		if lag.Selective {
			read.Flags = Selective
		}
		if page := do(s, read); page.N != 1 || lag.Missed != 1 || lag.Unread != uint64(len(page.Page)) {
			t.Errorf("%+v reads %d events, and %d missed", lag, len(page.Page), page.N)
		}
	}
}
