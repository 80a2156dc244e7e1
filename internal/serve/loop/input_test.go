package loop

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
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

// Each connection sends a command and gets it back. The clients' own buffers are let go before the heap is measured.
func TestIdleConnectionsKeepLittleOfTheirLargestCommand(t *testing.T) {
	const sample, most = 100, 8 << 10
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // to empty the pools
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	for _, size := range []int{7 << 10, 200 << 10} {
		l := start(t)
		on(l, func() { l.MaxSpare = 1 })
		var clients []*tls.Conn
		for range sample {
			client, _ := connectTLS(t, l, func(_, _ *tls.Conn) {})
			ping(t, client)
			clients = append(clients, client)
		}
		command := append(make([]byte, size), '\n')
		before := heap()
		for _, client := range clients {
			go client.Write(command)
			_, err := io.CopyN(io.Discard, client, int64(len(command)))
			must(t, err)
			inputOf(client).shrink()
		}
		on(l, func() {})
		if each := (heap() - before) / sample; each > most {
			t.Errorf("after a command of %d KiB, each idle connection keeps %d KiB more", size>>10, each>>10)
		}
		runtime.KeepAlive(clients)
	}
}

// halting is a connection that holds back the last byte of each write, until the next.
type halting struct {
	net.Conn
	halts bool
	held  []byte
}

func (h *halting) Write(p []byte) (int, error) {
	out := append(h.held, p...)
	h.held = nil
	if h.halts {
		out, h.held = out[:len(out)-1], []byte{p[len(p)-1]}
	}
	_, err := h.Conn.Write(out)
	return len(p), err
}

type metered struct {
	echo
	undecrypted chan int
}

func (m *metered) Undecrypted(bytes int) { m.undecrypted <- bytes }

func TestAnUnfinishedTLSRecordIsReportedAndSurvivesShrinking(t *testing.T) {
	l := start(t)
	client, e := connectTLS(t, l, func(_, _ *tls.Conn) {})
	ping(t, client)
	link, m := &halting{Conn: client.NetConn(), halts: true}, &metered{undecrypted: make(chan int, 10_000)}
	*fieldOf[net.Conn](client, "conn") = link
	on(l, func() { l.MaxSpare, m.echo, e.conn.handler = 1, *e, m })

	line := append(bytes.Repeat([]byte("x"), 1000), '\n')
	_, err := client.Write(line)
	must(t, err)
	for <-m.undecrypted < len(line) {
	}
	link.halts = false
	_, err = client.Write(line)
	must(t, err)
	got := make([]byte, 2*len(line))
	if _, err := io.ReadFull(client, got); err != nil || !bytes.Equal(got, bytes.Repeat(line, 2)) {
		t.Errorf("the input differs; error %v", err)
	}
	for <-m.undecrypted > 0 {
	}
}
