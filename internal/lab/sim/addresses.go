package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
)

// Addresses work as among real pods. A name leads to a socket, and may be slow
// to follow its pod. A bound address leads to the last socket that was opened
// there. Neither need lead to the process that advertises it, which can then be
// reached only over the links that it has dialled itself.

// A socket is a place on the network that a process listens on. A restart in place inherits it.
type socket struct {
	// listener is the last process that started here.
	listener *Process
	// private means that its bound address is valid only in a network of its
	// own, as in a container. Only a name can lead to it, through a mapped port.
	private bool
	// closed means that a firewall drops new connections to it. Its process can still dial out.
	closed bool
	// closedToClients means the same of its client port alone, for a dialler on another machine.
	closedToClients bool
	// losesLarge means that no handshake ends, to it or from it.
	losesLarge bool
}

const wildcard = "0.0.0.0:7001"

func homeAddr(slot int) string { return fmt.Sprintf("slot%d:7000", slot) }
func boundAddr(n int) string   { return fmt.Sprintf("10.0.%d.%d:7001", n>>8, n&255) }

// Beside returns a place for the same slot, with a new name, a new IP address and a directory.
func (p *Process) Beside(dir *Directory) Place {
	n := p.world.newName()
	return Place{Slot: p.Slot, Dir: dir, addr: fmt.Sprintf("pod%d:7000", n), bound: boundAddr(n), socket: &socket{}, side: p.side}
}

// Namesake is Beside for a pod that takes p's name.
func (p *Process) Namesake(dir *Directory) Place {
	at := p.Beside(dir)
	at.addr = p.addr
	return at
}

// Binding returns the place in a network of its own, in which it binds an address.
func (at Place) Binding(bound string) Place {
	at.bound, at.socket = bound, &socket{private: true}
	return at
}

// listen gives a process that is starting its socket, and its name once that has spread.
func (n *Network) listen(p *Process) {
	if p.socket.listener = p; !p.socket.private {
		n.bound[p.bound] = p.socket
	}
	delay := n.NameDelay
	if m := n.world.adversary; m != nil {
		delay = m.nameDelay()
	}
	if delay == 0 {
		n.PointName(p)
	} else {
		n.world.After(delay, func() {
			if !p.dead {
				n.PointName(p)
			}
		})
	}
}

// PointName makes a process's name lead to it.
func (n *Network) PointName(p *Process) { n.named[p.addr] = p.socket }

// DropName makes a process's name lead nowhere.
func (n *Network) DropName(p *Process) { delete(n.named, p.addr) }

// boundTo returns the socket to which p's bound address leads a dialler, if any.
func (n *Network) boundTo(from *Process, p roster.Process) *socket {
	if !p.BoundFor(from.self) {
		return nil
	}
	if p.Bound == from.bound {
		return from.socket
	}
	return n.bound[p.Bound]
}

// atClientAddr returns the process to which a client address leads, alive or not.
func (n *Network) atClientAddr(addr string) *Process {
	if s := n.named[addr]; s != nil {
		return s.listener
	}
	if host, ok := strings.CutSuffix(addr, ":7000"); ok && n.bound[host+":7001"] != nil {
		return n.bound[host+":7001"].listener
	}
	return nil
}

// A link joins two boot keys until either ends, or a reset or a partition breaks it.
type link [2]roster.BootKey

// route follows the transport. For each entry it takes the link to that boot
// key if there is one, and otherwise dials both of its addresses.
func (n *Network) route(from *Process, entries ...roster.Process) (to []*Process) {
	reach := func(p *Process) {
		if p == from || p.dead || slices.Contains(to, p) {
			return
		}
		if n.cut[from.side][p.side] {
			return
		}
		n.links[link{from.self.Boot, p.self.Boot}], n.links[link{p.self.Boot, from.self.Boot}] = p, from
		to = append(to, p)
	}
	for _, entry := range entries {
		if p := n.links[link{from.self.Boot, entry.Boot}]; p != nil && !p.dead && p.self.Boot == entry.Boot {
			if n.cut[from.side][p.side] {
				delete(n.links, link{from.self.Boot, entry.Boot})
				delete(n.links, link{entry.Boot, from.self.Boot})
			}
			reach(p)
			continue
		}
		for _, s := range [...]*socket{n.boundTo(from, entry), n.named[entry.Addr]} {
			if s != nil && !s.closed {
				reach(s.listener)
			}
		}
	}
	return to
}

// presence is what a new connection to a socket shows of a boot key. A paused
// process completes no handshake, so it is as silent as one that has vanished
// or is cut off. One that has only died has a neighbour to confirm it.
func (n *Network) presence(from *Process, s *socket, boot roster.BootKey) roster.Presence {
	if s == nil || s.closed || s.losesLarge || from.socket.losesLarge {
		return roster.Unknown
	}
	switch p := s.listener; {
	case n.cut[from.side][p.side] || n.cut[p.side][from.side]:
		if n.Rejecting {
			return roster.Gone
		}
		if n.firewall {
			return roster.Refusing
		}
	case p.dead && !p.vanished || !p.dead && !p.paused && p.self.Boot != boot:
		return roster.Gone
	case !p.dead && !p.paused:
		return roster.Alive
	}
	return roster.Unknown
}

// probe dials a bound address.
func (n *Network) probe(from *Process, target roster.Process) {
	w := n.world
	w.After(3*n.latency(), func() {
		found := n.presence(from, n.boundTo(from, target), target.Boot)
		if w.adversary != nil && w.adversary.lie("lie: a probe finds an address vacated") {
			found = roster.Gone
		}
		from.input(func(now time.Duration) { from.voter.Probed(now, target, found) })
	})
}

// knock makes no handshake, so a paused process's kernel answers it.
func (n *Network) knock(from *Process, target roster.Process) {
	n.world.After(time.Millisecond, func() {
		s := n.boundTo(from, target)
		accepted := !n.dropsKnocks && s != nil && !s.closed && !s.listener.dead && !n.cut[from.side][s.listener.side] && !n.cut[s.listener.side][from.side]
		from.input(func(now time.Duration) { from.voter.Knocked(now, target, accepted) })
	})
}

// locate dials a name, and then if need be the bound address.
func (n *Network) locate(from *Process, target roster.Process) {
	n.world.After(3*n.latency(), func() {
		atName, atBound := roster.Gone, roster.Unknown // if there is no such name
		if s := n.named[target.Addr]; s != nil {
			atName = n.presence(from, s, target.Boot)
		}
		if atName != roster.Alive {
			atBound = n.presence(from, n.boundTo(from, target), target.Boot)
		}
		if atName == roster.Alive && n.named[target.Addr].closedToClients {
			atName = roster.ClosedToClients
		}
		from.input(func(now time.Duration) { from.voter.Located(now, target, atName, atBound) })
	})
}

// Follow returns the process at which a client ends up if it starts at p and
// follows its redirects. It returns nil if they lead nowhere, or in a circle.
func (w *World) Follow(p *Process) *Process {
	const maxRedirects = 5
	for range maxRedirects {
		if p == nil || !p.up() {
			break
		}
		if s := p.Status(); s.Role == voter.Leader || s.Redirect == "" {
			return p
		}
		p = w.atClientAddr(p.Status().Redirect)
	}
	return nil
}
