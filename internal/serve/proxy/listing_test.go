package proxy

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/session"
)

// pageOf returns a voter's reply to SESSION.SCAN.
func pageOf(cursor string, keys ...string) string {
	reply := fmt.Sprintf("*2 $%d %s *%d", len(cursor), cursor, len(keys))
	for _, key := range keys {
		reply += fmt.Sprintf(" $%d %s", len(key), key)
	}
	return reply
}

func whole(anchor, cursor string) string {
	return "SESSION.SCAN " + anchor + " " + cursor + " COUNT 1024"
}

func TestAListingIsABarrier(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		p := s.connect()
		p.send("SET x 1", "KEYS *", "SET y 2")
		s.expectCalls("once SET x 1")
		s.answer("once SET x 1", "+OK")
		s.answer(whole("a", "0"), pageOf("0", "x"))
		s.expectCalls(whole("b", "0"))
		s.answer(whole("b", "0"), pageOf("0"))
		s.expectCalls("once SET y 2")
		p.expect("+OK", "*1 $1 x")
	})
}

// The key "moves" goes from b, which has yet to list it, to a, which has finished.
func TestKeysAndDBSizeMissNothingAndCountNothingTwiceWhileHashSlotsMove(t *testing.T) {
	for command, want := range map[string]string{"KEYS *": "*4 $2 a1 $2 b1 $2 c1 $5 moves", "DBSIZE": ":4"} {
		play(t, Config{}, func(s *stage) {
			s.setAnchors("a", "b", "c")
			p := s.connect()
			p.send(command)
			s.answer(whole("a", "0"), pageOf("0", "a1"))
			s.answer(whole("c", "0"), pageOf("0", "c1"))
			s.answer(whole("b", "0"), pageOf("7", "b1"))
			s.setAnchors("a2", "b2", "c")
			s.fail(whole("b", "7"), client.ErrStaleAnchor)
			s.expectCalls(whole("a2", "0"), whole("b2", "0"))
			s.answer(whole("a2", "0"), pageOf("0", "a1", "moves"))
			s.answer(whole("b2", "0"), pageOf("0", "b1"))
			p.expect(want)
		})
	}
}

// rtpengine would start with the calls of the other groups, and lose the rest in silence.
func TestAListingNeverLeavesOutAGroup(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		p := s.connect()
		p.send("KEYS *")
		s.answer(whole("a", "0"), pageOf("0", "x"))
		s.giveUp(whole("b", "0"))
		p.expect("nothing")
		s.fail(whole("b", "0"), fmt.Errorf("%w: WRONGPASS", client.ErrRejected))
		p.expect("-ERR not applied...")
	})
}

func TestAListingWaitsForAMoveThatIsStuck(t *testing.T) {
	for _, command := range []string{"KEYS *", "SCAN 0"} {
		play(t, Config{Timeout: time.Second}, func(s *stage) {
			var moved atomic.Bool
			s.automatic = func(string) (string, error) {
				if moved.Load() {
					return string(array(bulk("0"), array())), nil
				}
				return "", client.ErrStaleAnchor
			}
			p := s.connect()
			p.send(command)
			time.Sleep(2 * time.Second)
			p.expect("nothing")
			moved.Store(true)
			p.expect("*...")
		})
	}
}

func TestAScanGoesThroughEveryGroupAndStartsAgainIfHashSlotsMove(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		cursor := "0"
		step := func(call, reply string, refused ...string) {
			s.Helper()
			p := s.connect() // a cursor needs no connection
			p.send("SCAN " + cursor)
			for _, call := range refused {
				s.answer("SESSION.SCAN "+call, "-"+strings.ReplaceAll(string(resp.OldCursor), " ", "~"))
			}
			s.answer("SESSION.SCAN "+call, reply)
			cursor = strings.Fields(p.next())[2]
		}
		step("a 0", pageOf("9", "x"))
		step("a 9", pageOf("0"))
		step("b 0", pageOf("67108863"))
		s.setAnchors("a2", "b2")
		wrongTag := hashOf([]string{"a", "b"}) ^ hashOf([]string{"a2", "b2"})
		step("a2 0", pageOf("0"), fmt.Sprint("b2 ", wrongTag<<rowBits|67108863))
		if step("b2 0", pageOf("0")); cursor != "0" {
			s.Errorf("the last cursor is %s", cursor)
		}
	})
}

func TestListingsArePaced(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		var pages atomic.Int64
		s.automatic = func(string) (string, error) {
			pages.Add(1)
			return "*2\r\n$1\r\n1\r\n*0\r\n", nil // and so on for ever
		}
		began := time.Now()
		for range 10 {
			s.connect().send("DBSIZE")
		}
		time.Sleep(time.Second)
		if most := time.Since(began).Seconds()*pagesPerSecond + groupsAtOnce; float64(pages.Load()) > most {
			s.Errorf("%d pages were fetched in %v", pages.Load(), time.Since(began))
		}
		s.server.abortAll()
	})
}

func TestADatabaseListsOnlyItsOwnKeys(t *testing.T) {
	play(t, Config{Databases: Databases{0: "r*:", 1: "other:"}}, func(s *stage) {
		s.setAnchors("a")
		p := s.connect()
		p.send("KEYS call-?", "SCAN 0 count 5 match c*")
		s.answer(whole("a", "0")+` MATCH r\*:call-?`, pageOf("0", "r*:call-1"))
		s.answer(`SESSION.SCAN a 0 count 5 MATCH r\*:c*`, pageOf("0", "r*:c"))
		p.expect("*1 $6 call-1", "*2 $1 0 *1 $1 c")
	})
}

func TestAScanKeepsACursorsTagAndStartsAgainAfterARestore(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		p, tagged := s.connect(), fmt.Sprint((1<<session.CursorTagBits-1)<<session.CursorRowBits|9)
		p.send("SCAN 0")
		s.answer("SESSION.SCAN a 0", pageOf(tagged))
		cursor := strings.Fields(p.next())[2]
		var calls []string
		s.automatic = func(call string) (string, error) {
			calls = append(calls, call)
			if len(calls) == 1 {
				return "-" + string(resp.OldCursor) + "\r\n", nil
			}
			return "*2\r\n$1\r\n0\r\n*1\r\n$1\r\nx\r\n", nil
		}
		p.send("SCAN " + cursor)
		if got := p.next(); !strings.Contains(got, "x") || strings.Join(calls, ", ") != "SESSION.SCAN a "+tagged+", SESSION.SCAN a 0" {
			s.Errorf("the scan gave %s, after the calls %q", got, calls)
		}
	})
}

func TestALookupFindsAPlainTagThatAnOlderVoterLeavesOut(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		s.setAnchors("a", "b")
		p := s.connect()
		p.send("LOOKUP.KEYS 7 supi")
		s.answer("LOOKUP.KEYS 7 supi PREFIX ", "*1 $6 lookup")
		s.answer("SESSION.FIND a 0 PREFIX  WHERE EQ supi 7", "*2 $1 0 *1 *1 $6 lookup")
		s.answer("SESSION.FIND b 0 PREFIX  WHERE EQ supi 7", "*2 $1 0 *1 *1 $5 plain")
		p.expect("*2 $6 lookup $5 plain")
	})
}

func TestAListingHasItsConnectionsPriority(t *testing.T) {
	play(t, Config{Priority: client.PriorityNew}, func(s *stage) {
		s.connect().send("SESSION.DESCRIBE a")
		s.expectCalls("SESSION.DESCRIBE a")
		if got := fmt.Sprint(s.calls[0].ctx); !strings.Contains(got, ", new)") {
			s.Errorf("it has the context %s", got)
		}
	})
}
