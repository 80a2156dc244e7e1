package loop

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"
)

// helped starts a loop that gives its crew all the work that it can.
func helped(t *testing.T) *Loop {
	l := start(t)
	on(l, func() { l.alwaysHelped = true })
	threads := runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + l.helpersFor(0)) // as Loop.Helpers must
	t.Cleanup(func() { runtime.GOMAXPROCS(threads) })
	return l
}

func connectEither(t *testing.T, l *Loop, secure bool) (interface {
	net.Conn
	halfCloser
}, *echo) {
	if secure {
		return connectTLS(t, l, func(_, _ *tls.Conn) {})
	}
	return connect(t, l)
}

func TestHelpersKeepEveryByteThroughBackPressureAndHalfClose(t *testing.T) {
	l := helped(t)
	var clients sync.WaitGroup
	for i := range 4 {
		client, e := connectEither(t, l, i%2 == 0)
		clients.Go(func() { checkEcho(t, client, e, 8<<20+i) })
	}
	clients.Wait()
}

type funcChore func()

func (f funcChore) do() { f() }

// stallCrew keeps the helpers busy until the function that it returns is called.
func stallCrew(l *Loop) (release func()) {
	stalled, released := make(chan struct{}), make(chan struct{})
	helpers := l.helpersFor(0)
	assign(&l.crew, helpers, slices.Repeat([]funcChore{func() { stalled <- struct{}{}; <-released }}, helpers)...)
	for range helpers {
		<-stalled
	}
	return func() { close(released) }
}

// say returns once the turn in which it added the output has ended.
func say(l *Loop, c *Conn, text []byte) {
	on(l, func() { c.Reserve(len(text)); *c.Output() = append(*c.Output(), text...) })
	on(l, func() {})
}

func TestOutputAndACloseWaitBehindALoan(t *testing.T) {
	for _, secure := range []bool{false, true} {
		l := helped(t)
		client, e := connectEither(t, l, secure)
		for _, last := range []bool{false, true} {
			want := lines(16 << 20) // more than the kernel takes
			if last {
				want = want[:100] // since a close lingers only so long
			}
			release := stallCrew(l)
			say(l, e.conn, want[:len(want)-50])
			say(l, e.conn, want[len(want)-50:])
			on(l, func() {
				if e.conn.Unsent() != len(want) {
					t.Errorf("%d bytes count as unsent", e.conn.Unsent())
				}
				if last {
					e.conn.Close()
				}
			})
			release()
			got := make([]byte, len(want))
			if n, err := io.ReadFull(client, got); err != nil || !bytes.Equal(got, want) {
				t.Errorf("read %d of %d bytes, error %v", n, len(want), err)
			}
		}
		must(t, <-e.closed)
	}
}

func TestALoanNeverReachesTheNextOwnerOfItsDescriptor(t *testing.T) {
	for _, secure := range []bool{false, true} {
		l := helped(t)
		_, aborted := connectEither(t, l, secure)
		client, next := connect(t, l)
		release := stallCrew(l)
		say(l, aborted.conn, []byte("secret"))
		on(l, func() {
			aborted.conn.Abort()
			aborted.conn.fd, aborted.conn.socket.outlet.fd = next.conn.fd, next.conn.fd // as if the number had been used again
		})
		release()
		for active := true; active; {
			on(l, func() { active = aborted.conn.loan.active })
		}
		on(l, next.conn.Close)
		if got, _ := io.ReadAll(client); len(got) > 0 {
			t.Errorf("another client got %q", got)
		}
	}
}

func TestIdleHelpersEnd(t *testing.T) {
	l := helped(t)
	client, _ := connect(t, l)
	for range 2 {
		ping(t, client)
		for running := 1; running > 0; time.Sleep(10 * time.Millisecond) {
			l.crew.mu.Lock()
			running = l.crew.running
			l.crew.mu.Unlock()
		}
	}
}
