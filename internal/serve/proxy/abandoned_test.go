package proxy

import (
	"strings"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/openbug"
)

// giveUp ends a call as the client does when a group has been down for 90 s.
func (s *stage) giveUp(text string) {
	s.Helper()
	time.Sleep(90 * time.Second)
	s.fail(text, &client.GroupError{Err: client.ErrUnavailable})
}

func TestAReadIsNotTriedAgainForAProgramThatHasHungUp(t *testing.T) {
	play(t, Config{Timeout: time.Hour, MaxClients: 1}, func(s *stage) {
		gone := s.connect()
		gone.send("GET down")
		gone.hangUp()
		s.giveUp("GET down")
		s.expectCalls()
		p := s.connect()
		p.send("PING")
		p.expect("+PONG")
	})
}

// If the read failed, its program could delete the key through the next proxy, which would know of no failure.
func TestAReadIsTriedAgainDuringAShutdown(t *testing.T) {
	play(t, Config{Timeout: time.Hour}, func(s *stage) {
		p := s.connect()
		p.send("GET down")
		s.shutDown()
		s.giveUp("GET down")
		s.answer("GET down", "$1 v")
		p.expect("$1 v", "closed")
	})
}

func TestOpenBugAListingOfAProgramThatHasHungUpHoldsItsPlaceUntilTheTimeout(t *testing.T) {
	play(t, Config{Timeout: time.Hour, MaxClients: 1}, func(s *stage) {
		s.setAnchors("down")
		gone := s.connect()
		gone.send("KEYS *")
		gone.hangUp()
		s.giveUp(whole("down", "0"))
		reply := s.connect().next()
		openbug.Shows(s, strings.HasPrefix(reply, "-ERR max number of clients"), "no program is connected, and a new one gets %s", reply)

		began := time.Now()
		s.shutDown()
		<-s.served
		took := time.Since(began)
		openbug.Shows(s, took > 30*time.Minute, "the shutdown waited %v for a listing that nobody wants", took)
	})
}

func TestOpenBugProgramsThatHaveHungUpOnOneKeyLeaveOneAtATime(t *testing.T) {
	const clients = 5
	play(t, Config{Timeout: time.Hour}, func(s *stage) {
		for range clients {
			gone := s.connect()
			gone.send("SET down v")
			gone.hangUp()
		}
		s.giveUp("once SET down v")
		left := s.server.connectionCount()
		openbug.Shows(s, left == clients-1, "after 90 s, %d of %d programs that have hung up still count as clients", left, clients)
	})
}
