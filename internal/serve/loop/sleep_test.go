package loop

import (
	"errors"
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

// makeBusy keeps the loop turning until it holds on to its thread.
func makeBusy(l *Loop) {
	runtime.GOMAXPROCS(max(2, runtime.GOMAXPROCS(0)))
	for busy := false; !busy; {
		on(l, func() { busy = l.poller.parking == nil })
	}
}

func TestALoopGoesBackToParkingWhenQuiet(t *testing.T) {
	l := start(t)
	client, _ := connect(t, l)
	makeBusy(l)
	runtime.GC() // must be able to stop the world
	ping(t, client)
	for parked := false; !parked; {
		time.Sleep(period)
		on(l, func() { parked = l.poller.parking != nil })
	}
	ping(t, client)
}

func TestALoopCanSleepThroughAllButUrgentInput(t *testing.T) {
	l := startWith(t, Sleep{Until: time.Hour, UrgentOnly: true})
	deferrable, _ := connect(t, l)
	urgent, socket := accepted(t)
	adoptEcho(l, socket, Urgent)
	makeBusy(l)
	on(l, func() { l.poller.periodEnd = time.Hour })
	time.Sleep(100 * time.Millisecond) // for that turn to end

	deferrable.Write([]byte("\n"))
	deferrable.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
	if n, _ := deferrable.Read(make([]byte, 1)); n > 0 {
		t.Fatal("deferrable input woke the loop")
	}
	ping(t, urgent)
	deferrable.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := deferrable.Read(make([]byte, 1)); err != nil {
		t.Fatalf("deferrable input was left out of the next turn: %v", err)
	}
}

func TestAStuckInlineCallDoesNotStopTheLoop(t *testing.T) {
	l := start(t)
	client, _ := connect(t, l)
	for _, prepare := range []func(*Loop){func(*Loop) {}, makeBusy} {
		prepare(l)
		begun, release, result := make(chan struct{}), make(chan error), make(chan error, 1)
		on(l, func() {
			l.blocking.typical, l.blocking.typicalWork = 0, 0
			l.RunBlocking(func() error { close(begun); return <-release }, func(_ time.Duration, err error) { result <- err })
		})
		<-begun
		ping(t, client)
		want := errors.New("at last")
		release <- want
		if got := <-result; got != want {
			t.Errorf("the call ended with %v", got)
		}
	}
}

// Inline calls that end just as the standby wakes must leave exactly one goroutine
// in charge, which the race detector checks through the unguarded counter.
func TestTheLoopHasOneOwnerThroughTakeOvers(t *testing.T) {
	l := start(t)
	client, _ := connect(t, l)
	const calls = 200
	finished, all := 0, make(chan struct{})
	var next func(time.Duration, error)
	next = func(time.Duration, error) {
		if finished++; finished == calls {
			close(all)
			return
		}
		l.blocking.typical, l.blocking.typicalWork = 0, 0
		length := takeoverAfter - time.Millisecond + time.Duration(finished)*10*time.Microsecond
		l.RunBlocking(func() error { time.Sleep(length); return nil }, next)
	}
	l.Post(func() { next(0, nil) })
	for {
		select {
		case <-all:
			return
		default:
			ping(t, client)
		}
	}
}

func TestWorkSeesTheInputThatArrivedDuringAStall(t *testing.T) {
	l, err := New()
	must(t, err)
	client, socket := accepted(t)
	e := &echo{closed: make(chan error, 1)}
	l.Adopt(socket, Urgent, func(c *Conn) Handler { e.conn = c; return e })
	l.Post(func() {
		client.Write([]byte("heartbeat\n"))
		time.Sleep(2 * staleTurn)
	})
	l.Run(func() Sleep {
		if e.mostUnsent == 0 {
			t.Error("work ran before the heartbeat was read")
		}
		l.Stop()
		return Sleep{}
	})
}

// tally counts input, and consumes it all.
type tally struct {
	echo
	bytes atomic.Int64
}

func (t *tally) Received(data []byte) int {
	t.bytes.Add(int64(len(data)))
	return len(data)
}

func TestALoopDoesNotSleepOnInputThatItLeftUnread(t *testing.T) {
	l := startWith(t, Sleep{Until: time.Hour, UrgentOnly: true})
	client, socket := accepted(t)
	client.SetWriteBuffer(4 * readSize)
	socket.SetReadBuffer(4 * readSize)
	var sent int
	h := &tally{echo: echo{closed: make(chan error, 1)}}
	makeBusy(l)
	on(l, func() {
		l.poller.periodEnd = time.Hour
		l.Adopt(socket, Deferrable, func(c *Conn) Handler { h.conn = c; return h })
		client.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
		sent, _ = client.Write(make([]byte, 3*readSize))
	})
	on(l, func() {}) // one turn, which cannot read it all
	for deadline := time.Now().Add(time.Minute); h.bytes.Load() != int64(sent); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d of %d bytes were read", h.bytes.Load(), sent)
		}
	}
}

// A sync that hangs in the helper must hold up neither the loop nor a later call.
func TestNoCallWaitsBehindTheHelpersCall(t *testing.T) {
	l := start(t)
	client, _ := connect(t, l)
	begun, release, ended := make(chan struct{}), make(chan struct{}), make(chan string, 2)
	on(l, func() {
		l.poller.stopParking()
		l.poller.threads = leastThreadsForCalls
		l.SetQuickCall(0)
		l.RunBlocking(func() error { close(begun); <-release; return nil }, func(time.Duration, error) { ended <- "first" })
		l.RunBlocking(func() error { return nil }, func(time.Duration, error) { ended <- "second" })
	})
	<-begun
	ping(t, client)
	if got := <-ended; got != "second" || !l.blocking.crewBusy.Load() {
		t.Errorf("the %s call has ended, and the helper is busy: %v", got, l.blocking.crewBusy.Load())
	}
	close(release)
	<-ended
	if l.blocking.crewBusy.Load() {
		t.Error("the helper would take no further call")
	}
}
