package proxy

import (
	"fmt"
	"strings"
	"testing"

	"example.com/muster/client"
)

// pass expects reads of just these keys, each of which is followed by its version. Its value is that too, and 0 is none.
func (s *stage) pass(keys string) {
	s.Helper()
	var calls []string
	for key := range strings.FieldsSeq(keys) {
		calls = append(calls, "SESSION.GET "+key[:1])
	}
	s.expectCalls(calls...)
	for i, key := range strings.Fields(keys) {
		if key[1:] == "0" {
			s.answer(calls[i], "*-1")
		} else {
			s.answer(calls[i], fmt.Sprintf("*5 $1 %s :%[1]s $0  :0 :-1", key[1:]))
		}
	}
}

func TestGetsTakeEffectTogetherOnlyAsFarAsTheFirstThatMayHaveChanged(t *testing.T) {
	for name, then := range map[string]func(*stage, *program){
		"none has": func(s *stage, p *program) {
			s.pass("a1 b2 c3 d4 e5 f6")
			s.pass("a1 b2 c3 d4 e5 f6")
			p.expect("$1 1", "$1 2", "$1 3", "$1 4", "$1 5", "$1 6")
		},
		"one has": func(s *stage, p *program) {
			s.pass("a1 b2 c3 d4 e5 f6")
			s.pass("a1 b7 c3 d4 e5 f6")
			p.expect("$1 1", "$1 7", "nothing")
			s.pass("c3 d4 e5 f8")
			p.expect("$1 3", "$1 4", "$1 5", "$1 8")
		},
		"one is absent": func(s *stage, p *program) {
			s.pass("a1 b0 c3 d4 e5 f6")
			s.pass("a1 b0")
			p.expect("$1 1", "$-1", "nothing")
			s.pass("c3 d4 e5 f6")
			p.expect("$1 3", "$1 4", "$1 5", "$1 6")
		},
		"one fails": func(s *stage, p *program) {
			s.pass("a1 b2 c3 d4 e5 f6")
			s.fail("SESSION.GET d", client.ErrUnavailable)
			s.pass("a1 b2 c3 e5 f6")
			p.expect("$1 1", "$1 2", "$1 3", "nothing")
			for _, key := range []string{"d", "e", "f"} {
				s.expectCalls("GET " + key)
				s.answer("GET "+key, ":9")
			}
			p.expect(":9", ":9", ":9")
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, Config{}, func(s *stage) {
				p := s.connect()
				p.send("DEL x", "GET a", "GET b", "GET c", "GET d", "GET e", "GET f", "DEL a", "GET a")
				s.expectCalls("once DEL x")
				s.answer("once DEL x", ":0")
				p.expect(":0")
				then(s, p)
				s.expectCalls("once DEL a")
				s.answer("once DEL a", ":1")
				s.answer("GET a", "$-1")
				p.expect(":1", "$-1")
			})
		})
	}
}

func TestARunOfGetsWaitsForTheWritesOfAProgramThatHasHungUp(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		gone, p := s.connect(), s.connect()
		gone.send("DEL d")
		gone.hangUp()
		p.send("DEL x", "GET a", "GET b", "GET c", "GET d")
		s.answer("once DEL x", ":0")
		s.expectCalls("once DEL d", "GET a")
	})
}
