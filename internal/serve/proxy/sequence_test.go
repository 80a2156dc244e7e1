package proxy

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/client"
)

func TestAConnectionsCommandsTakeEffectInTheOrderSent(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		s.connect().send("SET data 1", "SET flag 1", "GET a", "GET b", "GET a", "DEL a b", "MULTI", "INCR c", "EXEC", "MGET a b", "GET a", "GET a")
		for _, calls := range [][]string{
			{"once SET data 1"}, {"once SET flag 1"}, {"GET a"}, {"GET b"}, {"GET a"}, {"once DEL a", "once DEL b"},
			{"together INCR c"}, {"SESSION.GET a", "SESSION.GET b"}, {"SESSION.GET a", "SESSION.GET b"},
		} {
			for i, call := range calls {
				s.expectCalls(calls[i:]...)
				reply := ":1"
				if strings.HasPrefix(call, "together") {
					reply = "*1 :1"
				} else if strings.HasPrefix(call, "SESSION.GET") {
					reply = "*2 $1 v :1"
				}
				s.answer(call, reply)
			}
		}
		s.expectCalls("read GET a; GET a")
	})
}

func TestAnUnorderedConnectionWaitsOnlyWithinAHashSlot(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		p := s.connect()
		p.send("client unordered", "SET a 1", "SET b 1", "GET a")
		p.expect("+OK")
		s.expectCalls("once SET a 1", "once SET b 1")
	})
}

func TestNoWriteOfAPipelineIsAppliedWithoutAnEarlierOne(t *testing.T) {
	behind := slices.Repeat([]string{"SET flag 1"}, 3*window)
	for want, fail := range map[string]func(*stage){
		notApplied:             func(s *stage) { s.fail("once SET data 1", client.ErrUnavailable) },
		"-ERR not applied:...": func(s *stage) { time.Sleep(DefaultTimeout + time.Second) },
		"closed":               func(s *stage) { s.fail("once SET data 1", client.ErrUnknown) },
	} {
		play(t, Config{}, func(s *stage) {
			p := s.connect()
			p.send("SET data 1")
			p.send(behind...)
			time.Sleep(time.Second)
			fail(s)
			s.mu.Lock()
			sent := slices.ContainsFunc(s.calls, func(c *call) bool { return c.text == "once SET flag 1" })
			s.mu.Unlock()
			if sent {
				s.Fatal("[call] the fleet has the later write")
			}
			p.expect(slices.Repeat([]string{want}, 1+len(behind))...)
			if want != "closed" {
				p.send("SET flag 2") // the program has seen the error
				s.answer("once SET flag 2", "+OK")
				p.expect("+OK")
			}
		})
	}
}

func TestAFailedConditionStopsNothing(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		s.connect().send("INCR a", "INCR b")
		s.answer("once INCR a", "-WRONGTYPE")
		s.expectCalls("once INCR b")
	})
}

func TestAPipelineThatIsBeingAnsweredDoesNotRunOutOfTime(t *testing.T) {
	play(t, Config{Timeout: 4 * time.Second}, func(s *stage) {
		var commands []string
		for i := range 10 {
			commands = append(commands, fmt.Sprint("INCR w", i), fmt.Sprint("GET r", i))
		}
		p := s.connect()
		p.send(commands...)
		for _, command := range commands {
			time.Sleep(time.Second)
			s.answer(strings.Replace(command, "INCR", "once INCR", 1), ":1")
			p.expect(":1")
		}
	})
}

func TestCommandsBehindAGroupThatIsDownLeaveRoomForOtherConnections(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		large := "SET up " + strings.Repeat("v", 1<<20)
		for range 20 { // each write takes 2 MiB of its group's 32
			s.connect().send("INCR down", large)
		}
		s.connect().send("INCR up")
		s.answer("once INCR up", ":1")
	})
}

func TestAPipelineThatIsLeftIsAppliedInOrderAndIsNotOvertaken(t *testing.T) {
	for _, linked := range []bool{false, true} {
		play(t, Config{}, func(s *stage) {
			s.linked = linked
			alone := map[bool]string{false: "once ", true: "first "}[linked]
			gone := s.connect()
			gone.send("SET a old", "SET b old")
			gone.hangUp()
			s.connect().send("SET b new")
			for _, call := range []string{alone + "SET a old", alone + "SET b old", alone + "SET b new"} {
				s.expectCalls(call)
				s.answer(call, "+OK")
			}
		})
	}
}

func TestAReadThatIsLeftDoesNotKeepTheWriteBehindItWaiting(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		gone := s.connect()
		gone.send("GET down", "SET b old")
		gone.hangUp()
		s.connect().send("SET b new")
		time.Sleep(DefaultTimeout / 2)
		s.answer("once SET b old", "+OK")
		s.answer("once SET b new", "+OK")
	})
}
