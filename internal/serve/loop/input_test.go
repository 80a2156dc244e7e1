package loop

import (
	"bytes"
	"crypto/tls"
	"io"
	"runtime"
	"testing"
	"time"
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

type metered struct {
	echo
	tlsInput
}

func (m *metered) HeldByTLS(kept int, unfinished bool) { m.tlsInput = tlsInput{kept, unfinished} }

// Each connection sends a command and gets it back. The clients read beneath their TLS, so only the loop's side grows.
func TestAnIdleConnectionKeepsLittleBeyondWhatItsHandlerIsTold(t *testing.T) {
	const sample, slack, mostTold = 100, 2 << 10, 20 << 10
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	for _, size := range []int{7 << 10, 200 << 10} {
		l := start(t)
		meters := map[*tls.Conn]*metered{}
		for range sample {
			client, e := connectTLS(t, l, func(_, _ *tls.Conn) {})
			ping(t, client)
			on(l, func() {
				meters[client] = &metered{echo: *e}
				l.MaxSpare, e.conn.handler = 1, meters[client]
			})
		}
		command := append(make([]byte, size), '\n')
		before, told := heap(), int64(0)
		for client, m := range meters {
			go client.Write(command)
			_, err := io.CopyN(io.Discard, client.NetConn(), int64(len(command)))
			must(t, err)
			on(l, func() { told += int64(m.kept) })
		}
		if each := (heap() - before) / sample; each > 2*told/sample+slack {
			t.Errorf("after a command of %d KiB, each idle connection keeps %d KiB more, and its handler was told of %d", size>>10, each>>10, told/sample>>10)
		}
		if each := told / sample; each > mostTold {
			t.Errorf("after a command of %d KiB, each connection is charged %d KiB, so 10,000 may not fit", size>>10, each>>10)
		}
		runtime.KeepAlive(meters)
	}
}
