package proxy

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/client"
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

func TestAWillParsesAWriteWithItsDatabasesPrefix(t *testing.T) {
	play(t, Config{Databases: Databases{0: "p:"}}, func(s *stage) {
		s.sendBeyondTheWindow("INCR a", "SESSION.ATOMIC k 7 SESSION.CREATE {p:k}x smf v ALIAS {x} RESERVE")
		s.connect().send("GET {x}")
		s.connect().send("GET b")
		s.expectCalls("once INCR p:a", "GET p:b")
	})
}

func TestAWriteThatHadStartedComesFirstWhileItsReaderIsHeldUp(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		gone := s.connect()
		gone.send("SET a old", "KEYS *")
		time.Sleep(2 * readAheadAfter)
		gone.hangUp()
		s.connect().send("SET a new")
		s.expectCalls("once SET a old")
		s.answer("once SET a old", "+OK")
		s.answer("once SET a new", "+OK")
	})
}

// playAlone has each write that runs alone make one call, in place of the Go client's steps.
func playAlone(t *testing.T, test func(*stage)) {
	play(t, Config{}, func(s *stage) {
		for name, cmd := range s.server.commands {
			if cmd.rules&runsAlone != 0 {
				cmd.local = fleetWrite(func(*conn, [][]byte) func(context.Context) ([]byte, error) {
					return func(ctx context.Context) ([]byte, error) { return s.take(ctx, name) }
				}).alone(cmd)
			}
		}
		test(s)
	})
}

// reachesOfLoneWrites has each write that runs alone, and which of the keys a and b it reaches.
var reachesOfLoneWrites = map[string]string{
	"OWNER.FENCE - old": "ab", "OWNER.UNFENCE - old": "ab", "SESSION.TAKEOVER old new": "ab",
	"EVENTS.SUBSCRIBE - c": "ab", "EXPIRED.SUBSCRIBE - c": "ab", "EVENTS.UNSUBSCRIBE - c": "ab", "EXPIRED.UNSUBSCRIBE - c": "ab",
	"POOL.READY a k": "a", "EVENTS.ACK a c 1": "", "EXPIRED.ACK a c 1": "",
}

func TestAWriteThatRunsAloneIsNotOvertakenAfterAHangUp(t *testing.T) {
	for write, reached := range reachesOfLoneWrites {
		playAlone(t, func(s *stage) {
			gone, name := s.connect(), strings.Fields(write)[0]
			gone.send(write)
			time.Sleep(2 * readAheadAfter)
			gone.hangUp()
			atOnce := []string{name}
			for _, key := range []string{"a", "b"} {
				s.connect().send("GET " + key)
				if !strings.Contains(reached, key) {
					atOnce = append(atOnce, "GET "+key)
				}
			}
			s.expectCalls(atOnce...)
			s.answer(name, "+OK")
			s.expectCalls("GET a", "GET b")
		})
	}
}

func TestAWriteThatRunsAloneWaitsForTheOrphansThatItReaches(t *testing.T) {
	for write, reached := range reachesOfLoneWrites {
		for _, key := range []string{"a", "b"} {
			playAlone(t, func(s *stage) {
				gone, name, orphan := s.connect(), strings.Fields(write)[0], "once INCR "+key
				gone.send("INCR " + key)
				gone.hangUp()
				s.connect().send(write)
				if strings.Contains(reached, key) {
					s.expectCalls(orphan)
				} else {
					s.expectCalls(orphan, name)
				}
				s.answer(orphan, ":1")
				s.answer(name, "+OK")
			})
		}
	}
}

func TestAFenceWaitsForAWillAndAReadOfAConsumerForASubscription(t *testing.T) {
	playAlone(t, func(s *stage) {
		s.offer()
		s.sendBeyondTheWindow("INCR a", "EVENTS.SUBSCRIBE - c")
		reader := s.connect()
		reader.send("EVENTS.READ - c")
		s.connect().send("OWNER.FENCE - old")
		s.answerTheFiller("once INCR a")
		s.expectCalls("EVENTS.SUBSCRIBE")
		reader.expect("nothing")
		s.answer("EVENTS.SUBSCRIBE", "+OK")
		s.answer("OWNER.FENCE", "+OK")
		reader.expect("*3...")
	})
}

func TestACommandOnAnAliasWaitsForTheOrphansOfItsHolder(t *testing.T) {
	for command, call := range map[string]string{
		"SESSION.LOOKUP x":                         "look up x",
		"SESSION.CREATE new smf v ALIAS x RESERVE": "aliased SESSION.CREATE new smf v",
	} {
		play(t, Config{Unordered: true}, func(s *stage) {
			gone := s.connect()
			gone.send("INCR down", "SESSION.UPDATE holder 1 ALIAS x token")
			gone.hangUp()
			s.connect().send(command)
			s.answer("ALIAS.GET x", "*2 $6 holder $5 token")
			s.expectCalls("once INCR down", "once SESSION.UPDATE holder 1 ALIAS x token")
			s.answer("once SESSION.UPDATE holder 1 ALIAS x token", ":2")
			s.expectCalls("once INCR down", call)
		})
	}
}

func TestAWriteDoesNotWaitForItselfAsTheHolderOfItsAlias(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		first, second := s.connect(), s.connect()
		first.send("INCR down")
		first.hangUp()
		second.send("SESSION.CREATE k smf v ALIAS x RESERVE")
		second.hangUp()
		s.answer("ALIAS.GET x", "*2 $1 k $5 token")
		s.expectCalls("once INCR down", "aliased SESSION.CREATE k smf v")
	})
}

func TestALostReplyStopsLaterWritesOnlyIfTheirProgramIsThere(t *testing.T) {
	for _, hangsUp := range []bool{false, true} {
		play(t, Config{}, func(s *stage) {
			p := s.connect()
			p.send("LPOP q", "SET x 1")
			if hangsUp {
				p.hangUp()
			}
			s.answer("once LPOP q", "-APPLIED~before")
			if hangsUp {
				s.answer("once SET x 1", "+OK")
			}
			s.expectCalls()
			p.expect("closed")
		})
	}
}

func TestAFencesLostCountStopsLaterWritesOnlyIfTheirProgramIsThere(t *testing.T) {
	for _, hangsUp := range []bool{false, true} {
		playAlone(t, func(s *stage) {
			p := s.connect()
			p.send("OWNER.FENCE - old HEIR new", "SET x 1")
			if hangsUp {
				p.hangUp()
			}
			s.fail("OWNER.FENCE", client.ErrCountLost)
			if hangsUp {
				s.answer("once SET x 1", "+OK")
			}
			s.expectCalls()
			p.expect("closed")
		})
	}
}
