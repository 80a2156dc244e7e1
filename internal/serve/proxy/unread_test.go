package proxy

import (
	"fmt"
	"hash/maphash"
	"testing"
	"time"

	"example.com/muster/client"
)

// That is what rtpengine does while it restores its calls.
func TestAKeyIsNotDeletedBecauseItsReadTimedOut(t *testing.T) {
	for _, c := range [][2]string{{"GET k", "DEL k"}, {"HGETALL k", "UNLINK k"}, {"MGET {k}a {k}b", "DEL {k}c {k}b"}} {
		play(t, Config{}, func(s *stage) {
			reader, writer := s.connect(), s.connect()
			reader.send(c[0])
			time.Sleep(DefaultTimeout)
			reader.expect("-ERR not applied...")
			writer.send(c[1], "DEL other")
			s.expectCalls(c[0], "once DEL other")
			s.answer("once DEL other", ":1")
			writer.expect("-ERR not applied...", ":1")

			writer.send(c[1]) // it means it
			s.answer("once "+c[1], ":1")
			writer.expect(":1")
		})
	}
}

func TestAKeyIsNotDeletedBecauseItsReadFoundNoRoom(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		s.server.work.TryAcquire(maxWork)
		p := s.connect()
		p.send("GET k")
		time.Sleep(DefaultTimeout)
		p.expect("-ERR not applied...")
		s.server.work.Release(maxWork)
		p.send("DEL k")
		s.expectCalls()
		p.expect("-ERR not applied...")
	})
}

func TestADeleteThatNoFailedReadExplainsIsApplied(t *testing.T) {
	for name, between := range map[string]func(*stage, *program){
		"the key has been read since":    func(s *stage, p *program) { p.send("GET k"); s.answer("GET k", "$-1"); p.expect("$-1") },
		"the key has been written since": func(s *stage, p *program) { p.send("INCR k"); s.answer("once INCR k", ":1"); p.expect(":1") },
		"the read failed long ago":       func(*stage, *program) { time.Sleep(unreadTime) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, Config{}, func(s *stage) {
				p := s.connect()
				p.send("GET k")
				s.fail("GET k", client.ErrUnavailable)
				p.expect("-ERR not applied...")
				between(s, p)
				p.send("DEL k")
				s.answer("once DEL k", ":1")
				p.expect(":1")
			})
		})
	}
}

func TestTheLatestFailedReadsAreKeptWithinABound(t *testing.T) {
	var u unreadKeys
	key := func(i int) [][]byte { return [][]byte{fmt.Append(nil, i)} }
	const n = 3*maxUnread + 1
	for i := range n {
		u.add(key(i))
	}
	if kept := len(u.newer) + len(u.older); kept > 2*maxUnread {
		t.Errorf("%d keys are kept", kept)
	}
	if _, has := u.older[maphash.Bytes(unreadSeed, key(n - maxUnread)[0])]; !has {
		t.Error("one of the latest keys is forgotten")
	}
}

func TestAReadWaitsForTheWholeOfALongTimeout(t *testing.T) {
	play(t, Config{Timeout: 10 * time.Minute}, func(s *stage) {
		p := s.connect()
		p.send("GET k")
		time.Sleep(90 * time.Second)
		s.fail("GET k", &client.GroupError{Err: client.ErrUnavailable})
		p.expect("nothing")
		s.answer("GET k", "$1 v")
		p.expect("$1 v")
	})
}

func TestAListingWaitsForTheWholeOfALongTimeout(t *testing.T) {
	play(t, Config{Timeout: 10 * time.Minute}, func(s *stage) {
		s.setAnchors("a")
		p := s.connect()
		p.send("KEYS *")
		time.Sleep(90 * time.Second)
		s.fail(whole("a", "0"), &client.GroupError{Err: client.ErrUnavailable})
		p.expect("nothing")
		s.answer(whole("a", "0"), pageOf("0", "k"))
		p.expect("*1 $1 k")
	})
}
