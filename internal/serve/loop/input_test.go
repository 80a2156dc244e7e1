package loop

import (
	"bytes"
	"crypto/tls"
	"runtime"
	"testing"
	"time"

	"example.com/muster/internal/lab/openbug"
)

// scripted does what a test says with its input.
type scripted struct {
	echo
	received func(c *Conn, data []byte) int
	withheld int
}

func (s *scripted) Received(data []byte) int { return s.received(s.conn, data) }
func (s *scripted) Drained()                 {}
func (s *scripted) Withheld(bytes int)       { s.withheld = bytes }

// script gives e's connection a new handler. It must be called on the loop.
func script(e *echo, received func(c *Conn, data []byte) int) *scripted {
	s := &scripted{echo: *e, received: received}
	e.conn.handler = s
	return s
}

// Until a client is trusted, each TLS record of a read is offered by itself.
func TestAHandlerThatPausesDuringAReadIsToldOfTheRest(t *testing.T) {
	l := start(t)
	const rest, recordOverhead = 1000, 22 // so that it is one record of TLS 1.3
	client, e := connectTLS(t, l, func(_, _ *tls.Conn) {})
	ping(t, client)
	on(l, func() {
		s := script(e, func(c *Conn, data []byte) int {
			c.Trust()
			c.Pause()
			return len(data)
		})
		e.conn.socket.LimitUntilTrusted()
		client.Write([]byte("password"))
		client.Write(make([]byte, rest))
		// The records are collected, so that they arrive as one read.
		var records []byte
		for deadline := time.Now().Add(time.Minute); len(records) < len("password")+rest+2*recordOverhead && time.Now().Before(deadline); {
			if n, err := rawReceive(e.conn.fd, l.raw); err == nil {
				records = append(records, l.raw[:n]...)
			}
		}
		e.conn.decrypt(records)
		if e.conn.in.len() != rest || s.withheld != rest {
			t.Errorf("the loop keeps %d bytes of %d, and the handler knows of %d", e.conn.in.len(), rest, s.withheld)
		}
	})
}

func TestADroppedConnectionGivesUpItsInputAtOnce(t *testing.T) {
	l := start(t)
	_, e := connect(t, l)
	on(l, func() {
		s := script(e, func(*Conn, []byte) int { return 0 })
		e.conn.offer(make([]byte, readSize))
		s.received = func(c *Conn, data []byte) int {
			c.Abort()
			return len(data)
		}
		e.conn.offer([]byte("more"))
		if held := cap(e.conn.in.data); held > 0 {
			t.Errorf("it keeps %d bytes", held)
		}
	})
}

func TestInputBuffersKeepLittleUnusedCapacity(t *testing.T) {
	l := start(t)
	var ends []*echo
	for range 8 {
		_, e := connect(t, l)
		ends = append(ends, e)
	}
	on(l, func() {
		l.MaxSpare = 3 * readSize
		total := 0
		for _, e := range ends {
			script(e, func(_ *Conn, data []byte) int { return bytes.IndexByte(data, '\n') + 1 })
			e.conn.offer(make([]byte, readSize))
			e.conn.offer([]byte("\n"))
			total += cap(e.conn.in.data)
		}
		if total > l.MaxSpare+len(ends)*smallBuffer {
			t.Errorf("they keep %d bytes", total)
		}
	})
}

// crypto/tls never shrinks the buffer that it reads records into, and no budget counts that buffer.
func TestOpenBugIdleTLSConnectionsOutgrowASmallVoter(t *testing.T) {
	const sample, defaultMaxClients, leastMemory = 20, 10_000, 256 << 20
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // to empty the pools
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	l := start(t)
	var clients []*tls.Conn
	done := make(chan struct{}, sample)
	for range sample {
		client, e := connectTLS(t, l, func(_, _ *tls.Conn) {})
		on(l, func() {
			script(e, func(_ *Conn, data []byte) int {
				if data[len(data)-1] == '\n' {
					done <- struct{}{}
				}
				return len(data)
			})
		})
		clients = append(clients, client)
	}
	before := heap()
	for _, client := range clients {
		_, err := client.Write(append(make([]byte, 200<<10), '\n'))
		must(t, err)
		<-done
	}
	each := (heap() - before) / sample
	runtime.KeepAlive(clients)
	openbug.MayShow(t, each*defaultMaxClients > leastMemory,
		"each idle connection keeps %d KiB more after one large command, so %d keep %d MiB", each>>10, defaultMaxClients, each*defaultMaxClients>>20)
}
