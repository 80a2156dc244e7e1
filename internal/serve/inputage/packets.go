package inputage

import (
	"net"

	"golang.org/x/sys/unix"
)

// Packets follows the raw bytes of a TCP connection. A sender that has a backlog fills every packet, whatever
// its commands are and however slow the link. So only a packet that is not full shows that it had no more to send.
type Packets struct {
	// Size is the data in a full packet, or zero if that is not known.
	Size int

	run  int // bytes since the socket was last found empty
	full bool
}

// PacketsOf returns Packets for a socket, which need not be of TCP.
func PacketsOf(socket net.Conn) (p Packets) {
	if tcp, ok := socket.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) {
				if size, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG); err == nil {
					p.Size = size
				}
			})
		}
	}
	return p
}

// Read notes a read of n bytes. One that has filled its buffer may have stopped inside a packet.
func (p *Packets) Read(n int, filledBuffer bool) {
	p.run += n
	p.full = p.Size > 0 && p.run >= p.Size && p.run%p.Size == 0
	if !filledBuffer {
		p.run = 0
	}
}

// Full reports whether the latest input came in full packets only.
func (p *Packets) Full() bool { return p.full }
