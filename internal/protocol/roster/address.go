package roster

import (
	"fmt"
	"net/netip"
	"strings"
)

// A process is its boot key. Its two addresses only say where to look for it:
// a copy of a pod has its original's name, and containers on different hosts
// can bind the same IP address.

// A Presence is what a new connection to an address showed about one process.
type Presence int

const (
	// Unknown is silence, a reset or a failed handshake, none of which shows anything.
	Unknown Presence = iota
	// Alive means that the process answered, and proved its boot key.
	Alive
	// Gone means that another process answered, that the machine says that nothing listens there, or that its pod has started again.
	Gone
	// Refusing means that the connection was refused, and nobody confirms why. That
	// is reason enough to latch, and no reason to hold a roll call without the process.
	Refusing
	// ClosedToClients is Alive, for a check of a name that then failed to connect to the client port. No probe finds it.
	ClosedToClients
)

func (p Presence) String() string {
	return [...]string{"unknown", "alive", "gone", "refusing", "closed to clients"}[p]
}

// boundIP returns the one IP address that p has bound. A wildcard is none.
func (p Process) boundIP() (netip.Addr, bool) {
	bound, err := netip.ParseAddrPort(p.Bound)
	return bound.Addr(), err == nil && !bound.Addr().IsUnspecified()
}

// BoundFor reports whether p's bound address means to the observer what it
// means to p. Only then is it worth dialling, and is anything found there
// evidence. Wildcard and loopback addresses lead to the dialler's own machine.
func (p Process) BoundFor(observer Process) bool {
	there, ok := p.boundIP()
	here, _ := observer.boundIP()
	return ok && (here.IsLoopback() || !there.IsLoopback())
}

// IsOnLoopback reports whether p has bound an address that only its own machine can reach.
func (p Process) IsOnLoopback() bool {
	ip, _ := p.boundIP()
	return ip.IsLoopback()
}

// Displaces reports whether p has bound the very address that another process had.
func (p Process) Displaces(other Process) bool {
	return p.Boot != other.Boot && p.Bound == other.Bound && other.BoundFor(p)
}

// SharesName reports whether p is another process that advertises the same client address.
func (p Process) SharesName(other Process) bool { return p.Boot != other.Boot && p.Addr == other.Addr }

// DirectAddr returns p's client address with the bound IP address in place of
// the name. It returns Addr itself if p has bound a wildcard.
func (p Process) DirectAddr() string {
	ip, ok := p.boundIP()
	colon := strings.LastIndexByte(p.Addr, ':')
	switch {
	case !ok || colon < 0:
		return p.Addr
	case ip.Is6():
		return "[" + ip.String() + "]" + p.Addr[colon:]
	}
	return ip.String() + p.Addr[colon:]
}

// The longest addresses: a DNS name with a port, and an IPv6 address with a zone and a port.
const maxAddr, maxBound = 260, 80

// Check verifies what anything may assume of a process that another has told of. Its addresses
// have nothing that JSON would escape, so that a message which repeats them has a known length.
func (p Process) Check() error {
	odd := func(r rune) bool { return r <= ' ' || r > '~' || strings.ContainsRune(`"\<>&`, r) }
	switch {
	case p.Slot < 0 || p.Slot >= MaxSlots:
		return fmt.Errorf("there is no slot %d", p.Slot)
	case len(p.Addr) > maxAddr || len(p.Bound) > maxBound || strings.ContainsFunc(p.Addr+p.Bound, odd):
		return fmt.Errorf("%.40q or %.40q is no address", p.Addr, p.Bound)
	}
	return nil
}
