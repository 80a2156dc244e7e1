package proxy

import (
	"strings"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/serve/frontend/resp"
)

// On a linked stage the keys b and c have one group, and a has the other.

func TestWritesToOneGroupTravelTogether(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		s.linked = true
		p := s.connect()
		p.send("INCR b", "INCR c", "DECR b", "INCR a", "GET a", "DECR a", "SESSION.TOUCH a 1 1 ID own")
		s.expectCalls("first INCR b", "INCR c after INCR b", "DECR b after INCR c")
		s.answer("DECR b after INCR c", ":3")
		s.answer("INCR c after INCR b", ":2")
		s.expectCalls("first INCR b")
		s.answer("first INCR b", ":1")
		p.expect(":1", ":2", ":3")
		for _, call := range []string{"first INCR a", "GET a", "first DECR a", "once SESSION.TOUCH a 1 1 ID own"} {
			s.expectCalls(call)
			s.answer(call, ":4")
		}
	})
}

func TestAWriteThatCameEarlyIsMadeAnewInItsTurn(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		s.linked = true
		p := s.connect()
		p.send("INCR b", "INCR c", "DECR b")
		s.answer("DECR b after INCR c", "-EARLY~why")
		s.fail("INCR c after INCR b", client.ErrOverloaded)
		p.send("DECR c", "DEL b")
		for _, call := range []string{"first INCR b", "once INCR c", "once DECR b"} {
			s.expectCalls(call)
			s.answer(call, ":1")
			p.expect(":1", "nothing")
		}
		s.expectCalls("first DECR c", "DEL b after DECR c")
	})
}

// The earlier write may make room, or have a key that the proxy's user may not name.
func TestARefusalThatMayBeDueToTheWriteBeforeIsNotFinal(t *testing.T) {
	for _, refusal := range []string{"-NOPERM", "-OOM"} {
		play(t, Config{}, func(s *stage) {
			s.linked = true
			p := s.connect()
			p.send("DEL b", "INCR c")
			s.answer("INCR c after DEL b", refusal)
			s.answer("first DEL b", refusal)
			s.answer("once INCR c", ":1")
			p.expect(refusal, ":1")
		})
	}
}

// Later writes may have followed it.
func TestAWriteThatWasPerformedAndFailedIsNotMadeAnew(t *testing.T) {
	for _, failure := range []string{"-ERR", "-" + strings.ReplaceAll(string(resp.NoMoreKeys), " ", "~")} {
		play(t, Config{}, func(s *stage) {
			s.linked = true
			s.connect().send("DEL b", "INCR c")
			s.answer("INCR c after DEL b", failure)
			s.answer("first DEL b", ":1")
			s.expectCalls()
		})
	}
}

func TestAWriteThatCameEarlyIsNotMadeBehindOneThatFailed(t *testing.T) {
	for err, want := range map[error]string{client.ErrUnavailable: notApplied, client.ErrUnknown: "closed"} {
		play(t, Config{}, func(s *stage) {
			s.linked = true
			p := s.connect()
			p.send("INCR b", "INCR c")
			s.answer("INCR c after INCR b", "-EARLY~why")
			s.fail("first INCR b", err)
			s.expectCalls()
			p.expect(want, want)
		})
	}
}
