package resolver

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// choosePortLate lets connections to different destinations share a source port, as they do when no source
// address is given. Otherwise each would take a port for itself, and a host with many voters would run out.
func choosePortLate(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) // the dial works without it
	})
}
