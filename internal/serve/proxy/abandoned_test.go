package proxy

import (
	"slices"
	"testing"
	"time"

	"example.com/muster/client"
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

// In each case the connection's reader is waiting, and not at the socket.
func TestAProgramThatHasHungUpGivesUpItsPlace(t *testing.T) {
	for name, commands := range map[string][]string{
		"a listing":       {"KEYS *"},
		"a long pipeline": slices.Repeat([]string{"GET down"}, 100*window),
		"a quit":          {"GET down", "QUIT"},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, Config{Timeout: time.Hour, MaxClients: 1}, func(s *stage) {
				s.setAnchors("down")
				gone := s.connect()
				gone.send(commands...)
				time.Sleep(time.Second)
				gone.to.Close()
				time.Sleep(2 * hangUpGrace)
				p := s.connect()
				p.send("PING")
				p.expect("+PONG")

				s.shutDown()
				if err := <-s.served; err != nil {
					s.Error(err)
				}
			})
		})
	}
}

func TestAWriteBehindAnAbandonedReadIsStillApplied(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		gone := s.connect()
		gone.send("GET k", "INCR k")
		gone.hangUp()
		time.Sleep(2 * hangUpGrace)
		s.answer("once INCR k", ":1")
	})
}

func TestAProgramThatClosesOnlyItsSendingSideGetsItsReplies(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		p, reads := s.connect(), []string{"GET a", "GET b", "GET c", "GET d"}
		p.send(append(reads, "GET down")...)
		p.to.Close()
		for _, read := range reads {
			time.Sleep(hangUpGrace / 2)
			s.answer(read, "$1 v")
			p.expect("$1 v")
		}
		time.Sleep(2 * hangUpGrace)
		p.expect("closed") // and no error
	})
}

func TestProgramsThatHaveHungUpOnOneKeyLeaveTogether(t *testing.T) {
	play(t, Config{Timeout: time.Hour}, func(s *stage) {
		for range 5 {
			gone := s.connect()
			gone.send("SET down v")
			gone.hangUp()
		}
		s.giveUp("once SET down v")
		if left := s.server.connectionCount(); left > 0 {
			s.Errorf("after 90 s, %d programs that have hung up still count as clients", left)
		}
	})
}
