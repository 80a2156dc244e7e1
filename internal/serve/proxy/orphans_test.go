package proxy

import (
	"slices"
	"testing"
	"time"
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

// sendBeyondTheWindow has a program send more than can start, and then some last commands, and hang up.
func (s *stage) sendBeyondTheWindow(filler string, last ...string) {
	gone := s.connect()
	gone.send(append(slices.Repeat([]string{filler}, 3*window), last...)...)
	time.Sleep(2 * readAheadAfter)
	gone.hangUp()
}

func (s *stage) answerTheFiller(call string) {
	for range 3 * window {
		s.answer(call, ":1")
	}
}

func TestWritesThatHadNotStartedWhenTheirProgramHungUpComeFirst(t *testing.T) {
	for _, unordered := range []bool{false, true} {
		play(t, Config{Unordered: unordered}, func(s *stage) {
			s.sendBeyondTheWindow("INCR a", "SET a old", "GET c")
			s.connect().send("SET a new")
			s.connect().send("GET a")
			s.connect().send("INCR c")
			s.expectCalls("once INCR a", "once INCR c")
			s.answer("once INCR c", ":1")
			s.answerTheFiller("once INCR a")
			s.expectCalls("once SET a old")
			s.answer("once SET a old", "+OK")
			s.expectCalls("GET a", "once SET a new")
		})
	}
}

func TestTwoProgramsThatHaveHungUpDoNotWaitForEachOther(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		s.sendBeyondTheWindow("INCR a", "SET c first")
		s.sendBeyondTheWindow("INCR b", "SET c second")
		s.answerTheFiller("once INCR b")
		s.expectCalls("once INCR a")
		s.answerTheFiller("once INCR a")
		s.expectCalls("once SET c first")
		s.answer("once SET c first", "+OK")
		s.expectCalls("once SET c second")
	})
}

func TestAWillHasWhatItsWritesReserve(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		s.sendBeyondTheWindow("INCR a", "SESSION.CREATE", "SESSION.CREATE k smf v LOOKUP n x RESERVE")
		s.connect().send("GET x")
		s.connect().send("GET b")
		s.expectCalls("once INCR a", "GET b")
	})
}
