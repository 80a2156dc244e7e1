package sim

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/serve/peer"
)

const sides = 3

// Network carries messages between processes. Left alone it keeps their order,
// as the TLS connections that it stands for do; the adversary does not.
type Network struct {
	dropsKnocks bool // as if every bound address were hidden

	world *World
	// named and bound say where each name and each bound address leads.
	named, bound map[string]*socket
	// links gives the process at the second key's end.
	links map[link]*Process
	// NameDelay is how long a name takes to follow a process that starts.
	NameDelay time.Duration
	// cut says which sides of a partition cannot send to which.
	cut   [sides][sides]bool
	traps []*Trap
	// Rejecting makes whoever is behind a partition look dead. A firewall alone cannot do that:
	// it takes machines on this side that have the same IP addresses.
	Rejecting bool
	// firewall makes a partition refuse connections.
	firewall bool
	// dateLag delays the answers to questions about the time, which no trap catches.
	dateLag time.Duration
}

// A Packet is a message in flight.
type Packet struct {
	From, To *Process
	message.Message
}

func (p Packet) holds(kind pb.MessageType) bool {
	body, ok := p.Body.(*message.Raft)
	return ok && body.Message.GetType() == kind
}

// A Trap catches packets, for a script to deliver when it likes.
type Trap struct {
	world  *World
	match  func(Packet) bool
	Caught []Packet
}

// Catch holds back every matching packet from now on.
func (n *Network) Catch(match func(Packet) bool) *Trap {
	trap := &Trap{world: n.world, match: match}
	n.traps = append(n.traps, trap)
	return trap
}

// Lift stops catching. What was caught stays caught.
func (trap *Trap) Lift() {
	trap.world.traps = slices.DeleteFunc(trap.world.traps, func(other *Trap) bool { return other == trap })
}

// Release delivers what was caught on its way to some processes.
func (trap *Trap) Release(to ...*Process) {
	trap.Caught = slices.DeleteFunc(trap.Caught, func(p Packet) bool {
		if slices.Contains(to, p.To) {
			p.deliver()
		}
		return slices.Contains(to, p.To)
	})
}

// Isolate silently drops everything between some processes and the rest.
func (n *Network) Isolate(some ...*Process) {
	n.Heal()
	n.world.tracef("network", "isolates %v", some)
	n.cut[0][1], n.cut[1][0] = true, true
	for _, p := range some {
		p.side = 1
	}
}

// Heal ends any partition.
func (n *Network) Heal() {
	n.world.tracef("network", "heals")
	n.cut = [sides][sides]bool{}
	for _, p := range n.world.processes {
		p.side = 0
	}
}

func (n *Network) latency() time.Duration { return ms/10 + n.world.rng.upTo(ms) }

func (n *Network) send(from *Process, e message.Envelope) {
	n.world.referee.sent(from, e.Message)
	from.recordMessage(e)
	if e.ToAll == nil {
		e.ToAll = []roster.Process{e.To}
	}
	for _, to := range n.route(from, e.ToAll...) {
		n.post(from, to, e.Message)
	}
}

func (n *Network) post(from, to *Process, m message.Message) {
	w := n.world
	if clock, ok := m.Body.(*message.Clock); ok && w.adversary == nil {
		lag := from.lag + to.lag
		if clock.Date != nil {
			lag += n.dateLag
		}
		w.After(lag, Packet{From: from, To: to, Message: m}.deliver)
		return
	}
	packet := Packet{From: from, To: to, Message: n.overWire(m)}
	packet.Message.From = from.self
	for _, trap := range n.traps {
		if trap.match(packet) {
			trap.Caught = append(trap.Caught, packet)
			return
		}
	}
	if w.adversary != nil {
		w.adversary.carry(packet)
	} else {
		w.After(from.lag+to.lag, packet.deliver)
	}
}

// overWire encodes and parses a message. Raft edits what it is given, so its
// messages always need that. The rest are JSON, which would be a quarter of a
// run's cost, and a sample will do.
func (n *Network) overWire(m message.Message) message.Message {
	if _, isRaft := m.Body.(*message.Raft); !isRaft && !n.world.rng.chance(0.05) {
		return m
	}
	encoded := message.Append(nil, m)
	parsed, err := message.Parse(encoded, roster.Widest(n.world.group))
	if err != nil || len(encoded) > peer.MaxMessage {
		n.world.Fail("wire", "a %T of %d bytes does not survive the wire: %v", m.Body, len(encoded), err)
	}
	return parsed
}

// deliver gives the packet to its receiver, or to a successor at the same address.
func (p Packet) deliver() {
	to := p.To
	if to.dead {
		to = to.socket.listener
	}
	to.input(func(now time.Duration) { to.voter.Receive(now, p.Message) })
}

// hangUp closes the connections of a process's boot key.
func (n *Network) hangUp(p *Process) {
	boot := p.self.Boot
	for _, q := range n.world.processes {
		delete(n.links, link{boot, q.self.Boot})
		delete(n.links, link{q.self.Boot, boot})
		if q != p && !p.vanished && !n.cut[p.side][q.side] {
			n.world.After(n.latency(), func() {
				q.input(func(now time.Duration) { q.voter.Disconnected(now, boot) })
			})
		}
	}
}

// gossip stands in for the routing map, from which a process learns of others that have moved.
func (n *Network) gossip() {
	w := n.world
	for _, p := range w.processes {
		if p.up() && !p.Seated() {
			var addrs []string
			for _, q := range w.processes {
				if q.up() && !n.cut[q.side][p.side] {
					addrs = append(addrs, q.addr)
				}
			}
			p.input(func(time.Duration) { p.voter.Discover(addrs...) })
		}
	}
	w.After(2*second, n.gossip)
}
