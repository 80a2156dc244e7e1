package loop

import "testing"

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
	s.conn.Resume()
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
