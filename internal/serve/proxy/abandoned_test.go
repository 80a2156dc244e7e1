package proxy

import (
	"net"
	"os"
	"slices"
	"syscall"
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

func TestAReadOfOneHashSlotWaitsOnlyForItsOwnOrphans(t *testing.T) {
	for _, c := range []struct{ write, read, call, reply string }{
		{"SET up v", "SESSION.DESCRIBE up", "SESSION.DESCRIBE up", "$-1"},
		{"LOOKUP.RESERVE value tag up", "LOOKUP.KEYS value tag ONLY", "LOOKUP.KEYS value tag PREFIX  ONLY", "*0"},
		{"SET {up}1 v", "SESSION.FIND x 0 PREFIX {up}", "SESSION.FIND {up} 0 PREFIX {up}", "*2 $1 0 *0"},
		{"SET {up}1 v", "SESSION.COUNT x 0 PREFIX {up}", "SESSION.COUNT {up} 0 PREFIX {up}", "*2 $1 0 :1"},
	} {
		t.Run(c.read, func(t *testing.T) {
			play(t, Config{Unordered: true}, func(s *stage) {
				gone, p := s.connect(), s.connect()
				gone.send("SET down v", c.write)
				gone.hangUp()
				p.send(c.read)
				s.expectCalls("once SET down v", "once "+c.write)
				s.answer("once "+c.write, "+OK")
				s.answer(c.call, c.reply)
				p.expect(c.reply)
			})
		})
	}
}

// withFile is a pipe that shows the kernel's side of another socket.
type withFile struct {
	duplex
	file *os.File
}

func (w withFile) SyscallConn() (syscall.RawConn, error) { return w.file.SyscallConn() }

func TestAHangUpIsSeenThoughThereIsNoRoomToReadUpToIt(t *testing.T) {
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	near, far := os.NewFile(uintptr(ends[0]), "near"), os.NewFile(uintptr(ends[1]), "far")
	defer near.Close()
	play(t, Config{Timeout: time.Hour}, func(s *stage) {
		s.server.buffered.Add(DefaultMaxBuffers / 2)
		defer s.server.buffered.Add(-DefaultMaxBuffers / 2)
		gone := s.connectBy(func(d duplex) net.Conn { return withFile{d, near} })
		gone.send(slices.Repeat([]string{"GET down"}, 10*window)...)
		time.Sleep(3 * hangUpGrace)
		gone.expect("nothing")
		gone.to.Close()
		far.Close()
		time.Sleep(2 * hangUpGrace)
		if s.server.connectionCount() > 0 {
			s.Error("a program that has hung up still counts as a client")
		}
	})
}
