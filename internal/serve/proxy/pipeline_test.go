package proxy

import (
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/store/keyspace"
)

// A library whose timeout passes sends its whole pipeline again.
func TestAPipelineThatWritesIsAnsweredWithinTheTimeout(t *testing.T) {
	const failed = "-ERR not applied..."
	longRead := "GET {crowded}" + kilobyte[:100]
	for name, c := range map[string]struct{ commands, replies []string }{
		"a write, then a read":       {[]string{"INCR up", "GET down"}, []string{":1", failed}},
		"a write, then a listing":    {[]string{"INCR up", "KEYS *"}, []string{":1", failed}},
		"two listings, then a write": {[]string{"DBSIZE", "SCAN 0", "INCR up"}, []string{failed, failed, failed}},
		"reads that have no room, then a write that has been read ahead": {
			append(slices.Repeat([]string{longRead}, window-1), "INCR up"), slices.Repeat([]string{failed}, window),
		},
		"a write far behind a listing": {
			slices.Concat([]string{"DBSIZE"}, slices.Repeat([]string{"GET " + kilobyte[:1000]}, 100), []string{"INCR up"}), slices.Repeat([]string{failed}, 102),
		},
		"a write behind a full window": {
			append(slices.Repeat([]string{"GET down"}, 10*window-1), "INCR up"), slices.Repeat([]string{failed}, 10*window),
		},
		"many windows of writes": {slices.Repeat([]string{"INCR down"}, 10*window), slices.Repeat([]string{failed}, 10*window)},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, Config{}, func(s *stage) {
				s.setAnchors("down")
				s.server.shares.late.TryAcquire(lateWork)
				s.late[keyspace.HashSlot([]byte("crowded"))].Store(true)
				p := s.connect()
				p.send(c.commands...)
				if c.replies[0] == ":1" {
					s.answer("once INCR up", ":1")
				}
				time.Sleep(DefaultTimeout + time.Second)
				p.expect(c.replies...)

				p.send("GET alone")
				time.Sleep(time.Hour)
				s.answer("GET alone", "$1 v")
				p.expect("$1 v")
			})
		})
	}
}

func TestAPipelineThatOnlyReadsWaitsThoughAnEarlierOneWrote(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		s.setAnchors("a")
		p := s.connect()
		p.send("INCR up")
		s.answer("once INCR up", ":1")
		p.expect(":1")
		p.send("KEYS *", "MULTI", "GET k", "EXEC")
		time.Sleep(time.Hour)
		s.answer(whole("a", "0"), pageOf("0", "k"))
		s.answer("read GET k", "*1 $1 v")
		p.expect("*1 $1 k", "+OK", "+QUEUED", "*1 $1 v")
	})
}

func TestAReadBehindASlowWriteHasATimeoutOfItsOwn(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		p := s.connect()
		p.send("INCR slow")
		time.Sleep(DefaultTimeout - time.Second)
		p.send("GET k")
		s.answer("once INCR slow", ":1")
		time.Sleep(DefaultTimeout / 2)
		s.answer("GET k", "$1 v")
		p.expect(":1", "$1 v")
	})
}

func TestAReadThatArrivesLongAfterItsPipelinesWriteHasATimeout(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		p := s.connect()
		p.sendBytes([]byte("INCR up\r\nGET do"))
		s.answer("once INCR up", ":1")
		p.sendBytes([]byte("wn\r\n"))
		time.Sleep(DefaultTimeout + time.Second)
		p.expect(":1", "-ERR not applied...")
	})
}

func TestAWriteBehindRepliesThatWaitForAReadIsAnsweredWithinTheTimeout(t *testing.T) {
	play(t, Config{Unordered: true, MaxBuffers: 1 << 20}, func(s *stage) {
		p := s.connect()
		p.send("GET down", "GET large")
		s.answer("GET large", "$300000 "+strings.Repeat("v", 300000))
		p.send("PING", "INCR up")
		time.Sleep(DefaultTimeout)
		p.expect(notApplied, "$300000...", "+PONG")
		time.Sleep(time.Second)
		p.expect(notApplied)
	})
}

func TestAPipelineThatWaitsAndCannotBeReadIsNeverApplied(t *testing.T) {
	play(t, Config{MaxBuffers: 1 << 22}, func(s *stage) {
		s.setAnchors("down")
		p := s.connect()
		p.send(slices.Concat([]string{"DBSIZE"}, slices.Repeat([]string{"ECHO " + kilobyte}, 3000), []string{"INCR up"})...)
		time.Sleep(DefaultTimeout + time.Second)
		p.expect("closed")
		if left := s.server.connectionCount(); left > 0 {
			s.Error("the connection may still start commands")
		}
	})
}

func TestALoneReadWaitsThoughTheWriteBeforeItFilledTheInput(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		p := s.connect()
		p.sendBytes([]byte(fullWrite + "\r\n"))
		s.answer("once "+fullWrite, "+OK")
		p.expect("+OK")
		p.send("GET down")
		time.Sleep(time.Hour)
		s.answer("GET down", "$1 v")
		p.expect("$1 v")
	})
}

func TestAReadThatCameWithAWriteThatFilledTheInputHasATimeout(t *testing.T) {
	near, far, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer near.Close()
	defer far.Close()
	if _, err := far.WriteString("so the kernel says that input is waiting"); err != nil {
		t.Fatal(err)
	}
	play(t, Config{}, func(s *stage) {
		p := s.connectBy(func(d duplex) net.Conn { return withFile{d, near} })
		p.sendBytes([]byte(fullWrite + "\r\n"))
		s.answer("once "+fullWrite, "+OK")
		p.send("GET down")
		time.Sleep(DefaultTimeout)
		p.expect("+OK", notApplied)
	})
}

// fullWrite fills a connection's first read, with the end of its line.
var fullWrite = "SET up " + strings.Repeat("v", minInput-len("SET up \r\n"))
