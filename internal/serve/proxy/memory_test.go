package proxy

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/internal/store/session"
)

var kilobyte = strings.Repeat("v", 1<<10)

// answerAtOnce has the fleet give every call a value of 1 KiB, and count the calls.
func (s *stage) answerAtOnce() *atomic.Int64 {
	calls := new(atomic.Int64)
	s.automatic = func(string) (string, error) {
		calls.Add(1)
		return string(bulk(kilobyte)), nil
	}
	return calls
}

func TestAConnectionHasOnlyAWindowOfCommandsInProgress(t *testing.T) {
	play(t, Config{Unordered: true}, func(s *stage) {
		var commands []string
		for i := range 2 * window {
			commands = append(commands, fmt.Sprint("GET ", i))
		}
		s.connect().send(commands...)
		s.expectCalls(commands[:window]...)
	})
}

func TestAllConnectionsWaitWhileTooMuchIsInProgress(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		set := func(i int) string { return fmt.Sprint("SET ", i%4, " ", strings.Repeat("v", session.MaxValue)) } // in four groups
		var last *program
		for i := range 40 {
			last = s.connect()
			last.send(set(i))
		}
		if len(s.calls) != maxWork/(2*session.MaxValue)-1 {
			s.Fatalf("%d writes of 1 MiB are in progress", len(s.calls))
		}
		for i := range 40 {
			s.answer("once "+set(i), "+OK")
		}
		last.expect("+OK")
	})
}

func TestASlowReaderIsHeldBackAndLosesNothing(t *testing.T) {
	const commands = 5000
	play(t, Config{MaxBuffers: 1 << 20}, func(s *stage) {
		calls, p := s.answerAtOnce(), s.connect()
		p.send(slices.Repeat([]string{"GET a"}, commands)...)
		if calls.Load() > 256+window {
			s.Errorf("%d replies of 1 KiB wait for a connection whose share is 256 KiB", calls.Load())
		}
		for range commands {
			time.Sleep(stallTime / 1000)
			p.expect("$1024 " + kilobyte)
		}
	})
}

func TestAWaitForTheFleetIsNotTakenForAProgramThatDoesNotRead(t *testing.T) {
	play(t, Config{MaxBuffers: 1 << 20}, func(s *stage) {
		p := s.connect()
		p.send("GET a")
		p.send(slices.Repeat([]string{"ECHO " + kilobyte}, 300)...)
		time.Sleep(2 * stallTime)
		s.answer("GET a", "$-1")
		p.expect("$-1")
		p.expect(slices.Repeat([]string{"$1024 " + kilobyte}, 300)...)
	})
}

func TestEveryWriteOfAProgramThatNeverReadsIsApplied(t *testing.T) {
	const commands = 5000
	play(t, Config{MaxBuffers: 1 << 20}, func(s *stage) {
		calls, p := s.answerAtOnce(), s.connect()
		p.send(slices.Repeat([]string{"SET a 1 GET"}, commands)...)
		time.Sleep(2 * stallTime)
		if calls.Load() != commands || s.server.buffered.Load() > maxInput {
			s.Errorf("%d writes were applied, and %d bytes are held", calls.Load(), s.server.buffered.Load())
		}
		p.expect("closed")
	})
}

func TestTheConnectionThatHoldsTheMostIsClosed(t *testing.T) {
	const bound = 1 << 20
	big := strings.Repeat("v", bound/8)
	for name, hog := range map[string]func(*program){
		"unread replies":         func(p *program) { p.send(slices.Repeat([]string{"GET a"}, 200)...) },
		"an unfinished command":  func(p *program) { p.sendBytes([]byte("*2\r\n$4\r\nECHO\r\n$999999\r\n" + big)) },
		"an endless transaction": func(p *program) { p.send("MULTI", "SET a "+big) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, Config{MaxBuffers: bound}, func(s *stage) {
				s.answerAtOnce()
				modest := s.connect()
				modest.send("GET a")
				for range 30 {
					if hog(s.connect()); s.server.buffered.Load() > bound {
						s.Fatalf("%d bytes are held", s.server.buffered.Load())
					}
				}
				time.Sleep(lingerTime)
				if open := s.server.connectionCount(); open < 3 || open > 9 {
					s.Errorf("%d connections are open", open)
				}
				modest.expect("$1024 " + kilobyte)
			})
		})
	}
}

// It would keep its buffers, which are no longer counted.
func TestAConnectionThatIsClosedWaitsForNothing(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		if !s.server.work.TryAcquire(maxWork) {
			s.FailNow()
		}
		defer s.server.work.Release(maxWork)
		s.connect().send("SET a 1")
		s.connect().send("KEYS *")
		s.server.abortAll()
		if settle(); s.server.connectionCount() > 0 {
			s.Error("a connection is still there")
		}
	})
}

func TestRepliesThatWouldBeTooLargeAreRefused(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		value, key := array(bulk(strings.Repeat("v", session.MaxValue)), integer(1)), bulk(kilobyte)
		page := array(bulk("1"), array(slices.Repeat([][]byte{key}, 256)...))
		s.automatic = func(call string) (string, error) {
			if strings.HasPrefix(call, "SESSION.GET") {
				return string(value), nil
			}
			return string(page), nil // and so on for ever
		}
		p := s.connect()
		p.send("MGET a b c d e f g h i j k l m n o p q", "KEYS *")
		time.Sleep(time.Second)
		p.expect("-ERR the values take more than 16 MiB...", "-ERR the keys would take too much...")
	})
}

func TestBadInputGetsAnError(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		p := s.connect()
		p.send("MULTI", "INCR a", "SET a "+strings.Repeat("v", 3<<20), "EXEC", "DEL"+strings.Repeat(" a", 1024), "PING")
		p.expect("+OK", "+QUEUED", "-ERR the command is too big...", "-EXECABORT...")
		p.expect("-ERR the command is too big...", "+PONG")
		p.sendBytes([]byte("POST / HTTP/1.1\r\nINCR a\r\n"))
		p.expect("-ERR Protocol error...", "closed")
		s.expectCalls()
	})
}

func TestConnectionsAreBounded(t *testing.T) {
	play(t, Config{MaxClients: 1}, func(s *stage) {
		first := s.connect()
		s.connect().expect("-ERR max number of clients reached", "closed")
		first.hangUp()
		p := s.connect()
		p.send("PING")
		p.expect("+PONG")
	})
}
