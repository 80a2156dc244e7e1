// Package loopback says which callers a port on loopback may admit without a password: the fleet's own user, and root.
//
// Both ends of such a connection are in this kernel, which knows who made the caller's socket. kernel.go asks it.
// Whenever the answer is in doubt, the caller is a stranger.
package loopback

import (
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// Owners are the user IDs that need no password. Nil stands for everyone.
type Owners []uint32

// OwnersOf returns root, this process's user, and the owner of a fleet's folder, who has all its credentials anyway.
// The folder may be empty.
func OwnersOf(folder string) Owners {
	owners := Owners{0, uint32(os.Geteuid())}
	if info, err := os.Stat(folder); err == nil {
		owners = append(owners, info.Sys().(*syscall.Stat_t).Uid)
	}
	mapped, _ := os.ReadFile("/proc/self/uid_map")
	if len(mapped) > 0 && !strings.Contains(string(mapped), "4294967295") {
		owners = slices.DeleteFunc(owners, func(uid uint32) bool { return uid == unmapped })
	}
	return owners
}

// unmapped is the ID that a user namespace shows for all the users outside it.
const unmapped = 65534

// Made reports whether one of the owners made the other end of a connection that has been accepted.
// The connection must be a *net.TCPConn, embed one, or return one from NetConn. It takes a few system calls.
func (o Owners) Made(conn net.Conn) bool {
	if o == nil {
		return true
	}
	if wrapper, ok := conn.(interface{ NetConn() net.Conn }); ok {
		conn = wrapper.NetConn()
	}
	socket, isSocket := conn.(syscall.Conn)
	here, there := addrOf(conn.LocalAddr()), addrOf(conn.RemoteAddr())
	if !isSocket || !here.Addr().IsLoopback() || !there.IsValid() {
		return false
	}
	caller, err := askByNetlink(there, here)
	if err != nil && isConnected(socket) { // the kernel may lack the module
		caller, err = askByProc(there, here)
	}
	// Our end is checked last. If it has been reset, the caller's port may have passed to another user's connection.
	return err == nil && caller.ownerIsKnown() && slices.Contains(o, caller.uid) && isConnected(socket)
}

func addrOf(addr net.Addr) netip.AddrPort {
	tcp, _ := addr.(*net.TCPAddr)
	both := tcp.AddrPort()
	return netip.AddrPortFrom(both.Addr().Unmap().WithZone(""), both.Port())
}

// An end is what the kernel says of a caller's socket.
type end struct {
	state uint8
	uid   uint32
	// held means that a process still has the socket open.
	held bool
	// isRemnant means that the kernel has kept only its addresses, as it does soon after a close.
	isRemnant bool
}

// ownerIsKnown is false for a listener, or a new attempt to connect, that has taken over the caller's port.
// It is also false for root's ID on a socket that has been closed, if the kernel would show that for anybody's.
func (e end) ownerIsKnown() bool {
	wasAccepted := e.state == unix.BPF_TCP_ESTABLISHED || e.state == unix.BPF_TCP_FIN_WAIT1 || e.state == unix.BPF_TCP_FIN_WAIT2
	return wasAccepted && !e.isRemnant && (e.held || e.uid != 0 || keepsOwners())
}

// isConnected reports whether a socket still occupies its pair of addresses.
func isConnected(socket syscall.Conn) (connected bool) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // it fails if the socket is closed
			info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
			connected = err == nil && (info.State == unix.BPF_TCP_ESTABLISHED || info.State == unix.BPF_TCP_CLOSE_WAIT)
		})
	}
	return connected
}
