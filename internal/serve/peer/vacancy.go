package peer

import (
	"crypto/tls"
	"encoding/binary"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"example.com/muster/internal/protocol/roster"
)

// A refused connection is no proof of death, since a firewall can send the very packet that a closed port
// does. Only the machine itself knows: a port that a voter there can bind has no listener. So a prober
// tries that itself if it has the same IP address, and otherwise asks any voter of the fleet that does.
//
// The question (question.go) is an IP address in 16 bytes and a port in two, big-endian. Yes means that it is vacant.
const (
	vacancyProtocol = "muster-vacancy"
	questionSize    = 16 + 2
)

const (
	// maxNeighbours bounds the ports that one probe tries, in search of a voter to ask.
	maxNeighbours = 128
	// neighbourGap is how long it waits for one of them before it also tries the next.
	neighbourGap = 50 * time.Millisecond
)

// linkedNeighbours returns the peer ports of the processes on p's machine to which there is a link.
func (t *Transport) linkedNeighbours(p roster.Process) (ports []uint16) {
	there, _ := netip.ParseAddrPort(p.Bound)
	for _, l := range t.links {
		if bound, err := netip.ParseAddrPort(l.from.Bound); err == nil && bound.Addr() == there.Addr() {
			ports = append(ports, bound.Port())
		}
	}
	return ports
}

// isVacant reports whether the machine that p ran on says that nothing listens at its bound address.
// It looks for a voter to ask at some ports, and then at those of Config.Neighbours.
func (t *Transport) isVacant(self, p roster.Process, ports ...uint16) bool {
	addr, err := netip.ParseAddrPort(p.Bound)
	if err != nil {
		return false
	}
	addr = unmap(addr)
	if isLocal(self, addr.Addr()) {
		return canBind(addr)
	}
	if t.cfg.Neighbours != nil {
		ports = append(ports, t.cfg.Neighbours(p)...)
	}
	ports = ports[:min(len(ports), maxNeighbours)]
	answers := make(chan bool, len(ports))
	giveUp := time.After(connectTimeout)
	for asked, answered := 0, 0; answered < len(ports); {
		var next <-chan time.Time
		if asked < len(ports) {
			neighbour := netip.AddrPortFrom(addr.Addr(), ports[asked])
			go func() { answers <- neighbour != addr && t.askVacancy(neighbour, addr) }()
			asked, next = asked+1, time.After(neighbourGap)
		}
		select {
		case vacant := <-answers:
			if vacant {
				return true
			}
			answered++
		case <-next:
		case <-giveUp:
			ports = ports[:asked] // those that have been asked have their own timeouts
		}
	}
	return false
}

// askVacancy asks the voter at an address, if there is one, about another port of its machine.
func (t *Transport) askVacancy(neighbour, about netip.AddrPort) bool {
	ip := about.Addr().As16()
	return t.ask(neighbour.String(), vacancyProtocol, binary.BigEndian.AppendUint16(ip[:], about.Port()))
}

// answerVacancy speaks only for its own IP address, since a mapped port may have led the question to another network than the one meant.
func answerVacancy(conn *tls.Conn, self roster.Process) {
	answer(conn, questionSize, func(question []byte) bool {
		ip := netip.AddrFrom16([16]byte(question)).Unmap()
		return isLocal(self, ip) && canBind(netip.AddrPortFrom(ip, binary.BigEndian.Uint16(question[16:])))
	})
}

// isLocal reports whether an IP address is on the machine of the process self.
func isLocal(self roster.Process, ip netip.Addr) bool {
	own, err := netip.ParseAddrPort(self.Bound)
	return err == nil && (own.Addr().Unmap() == ip || own.Addr().IsLoopback() && ip.IsLoopback())
}

// canBind reports whether no socket listens at a local address. It does not listen there
// itself, so with SO_REUSEADDR it cannot keep a voter that is starting from its port.
func canBind(addr netip.AddrPort) bool {
	family, port := unix.AF_INET6, int(addr.Port())
	var at unix.Sockaddr = &unix.SockaddrInet6{Port: port, Addr: addr.Addr().As16()}
	if addr.Addr().Is4() {
		family, at = unix.AF_INET, &unix.SockaddrInet4{Port: port, Addr: addr.Addr().As4()}
	}
	fd, err := unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	return port != 0 && unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1) == nil && unix.Bind(fd, at) == nil
}
