package proxy

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/store/keyspace"
)

// rtpengine deletes a key whose read has failed.
func TestAReadWaitsUntilItIsAnswered(t *testing.T) {
	for _, c := range []struct {
		commands     []string
		call, answer string
		replies      []string
	}{
		{[]string{"GET k"}, "GET k", "$1 v", []string{"$1 v"}},
		{[]string{"MGET {k}a {k}b"}, "MGET {k}a {k}b", "*2 $-1 $-1", []string{"*2 $-1 $-1"}},
		{[]string{"MULTI", "GET k", "EXEC"}, "read GET k", "*1 $1 v", []string{"+OK", "+QUEUED", "*1 $1 v"}},
		{[]string{"KEYS *"}, whole("a", "0"), pageOf("0", "k"), []string{"*1 $1 k"}},
	} {
		play(t, Config{}, func(s *stage) {
			s.setAnchors("a")
			p := s.connect()
			p.send(c.commands...)
			s.fail(c.call, client.ErrOverloaded)
			for range 100 {
				s.giveUp(c.call)
			}
			s.answer(c.call, c.answer)
			p.expect(c.replies...)
		})
	}
}

func TestAReadWaitsForRoom(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		s.server.work.TryAcquire(maxWork)
		p := s.connect()
		p.send("GET k")
		time.Sleep(time.Hour)
		p.expect("nothing")
		s.server.work.Release(maxWork)
		s.answer("GET k", "$1 v")
		p.expect("$1 v")
	})
}

func TestAReadFailsOnlyToLetTheReplyOfAWriteLeaveInTime(t *testing.T) {
	play(t, Config{Unordered: true}, func(s *stage) {
		p := s.connect()
		p.send("GET down", "INCR up")
		s.answer("once INCR up", ":1")
		p.send("GET later")
		time.Sleep(DefaultTimeout)
		p.expect("-ERR not applied...", ":1", "nothing")
		time.Sleep(time.Hour)
		s.answer("GET later", "$1 v")
		p.expect("$1 v")
	})
}

func TestReadsThatWaitLeaveRoomForOtherGroups(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		for i := range maxWork / partCost / window {
			s.connect().send(slices.Repeat([]string{fmt.Sprint("GET down", i%4)}, window)...)
		}
		time.Sleep(2 * DefaultTimeout)
		s.connect().send("INCR up")
		s.answer("once INCR up", ":1")
	})
}

func TestReadsThatWaitLeaveRoomForTheirOtherKeysGroups(t *testing.T) {
	for _, up := range []string{"a", "b"} {
		play(t, Config{}, func(s *stage) {
			for range groupWork / partCost / window {
				s.connect().send(slices.Repeat([]string{"MGET a b"}, window/2)...)
			}
			time.Sleep(3 * DefaultTimeout)
			s.connect().send("INCR " + up)
			s.answer("once INCR "+up, ":1")
		})
	}
}

func TestAGroupThatIsBackDoesNotWaitAmongThoseThatAreLate(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		s.server.shares.late.TryAcquire(lateWork)
		late := &s.late[keyspace.HashSlot([]byte("k"))]
		late.Store(true)
		s.connect().send("GET k")
		s.expectCalls()
		late.Store(false)
		time.Sleep(lateRecheck)
		s.expectCalls("GET k")
	})
}

func TestReadsThatWaitOnOneHashSlotGoTogether(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		p := s.connect()
		p.send("SET a 1", "GET a", "LLEN a", "INCR a", "GET a", "HSCAN a nonsense")
		s.answer("once SET a 1", "+OK")
		s.expectCalls("read GET a; LLEN a")
		s.answer("read GET a; LLEN a", "*2 $1 1 -WRONGTYPE")
		s.answer("once INCR a", ":2")
		s.answer("read GET a; HSCAN a nonsense", "-EXECABORT")
		s.expectCalls("GET a")
		s.answer("GET a", "$1 2")
		s.answer("HSCAN a nonsense", "-ERR")
		p.expect("+OK", "$1 1", "-WRONGTYPE", ":2", "$1 2", "-ERR")
	})
}

func TestAProgramMayWriteAWholePipelineBeforeItReads(t *testing.T) {
	const commands = 10_000 // their replies are ten times the connection's share
	play(t, Config{MaxBuffers: 4 << 20}, func(s *stage) {
		s.answerAtOnce()
		p := s.connect()
		p.send(slices.Repeat([]string{"GET a"}, commands)...)
		<-p.sent
		p.expect(slices.Repeat([]string{"$1024 " + kilobyte}, commands)...)
	})
}
