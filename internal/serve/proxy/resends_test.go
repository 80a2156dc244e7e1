package proxy

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/serve/frontend/resp"
)

// giveUpOn has a program wait for a reply, in vain.
func (s *stage) giveUpOn(commands ...string) {
	gone := s.connect()
	gone.send(commands...)
	time.Sleep(time.Second)
	gone.hangUp()
}

func TestAResendIsRefusedOnceForEachWriteThatWasGivenUp(t *testing.T) {
	for name, c := range map[string]struct {
		commands, replies []string
		call              string
	}{
		"alone":         {[]string{"INCR n"}, nil, "once INCR n"},
		"in a pipeline": {[]string{"PING", "RPUSH n x"}, []string{"+PONG"}, "once RPUSH n x"},
		"a trim":        {[]string{"LTRIM n 1 -1"}, nil, "once LTRIM n 1 -1"},
		"an insertion":  {[]string{"LINSERT n AFTER a b"}, nil, "once LINSERT n AFTER a b"},
		"a field id":    {[]string{"SESSION.ATOMIC n 4 HINCRBY n id 1"}, nil, "once SESSION.ATOMIC n 4 HINCRBY n id 1"},
		"a transaction": {[]string{"MULTI", "INCR n", "EXEC"}, []string{"+OK", "+QUEUED"}, "together INCR n"},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, Config{}, func(s *stage) {
				s.giveUpOn(c.commands...)
				p := s.connect()
				p.send(c.commands...)
				time.Sleep(readAheadAfter)
				p.expect(append(c.replies, "-ERR RESENT...")...)
				s.answer(c.call, "*1 :1")
				s.expectCalls()
				p.send(c.commands...)
				s.expectCalls(c.call)
			})
		})
	}
}

func TestATransactionThatDiffersInAnyCommandDoesNotTakeAResendsError(t *testing.T) {
	for _, verb := range []string{"DEL", "GET"} {
		play(t, Config{}, func(s *stage) {
			of := func(who string) []string { return []string{"MULTI", verb + " {n}" + who, "INCR n", "EXEC"} }
			s.giveUpOn(of("a")...)
			honest, resender := s.connect(), s.connect()
			honest.send(of("b")...)
			time.Sleep(readAheadAfter)
			resender.send(of("a")...)
			time.Sleep(readAheadAfter)
			resender.expect("+OK", "+QUEUED", "+QUEUED", "-ERR RESENT...")
		})
	}
}

// The second program has never sent the write before, and hangs up before any reply, so it does not see the refusal.
func TestOpenBugANewWriteThatLooksLikeAResendIsDroppedUnseen(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		var applied atomic.Int32
		outage := make(chan struct{})
		s.automatic = func(string) (string, error) {
			<-outage
			applied.Add(1)
			return ":1\r\n", nil
		}
		s.giveUpOn("INCR n")
		s.giveUpOn("INCR n", "INCR other")
		close(outage)
		time.Sleep(time.Second)
		openbug.Shows(s, applied.Load() == 2, "%d of three writes were applied", applied.Load())
	})
}

// A job gives its reply a moment before it ends. The test gives the last reply itself, to make that moment last.
func TestAProgramThatReadEveryReplyHasNotGivenUp(t *testing.T) {
	for last, call := range map[string]string{"GET x": "GET x", "INCR x": "once INCR x"} {
		play(t, Config{}, func(s *stage) {
			done := s.connect()
			done.send("INCR n", last)
			time.Sleep(2 * shortestPatience)
			s.answer("once INCR n", ":1")
			done.expect(":1")
			c := s.server.connections()[0]
			c.jobs.mu.Lock()
			r := c.jobs.last.requests[0]
			c.jobs.mu.Unlock()
			c.answer(r, []byte(":7\r\n"))
			done.expect(":7")
			done.hangUp()
			s.answer(call, ":7")

			p := s.connect()
			for _, write := range []string{"INCR n", "INCR x"} {
				p.send(write)
				time.Sleep(shortestPatience)
				s.answer("once "+write, ":8")
				p.expect(":8")
			}
		})
	}
}

func TestAResendAfterAShortTimeoutIsRefused(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		gone, p := s.connect(), s.connect()
		gone.send("INCR n")
		time.Sleep(150 * time.Millisecond)
		gone.hangUp()
		p.send("INCR n")
		time.Sleep(shortestPatience)
		p.expect("-ERR RESENT...")
	})
}

func TestAWriteHasAnIDJustIfAVoterFindsOne(t *testing.T) {
	commands := resp.Commands()
	for _, text := range []string{
		"SESSION.CREATE id id id", "SESSION.CREATE k o v id 1", "SESSION.CREATE k o v TAG id id", "SESSION.CREATE k o v TAG id id TTL 5 ID 1",
		"SESSION.PUT k id IFABSENT", "SESSION.PUT k v IFABSENT ID 1", "SESSION.PUT k v ADDTAG a id DIGEST id",
		"SESSION.PATCH k 1 SPLICE 0 0 id IFOWNER id", "SESSION.PATCH k 1 SPLICE 0 0 x ID 1", "SESSION.REMOVE id", "SESSION.REMOVE k ID 1",
		"SESSION.HANDOVER k 1 id VALUE id UNTAG id UNALIAS id", "SESSION.TOUCH k 1 5 ID 1", "SESSION.DELETE k 1 IFOWNER id",
		"SESSION.SCHEDULE k 1 TIMER id AFTER 5 UNTIMER id", "SESSION.SCHEDULE k 1 TIMER t AFTER 5 EVERY 1000 TIMES 2 ID 1",
		"SESSION.ATOMIC k 4 HINCRBY k id 1", "SESSION.ATOMIC k 4 HINCRBY k id 1 ID 1",
		"POOL.TAKE p id", "POOL.TAKE p k ID 1", "POOL.CREATE p 1 9 QUARANTINE 5 ID 1", "HSET k id 1",
	} {
		words, call := bytes.Fields([]byte(text)), resp.NewCodec().NewCall()
		cmd := command{Command: commands[string(words[0])]}
		call.Reset(words[1:])
		call.Parse(cmd.Command)
		if has := cmd.hasID(words); call.Failure != "" || has != (len(call.Op.ID) > 0) {
			t.Errorf("%s: the proxy says %v, and a voter finds %q %s", text, has, call.Op.ID, call.Failure)
		}
	}
}

func TestAResendAfterTheProxyHasClosedAConnectionIsRefused(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		first, second := s.connect(), s.connect()
		first.send("LPOP n")
		s.fail("once LPOP n", client.ErrUnknown)
		first.expect("closed")
		second.send("LPOP n")
		time.Sleep(readAheadAfter)
		second.expect("-ERR RESENT...")
	})
}

func TestAWriteThatCannotBeAResendIsApplied(t *testing.T) {
	for name, c := range map[string]struct {
		first  func(*stage)
		second string
		stays  bool
	}{
		"the first never waited": {func(s *stage) { p := s.connect(); p.send("INCR n"); p.hangUp() }, "INCR n", true},
		"the second hangs up":    {func(s *stage) { s.giveUpOn("INCR n") }, "INCR n", false},
		"it differs":             {func(s *stage) { s.giveUpOn("INCR n") }, "INCRBY n 1", true},
		"it comes much later":    {func(s *stage) { s.giveUpOn("INCR n"); time.Sleep(resendTime) }, "INCR n", true},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, Config{}, func(s *stage) {
				c.first(s)
				p := s.connect()
				p.send(c.second)
				if !c.stays {
					p.hangUp()
				}
				time.Sleep(readAheadAfter)
				s.answer("once INCR n", ":1")
				s.answer("once "+c.second, ":2")
			})
		})
	}
}

func TestTheAnsweredPartOfAResentPipelineIsRefusedToo(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		gone, p := s.connect(), s.connect()
		gone.send("INCR earlier")
		s.answer("once INCR earlier", ":1")
		gone.expect(":1")
		gone.send("INCR n", "SET k v")
		s.answer("once INCR n", ":1")
		time.Sleep(time.Second)
		gone.hangUp()
		s.answer("once SET k v", "+OK")
		p.send("INCR n", "INCR earlier")
		time.Sleep(readAheadAfter)
		p.expect("-ERR RESENT...")
		s.answer("once INCR earlier", ":2")
	})
}

func TestThePartOfAResentPipelineThatHadNotBegunIsRefusedToo(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		last := []string{"INCR n", "MULTI", "INCR m", "GET m", "INCR m", "EXEC"}
		s.giveUpOn(append(slices.Repeat([]string{"SET k v"}, window+1), last...)...)
		p := s.connect()
		p.send(last...)
		time.Sleep(readAheadAfter)
		p.expect("-ERR RESENT...", "+OK", "+QUEUED", "+QUEUED", "+QUEUED", "-ERR RESENT...")
	})
}

func TestAPipelineThatWasAnsweredInFullMakesNoResend(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		gone := s.connect()
		gone.send("INCR n", "INCR m")
		s.answer("once INCR n", ":1")
		s.answer("once INCR m", ":1")
		gone.expect(":1", ":1")
		time.Sleep(time.Second)
		gone.hangUp()
		s.connect().send("INCR n")
		s.answer("once INCR n", ":2")
	})
}

func TestAResendThatBeganInTimeIsRefusedHoweverLateItsEndIsHandled(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		pipeline := append(slices.Repeat([]string{"SET k v"}, window+1), "INCR n")
		s.giveUpOn(pipeline...)
		p := s.connect()
		p.send(pipeline...)
		time.Sleep(2 * resendTime)
		for range window + 1 {
			s.answer("once SET k v", "+OK")
		}
		s.answer("once INCR n", ":1")
		for range window + 1 {
			s.answer("once SET k v", "+OK")
		}
		time.Sleep(shortestPatience)
		s.expectCalls()
		p.expect(append(slices.Repeat([]string{"+OK"}, window+1), "-ERR RESENT...")...)
	})
}

func TestEveryWriteThatCountsTwiceIsRefusedForAWhileAfterTooManyWereGivenUp(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		s.giveUpOn(append(slices.Repeat([]string{"INCR n"}, mostGivenUp), "INCR last")...)
		p := s.connect()
		for range 2 {
			p.send("INCR last")
			time.Sleep(readAheadAfter)
			p.expect("-ERR RESENT...")
		}
		p.send("SET k v")
		s.answer("once SET k v", "+OK")
		time.Sleep(resendTime)
		p.send("INCR other")
		s.answer("once INCR other", ":1")
	})
}

// The hang-up is that which the kernel would report, behind input that the proxy has no room to read.
func TestAResendOfAPipelineThatThereWasNoRoomToReadIsRefused(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		s.server.buffered.Add(s.server.cfg.MaxBuffers / 2)
		defer s.server.buffered.Add(-s.server.cfg.MaxBuffers / 2)
		gone := s.connect()
		go gone.send(append(slices.Repeat([]string{"SET k v"}, 4*maxInput/len("SET k v")), "INCR n")...)
		time.Sleep(time.Second)
		s.server.connections()[0].depart()
		p := s.connect()
		p.send("INCR n")
		time.Sleep(readAheadAfter)
		p.expect("-ERR RESENT...")
	})
}

func TestAResendIsRefusedThoughItsProgramHasGivenUpOnItToo(t *testing.T) {
	for name, resends := range map[string]bool{"a resend": true, "one that began before the first was given up": false} {
		t.Run(name, func(t *testing.T) {
			play(t, Config{}, func(s *stage) {
				pipeline := append(slices.Repeat([]string{"SET k v"}, window+1), "INCR n")
				var applied atomic.Int32
				outage := make(chan struct{})
				s.automatic = func(call string) (string, error) {
					<-outage
					if call == "once INCR n" {
						applied.Add(1)
					}
					return "+OK\r\n", nil
				}
				want := int32(1)
				if resends {
					for range 3 {
						s.giveUpOn(pipeline...)
					}
				} else {
					other := s.connect()
					other.send(pipeline...)
					s.giveUpOn(pipeline...)
					other.hangUp()
					want = 2
				}
				close(outage)
				time.Sleep(time.Second)
				if got := applied.Load(); got != want {
					t.Errorf("it was applied %d times", got)
				}
			})
		})
	}
}

func TestAWriteThatWasRefusedIsRefusedAgainIfItsPipelineIsResentAgain(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		for range 2 {
			s.giveUpOn("INCR n", "SET k v")
		}
		p := s.connect()
		p.send("INCR n")
		time.Sleep(readAheadAfter)
		p.expect("-ERR RESENT...")
	})
}
