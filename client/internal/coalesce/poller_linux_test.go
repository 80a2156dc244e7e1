package coalesce

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	mathrand "math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/muster/internal/lab/require"
)

// pair returns the two ends of a connection, the first served by p.
func pair(t *testing.T, p *Poller) (near, far net.Conn) {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer ln.Close()
	tcp, err := net.Dial("tcp", ln.Addr().String())
	if err == nil {
		far, err = ln.Accept()
	}
	if err == nil {
		near, err = p.Adopt(tcp.(*net.TCPConn))
	}
	require.NoError(t, err)
	t.Cleanup(func() { near.Close(); far.Close() })
	return near, far
}

// start returns a poller that pauses in some turns and not in others.
func start(t *testing.T) *Poller {
	p, err := newPoller(func(int) time.Duration {
		return mathrand.N[time.Duration](2) * (100 + mathrand.N[time.Duration](100)) * time.Microsecond
	})
	require.NoError(t, err)
	t.Cleanup(p.Close)
	return p
}

func awaitTurn(p *Poller) {
	turn := make(chan struct{}, 1)
	p.WakeInTurn(turn)
	<-turn
}

// The largest echo fills the kernel's buffers, and the last bytes of each arrive with its end.
func TestNoWakeUpIsLost(t *testing.T) {
	p := start(t)
	var all sync.WaitGroup
	for size := 1; size <= 16<<20; size *= 4 {
		near, far := pair(t, p)
		sent := make([]byte, size)
		rand.Read(sent)
		all.Go(func() { io.CopyN(far, far, int64(size)); far.Close() })
		all.Go(func() { awaitTurn(p); near.Write(sent) })
		all.Go(func() {
			if got, err := io.ReadAll(near); err != nil || !bytes.Equal(got, sent) {
				t.Errorf("%d of %d bytes came back: %v", len(got), size, err)
			}
		})
	}
	near, far := pair(t, p)
	go io.Copy(far, far)
	for range 2000 {
		awaitTurn(p)
		near.Write([]byte("?"))
		if _, err := near.Read(make([]byte, 8)); err != nil {
			t.Fatal(err)
		}
	}
	all.Wait()
}

// The audit's fleet behind a proxy shows what this prevents, but takes a minute for that.
func TestTheKernelGivesUpOnWhatAFrozenProcessHasWritten(t *testing.T) {
	near, _ := pair(t, start(t))
	ms, err := unix.GetsockoptInt(near.(*conn).fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
	if err != nil || ms != 10_000 {
		t.Errorf("it does so after %d ms: %v", ms, err)
	}
}

func TestCloseInterruptsReadsAndWrites(t *testing.T) {
	near, far := pair(t, start(t))
	errs := make(chan error)
	go func() { _, err := near.Read(make([]byte, 1)); errs <- err }()
	go func() { _, err := near.Write(make([]byte, 64<<20)); errs <- err }()
	far.Read(make([]byte, 1))
	near.Close()
	for range 2 {
		if err := <-errs; !errors.Is(err, net.ErrClosed) {
			t.Errorf("got %v", err)
		}
	}
}

func TestTheReplyToAWriteIsNotAcknowledgedAtOnce(t *testing.T) {
	near, _ := pair(t, start(t))
	near.Write([]byte("request"))
	if quick, err := unix.GetsockoptInt(near.(*conn).fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK); quick != 0 || err != nil {
		t.Errorf("TCP_QUICKACK is %d: %v", quick, err)
	}
}
