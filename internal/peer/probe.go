package peer

import (
	"errors"
	"net/netip"
	"syscall"

	"example.com/muster/internal/roster"
)

// Probe looks for evidence that p no longer runs, and passes the verdict to
// the receiver's Probed. A roll call may rest on that verdict, so p is gone
// only if a fresh connection to the very address that it bound is refused, or
// is answered by a process that proves to be another. Silence, resets and
// failed handshakes show nothing.
func (t *Transport) Probe(p roster.Process) {
	if t.probing[p] {
		return
	}
	t.probing[p] = true
	self := t.id.Load().self
	go func() {
		gone := reachable(self.Bound, p.Bound) && t.isGone(p)
		t.loop.Post(func() {
			delete(t.probing, p)
			t.receiver.Probed(p, gone)
		})
	}()
}

// reachable reports whether dialling the address to, from a process bound at
// from, would lead to the socket that was bound there. Wildcard and loopback
// addresses lead to the dialler's own machine, where a refusal says nothing
// about a process on another.
func reachable(from, to string) bool {
	here, _ := netip.ParseAddrPort(from)
	there, err := netip.ParseAddrPort(to)
	if err != nil || there.Addr().IsUnspecified() {
		return false
	}
	return here.Addr().IsLoopback() || !there.Addr().IsLoopback()
}

func (t *Transport) isGone(p roster.Process) bool {
	conn, err := t.connect(p.Bound)
	if err != nil {
		return errors.Is(err, syscall.ECONNREFUSED)
	}
	defer conn.Close()
	// Sending no hello keeps the other side from taking this for a link, and
	// its closing for our death.
	found, err := t.handshake(conn, dialer, nil)
	if err != nil {
		return errors.Is(err, errOtherGroup)
	}
	return found.from.Boot != p.Boot
}
