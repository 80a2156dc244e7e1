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

// Locate finds out whether p's name leads to it and, if not, whether its bound
// address does. It passes the result to the receiver's Located.
func (t *Transport) Locate(p roster.Process) {
	self := t.id.Load().self
	t.once(t.locating, p, func() func() {
		atName, misleads := t.atName(p)
		atBound := roster.Unknown
		if atName != roster.Alive && p.BoundFor(self) {
			atBound = t.lookAt(p.Bound, p.Boot, nil)
		}
		if misleads && atBound == roster.Alive {
			atName = roster.Gone // silence there is then no lost packet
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

// atName is for redirects, and is no evidence. In the usual case it spares the handshake: a name that stands for
// the bound address alone is as good as that. It also reports whether DNS gives only other addresses, or has failed again.
func (t *Transport) atName(p roster.Process) (_ roster.Presence, misleads bool) {
	name, wasFailing := fleet.PeerAddr(p.Addr), t.cfg.Names.Trouble() != nil
	addrs, err := t.resolve(name)
	if resolver.IsNotFound(err) {
		return roster.Gone, true
	}
	if err != nil {
		return roster.Unknown, wasFailing
	}
	hasBound := slices.ContainsFunc(addrs, func(addr netip.AddrPort) bool { return addr.String() == p.Bound })
	if len(addrs) == 1 && hasBound && !t.id.Load().self.Displaces(p) {
		return roster.Alive, false
	}
	return t.lookAt(name, p.Boot, nil), !hasBound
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
