package proxy

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"example.com/muster/client"
)

// The keys a, b and c have three hash slots.

func TestOneCommandIsInFlightForEachConnectionAndHashSlot(t *testing.T) {
	play(t, Config{Unordered: true}, func(s *stage) {
		p, other := s.connect(), s.connect()
		p.send("SET a 1", "get {a}x", "SET b 2", "GET a")
		other.send("INCR a")
		s.expectCalls("once SET a 1", "once SET b 2", "once INCR a")
		s.answer("once SET a 1", "+OK")
		s.expectCalls("get {a}x", "once SET b 2", "once INCR a")
		s.answer("get {a}x", "$-1")
		s.expectCalls("GET a", "once SET b 2", "once INCR a")
	})
}

func TestRepliesComeInTheOrderOfTheCommands(t *testing.T) {
	play(t, Config{Unordered: true}, func(s *stage) {
		p := s.connect()
		p.send("GET a", "PING", "NONSENSE", "GET b")
		s.answer("GET b", "$1 b")
		p.expect("nothing")
		s.answer("GET a", "$1 a")
		p.expect("$1 a", "+PONG", "-ERR unknown command...", "$1 b", "nothing")
	})
}

func TestACommandOnSeveralHashSlotsKeepsItsPlaceInEach(t *testing.T) {
	play(t, Config{Unordered: true}, func(s *stage) {
		s.connect().send("SET a 1", "DEL a b", "SET b 2", "SET a 3")
		s.expectCalls("once SET a 1", "once DEL b")
		s.answer("once SET a 1", "+OK")
		s.expectCalls("once DEL a", "once DEL b")
		s.answer("once DEL b", ":0")
		s.expectCalls("once DEL a", "once SET b 2")
		s.answer("once DEL a", ":1")
		s.expectCalls("once SET a 3", "once SET b 2")
	})
}

func TestTheCommandsReceivedAreFinishedIfTheProgramHangsUp(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		p := s.connect()
		const count = window + 20 // so some have not even been parsed
		p.sendBytes([]byte(strings.Repeat("INCR a\r\n", count)))
		p.hangUp()
		for i := range count {
			s.answer("once INCR a", fmt.Sprint(":", i))
		}
		s.expectCalls()
	})
}

func TestAProgramThatConnectsAgainDoesNotOvertakeItsOwnCommands(t *testing.T) {
	play(t, Config{Unordered: true}, func(s *stage) {
		for _, value := range []string{"first", "second"} {
			p := s.connect()
			p.send("SET a " + value)
			p.hangUp()
		}
		s.connect().send("SET a third", "GET b")
		s.connect().send("DBSIZE")
		s.expectCalls("once SET a first", "GET b")
		s.answer("once SET a first", "+OK")
		s.expectCalls("once SET a second", "GET b")
		s.answer("once SET a second", "+OK")
		s.expectCalls("once SET a third", "GET b", "SESSION.SCAN a 0 COUNT 1024", "SESSION.SCAN b 0 COUNT 1024")
	})
}

func TestAnOutcomeThatCannotBeToldClosesTheConnectionAndDiscardsWhatIsQueued(t *testing.T) {
	for name, end := range map[string]func(*stage){
		"unknown":                  func(s *stage) { s.fail("once GETDEL a", client.ErrUnknown) },
		"applied, with reply lost": func(s *stage) { s.answer("once GETDEL a", "-APPLIED") },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, Config{Unordered: true}, func(s *stage) {
				p, other := s.connect(), s.connect()
				p.send("GET b", "GETDEL a", "SET a 2", "PING")
				end(s)
				p.send("SET c 3")
				s.expectCalls("GET b")
				s.answer("GET b", "$-1")
				p.expect("$-1", "closed")
				s.expectCalls()
				other.send("PING")
				other.expect("+PONG")
			})
		})
	}
}

// go-redis resends a whole pipeline if its first reply is TRYAGAIN or CLUSTERDOWN.
func TestACommandThatWasNotAppliedGetsAnErrorThatNoLibraryRepeats(t *testing.T) {
	play(t, Config{Unordered: true}, func(s *stage) {
		p := s.connect()
		p.send("INCR a", "INCR a")
		s.fail("once INCR a", client.ErrUnavailable)
		s.answer("once INCR a", "-WRONGTYPE")
		p.expect("-ERR not applied...", "-WRONGTYPE", "nothing")
	})
}

func TestADeleteThatIsHalfDoneClosesTheConnection(t *testing.T) {
	type outcome struct {
		reply string
		err   error
	}
	for _, c := range []struct {
		a, b outcome
		want string
	}{
		{outcome{reply: ":1"}, outcome{reply: ":1"}, ":2"},
		{outcome{reply: ":1"}, outcome{reply: "-FENCED"}, "closed"},
		{outcome{reply: ":1"}, outcome{err: client.ErrUnavailable}, "closed"},
		{outcome{reply: ":0"}, outcome{reply: "-FENCED"}, "-FENCED"},
		{outcome{reply: ":0"}, outcome{err: client.ErrUnavailable}, "-ERR not applied..."},
		{outcome{reply: "-FENCED"}, outcome{err: client.ErrUnknown}, "closed"},
		{outcome{err: client.ErrUnavailable}, outcome{err: client.ErrUnknown}, "closed"},
		{outcome{reply: ":0"}, outcome{reply: "-APPLIED"}, "closed"},
		{outcome{err: client.ErrUnavailable}, outcome{reply: "-APPLIED"}, "closed"},
	} {
		play(t, Config{}, func(s *stage) {
			p := s.connect()
			p.send("DEL a b")
			s.end("once DEL a", c.a.reply, c.a.err)
			s.end("once DEL b", c.b.reply, c.b.err)
			p.expect(c.want)
		})
	}
}

func TestALostWriteIsLoggedAndClosesEveryConnection(t *testing.T) {
	var log strings.Builder
	play(t, Config{Log: slog.New(slog.NewTextHandler(&log, nil))}, func(s *stage) {
		p, idle, busy := s.connect(), s.connect(), s.connect()
		busy.send("SET b 1", "SET b 2")
		p.send("MGET a c")
		s.fail("SESSION.GET c", client.ErrUnavailable)
		s.fail("SESSION.GET a", client.ErrMaybeLost)
		s.answer("once SET b 1", "+OK")
		s.expectCalls()
		for _, each := range []*program{p, idle, busy} {
			each.expect("closed")
		}
		later := s.connect()
		later.send("PING")
		later.expect("+PONG")
	})
	if !strings.Contains(log.String(), "level=ERROR") || !strings.Contains(log.String(), "lost") {
		t.Errorf("the log is %q", log.String())
	}
}

// The call that finds a loss may be slower to return than another, which has read the older state.
func TestNoReplyOvertakesTheNewsOfALoss(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		finder, reader, lister := s.connect(), s.connect(), s.connect()
		s.setAnchors("a")
		finder.send("GET a")
		reader.send("GET b")
		lister.send("SCAN 0")
		s.losses.Add(1)
		s.answer("GET b", "$3 old")
		s.answer("SESSION.SCAN a 0", "*2 $1 0 *0")
		reader.expect("closed")
		lister.expect("closed")
		s.fail("GET a", client.ErrLost)
		finder.expect("closed")

		later := s.connect()
		later.send("GET b")
		s.answer("GET b", "$3 old")
		later.expect("$3 old")
	})
}

func TestALossThatAClosedConnectionFindsClosesTheOthers(t *testing.T) {
	play(t, Config{Unordered: true}, func(s *stage) {
		p, idle := s.connect(), s.connect()
		p.send("MGET a c", "INCR b")
		s.fail("once INCR b", client.ErrUnknown)
		s.answer("MGET a", "*1 $-1")
		s.fail("MGET c", client.ErrLost)
		idle.expect("closed")
	})
}

func TestAShutdownAnswersEveryCommandThatItHasRead(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		p, idle := s.connect(), s.connect()
		p.send("INCR a", "INCR a")
		s.shutDown()
		idle.expect("closed")
		p.send("INCR b")
		s.answer("once INCR a", ":1")
		s.answer("once INCR a", ":2")
		p.expect(":1", ":2", "closed")
		s.expectCalls()
		if err := <-s.served; err != nil {
			s.Error(err)
		}
	})
}

func TestAShutdownDoesNotWaitForEverForAProgramToRead(t *testing.T) {
	play(t, Config{Timeout: time.Minute}, func(s *stage) {
		s.connect().send("PING")
		s.shutDown()
		if err := <-s.served; err == nil {
			s.Error("a reply was not delivered, and there is no error")
		}
	})
}

func TestACommandHasThePriorityThatItsConnectionHadWhenItWasSent(t *testing.T) {
	play(t, Config{Unordered: true, Priority: client.PriorityNew}, func(s *stage) {
		p := s.connect()
		p.send("CLIENT PRIORITY urgent", "SET a 1", "CLIENT PRIORITY EMERGENCY", "GET b")
		p.expect("-ERR a priority must be...")
		s.expectCalls("once SET a 1", "GET b")
		for _, c := range s.calls {
			want := map[string]string{"once SET a 1": ", new)", "GET b": ", emergency)"}[c.text]
			if got := fmt.Sprint(c.ctx); !strings.Contains(got, want) {
				t.Errorf("%s has the context %s", c.text, got)
			}
		}
	})
}

func TestAWriteThatIsHeldBackHasItsWholeTimeout(t *testing.T) {
	play(t, Config{Timeout: 30 * time.Second}, func(s *stage) {
		p := s.connect()
		p.send("RPUSH a 1", "MULTI", "RPUSH a 2", "EXEC", "RPUSH a 3")
		holdBack := func(call string) {
			for range 3 {
				s.fail(call, client.ErrOverloaded)
				time.Sleep(time.Second)
				s.expectCalls(call)
			}
		}
		holdBack("once RPUSH a 1")
		s.answer("once RPUSH a 1", ":1")
		holdBack("together RPUSH a 2")
		s.automatic = func(string) (string, error) { return "", client.ErrOverloaded }
		s.answer("together RPUSH a 2", "*1 :2")
		p.expect(":1", "+OK", "+QUEUED", "*1 :2", "nothing")
		time.Sleep(24 * time.Second)
		p.expect("-ERR not applied...")
	})
}
