package loop

import (
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"example.com/muster/internal/lab/bubble"
)

func TestHandshakesThatHaveBegunGoFirstAndThenTheNewest(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var turn turnstile
		var order []int
		turn.enter(new(Socket))
		for i, begun := range []bool{false, true, false, true, false} {
			go func() {
				turn.enter(&Socket{wastedHandshake: begun})
				order = append(order, i)
				turn.leave()
			}()
			synctest.Wait()
		}
		turn.leave()
		synctest.Wait()
		if want := []int{1, 3, 4, 2, 0}; !slices.Equal(order, want) || turn.taken {
			t.Errorf("they went in the order %v, not %v, or the turn is still taken", order, want)
		}
	})
}

func TestOnlyCallersThatHaveHungUpAreDismissed(t *testing.T) {
	var turn turnstile
	turn.enter(new(Socket))
	wait := func() (net.Conn, chan bool) {
		client, socket := accepted(t)
		t.Cleanup(func() { socket.Close() })
		entered := make(chan bool, 1)
		go func() { entered <- turn.enter(socket) }()
		return client, entered
	}
	_, patient := wait()
	client, impatient := wait()
	for client.Close(); len(impatient) == 0; time.Sleep(time.Millisecond) {
		turn.dismissAbandoned()
	}
	turn.leave()
	if <-impatient || !<-patient {
		t.Error("the wrong caller was dismissed")
	}
}

func TestAnAbandonedHelloIsDroppedAndAFinishedPlainRequestIsNot(t *testing.T) {
	for sent, want := range map[string]bool{"": true, "\x16\x03\x01": true, "PING\r\n": false} {
		client, socket := accepted(t)
		defer socket.Close()
		io.WriteString(client, sent)
		if socket.abandonedHello() {
			t.Errorf("%q was dropped while its caller waited", sent)
		}
		for client.CloseWrite(); !socket.hungUp(); {
			time.Sleep(time.Millisecond)
		}
		if got := socket.abandonedHello(); got != want {
			t.Errorf("after %q and a hang-up, abandoned is %v", sent, got)
		}
	}
}

func TestTheBacklogIsShortOnlyForAWhile(t *testing.T) {
	var config net.ListenConfig
	config.SetMultipathTCP(false) // as on the client port
	ln, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
	must(t, err)
	defer ln.Close()
	raw, err := ln.(*net.TCPListener).SyscallConn()
	must(t, err)
	length := func() (n uint32) {
		raw.Control(func(fd uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
			must(t, err)
			n = info.Sacked // which for a listener is its backlog
		})
		return n
	}
	b, usual := backlog{ln: ln}, length()
	b.shorten()
	short := length()
	b.shortUntil = uptime()
	b.restoreIfDue()
	if short != min(usual, shortBacklog) || length() < usual {
		t.Errorf("it went from %d to %d to %d", usual, short, length())
	}
}
