package proxy

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// answerSlowly answers the filler of sendBeyondTheWindow in several timeouts.
func (s *stage) answerSlowly(call string, times int) {
	s.Helper()
	for range times {
		time.Sleep(DefaultTimeout / window)
		s.answer(call, ":1")
	}
}

func TestAProgramThatHasHungUpOutwaitsAnotherThatIsBeingServed(t *testing.T) {
	for name, c := range map[string]struct {
		timeout         time.Duration
		commands, calls []string
	}{
		"writes":              {commands: []string{"SET a 1", "SET b 2"}, calls: []string{"once SET a 1", "once SET b 2"}},
		"behind a read":       {commands: []string{"GET a", "SET a 1"}, calls: []string{"GET a", "once SET a 1"}},
		"a split write":       {commands: []string{"DEL a b"}, calls: []string{"once DEL a"}},
		"with a long timeout": {timeout: time.Hour, commands: []string{"SET a 1"}, calls: []string{"once SET a 1"}},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, Config{Timeout: c.timeout}, func(s *stage) {
				s.sendBeyondTheWindow("INCR a")
				second := s.connect()
				second.send(c.commands...)
				second.hangUp()
				s.answerSlowly("once INCR a", 3*window)
				for _, call := range c.calls {
					s.expectLive(call)
					s.answer(call, ":1")
				}
			})
		})
	}
}

// expectLive checks that a call has been made that has time left.
func (s *stage) expectLive(text string) {
	s.Helper()
	settle()
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.ContainsFunc(s.calls, func(c *call) bool { return c.text == text && c.ctx.Err() == nil }) {
		s.Fatalf("the fleet has no call %q with time left", text)
	}
}

func TestAProgramThatIsStillThereGetsItsErrorInTime(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		s.sendBeyondTheWindow("INCR a")
		p := s.connect()
		p.send("SET a 1")
		s.answerSlowly("once INCR a", window)
		p.expect("-ERR not applied...")
	})
}

func TestProgramsThatHaveHungUpOnADeadGroupDoNotEachTakeATimeout(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		for range 5 {
			gone := s.connect()
			gone.send("SET down v")
			gone.hangUp()
		}
		time.Sleep(DefaultTimeout + time.Second)
		if left := len(s.server.departures.present()); left > 0 {
			s.Errorf("%d departures are left", left)
		}
	})
}

func TestACommandOnAnAliasWaitsThoughItsOwnProgramHasHungUp(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		first, second := s.connect(), s.connect()
		first.send("SESSION.DELETE holder 1")
		first.hangUp()
		second.send("INCR a", "SESSION.CREATE k smf v ALIAS x RESERVE")
		second.hangUp()
		s.answer("once INCR a", ":1")
		s.answer("ALIAS.GET x", "*2 $6 holder $5 token")
		s.expectCalls("once SESSION.DELETE holder 1")
		s.answer("once SESSION.DELETE holder 1", ":1")
		s.expectCalls("aliased SESSION.CREATE k smf v")
	})
}

func TestAShutdownPerformsWhatHasBeenReadAhead(t *testing.T) {
	for _, hangsUp := range []bool{false, true} {
		play(t, Config{}, func(s *stage) {
			p, long := s.connect(), "INCR "+strings.Repeat("a", 100)
			p.send(slices.Repeat([]string{long}, 10*window)...)
			time.Sleep(2 * readAheadAfter)
			if hangsUp {
				p.hangUp()
			}
			p.from.Close()
			s.shutDown()
			for range 10 * window {
				s.answer("once "+long, ":1")
			}
			if err := <-s.served; err != nil {
				s.Error(err)
			}
		})
	}
}

func TestAShutdownThatLeavesCommandsSaysSo(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		s.sendBeyondTheWindow("INCR a")
		s.shutDown()
		s.answerSlowly("once INCR a", window-10)
		if err := <-s.served; err == nil {
			s.Error("the shutdown returned no error")
		}
	})
}

// The end of the input may be stuck behind it, in the program's own socket.
func TestInputIsReadAheadAsSoonAsItsReaderWaits(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		p := s.connect()
		p.send(slices.Repeat([]string{"INCR a"}, 100*window)...)
		if !isClosed(p.sent) {
			s.Error("the proxy has not read the whole pipeline")
		}
	})
}

func TestALoginThatIsHeldBackHoldsUpNobodyAfterItsHangUp(t *testing.T) {
	play(t, Config{Password: "secret"}, func(s *stage) {
		member, gone := s.connect(), s.connect()
		member.send("AUTH secret")
		s.server.guesses.wrong.ReserveN(time.Now(), guessesPerSecond)
		s.server.guesses.wrong.ReserveN(time.Now(), guessesPerSecond)
		gone.send("AUTH secret", "SET a old")
		for _, c := range s.server.connections() {
			if !c.authenticated.Load() {
				c.depart() // as when the kernel reports it
			}
		}
		member.send("SET a new")
		s.answer("once SET a new", "+OK")
		time.Sleep(loginTime)
		s.expectCalls()
	})
}
