package loop

import (
	"bytes"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"testing"
)

// sipper takes a little input, and then pauses until the next turn.
type sipper struct {
	echo
	left, mostOffered int
	done              chan struct{}
}

func (s *sipper) Received(data []byte) int {
	n := min(len(data), 1<<10)
	s.mostOffered = max(s.mostOffered, len(data))
	if s.left -= n; s.left == 0 {
		close(s.done)
	}
	s.conn.Pause()
	s.conn.loop.later(s.conn.Resume)
	return n
}

func TestInputDoesNotPileUpBehindAHandlerThatKeepsPausing(t *testing.T) {
	l := start(t)
	client, socket := accepted(t)
	s := &sipper{echo: echo{closed: make(chan error, 1)}, left: 16 * readSize, done: make(chan struct{})}
	input := make([]byte, s.left)
	on(l, func() { l.Adopt(socket, Deferrable, func(c *Conn) Handler { s.conn = c; return s }) })
	go client.Write(input)
	<-s.done
	if s.mostOffered > 2*readSize {
		t.Errorf("%d bytes were held", s.mostOffered)
	}
}

func TestOutputBuffersKeepLittleUnusedCapacity(t *testing.T) {
	l := start(t)
	var conns []*Conn
	for range 8 {
		client, e := connect(t, l)
		on(l, func() { *e.conn.Output() = make([]byte, 0, defaultMaxSpare/3) })
		ping(t, client)
		conns = append(conns, e.conn)
	}
	on(l, func() {
		total := 0
		for _, c := range conns {
			total += cap(c.out.data)
		}
		if total > defaultMaxSpare+len(conns)*smallBuffer {
			t.Errorf("they keep %d bytes", total)
		}
	})
}

func TestReservedOutputArrivesWholeAndInOrder(t *testing.T) {
	l := start(t)
	plain, plainEnd := connect(t, l)
	secure, secureEnd := connectTLS(t, l, func(_, _ *tls.Conn) {})
	want := make([]byte, 10*chunkSize)
	rand.NewChaCha8([32]byte{}).Read(want)
	for client, e := range map[io.Reader]*echo{plain: plainEnd, secure: secureEnd} {
		for i, rest := 0, want; len(rest) > 0; i++ {
			n := min(len(rest), []int{100, chunkSize / 3, chunkSize + 1, chunkSize}[i%4])
			on(l, func() {
				e.conn.Reserve(n)
				*e.conn.Output() = append(*e.conn.Output(), rest[:n]...)
				if held := len(e.conn.out.data); held > chunkSize+1 {
					t.Errorf("one buffer has %d bytes", held)
				}
			})
			rest = rest[n:]
		}
		got := make([]byte, len(want))
		if _, err := io.ReadFull(client, got); err != nil || !bytes.Equal(got, want) {
			t.Errorf("the output differs; error %v", err)
		}
	}
}

func TestTheBufferOfALongReplyIsChargedOrFreed(t *testing.T) {
	const size = 15 << 20
	for left := size; left > 0; left /= 2 {
		c := &Conn{loop: &Loop{MaxSpare: 1}, socket: new(Socket)}
		c.Reserve(size)
		c.out.data = c.out.data[:size]
		c.Reserve(1)
		c.next()
		c.take(size - left)
		c.limitSpare()
		held := cap(c.out.data)
		for _, b := range c.earlier {
			held += cap(b.data)
		}
		if charged := c.Unsent() + c.Slack(); held > charged+64<<10 {
			t.Errorf("with %d bytes to send it holds %d, and is charged for %d", left, held, charged)
		}
	}
}
