package loopback

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

var errNoSocket = errors.New("the kernel shows no such socket")

// socketID, question and answer are inet_diag_sockid, inet_diag_req_v2 and inet_diag_msg of sock_diag(7).
type socketID struct {
	OwnPort, PeerPort [2]byte
	Own, Peer         [16]byte
	Interface         uint32
	Cookie            uint64
}

type question struct {
	unix.NlMsghdr
	Family, Protocol, _, _ uint8
	States                 uint32
	ID                     socketID
}

type answer struct {
	unix.NlMsghdr
	_, State, Timer, _  uint8
	_                   socketID
	_, _, _, UID, Inode uint32
}

const loopbackInterface, timeWaitTimer = 1, 3

// askByNetlink looks up the socket with these addresses. Its cost does not depend on how many there are.
func askByNetlink(own, peer netip.AddrPort) (end, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return end{}, err
	}
	defer unix.Close(fd)
	q := question{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, States: ^uint32(0), ID: socketID{Interface: loopbackInterface, Cookie: ^uint64(0)}}
	q.NlMsghdr = unix.NlMsghdr{Len: uint32(binary.Size(q)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	if own.Addr().Is4() {
		q.Family = unix.AF_INET
	}
	binary.BigEndian.PutUint16(q.ID.OwnPort[:], own.Port())
	binary.BigEndian.PutUint16(q.ID.PeerPort[:], peer.Port())
	copy(q.ID.Own[:], own.Addr().AsSlice())
	copy(q.ID.Peer[:], peer.Addr().AsSlice())
	text, _ := binary.Append(make([]byte, 0, 512), binary.NativeEndian, q)
	// Once it is connected to the kernel, no other process can send it an answer. The kernel's is ready when Write returns.
	if err := unix.Connect(fd, &unix.SockaddrNetlink{Family: unix.AF_NETLINK}); err != nil {
		return end{}, err
	}
	if _, err := unix.Write(fd, text); err != nil {
		return end{}, err
	}
	text = text[:cap(text)]
	n, _, err := unix.Recvfrom(fd, text, unix.MSG_DONTWAIT)
	if err != nil {
		return end{}, err
	}
	var a answer
	if _, err := binary.Decode(text[:n], binary.NativeEndian, &a); err != nil || a.Type != unix.SOCK_DIAG_BY_FAMILY {
		return end{}, errNoSocket
	}
	return end{state: a.State, uid: a.UID, held: a.Inode != 0, isRemnant: a.Timer == timeWaitTimer}, nil
}

// askByProc is askByNetlink for a kernel or a sandbox that has no sock_diag. It reads the list of every socket.
func askByProc(own, peer netip.AddrPort) (end, error) {
	if own.Addr().Is4() {
		if e, err := findIn("/proc/net/tcp", own, peer); err == nil {
			return e, nil
		}
	}
	as6 := func(a netip.AddrPort) netip.AddrPort {
		return netip.AddrPortFrom(netip.AddrFrom16(a.Addr().As16()), a.Port())
	}
	return findIn("/proc/net/tcp6", as6(own), as6(peer))
}

func findIn(path string, own, peer netip.AddrPort) (e end, _ error) {
	list, err := os.Open(path)
	if err != nil {
		return e, err
	}
	defer list.Close()
	addresses := ": " + procAddr(own) + " " + procAddr(peer) + " "
	for lines := bufio.NewScanner(list); lines.Scan(); {
		if _, rest, found := strings.Cut(lines.Text(), addresses); found {
			var other, timer, inode string
			_, err := fmt.Sscanf(rest, "%x %s %s %s %d %s %s", &e.state, &other, &timer, &other, &e.uid, &other, &inode)
			e.held, e.isRemnant = inode != "0", strings.HasPrefix(timer, "03:")
			return e, err
		}
	}
	return e, errNoSocket
}

func procAddr(a netip.AddrPort) (text string) {
	for ip := a.Addr().AsSlice(); len(ip) > 0; ip = ip[4:] {
		text += fmt.Sprintf("%08X", binary.NativeEndian.Uint32(ip))
	}
	return fmt.Sprintf("%s:%04X", text, a.Port())
}

// keepsOwners reports whether the kernel still shows who made a socket that has been closed. Older ones show root.
// It finds out by closing a socket that is not root's.
var keepsOwners = sync.OnceValue(func() bool {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return false
	}
	defer listener.Close()
	conn, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		return false
	}
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = unix.Fchown(int(fd), 1, -1)                 // only root can, and only root needs to
			_, _ = unix.Write(int(fd), make([]byte, 1<<20)) // nobody reads this, so the socket lingers
		})
	}
	conn.Close()
	closed, err := askByNetlink(addrOf(conn.LocalAddr()), addrOf(conn.RemoteAddr()))
	return err == nil && !closed.held && closed.uid != 0
})
