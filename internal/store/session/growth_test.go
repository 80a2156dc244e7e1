package session

import (
	"testing"

	"example.com/muster/internal/store/growth"
)

// Values that compress well make a few bytes of input into many of memory.
func TestLoadingASnapshotWaitsForEachCheckOfTheMemory(t *testing.T) {
	s := New()
	s.RaiseLevel(NewestLevel)
	for i := range 160 {
		do(s, Op{Kind: Set, Key: key(i), Value: make([]byte, 100_000)})
	}
	view, l := s.View(), NewLoader()
	defer view.Close()
	view.Compress(nil, false)
	check := boundedGrowth(t, l.store)
	defer growth.Watch(check)()
	for chunk := view.Next(nil); chunk != nil; chunk = view.Next(chunk) {
		if err := l.Add(chunk); err != nil {
			t.Fatal(err)
		}
	}
	check()
}

func TestApplyingEntriesWaitsForEachCheckOfTheMemory(t *testing.T) {
	s := New()
	check := boundedGrowth(t, s)
	defer growth.Watch(check)()
	for i := range 160 {
		s.ApplyEntry(encodeOps(Op{Kind: Set, Key: key(i), Value: make([]byte, 100_000)}), func() {})
	}
	check()
}

func boundedGrowth(t *testing.T, s *Store) (check func()) {
	var last int64
	return func() {
		if grown := s.Bytes() - last; grown > 2<<20 {
			t.Errorf("the store has grown by %d bytes since the last check", grown)
		}
		last = s.Bytes()
	}
}
