package proxy

import (
	"fmt"
	"testing"
)

func TestASplitReadGivesTheKeysOfOneInstant(t *testing.T) {
	for name, c := range map[string]struct {
		command string
		passes  []string
		reply   string
	}{
		"none changes":  {"MGET a b", []string{"a1 b2", "a1 b2"}, "*2 $1 1 $1 2"},
		"one changes":   {"MGET a b", []string{"a1 b2", "a3 b2", "a4 b2"}, "*2 $1 3 $1 2"},
		"both change":   {"MGET a b", []string{"a5 b1", "a6 b6", "a6 b6"}, "*2 $1 6 $1 6"},
		"in turn":       {"MGET a b", []string{"a1 b1", "a2 b1", "a2 b2", "a2 b3"}, "*2 $1 2 $1 2"},
		"one is absent": {"MGET a b", []string{"a1 b0", "a1 b0", "a1 b0"}, "*2 $1 1 $-1"},
		"a count":       {"EXISTS a b", []string{"a1 b2", "a0 b3", "a0 b3", "a0 b3"}, ":1"},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, Config{}, func(s *stage) {
				p := s.connect()
				p.send(c.command)
				for _, pass := range c.passes {
					p.expect("nothing")
					s.pass(pass)
				}
				p.expect(c.reply)
			})
		})
	}
}

func TestASplitReadOfKeysThatNeverRestIsRefused(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		p := s.connect()
		p.send("MGET a b", "SET c 1")
		for i := range mostSnapshots {
			s.pass(fmt.Sprintf("a%d b%[1]d", 1+i%9))
		}
		s.answer("once SET c 1", "+OK")
		p.expect("-ERR the keys keep changing...", "+OK")
	})
}

func TestASplitReadTakesAHashForAKeyWithNoValue(t *testing.T) {
	for command, want := range map[string]string{"MGET": "*3 $-1 $1 v $-1", "EXISTS": ":2"} {
		play(t, Config{}, func(s *stage) {
			p := s.connect()
			p.send(command + " a b {a}x")
			for range 3 {
				s.answer("read SESSION.GET a; SESSION.GET {a}x", "*2 -WRONGTYPE~why *-1")
				s.answer("SESSION.GET b", "*2 $1 v :1")
			}
			p.expect(want)
		})
	}
}

// One of the keys exists at every instant: a writer creates each before it deletes the other, and each read comes while its own is absent.
func TestASplitReadNoticesKeysThatComeAndGo(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		p := s.connect()
		p.send("EXISTS a b")
		s.pass("a0 b0")
		for stamp := range 3 {
			s.absentWithStamp("a", 2*stamp)
			s.absentWithStamp("b", 2*stamp+1)
			p.expect("nothing")
		}
		s.absentWithStamp("a", 4)
		s.absentWithStamp("b", 5)
		p.expect(":0")
	})
}

func (s *stage) absentWithStamp(key string, stamp int) {
	s.Helper()
	s.answer(fmt.Sprintf("read SESSION.GET %s; SESSION.STAMP %[1]s", key), fmt.Sprintf("*2 *-1 :%d", stamp))
}

func TestASplitReadOfAbsentKeysWorksWithVotersThatHaveNoStamps(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		p := s.connect()
		p.send("EXISTS a b")
		s.pass("a0 b0")
		s.answer("read SESSION.GET a; SESSION.STAMP a", "-ERR~unknown~command")
		s.answer("read SESSION.GET b; SESSION.STAMP b", "-ERR~unknown~command")
		s.pass("a0 b0")
		s.pass("a0 b0")
		p.expect(":0")
	})
}

func TestASplitReadSeesNoLaterWriteOfAConnectionThatBecomesUnordered(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		p := s.connect()
		p.send("MGET a b", "CLIENT UNORDERED", "SET a 2", "SET c 2")
		for range 2 {
			s.expectCalls("SESSION.GET a", "SESSION.GET b")
			s.pass("a1 b1")
		}
		s.expectCalls("once SET a 2", "once SET c 2")
		p.expect("*2 $1 1 $1 1", "+OK")
	})
}

func TestAConnectionThatBecomesUnorderedWaitsForASplitReadsLaterPass(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		p := s.connect()
		p.send("MGET a b")
		s.pass("a1 b1")
		p.send("CLIENT UNORDERED", "SET a 2")
		s.expectCalls("SESSION.GET a", "SESSION.GET b")
		s.pass("a1 b1")
		s.expectCalls("once SET a 2")
		p.expect("*2 $1 1 $1 1", "+OK")
	})
}
