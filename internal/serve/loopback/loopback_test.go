package loopback

import (
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/lab/require"
)

var self = Owners{uint32(os.Geteuid())}

func connect(t testing.TB, host string) (caller *net.TCPConn, accepted net.Conn) {
	listener, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
	require.NoError(t, err)
	defer listener.Close()
	dialled, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { dialled.Close(); accepted.Close() })
	return dialled.(*net.TCPConn), accepted
}

func TestTheKernelNamesWhoMadeTheCallersSocket(t *testing.T) {
	hosts := []string{"127.0.0.1", "127.0.0.9"}
	if listener, err := net.Listen("tcp", "[::1]:0"); err == nil {
		listener.Close()
		hosts = append(hosts, "::1")
	}
	for _, host := range hosts {
		caller, accepted := connect(t, host)
		if others := (Owners{self[0] + 1}); !self.Made(accepted) || others.Made(accepted) || !Owners(nil).Made(accepted) {
			t.Errorf("at %s, the caller's user is admitted: %v, and where it is no owner: %v", host, self.Made(accepted), others.Made(accepted))
		}
		want := end{state: unix.BPF_TCP_ESTABLISHED, uid: self[0], held: true}
		if got, err := askByProc(addrOf(caller.LocalAddr()), addrOf(caller.RemoteAddr())); got != want {
			t.Errorf("at %s, /proc shows %+v, %v", host, got, err)
		}
		require.NoError(t, caller.CloseWrite())
		io.Copy(io.Discard, accepted)
		if !self.Made(accepted) {
			t.Errorf("at %s, a caller that has sent all its commands is refused", host)
		}
	}
}

// closeAs makes a caller a user's, if this process can, and closes it. With unread data it lingers.
func closeAs(caller *net.TCPConn, uid, unread int) {
	raw, _ := caller.SyscallConn()
	raw.Control(func(fd uintptr) {
		unix.Fchown(int(fd), uid, -1)
		unix.Write(int(fd), make([]byte, unread))
	})
	caller.Close()
}

// awaitRemnant waits until the kernel has kept only the addresses of a socket that has been closed.
func awaitRemnant(own, peer netip.AddrPort) {
	for found, err := askByNetlink(own, peer); err == nil && !found.isRemnant; found, err = askByNetlink(own, peer) {
		time.Sleep(time.Millisecond)
	}
}

func TestOpenBugAnOwnerThatHasLongHungUpIsTakenForAStranger(t *testing.T) {
	caller, accepted := connect(t, "127.0.0.1")
	caller.Close()
	awaitRemnant(addrOf(caller.LocalAddr()), addrOf(caller.RemoteAddr()))
	openbug.Shows(t, !self.Made(accepted), "it is refused")
}

func TestAnotherUsersClosedSocketDoesNotPassForRoots(t *testing.T) {
	for _, unread := range []int{0, 1 << 20} {
		caller, accepted := connect(t, "127.0.0.1")
		own, peer := addrOf(caller.LocalAddr()), addrOf(caller.RemoteAddr())
		closeAs(caller, 12345, unread)
		if unread == 0 {
			awaitRemnant(own, peer)
		}
		if (Owners{0}).Made(accepted) {
			t.Errorf("with %d bytes unread, it is taken for root's", unread)
		}
	}
}

func TestAnOwnerThatHasSentItsCommandsAndGoneIsAdmittedIfTheKernelKnowsIt(t *testing.T) {
	caller, accepted := connect(t, "127.0.0.1")
	closeAs(caller, int(self[0]), 1<<20)
	if got := self.Made(accepted); got != keepsOwners() {
		t.Errorf("it is admitted: %v", got)
	}
}

func TestAConnectionThatWasResetDoesNotPassForTheNextOnItsPorts(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	// No other test dials from this address, so its port stays free.
	from := &net.TCPAddr{IP: net.IPv4(127, 83, byte(os.Getpid()>>8), byte(os.Getpid())|1)}
	dial := func() (*net.TCPConn, net.Conn) {
		caller, err := net.DialTCP("tcp", from, listener.Addr().(*net.TCPAddr))
		require.NoError(t, err)
		accepted, err := listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { caller.Close(); accepted.Close() })
		return caller, accepted
	}
	caller, old := dial()
	from = caller.LocalAddr().(*net.TCPAddr)
	caller.SetLinger(0)
	caller.Close()
	io.Copy(io.Discard, old)
	if _, next := dial(); self.Made(old) || !self.Made(next) {
		t.Errorf("the old one is admitted: %v, and the next: %v", self.Made(old), self.Made(next))
	}
}

func TestAListenerIsNoCaller(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	if found, err := askByNetlink(addrOf(listener.Addr()), netip.MustParseAddrPort("127.0.0.1:1")); err == nil && found.ownerIsKnown() {
		t.Errorf("it is taken for one: %+v", found)
	}
}

func BenchmarkMade(b *testing.B) {
	_, accepted := connect(b, "127.0.0.1")
	for b.Loop() {
		self.Made(accepted)
	}
}
