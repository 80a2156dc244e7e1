package peer

import (
	"errors"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/config/resolver"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/serve/loop"
)

// A process that is being killed closes its links a moment before its listener,
// so a probe that the first prompts can be accepted and then reset.
const (
	probeAttempts = 3
	probeGap      = 5 * time.Millisecond
)

// Probe looks for evidence that p runs or does not, and passes the verdict to
// the receiver's Probed. A roll call may rest on that verdict, so it comes
// from a fresh connection to the very address that p bound: never from its
// name, which may have moved or be mapped to a closed port while p runs.
// A refusal counts only if that machine confirms it (vacancy.go). If the address shows
// nothing, the next process in p's own pod may (successor.go).
func (t *Transport) Probe(p roster.Process) {
	self, linked, successors := t.id.Load().self, t.linkedNeighbours(p), t.possibleSuccessors(p)
	t.once(t.probing, p, func() func() {
		found := roster.Unknown
		if p.BoundFor(self) {
			found = t.lookAt(p.Bound, p.Boot, func() bool { return t.isVacant(self, p, linked...) })
		}
		if (found == roster.Unknown || found == roster.Refusing) && t.isSucceeded(p, successors) {
			found = roster.Gone
		}
		return func() { t.receiver.Probed(p, found) }
	})
}

// knockPatience is short enough that a dark machine's voter is waited for no longer because of it.
const knockPatience = 400 * time.Millisecond

// Knock finds out whether p's bound address accepts a connection, as it does while p is paused. It passes the result to the receiver's Knocked.
func (t *Transport) Knock(p roster.Process) {
	self := t.id.Load().self
	t.once(t.knocking, p, func() func() {
		accepted := p.BoundFor(self) && t.accepts(p.Bound, knockPatience)
		return func() { t.receiver.Knocked(p, accepted) }
	})
}

// accepts tries twice, each time for half of its patience, so that one stall of this process does not pass for silence.
func (t *Transport) accepts(hostPort string, patience time.Duration) bool {
	for range 2 {
		if socket, err := loop.Dial(t.cfg.Names, hostPort, patience/2); err == nil {
			socket.Close()
			return true
		}
	}
	return false
}

// Locate finds out whether p's name leads to it and, if not, whether its bound
// address does. It passes the result to the receiver's Located.
func (t *Transport) Locate(p roster.Process) {
	self := t.id.Load().self
	t.once(t.locating, p, func() func() {
		atName, leadsTo := t.atName(p)
		atBound := roster.Unknown
		if atName != roster.Alive && leadsTo != boundAlone && p.BoundFor(self) {
			atBound = t.lookAt(p.Bound, p.Boot, nil)
		}
		if leadsTo == elsewhere && atBound == roster.Alive {
			atName = roster.Gone // silence there is then no lost packet
		}
		if atName == roster.Alive && t.cfg.ChecksClientPorts && !t.accepts(p.Addr, connectTimeout) {
			atName = roster.ClosedToClients
		}
		return func() { t.receiver.Located(p, atName, atBound) }
	})
}

// once runs look off the loop, unless it is running for p already, and then
// runs on the loop what it returns.
func (t *Transport) once(running map[roster.Process]bool, p roster.Process, look func() (report func())) {
	if running[p] {
		return
	}
	running[p] = true
	go func() {
		report := look()
		t.loop.Post(func() {
			delete(running, p)
			report()
		})
	}()
}

// A destination is what DNS gives for a process's name.
type destination int

const (
	boundAlone destination = iota
	// elsewhere means that it gives only other addresses, or has failed again.
	elsewhere
	uncertain
)

// atName is for redirects and the choice of a leader, and is no evidence. Its handshake takes full packets each way, as a client's does.
func (t *Transport) atName(p roster.Process) (roster.Presence, destination) {
	name, wasFailing := fleet.PeerAddr(p.Addr), t.cfg.Names.Trouble() != nil
	addrs, err := t.resolve(name)
	hasBound := slices.ContainsFunc(addrs, func(addr netip.AddrPort) bool { return addr.String() == p.Bound })
	switch {
	case resolver.IsNotFound(err):
		return roster.Gone, elsewhere
	case err != nil && wasFailing:
		return roster.Unknown, elsewhere
	case err != nil:
		return roster.Unknown, uncertain
	case !hasBound:
		return t.lookAt(name, p.Boot, nil), elsewhere
	case len(addrs) == 1:
		return t.lookAt(p.Bound, p.Boot, nil), boundAlone
	}
	return t.lookAt(name, p.Boot, nil), uncertain
}

// lookAt makes a new connection, to see whether a boot key is there. Silence,
// resets and failed handshakes show nothing. If confirm is set, a refusal shows a death only with it.
func (t *Transport) lookAt(hostPort string, boot roster.BootKey, confirm func() bool) roster.Presence {
	for attempt := 1; ; attempt++ {
		found, err := t.whoIsAt(hostPort)
		switch {
		case err == nil && found.Boot == boot:
			return roster.Alive
		case err == nil || errors.Is(err, errOtherGroup):
			return roster.Gone
		case errors.Is(err, syscall.ECONNREFUSED):
			if confirm == nil || confirm() {
				return roster.Gone
			}
			return roster.Refusing
		case !hungUp(err) || attempt == probeAttempts:
			return roster.Unknown
		}
		time.Sleep(time.Duration(attempt) * probeGap)
	}
}

func (t *Transport) whoIsAt(hostPort string) (roster.Process, error) {
	conn, err := t.connect(hostPort)
	if err != nil {
		return roster.Process{}, err
	}
	defer conn.Close()
	// Sending no hello keeps the other side from taking this for a link, and
	// its closing for our death.
	found, err := t.handshake(conn, dialer, nil)
	return found.from, err
}
