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

func heapInUse() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // to empty the pools
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// keptAfterEcho has many connections each send a command and get it back, with no budget for spare capacity. It returns by how much
// each has grown, and what its handler was told of. The clients read beneath their TLS, so only the loop's side grows.
func keptAfterEcho(t *testing.T, size int, prepare func(*Conn)) (each, told int64) {
	const sample = 100
	l := start(t)
	meters := map[*tls.Conn]*metered{}
	for range sample {
		client, e := connectTLS(t, l, func(_, _ *tls.Conn) {})
		ping(t, client)
		on(l, func() {
			meters[client] = &metered{echo: *e}
			l.MaxSpare, e.conn.handler = 1, meters[client]
			prepare(e.conn)
		})
	}
	command := append(make([]byte, size), '\n')
	before := heapInUse()
	for client, m := range meters {
		go client.Write(command)
		_, err := io.CopyN(io.Discard, client.NetConn(), int64(len(command)))
		must(t, err)
		on(l, func() { told += int64(m.kept) })
	}
	each = (heapInUse() - before) / sample
	runtime.KeepAlive(meters)
	return each, told / sample
}

func TestIdleConnectionsKeepLittleOfTheirLargestCommand(t *testing.T) {
	const most = 8 << 10
	for _, size := range []int{7 << 10, 200 << 10} {
		if each, told := keptAfterEcho(t, size, func(*Conn) {}); max(each, told) > most {
			t.Errorf("after a command of %d KiB, each idle connection keeps %d KiB more, and is charged %d", size>>10, each>>10, told>>10)
		}
	}
}

// The loop cannot free TLS's buffers here, as after a release of Go that has renamed them.
func TestAnIdleConnectionKeepsLittleBeyondWhatItsHandlerIsTold(t *testing.T) {
	const slack, mostTold = 2 << 10, 20 << 10
	for _, size := range []int{7 << 10, 200 << 10} {
		each, told := keptAfterEcho(t, size, func(c *Conn) { c.tlsBuffers.records = nil })
		if each > 2*told+slack {
			t.Errorf("after a command of %d KiB, each idle connection keeps %d KiB more, and its handler was told of %d", size>>10, each>>10, told>>10)
		}
		if told > mostTold {
			t.Errorf("after a command of %d KiB, each connection is charged %d KiB, so 10,000 may not fit", size>>10, told>>10)
		}
	}
}

// So idle connections leave the budget for spare capacity to busy ones.
func TestTLSKeepsItsBuffersOnlyWhileAConnectionIsInUse(t *testing.T) {
	l := start(t)
	client, e := connectTLS(t, l, func(_, _ *tls.Conn) {})
	line := append(make([]byte, 15<<10), '\n')
	for _, end := range []func(){
		func() { l.trimBuffers(l.trimmed + time.Hour); l.trimBuffers(l.trimmed + time.Hour) },
		e.conn.Abort,
	} {
		on(l, func() { l.trimmed = l.Now() + time.Hour }) // the loop does not trim by itself
		go client.Write(line)
		_, err := io.ReadFull(client, make([]byte, len(line)))
		must(t, err)
		on(l, func() {
			busy := l.spareTLS
			end()
			if busy <= 2*smallBuffer || l.spareTLS != 0 || e.conn.tlsBuffers.spare() != 0 {
				t.Errorf("TLS kept %d bytes while the connection was in use, and %d afterwards", busy, l.spareTLS)
			}
		})
	}
}

func TestUnreadInputIsCountedWhileTheKernelHasIt(t *testing.T) {
	l := start(t)
	client, e := connect(t, l)
	awaitUnread := func(want int) {
		for got := -1; got != want; time.Sleep(time.Millisecond) {
			on(l, func() { got = e.conn.Unread() })
		}
	}
	on(l, e.conn.Pause)
	n, err := client.Write([]byte("a line\n"))
	must(t, err)
	awaitUnread(n)
	on(l, e.conn.Resume)
	awaitUnread(0)
}
