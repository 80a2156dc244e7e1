package session

import (
	"strconv"
	"testing"
	"time"
)

func runOps(s *Store, ops ...Op) (last Result) {
	var b Batch
	for i := range ops {
		b.Add(&ops[i])
	}
	s.Run(&b, func(res *Result) { last = *res })
	return last
}

func TestRewritingALargeRecordIsHiddenWork(t *testing.T) {
	s := New()
	runOps(s, Op{Kind: Set, Key: []byte("small"), Value: make([]byte, 1024)})
	if s.HiddenWork() != 0 {
		t.Errorf("a small write hid %d", s.HiddenWork())
	}
	runOps(s, Op{Kind: Set, Key: []byte("big"), Value: make([]byte, MaxValue)})
	before := s.HiddenWork()
	runOps(s, Op{Kind: Expire, Key: []byte("big"), TTL: time.Hour})
	if hidden := s.HiddenWork() - before; hidden < MaxValue-smallRecord {
		t.Errorf("a new expiry for a megabyte hid only %d", hidden)
	}
}

func TestOverdueSessionsAreCountedOncePerLogTime(t *testing.T) {
	const sessions = 5 * expiriesPerAdvance
	s := New()
	for i := range sessions {
		runOps(s, Op{Kind: Set, Key: []byte(strconv.Itoa(i)), TTL: time.Second})
	}
	s.Advance(time.Second)
	if s.Len() != 0 {
		t.Fatalf("%d sessions are left", s.Len())
	}
	// This expires an overdue session out of turn, and a second count would stop at the changed root.
	runOps(s, Op{Kind: Set, Key: []byte(strconv.Itoa(sessions - 1)), TTL: time.Second})
	s.deadlines.entries.at(0).at = time.Hour
	if s.Len() != 1 {
		t.Errorf("%d sessions, want 1", s.Len())
	}
}
