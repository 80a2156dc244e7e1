package proxy

import (
	"slices"
	"testing"
	"time"

	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

func TestReadsOfGroupsThatTurnOutToBeDownGiveBackTheirRoom(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		for _, key := range []string{"b", "c"} {
			for range 2 * maxWork / session.MaxRecord {
				s.connect().send("SESSION.DESCRIBE " + key)
			}
		}
		s.late[keyspace.HashSlot([]byte("b"))].Store(true)
		s.late[keyspace.HashSlot([]byte("c"))].Store(true)
		s.connect().send("SESSION.DESCRIBE a")
		time.Sleep(2 * probeTime)
		s.answer("SESSION.DESCRIBE a", "$-1")
	})
}

func TestLookUpsThatWaitForAnotherGroupGiveBackTheirRoom(t *testing.T) {
	play(t, Config{Unordered: true}, func(s *stage) {
		for range groupWork/partCost/window + 2 {
			s.connect().send(slices.Repeat([]string{"SESSION.LOOKUP a"}, window)...)
		}
		s.connect().send("INCR a")
		time.Sleep(2 * probeTime)
		s.answer("once INCR a", ":1")
	})
}
