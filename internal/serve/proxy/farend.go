package proxy

import (
	"encoding/binary"
	"errors"
	"net"
	"unsafe"

	"golang.org/x/sys/unix"
)

// If a program is on this machine, the kernel has its end of the connection too, and knows of a hang-up that
// has yet to be delivered. Any process may ask about one socket, with sock_diag(7).

// A farEnd is the state of the program's socket.
type farEnd int

const (
	outOfSight farEnd = iota // it is in another network namespace, or has been reset
	idle                     // nothing would hold back its next byte, or its hang-up
	sending
	hungUp
)

// A diagnostics is the socket for such questions, or -1. The kernel answers before a question's system call returns.
type diagnostics int

func openDiagnostics() diagnostics {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return -1
	}
	return diagnostics(fd)
}

var errNoDiagnostics = errors.New("this kernel does not show the proxy when a program hangs up on a TCP connection, so its old writes could replace later ones. " +
	"TCP needs Linux 5.4 or later, the module tcp_diag and the right to netlink sockets, and unix:PATH needs none of those")

// check finds out whether the kernel answers, with a connection of its own.
func (d diagnostics) check() error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer listener.Close()
	socket, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		return err
	}
	defer socket.Close()
	// This asks about the end that has dialled, which is certain to be established.
	if state, _ := d.ask(questionAbout(socket.LocalAddr(), socket.RemoteAddr())); state == outOfSight {
		return errNoDiagnostics
	}
	return nil
}

// A question and its answer each follow the 16 bytes of a netlink header.
//
//	question: family, protocol, wanted attributes, 0, states (4), socket (48)
//	answer:   family, state, 0, 0, socket (48), timer (4), unread (4), unacknowledged (4), 8 more, attributes
//	attribute: length (2), type (2), value, padding to 4
//	socket:   own port (2), other port (2), own address (16), other address (16), interface (4), cookie (8)
const (
	questionSocketAt, questionSize = unix.NLMSG_HDRLEN + 8, unix.NLMSG_HDRLEN + 56
	attributesAt, tcpInfoAttribute = unix.NLMSG_HDRLEN + 72, 2
	answerStateAt, answerUnackedAt = unix.NLMSG_HDRLEN + 1, unix.NLMSG_HDRLEN + 60
)

// questionAbout returns the question about a TCP socket, given its own address and its peer's.
func questionAbout(own, peer net.Addr) []byte {
	far, near := own.(*net.TCPAddr), peer.(*net.TCPAddr)
	family, farIP, nearIP := byte(unix.AF_INET), far.IP.To4(), near.IP.To4()
	if farIP == nil {
		family, farIP, nearIP = unix.AF_INET6, far.IP, near.IP
	}
	q := make([]byte, questionSize)
	binary.NativeEndian.PutUint32(q, questionSize)
	binary.NativeEndian.PutUint16(q[4:], unix.SOCK_DIAG_BY_FAMILY)
	binary.NativeEndian.PutUint16(q[6:], unix.NLM_F_REQUEST)
	q[unix.NLMSG_HDRLEN], q[unix.NLMSG_HDRLEN+1] = family, unix.IPPROTO_TCP
	q[unix.NLMSG_HDRLEN+2] = 1 << (tcpInfoAttribute - 1)
	id := q[questionSocketAt:]
	binary.BigEndian.PutUint16(id, uint16(far.Port))
	binary.BigEndian.PutUint16(id[2:], uint16(near.Port))
	copy(id[4:], farIP)
	copy(id[20:], nearIP)
	binary.NativeEndian.PutUint64(id[40:], ^uint64(0)) // any cookie
	return q
}

// firstWindow is the congestion window to which Linux returns after a pause.
const firstWindow = 10

// ask also returns how many more packets an idle sender can surely send. It must not be called concurrently.
func (d diagnostics) ask(question []byte) (_ farEnd, room uint32) {
	if _, err := unix.Write(int(d), question); err != nil {
		return outOfSight, 0
	}
	var answer [1024]byte
	n, _ := unix.Read(int(d), answer[:])
	if n < attributesAt || binary.NativeEndian.Uint16(answer[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return outOfSight, 0
	}
	switch answer[answerStateAt] {
	case unix.BPF_TCP_FIN_WAIT1, unix.BPF_TCP_FIN_WAIT2, unix.BPF_TCP_CLOSING, unix.BPF_TCP_LAST_ACK:
		return hungUp, 0
	case unix.BPF_TCP_ESTABLISHED, unix.BPF_TCP_CLOSE_WAIT:
		info, has := tcpInfoIn(answer[attributesAt:n])
		if !has {
			return outOfSight, 0
		} else if info.Notsent_bytes == 0 && info.Unacked < info.Snd_cwnd && binary.NativeEndian.Uint32(answer[answerUnackedAt:]) < info.Snd_wnd {
			return idle, max(min(info.Snd_cwnd, firstWindow), info.Unacked) - info.Unacked
		}
		return sending, 0
	}
	return outOfSight, 0 // such as a listener that happens to have that port
}

// tcpInfoIn finds none before Linux 5.4, which does not give the window.
func tcpInfoIn(attributes []byte) (info unix.TCPInfo, has bool) {
	for len(attributes) >= unix.SizeofNlAttr {
		size := int(binary.NativeEndian.Uint16(attributes))
		if size < unix.SizeofNlAttr || size > len(attributes) {
			break
		}
		if binary.NativeEndian.Uint16(attributes[2:]) == tcpInfoAttribute {
			n := copy(unsafe.Slice((*byte)(unsafe.Pointer(&info)), unsafe.Sizeof(info)), attributes[unix.SizeofNlAttr:size])
			return info, n > int(unsafe.Offsetof(info.Snd_wnd))
		}
		attributes = attributes[min((size+3)&^3, len(attributes)):]
	}
	return info, false
}
