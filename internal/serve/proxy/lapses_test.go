package proxy

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// chatter has other callers use a program's connection, so that it is never silent for long.
func (p *program) chatter() {
	for range 10 {
		time.Sleep(shortestPatience / 5)
		p.send("PING")
	}
}

func (s *stage) expectResent(write string) {
	s.Helper()
	p := s.connect()
	p.send(write)
	time.Sleep(shortestPatience)
	p.expect("-ERR RESENT...")
}

func TestAResendIsRefusedThoughItsProgramWasNeverSilent(t *testing.T) {
	for name, meanwhile := range map[string]func(*program){
		"other callers":       (*program).chatter,
		"a quit at the end":   func(p *program) { time.Sleep(time.Second); p.send("QUIT") },
		"a quit at the start": func(p *program) { p.send("QUIT"); time.Sleep(time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, Config{}, func(s *stage) {
				gone := s.connect()
				gone.send("INCR n")
				meanwhile(gone)
				gone.hangUp()
				s.expectResent("INCR n")
			})
		})
	}
}

func TestARefusedWriteIsRememberedUntilItsErrorIsSent(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		for range 2 {
			gone := s.connect()
			gone.send("SET k v", "INCR n")
			gone.chatter()
			gone.hangUp()
		}
		s.expectResent("INCR n")
	})
}

func TestAnAnsweredWriteIsRememberedUntilItsPipelinesLastReplyIsSent(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		gone := s.connect()
		gone.send("INCR n", "SET k v")
		s.answer("once INCR n", ":1")
		gone.expect(":1")
		gone.chatter()
		gone.hangUp()
		s.expectResent("INCR n")
	})
}

func TestASharedConnectionThatEndsNormallyMakesNoResend(t *testing.T) {
	for name, life := range map[string]func(*stage, *program){
		"it hangs up just after a write, having been idle": func(s *stage, p *program) {
			time.Sleep(time.Second)
			p.send("INCR n")
			p.hangUp()
			s.answer("once INCR n", ":1")
		},
		"it quits, and waits for a slow reply": func(s *stage, p *program) {
			p.send("INCR n")
			time.Sleep(time.Second)
			p.send("QUIT")
			time.Sleep(time.Second)
			s.answer("once INCR n", ":1")
			p.expect(":1", "+OK", "closed")
			p.hangUp()
		},
		"its replies flow, behind a backlog": func(s *stage, p *program) {
			p.send(slices.Repeat([]string{"INCR n"}, 10)...)
			for range 10 {
				s.answer("once INCR n", ":1")
				p.expect(":1")
				p.send("INCR n")
			}
			p.hangUp()
			for range 10 {
				s.answer("once INCR n", ":1")
			}
		},
		"it reads no reply": func(s *stage, p *program) {
			p.send("PING", "INCR n")
			p.chatter()
			p.to.Close()
			s.answer("once INCR n", ":1")
			p.hangUp()
		},
		"it gives up on a later command": func(s *stage, p *program) {
			p.send("INCR n")
			p.send("SET k v")
			s.answer("once INCR n", ":1")
			p.expect(":1")
			p.chatter()
			p.hangUp()
			s.answer("once SET k v", "+OK")
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, Config{}, func(s *stage) {
				life(s, s.connect())
				s.connect().send("INCR n")
				s.answer("once INCR n", ":2")
			})
		})
	}
}

func TestAnAnsweredWriteIsRememberedWhileAReadBehindItHasNoJob(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		s.giveUpOn(slices.Repeat([]string{"SET k v"}, window+1)...)
		gone := s.connect()
		gone.send("INCR n", "GET k")
		s.answer("once INCR n", ":1")
		gone.expect(":1")
		time.Sleep(time.Second)
		gone.hangUp()
		s.expectResent("INCR n")
	})
}

func TestEachAttemptIsRefusedInWhateverOrderTheyReachTheWrite(t *testing.T) {
	for _, order := range []string{"234", "243", "324", "342", "423", "432"} {
		play(t, Config{}, func(s *stage) {
			g, began := &s.server.givenUp, map[rune]onset{}
			for _, attempt := range "1234" {
				ticket := uint64(strings.IndexRune("01234", attempt))
				began[attempt] = onset{time.Now(), ticket - 1}
				g.add([]fingerprint{1}, ticket, resendTime)
			}
			for _, attempt := range order {
				if !g.take(1, began[attempt]) {
					t.Errorf("in the order %s, attempt %c was not refused", order, attempt)
				}
			}
		})
	}
}

func TestAnAttemptThatLeftNoWriteInProgressCountsForTheNextThatIsGivenUp(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		first := s.connect()
		first.send("INCR n", "GET other")
		s.answer("once INCR n", ":1")
		first.expect(":1")
		time.Sleep(time.Second)
		first.hangUp()
		s.giveUpOn(append(slices.Repeat([]string{"SET k v"}, window+1), "INCR n")...)
		for range window + 1 {
			s.answer("once SET k v", "+OK")
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if slices.ContainsFunc(s.calls, func(c *call) bool { return c.text == "once INCR n" }) {
			t.Error("the resend was applied")
		}
	})
}

func TestAResendLeavesAnotherProgramsResendAllItsTime(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		first, second := s.connect(), s.connect()
		for _, gone := range []*program{first, second} {
			gone.send("INCR n")
		}
		for _, gone := range []*program{first, second} {
			time.Sleep(2 * time.Second)
			gone.hangUp()
		}
		s.expectResent("INCR n")
		time.Sleep(resendTime - time.Second)
		s.expectResent("INCR n")
	})
}

func TestATransactionThatWasAboutToStartIsRefusedOnceHoweverManyDatabasesThereAre(t *testing.T) {
	play(t, Config{Databases: map[int]string{0: "a:", 1: "b:"}}, func(s *stage) {
		transaction := []string{"MULTI", "INCR n", "EXEC"}
		s.giveUpOn(append(slices.Repeat([]string{"SET k v"}, window), transaction...)...)
		if n := s.server.givenUp.count.Load(); n != 1 {
			t.Errorf("%d writes would be refused", n)
		}
	})
}
