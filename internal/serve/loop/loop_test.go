package loop

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"log/slog"
	"math/big"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"example.com/muster/internal/lab/require"
)

var must = require.NoError

// start runs a loop with no work of its own until the test ends.
func start(t testing.TB) *Loop { return startWith(t, Sleep{Until: time.Hour}) }

func startWith(t testing.TB, sleep Sleep) *Loop {
	t.Helper()
	l, err := New()
	must(t, err)
	go l.Run(func() Sleep { return sleep })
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
	must(t, err)
	t.Cleanup(func() { ln.Close() })
	return ln
}

func dial(t testing.TB, ln net.Listener) *net.TCPConn {
	t.Helper()
	nc, err := net.Dial("tcp", ln.Addr().String())
	must(t, err)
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

// accepted returns both ends of a new connection.
func accepted(t testing.TB) (*net.TCPConn, *Socket) {
	t.Helper()
	ln := listen(t)
	client := dial(t, ln)
	nc, err := ln.Accept()
	must(t, err)
	return client, &Socket{TCPConn: nc.(*net.TCPConn)}
}

func adoptEcho(l *Loop, nc net.Conn, urgency Urgency) *echo {
	e := &echo{closed: make(chan error, 1)}
	on(l, func() { l.Adopt(nc, urgency, func(c *Conn) Handler { e.conn = c; return e }) })
	return e
}

// connect returns a client whose other end is an echo on l.
func connect(t testing.TB, l *Loop) (*net.TCPConn, *echo) {
	t.Helper()
	client, socket := accepted(t)
	return client, adoptEcho(l, socket, Deferrable)
}

// connectTLS is like connect, but first lets greet talk ahead of the adoption.
func connectTLS(t testing.TB, l *Loop, greet func(client, server *tls.Conn)) (*tls.Conn, *echo) {
	t.Helper()
	public, key, _ := ed25519.GenerateKey(nil)
	cert, err := x509.CreateCertificate(nil, &x509.Certificate{SerialNumber: big.NewInt(1)}, &x509.Certificate{}, public, key)
	must(t, err)
	config := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{cert}, PrivateKey: key}}, InsecureSkipVerify: true}
	nc, socket := accepted(t)
	client, server := tls.Client(nc, config), tls.Server(socket, config)
	go server.Handshake()
	must(t, errors.Join(client.Handshake(), server.Handshake()))
	greet(client, server)
	return client, adoptEcho(l, server, Deferrable)
}

// ping sends a line, and waits for it to come back.
func ping(t testing.TB, client net.Conn) {
	t.Helper()
	client.Write([]byte("\n"))
	if _, err := client.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
}

// lines returns size random bytes that end in a newline.
func lines(size int) []byte {
	text := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(size)}).Read(text)
	text[size-1] = '\n'
	return text
}

func TestEveryByteComesBackThroughBackPressureAndHalfClose(t *testing.T) {
	t.Run("plain", func(t *testing.T) {
		client, e := connect(t, start(t))
		checkEcho(t, client, e, 16<<20)
	})
	t.Run("TLS", func(t *testing.T) {
		client, e := connectTLS(t, start(t), func(_, _ *tls.Conn) {})
		checkEcho(t, client, e, 16<<20)
	})
}

type halfCloser interface {
	io.ReadWriter
	CloseWrite() error
}

func checkEcho(t *testing.T, client halfCloser, e *echo, size int) {
	want := lines(size)
	go func() {
		client.Write(want)
		client.CloseWrite()
	}()
	time.Sleep(100 * time.Millisecond) // let the kernel's buffers fill
	got, err := io.ReadAll(client)
	if err != nil || !bytes.Equal(got, want) {
		t.Errorf("read %d of %d bytes, error %v", len(got), len(want), err)
		return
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
	must(t, err)
	const alarm = 20 * time.Millisecond
	turns := 0
	l.Run(func() Sleep {
		if turns++; l.Now() >= alarm {
			l.Stop()
		}
		return Sleep{Until: alarm}
	})
	if turns > 3 {
		t.Errorf("the loop took %d turns to wait for one alarm", turns)
	}
}

func TestIdleHandshakesMakeWayButNotAtOnce(t *testing.T) {
	ln := listen(t)
	const maxPending = 100
	began := time.Now()
	go Accept(ln, maxPending, slog.New(slog.DiscardHandler), func(nc *Socket) {
		defer nc.Close()
		io.CopyN(nc, nc, 1)
	})
	oldest := dial(t, ln)
	for range maxPending {
		dial(t, ln)
	}
	if _, err := oldest.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("the oldest connection read %v, want to be cut off", err)
	}
	if took := time.Since(began); took < maxPending*gracePerPending {
		t.Errorf("it was cut off after only %v", took)
	}
	newest := dial(t, ln)
	newest.Write([]byte{1})
	if _, err := newest.Read(make([]byte, 1)); err != nil {
		t.Errorf("the newest connection was not served: %v", err)
	}
}

func TestWhatTLSReadAheadIsNotLost(t *testing.T) {
	client, _ := connectTLS(t, start(t), func(client, server *tls.Conn) {
		client.Write([]byte("?\n"))
		server.Read(make([]byte, 1))
	})
	if _, err := client.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
}

func TestACorruptRecordClosesTheConnection(t *testing.T) {
	client, e := connectTLS(t, start(t), func(_, _ *tls.Conn) {})
	client.NetConn().Write([]byte("this is not a TLS record"))
	if err := <-e.closed; err == nil {
		t.Error("closed without an error")
	}
}

func TestConnectionsWrittenTogetherKeepTheirOwnBytes(t *testing.T) {
	l := start(t)
	var clients sync.WaitGroup
	for i := range 8 {
		client, e := connectTLS(t, l, func(_, _ *tls.Conn) {})
		clients.Go(func() { checkEcho(t, client, e, 1<<20+i) })
	}
	clients.Wait()
}

func TestABufferShrinksOnlyOnceItIsIdle(t *testing.T) {
	b := buffer{data: make([]byte, 1<<20)}
	b.take(1<<20 - 1)
	if b.trim(); cap(b.data) != 1<<20 {
		t.Error("a buffer in use was given back")
	}
	if b.trim(); cap(b.data) > smallBuffer || b.len() != 1 {
		t.Errorf("an idle buffer has %d of %d bytes, want 1 of few", b.len(), cap(b.data))
	}
}
