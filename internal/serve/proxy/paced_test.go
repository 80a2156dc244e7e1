package proxy

import (
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/store/keyspace"
)

// hangUpInAFence leaves a take-over in progress. It returns what reports a step of that, and waits until all have noticed.
func (s *stage) hangUpInAFence(behind ...string) (step func(paused bool)) {
	gone := s.connect()
	gone.send(append([]string{"OWNER.FENCE - old HEIR new"}, behind...)...)
	gone.hangUp()
	s.expectCalls("OWNER.FENCE")
	stepped, _ := s.server.departures.present()[0].pace()
	return func(paused bool) {
		stepped(paused)
		time.Sleep(consumersGrace + probeTime)
	}
}

func TestNoCommandWaitsForTheConsumersOfAHungUpTakeOver(t *testing.T) {
	for command, call := range map[string]string{
		"GET a": "GET a", "SET a 1": "once SET a 1", "SESSION.LOOKUP ip": "look up ip", "POOL.CREATE p 10.0.0.1 10.0.0.9": "check p",
	} {
		for second, itsCall := range map[string]string{"OWNER.FENCE - another": "OWNER.FENCE", "EVENTS.SUBSCRIBE - d": "EVENTS.SUBSCRIBE"} {
			playAlone(t, func(s *stage) {
				step, gone := s.hangUpInAFence(), s.connect()
				gone.send(second)
				gone.hangUp()
				s.connect().send(command)
				step(false)
				s.expectCalls("OWNER.FENCE")
				step(true)
				s.expectCalls("OWNER.FENCE", call)
				s.fail(call, client.ErrRejected)
				s.answer("OWNER.FENCE", "+OK")
				s.answer(itsCall, "+OK")
			})
		}
	}
}

func TestAConsumerDoesNotWaitForASubscriptionThatWaitsForIt(t *testing.T) {
	playAlone(t, func(s *stage) {
		s.offer()
		step, reader := s.hangUpInAFence("EVENTS.SUBSCRIBE - d"), s.connect()
		step(true)
		reader.send("EVENTS.READ - c")
		reader.expect("*3...")
		s.answer("OWNER.FENCE", "+OK")
		s.answer("EVENTS.SUBSCRIBE", "+OK")
	})
}

func TestACommandBehindAHungUpWritePassesAHungUpTakeOverToo(t *testing.T) {
	playAlone(t, func(s *stage) {
		step, gone, reader := s.hangUpInAFence(), s.connect(), s.connect()
		gone.send("SET a 1")
		gone.hangUp()
		reader.send("GET a")
		step(true)
		s.expectCalls("OWNER.FENCE", "once SET a 1")
		s.answer("once SET a 1", "+OK")
		s.answer("GET a", "$1 1")
		reader.expect("$1 1")
		s.answer("OWNER.FENCE", "+OK")
	})
}

func TestNoWriteThatGoesEverywherePassesAHungUpTakeOver(t *testing.T) {
	playAlone(t, func(s *stage) {
		s.hangUpInAFence()(true)
		s.connect().send("OWNER.UNFENCE - old")
		s.expectCalls("OWNER.FENCE")
		s.answer("OWNER.FENCE", "+OK")
		s.answer("OWNER.UNFENCE", "+OK")
	})
}

func TestNoCommandPassesTheWritesToItsKeyBehindAHungUpTakeOver(t *testing.T) {
	playAlone(t, func(s *stage) {
		s.hangUpInAFence("SET a 0")(true)
		s.connect().send("SET a 1")
		s.expectCalls("OWNER.FENCE")
		s.answer("OWNER.FENCE", "+OK")
		s.expectCalls("once SET a 0")
		s.answer("once SET a 0", "+OK")
		s.answer("once SET a 1", "+OK")
	})
}

func TestOpenBugAConsumerWaitsForAWriteThatWasPipelinedBehindItsTakeOver(t *testing.T) {
	playAlone(t, func(s *stage) {
		s.hangUpInAFence("SET a 0")(true)
		s.connect().send("GET a")
		s.mu.Lock()
		waits := len(s.calls) == 1
		s.mu.Unlock()
		s.answer("OWNER.FENCE", "+OK")
		s.answer("once SET a 0", "+OK")
		s.answer("GET a", "$1 0")
		openbug.Shows(s, waits, "the read waited for the handovers, which go at their consumers' pace")
	})
}

func TestOpenBugAHungUpTakeOverThatWaitsForOneGroupHoldsUpTheOthers(t *testing.T) {
	playAlone(t, func(s *stage) {
		s.late[keyspace.HashSlot([]byte("down"))].Store(true)
		s.hangUpIn("SESSION.TAKEOVER old new")
		s.connect().send("GET a")
		time.Sleep(DefaultTimeout / 2)
		s.mu.Lock()
		waits := len(s.calls) == 1
		s.mu.Unlock()
		s.answer("SESSION.TAKEOVER", "+OK")
		s.answer("GET a", "$1 0")
		openbug.Shows(s, waits, "a read in a group that answers waited for one that is down")
	})
}
