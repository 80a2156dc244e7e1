package peer

import (
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/config/tlswear"
	"example.com/muster/internal/protocol/roster"
)

// A worn link is replaced, and not closed, so no message is lost and nobody is suspected. Worn links count as callers, which bounds them.
const wornAfter = tlswear.Limit

func (l *link) isWorn() bool { return l.sent >= wornAfter }

// linkForSending is linkTo, but it passes over worn links if it can.
func (t *Transport) linkForSending(boot roster.BootKey) *link {
	first := t.linkTo(boot)
	if first == nil || !first.isWorn() {
		return first
	}
	for _, l := range t.links {
		if l.from.Boot == boot && !l.isWorn() {
			return l
		}
	}
	t.redial(first.from)
	return first
}

func (t *Transport) redial(p roster.Process) {
	addresses := []*address{t.address(fleet.PeerAddr(p.Addr), true)}
	if p.BoundFor(t.id.Load().self) {
		addresses = append(addresses, t.address(p.Bound, false))
	}
	for _, a := range addresses {
		if a != nil && a.link != nil && a.link.isWorn() {
			worn := a.link
			t.makeRoom(worn.from.Slot)
			t.detach(worn)
		}
		if a != nil && a.link == nil && t.loop.Now() >= a.trustedUntil {
			t.dial(a)
		}
	}
}
