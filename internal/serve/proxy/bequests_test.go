package proxy

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"example.com/muster/internal/lab/openbug"
)

// hangUpInAFence leaves a take-over of the owner "old" in progress, and returns what says that it is shut out of every group.
func (s *stage) hangUpInAFence(behind ...string) (shutOut func()) {
	gone := s.connect()
	gone.send(append([]string{"OWNER.FENCE - old HEIR new"}, behind...)...)
	gone.hangUp()
	s.expectCalls("OWNER.FENCE")
	return func() {
		s.server.departures.present()[0].departure.bequest.Store(&bequest{"old", argumentsOf(bytes.Fields([]byte("- old HEIR new")))})
		time.Sleep(bequestPause)
	}
}

const ownedByOld, ownedByNew = "*5 $1 v :1 $3 old :1 :-1", "*5 $1 v :2 $3 new :2 :-1"

func TestACommandPassesAHungUpTakeOverThatCannotTouchItsKeys(t *testing.T) {
	playAlone(t, func(s *stage) {
		shutOut, heir := s.hangUpInAFence(), s.connect()
		heir.send("SET a 1")
		time.Sleep(bequestPause)
		s.expectCalls("OWNER.FENCE")
		shutOut()
		s.answer("SESSION.GET a", ownedByOld)
		time.Sleep(bequestPause)
		s.expectCalls("OWNER.FENCE", "SESSION.GET a")
		s.answer("SESSION.GET a", ownedByNew)
		s.answer("once SET a 1", "+OK")
		heir.expect("+OK")
		s.answer("OWNER.FENCE", "+OK")
	})
}

func TestNoCommandPassesAHungUpFenceThatMayExpireMeanwhile(t *testing.T) {
	for ttl, passes := range map[time.Duration]bool{time.Second: false, 3 * DefaultTimeout: false, time.Hour: true, 0: true} {
		playAlone(t, func(s *stage) {
			s.hangUpInAFence()
			_, shutOut := s.server.departures.present()[0].lettingPass(s.Context(), &bequest{owner: "old"}, ttl)
			shutOut()
			s.connect().send("SESSION.CREATE a old v")
			time.Sleep(bequestPause)
			if passes {
				s.answer("SESSION.GET a", "*-1")
			} else {
				s.expectCalls("OWNER.FENCE")
				s.answer("OWNER.FENCE", "+OK")
			}
			s.answer("once SESSION.CREATE a old v", "*2 :1 :1")
		})
	}
}

func TestATransactionWaitsUntilAHungUpTakeOverHasLeftAllItsKeys(t *testing.T) {
	playAlone(t, func(s *stage) {
		s.hangUpInAFence()()
		s.connect().send("SESSION.ATOMIC {a} 3 SESSION.DELETE {a}1 7")
		s.answer("SESSION.GET {a}", "*-1")
		s.answer("SESSION.GET {a}1", ownedByOld)
		time.Sleep(bequestPause)
		s.expectCalls("OWNER.FENCE", "SESSION.GET {a}", "SESSION.GET {a}1")
		s.answer("OWNER.FENCE", "+OK")
		s.answer("SESSION.GET {a}", "*-1")
		s.answer("SESSION.GET {a}1", ownedByNew)
		s.answer("once SESSION.ATOMIC {a} 3 SESSION.DELETE {a}1 7", "*0")
	})
}

func TestNoCommandPassesTheWritesBehindAHungUpTakeOver(t *testing.T) {
	for behind, call := range map[string]string{"SET a 0": "once SET a 0", "OWNER.UNFENCE - old": "OWNER.UNFENCE"} {
		playAlone(t, func(s *stage) {
			s.hangUpInAFence(behind)()
			s.connect().send("SET a 1")
			time.Sleep(bequestPause)
			s.expectCalls("OWNER.FENCE")
			s.answer("OWNER.FENCE", "+OK")
			s.expectCalls(call)
			s.answer(call, "+OK")
			s.answer("once SET a 1", "+OK")
		})
	}
}

func TestNoWriteThatGoesEverywherePassesAHungUpTakeOver(t *testing.T) {
	playAlone(t, func(s *stage) {
		s.hangUpInAFence()()
		s.connect().send("OWNER.UNFENCE - old")
		s.expectCalls("OWNER.FENCE")
		s.answer("OWNER.FENCE", "+OK")
		s.answer("OWNER.UNFENCE", "+OK")
	})
}

func TestNoCommandPassesWhatOthersHaveHungUpOnBehindAFence(t *testing.T) {
	for second, call := range map[string]string{"SESSION.TAKEOVER x y": "SESSION.TAKEOVER", "EVENTS.SUBSCRIBE - d": "EVENTS.SUBSCRIBE"} {
		playAlone(t, func(s *stage) {
			s.hangUpInAFence()()
			s.hangUpIn(second)
			s.connect().send("SET a 1")
			time.Sleep(DefaultTimeout / 2)
			s.expectCalls("OWNER.FENCE")
			s.answer("OWNER.FENCE", "+OK")
			s.expectCalls(call)
			s.answer(call, "+OK")
			s.answer("once SET a 1", "+OK")
		})
	}
}

func TestACommandBehindAHungUpWritePassesAHungUpTakeOverToo(t *testing.T) {
	for _, started := range []bool{true, false} {
		playAlone(t, func(s *stage) {
			s.hangUpInAFence()()
			gone, reader := s.connect(), s.connect()
			gone.send("SET a 1")
			gone.hangUp()
			s.expectCalls("OWNER.FENCE", "SESSION.GET a")
			if !started {
				reader.send("GET a")
				reader.expect("nothing")
			}
			s.answer("SESSION.GET a", "*-1")
			if started {
				reader.send("GET a")
			}
			s.answer("SESSION.GET a", "*-1")
			s.expectCalls("OWNER.FENCE", "once SET a 1")
			s.answer("once SET a 1", "+OK")
			s.answer("GET a", "$1 1")
			reader.expect("$1 1")
			s.answer("OWNER.FENCE", "+OK")
		})
	}
}

// passesBoth reports whether a write is applied while a take-over is in progress, and a second waits whose program has hung up too.
func passesBoth(s *stage, second string) bool {
	s.hangUpInAFence()()
	gone := s.connect()
	gone.send(second)
	gone.hangUp()
	s.connect().send("SET a 1")
	time.Sleep(bequestPause)
	passes := s.server.departures.bequest().isOf(&s.server.departures.present()[1].departure)
	if passes {
		s.answer("SESSION.GET a", "*-1")
		s.answer("once SET a 1", "+OK")
	}
	s.expectCalls("OWNER.FENCE")
	s.answer("OWNER.FENCE", "+OK")
	s.answer("OWNER.FENCE", "+OK")
	return passes
}

func TestACommandPassesTheHungUpRepeatOfATakeOverToo(t *testing.T) {
	playAlone(t, func(s *stage) {
		if !passesBoth(s, "OWNER.FENCE - old HEIR new") {
			s.Error("the write waited")
		}
	})
}

func TestOpenBugACommandWaitsForATakeOverThatHasAnotherBehindIt(t *testing.T) {
	playAlone(t, func(s *stage) {
		openbug.Shows(s, !passesBoth(s, "OWNER.FENCE - another HEIR new"), "the write waited for all the handovers")
	})
}

func TestOpenBugAConsumerThatReadsAnOwnersSessionWaitsForItsOwnEvents(t *testing.T) {
	playAlone(t, func(s *stage) {
		s.hangUpInAFence()()
		s.connect().send("GET a")
		s.answer("SESSION.GET a", ownedByOld)
		time.Sleep(bequestPause)
		settle()
		s.mu.Lock()
		waits := !slices.ContainsFunc(s.calls, func(c *call) bool { return c.text == "GET a" })
		s.mu.Unlock()
		s.answer("OWNER.FENCE", "+OK")
		if waits {
			s.answer("SESSION.GET a", ownedByNew)
		}
		s.answer("GET a", "$1 v")
		openbug.Shows(s, waits, "the read waited for a handover, which goes at its consumers' pace")
	})
}
