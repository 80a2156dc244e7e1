package proxy

import (
	"testing"
	"time"

	"example.com/muster/client"
)

// hasLone reports whether the only connection has one.
func (s *stage) hasLone() bool {
	c := s.server.connections()[0]
	c.solo.mu.Lock()
	defer c.solo.mu.Unlock()
	return c.solo.lone != nil
}

func TestACommandThatIsAloneBecomesAJobWhenAnythingElseHappens(t *testing.T) {
	for name, happen := range map[string]func(*stage, *program){
		"nothing": func(s *stage, p *program) {
			s.answer("once INCR a", ":1")
			p.expect(":1")
		},
		"another command": func(s *stage, p *program) {
			p.send("GET b", "PING")
			s.expectCalls("once INCR a")
			p.expect("nothing")
			s.answer("once INCR a", ":1")
			s.answer("GET b", ":2")
			p.expect(":1", ":2", "+PONG")
		},
		"a hang-up": func(s *stage, p *program) {
			p.hangUp()
			other := s.connect()
			other.send("GET a")
			s.expectCalls("once INCR a")
			s.answer("once INCR a", ":1")
			s.answer("GET a", ":1")
			other.expect(":1")
		},
		"an overload": func(s *stage, p *program) {
			s.fail("once INCR a", client.ErrOverloaded)
			time.Sleep(overloadPause)
			s.answer("once INCR a", ":1")
			p.expect(":1")
		},
		"an unknown outcome": func(s *stage, p *program) {
			s.fail("once INCR a", client.ErrUnknown)
			p.expect("closed")
		},
		"a loss": func(s *stage, p *program) {
			s.losses.Add(1)
			s.answer("once INCR a", ":1")
			p.expect("closed")
		},
		"the timeout": func(s *stage, p *program) {
			time.Sleep(DefaultTimeout - time.Second)
			p.expect("nothing")
			time.Sleep(time.Second)
			p.expect("-ERR not applied: context deadline exceeded")
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, Config{}, func(s *stage) {
				p := s.connect()
				p.send("INCR a")
				if !s.hasLone() {
					s.Fatal("it has gone the ordinary way")
				}
				happen(s, p)
			})
		})
	}
}

func TestAProgramThatDoesNotWaitHasItsWritesLinkedAgain(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		s.linked = true
		p := s.connect()
		p.send("INCR a")
		p.send("INCR a")
		s.answer("once INCR a", ":1")
		s.answer("first INCR a", ":2")
		p.expect(":1", ":2")
		p.send("INCR a")
		p.send("DECR a")
		s.expectCalls("first INCR a", "DECR a after INCR a")
	})
}
