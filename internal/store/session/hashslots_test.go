package session

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"example.com/muster/internal/store/keyspace"
)

// Reading the records would stop a large group's leader for a third of a second whenever a move is planned.
func TestAHoldingIsRightWithoutReadingARecord(t *testing.T) {
	s, rng := New(), rand.New(rand.NewPCG(1, 1))
	s.RaiseLevel(NewestLevel)
	for range 5000 {
		k := fmt.Appendf(nil, []string{"{%d}a", "%d"}[rng.IntN(2)], rng.IntN(300))
		var tags Labels
		for n := range rng.IntN(4) {
			tags = tags.Append(Label{Kind: Tag, Name: key(n), Value: key(rng.IntN(9))})
		}
		do(s, []Op{
			{Kind: Put, Key: k, Value: make([]byte, rng.IntN(200)), Labels: tags},
			{Kind: Set, Key: k, Value: make([]byte, rng.IntN(200))},
			{Kind: Remove, Keys: [][]byte{k}},
			{Kind: Reserve, Key: k, Value: key(1)},
			{Kind: Release, Key: k, IfVersion: s.Peek(&Op{Kind: Resolve, Key: k}).Version},
		}[rng.IntN(5)])
	}
	sessions, bytes := map[int]int{}, map[int]int64{}
	for _, tb := range []*table{&s.sessions, &s.reservations} {
		for at, more := tb.used.next(0); more; at, more = tb.used.next(at + 1) {
			encoded := tb.at(at)
			hashSlot := keyspace.HashSlot(keyOf(encoded))
			bytes[hashSlot] += int64(len(encoded)) + indexEntryBytes + pageBytes/pageSize
			if tb == &s.sessions {
				sessions[hashSlot]++
				bytes[hashSlot] += postingsBytes(keyOf(encoded), labelsOf(encoded))
			}
		}
		tb.pages = nil
	}
	if h := s.Holding(0); len(sessions) < 100 || !maps.Equal(h.Sessions, sessions) || !maps.Equal(h.Bytes, bytes) {
		t.Errorf("the holding has %v and %v, want %v and %v", h.Sessions, h.Bytes, sessions, bytes)
	}
}
