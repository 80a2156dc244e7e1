package proxy

import (
	"slices"
	"testing"
	"time"

	"example.com/muster/internal/lab/openbug"
)

// leaveBacklog is a loader that sends its commands, and hangs up at once.
func (s *stage) leaveBacklog(commands ...string) {
	gone := s.connect()
	gone.send(commands...)
	gone.hangUp()
}

// chatterWhileAnswering keeps a program busy for twice shortestPatience, during which the fleet answers ten calls.
func (s *stage) chatterWhileAnswering(p *program, call string) {
	s.Helper()
	for range 10 {
		s.answer(call, ":1")
		p.send("PING")
	}
}

// isSent reports whether the fleet has a call.
func (s *stage) isSent(text string) bool {
	settle()
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.calls, func(c *call) bool { return c.text == text })
}

// answerAll answers a call for as long as it comes, and returns how often that was.
func (s *stage) answerAll(call string) (n int) {
	for ; s.isSent(call); n++ {
		s.answer(call, ":1")
	}
	return n
}

func TestLoadersThatWaitBehindEachOtherLoseNothing(t *testing.T) {
	for name, backlog := range map[string]int{
		"the first has just finished":  11,
		"each has a job":               60,
		"each waits to be given a job": 2 * window,
	} {
		t.Run(name, func(t *testing.T) {
			play(t, Config{}, func(s *stage) {
				s.leaveBacklog(slices.Repeat([]string{"INCR n"}, backlog)...)
				const loaders, each = 4, 12
				applied := 0
				for range loaders {
					p := s.connect()
					p.send(slices.Repeat([]string{"INCR n"}, each)...)
					s.chatterWhileAnswering(p, "once INCR n")
					s.answer("once INCR n", ":1")
					p.hangUp()
					applied += 11
				}
				if applied += s.answerAll("once INCR n"); applied != backlog+loaders*each {
					t.Errorf("%d of %d writes were applied", applied, backlog+loaders*each)
				}
			})
		})
	}
}

func TestAWaitBehindAQueueThatHasStoppedIsAStall(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		s.leaveBacklog("SET n 1", "SET n 2")
		gone := s.connect()
		gone.send("INCR n")
		s.answer("once SET n 1", "+OK")
		gone.chatter()
		gone.hangUp()
		s.expectResent("INCR n")
	})
}

func TestAQueueThatMovesExcusesNoStallOfAnEarlierCommand(t *testing.T) {
	for _, backlog := range []int{20, 2 * window} {
		play(t, Config{}, func(s *stage) {
			s.leaveBacklog(slices.Repeat([]string{"INCR other"}, backlog)...)
			gone := s.connect()
			gone.send("INCR n", "GET other")
			s.chatterWhileAnswering(gone, "once INCR other")
			gone.hangUp()
			s.expectResent("INCR n")
		})
	}
}

func TestOpenBugTheResendOfABusyConnectionThatWasNotStalledCountsTwice(t *testing.T) {
	for name, before := range map[string]func(*stage, *program){
		"its replies flow": func(_ *stage, p *program) { p.send(slices.Repeat([]string{"DECR n"}, 11)...) },
		"its queue moves":  func(s *stage, _ *program) { s.leaveBacklog(slices.Repeat([]string{"DECR n"}, 11)...) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, Config{}, func(s *stage) {
				cut := s.connect()
				before(s, cut)
				cut.send("INCR n")
				s.chatterWhileAnswering(cut, "once DECR n")
				cut.hangUp()
				s.connect().send("INCR n")
				time.Sleep(shortestPatience)
				s.answerAll("once DECR n")
				openbug.Shows(t, s.answerAll("once INCR n") == 2, "a write and its resend were both applied")
			})
		})
	}
}

func TestOpenBugALoaderThatStreamsThroughAStallIsRefusedUnseen(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		for range 2 {
			loader := s.connect()
			loader.send("INCR n")
			loader.chatter()
			loader.hangUp()
		}
		openbug.Shows(s, s.answerAll("once INCR n") == 1, "of two programs that read no replies, one had its write dropped")
	})
}
