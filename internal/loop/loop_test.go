package loop

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"testing"
	"time"
)

// start runs a loop with no work of its own until the test ends.
func start(t testing.TB) *Loop {
	t.Helper()
	l, err := New()
	if err != nil {
		t.Fatal(err)
	}
	go l.Run(func() time.Duration { return l.Now() + time.Hour })
	t.Cleanup(func() {
		l.Post(l.Stop)
		<-l.Done()
	})
	return l
}

// on runs f on the loop and waits for it.
func on(l *Loop, f func()) {
	done := make(chan struct{})
	l.Post(func() { f(); close(done) })
	<-done
}

func listen(t testing.TB) net.Listener {
	t.Helper()
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { ln.Close() })
	return ln
}

func dial(t testing.TB, ln net.Listener) *net.TCPConn {
	t.Helper()
	nc, err := net.Dial("tcp", ln.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	nc.SetDeadline(time.Now().Add(time.Minute))
	t.Cleanup(func() { nc.Close() })
	return nc.(*net.TCPConn)
}

// echo sends back whole lines, and pauses while too many are unsent.
type echo struct {
	conn       *Conn
	mostUnsent int
	closed     chan error
}

const echoBacklog = 64 << 10

func (e *echo) Received(data []byte) (consumed int) {
	for e.conn.Unsent() < echoBacklog {
		n := bytes.IndexByte(data[consumed:], '\n') + 1
		if n == 0 {
			return consumed
		}
		out := e.conn.Output()
		*out = append(*out, data[consumed:consumed+n]...)
		consumed += n
		e.mostUnsent = max(e.mostUnsent, e.conn.Unsent())
	}
	e.conn.Pause()
	return consumed
}

func (e *echo) Drained()         { e.conn.Resume() }
func (e *echo) Ended()           { e.conn.Close() }
func (e *echo) Closed(err error) { e.closed <- err }

// connect returns a client whose other end is an echo on l.
func connect(t testing.TB, l *Loop) (*net.TCPConn, *echo) {
	t.Helper()
	ln := listen(t)
	client := dial(t, ln)
	nc, err := ln.Accept()
	if err != nil {
		t.Fatal(err)
	}
	e := &echo{closed: make(chan error, 1)}
	on(l, func() { l.Adopt(nc, func(c *Conn) Handler { e.conn = c; return e }) })
	return client, e
}

// lines returns size random bytes that end in a newline.
func lines(size int) []byte {
	text := make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(text)
	text[size-1] = '\n'
	return text
}

func TestEveryByteComesBackThroughBackPressureAndHalfClose(t *testing.T) {
	client, e := connect(t, start(t))
	want := lines(32 << 20)
	go func() {
		client.Write(want)
		client.CloseWrite()
	}()
	time.Sleep(100 * time.Millisecond) // let the kernel's buffers fill
	got, err := io.ReadAll(client)
	if err != nil || !bytes.Equal(got, want) {
		t.Fatalf("read %d of %d bytes, error %v", len(got), len(want), err)
	}
	if err := <-e.closed; err != nil {
		t.Errorf("closed with %v", err)
	}
	if e.mostUnsent > 2*echoBacklog {
		t.Errorf("%d bytes were unsent at once", e.mostUnsent)
	}
}

func TestResumeOffersWhatWasLeftWithoutNewInput(t *testing.T) {
	l := start(t)
	client, e := connect(t, l)
	on(l, e.conn.Pause)
	client.Write([]byte("held\n"))
	client.SetReadDeadline(time.Now().Add(50 * time.Millisecond))
	if n, _ := client.Read(make([]byte, 1)); n > 0 {
		t.Fatal("a paused connection was answered")
	}
	on(l, e.conn.Resume)
	client.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := io.ReadFull(client, make([]byte, len("held\n"))); err != nil {
		t.Fatal(err)
	}
}

func TestResetIsReportedAndLaterCallsAreHarmless(t *testing.T) {
	l := start(t)
	client, e := connect(t, l)
	client.SetLinger(0)
	client.Close()
	if err := <-e.closed; err == nil {
		t.Error("a reset was reported as a clean close")
	}
	on(l, func() {
		*e.conn.Output() = append(*e.conn.Output(), "late"...)
		e.conn.Pause()
		e.conn.Resume()
		e.conn.Close()
		e.conn.Abort()
	})
	on(l, func() {})
	if len(e.closed) > 0 {
		t.Error("Closed was called twice")
	}
}

func TestWorkIsCalledWhenItAsks(t *testing.T) {
	l, err := New()
	if err != nil {
		t.Fatal(err)
	}
	const alarm = 20 * time.Millisecond
	turns := 0
	l.Run(func() time.Duration {
		if turns++; l.Now() >= alarm {
			l.Stop()
		}
		return alarm
	})
	if turns > 3 {
		t.Errorf("the loop took %d turns to wait for one alarm", turns)
	}
}

func TestIdleStrangersCannotLockOthersOut(t *testing.T) {
	ln := listen(t)
	go Accept(ln, slog.New(slog.DiscardHandler), func(nc net.Conn) {
		defer nc.Close()
		io.CopyN(nc, nc, 1)
	})
	oldest := dial(t, ln)
	for range maxStrangers {
		dial(t, ln)
	}
	if _, err := oldest.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("the oldest stranger read %v, want to be cut off", err)
	}
	newest := dial(t, ln)
	newest.Write([]byte{1})
	if _, err := newest.Read(make([]byte, 1)); err != nil {
		t.Errorf("the newest stranger was not served: %v", err)
	}
}
