package proxy

import (
	"testing"
)

func TestOnlyTheWritesOfAProgramThatHasHungUpHoldUpOthers(t *testing.T) {
	play(t, Config{Unordered: true}, func(s *stage) {
		gone := s.connect()
		gone.send("GET a", "SET b old", "GET b")
		gone.hangUp()
		s.connect().send("INCR a", "SET b new")
		s.expectCalls("GET a", "once SET b old", "once INCR a")
		s.answer("once SET b old", "+OK")
		s.expectCalls("GET a", "GET b", "once INCR a", "once SET b new")
	})
}

func TestAnAbandonedDeleteDoesNotHoldUpItsHealthyKeys(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		gone := s.connect()
		gone.send("DEL a b")
		gone.hangUp()
		s.answer("once DEL a", ":1")
		s.connect().send("GET a")
		s.answer("GET a", "$-1")
	})
}
