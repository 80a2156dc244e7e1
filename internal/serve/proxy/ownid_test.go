package proxy

import (
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/store/session"
)

func TestAWriteWithItsOwnIDIsAsOldAsTheStallThatItMayHaveWaitedFor(t *testing.T) {
	const update, frozen = "SESSION.UPDATE k 1 v id repeat", 10 * time.Minute
	play(t, Config{}, func(s *stage) {
		p := s.connect()
		expectAge := func(text, reply string, want time.Duration) {
			s.Helper()
			if got := client.Waited(s.calls[0].ctx).Truncate(time.Minute); got != want {
				s.Errorf("%s counts as %v old, want %v", text, got, want)
			}
			s.answer(text, reply)
		}
		settle()
		s.server.stalls.mu.Lock()
		s.server.stalls.checkedAt = time.Now().Add(-frozen)
		s.server.stalls.mu.Unlock()

		p.send(update)
		expectAge("once "+update, "+OK", frozen)
		p.send("MULTI", update, "EXEC")
		expectAge("together "+update, "*1 +OK", frozen)
		plain := strings.TrimSuffix(update, " id repeat")
		p.send(plain)
		expectAge("once "+plain, "+OK", 0)
		time.Sleep(afterStall)
		p.send(update)
		expectAge("once "+update, "+OK", 0)
	})
}

// elsewhere is a connection from another machine.
type elsewhere struct{ duplex }

func (elsewhere) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)} }

func (s *stage) connectFromElsewhere() *program {
	return s.connectBy(func(d duplex) net.Conn { return elsewhere{d} })
}

const ownWrite = "SESSION.UPDATE k 1 v ID repeat"

// ageOfOwnWrite answers ownWrite, and returns how old the fleet was told that it is.
func ageOfOwnWrite(s *stage, p *program) time.Duration {
	s.Helper()
	s.expectCalls("once " + ownWrite)
	age := client.Waited(s.calls[0].ctx)
	s.answer("once "+ownWrite, "+OK")
	p.expect("+OK")
	return age
}

// The fleet is told how old a write is, and sends none that may have outlived its ID.
func TestARepeatThatWaitsOutsideTheProxyIsAsOldAsThatWait(t *testing.T) {
	memory := session.IDMemory(0)
	behindAPipeline := func(s *stage, p *program) {
		earlier := "SET k " + strings.Repeat("v", 1<<10)
		count := 4 * window
		p.send(append(slices.Repeat([]string{earlier}, count), ownWrite)...)
		for range count {
			time.Sleep(5 * memory / time.Duration(count))
			s.answer("once "+earlier, "+OK")
			p.expect("+OK")
		}
	}
	for name, c := range map[string]struct {
		connect func(*stage) *program
		deliver func(*stage, *program)
	}{
		"behind a long pipeline":   {(*stage).connect, behindAPipeline},
		"behind a remote pipeline": {(*stage).connectFromElsewhere, behindAPipeline},
		"on a link that is cut": {(*stage).connectFromElsewhere, func(_ *stage, p *program) {
			time.Sleep(2 * memory)
			p.send(ownWrite)
		}},
		"behind other commands on that link": {(*stage).connectFromElsewhere, func(_ *stage, p *program) {
			time.Sleep(2 * memory)
			for range 3 {
				p.send("PING")
				p.expect("+PONG")
				time.Sleep(200 * time.Millisecond)
			}
			p.send(ownWrite)
		}},
		"behind other commands on a slow link": {(*stage).connectFromElsewhere, func(_ *stage, p *program) {
			for range 100 {
				p.sendBytes([]byte("PI"))
				time.Sleep(4 * time.Second)
				p.sendBytes([]byte("NG\r\n"))
				p.expect("+PONG")
				time.Sleep(100 * time.Millisecond)
			}
			p.send(ownWrite)
		}},
		"on a link that lets a few bytes through": {(*stage).connectFromElsewhere, func(_ *stage, p *program) {
			for _, piece := range strings.SplitAfter("*6 $14 SESSION.UPDATE $1 k $1 1 $1 v $2 ID $6 repeat", " ") {
				time.Sleep(memory / 5)
				p.sendBytes([]byte(strings.TrimSpace(piece) + "\r\n"))
			}
		}},
	} {
		play(t, Config{Timeout: time.Hour}, func(s *stage) {
			p, sent := c.connect(s), time.Now()
			c.deliver(s, p)
			if unseen := time.Since(sent) - ageOfOwnWrite(s, p); unseen > time.Second {
				s.Errorf("[exactly-once] %s, a repeat waited for %v that the proxy did not count", name, unseen)
			}
		})
	}
}

func TestAWriteWithItsOwnIDIsNewIfNothingCanHaveHeldItUp(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		near, far := s.connect(), s.connectFromElsewhere()
		expectNew := func(what string, p *program) {
			p.send(ownWrite)
			if age := ageOfOwnWrite(s, p); age > 2*time.Second {
				s.Errorf("%s counts as %v old", what, age)
			}
		}
		time.Sleep(time.Hour)
		expectNew("the write of an idle program on this machine", near)
		far.send(ownWrite)
		ageOfOwnWrite(s, far)
		for range 300 {
			time.Sleep(time.Second)
			expectNew("a later write from another machine", far)
		}
	})
}

// Every packet of the backlog is full, and ends with a whole command.
func TestARepeatBehindFullPacketsIsAsOldAsTheFirstOfThem(t *testing.T) {
	play(t, Config{Timeout: time.Hour}, func(s *stage) {
		const packet = "PING\r\n"
		p, sent := s.connectFromElsewhere(), time.Now()
		settle()
		s.server.mu.Lock()
		for c := range s.server.conns {
			c.reads.packets.Size = len(packet)
		}
		s.server.mu.Unlock()
		for range 300 {
			p.sendBytes([]byte(packet))
			p.expect("+PONG")
			time.Sleep(time.Second)
		}
		p.send(ownWrite)
		if unseen := time.Since(sent) - ageOfOwnWrite(s, p); unseen > time.Second {
			s.Errorf("[exactly-once] a repeat waited for %v that the proxy did not count", unseen)
		}
	})
}
