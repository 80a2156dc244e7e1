package directory

import (
	"time"

	"example.com/muster/internal/protocol/roster"
)

// A firewall may rightly keep voters from each other's client ports, or from those of another zone. So a closed port counts
// against a voter only if it is the only one: since it closed, another has been found open, and no other is known to be closed.

// A clientPort is what the checks have found of one. Both times are zero unless the last check found the voter at its name.
type clientPort struct {
	openAt, closedSince time.Duration
	alone               bool
}

// weighClientPort records what a check has found, and returns what that counts as.
func (n *Names) weighClientPort(now time.Duration, slot int, atName roster.Presence) roster.Presence {
	port := &n[slot].port
	if atName != roster.ClosedToClients {
		*port = clientPort{}
		if atName == roster.Alive {
			port.openAt = now
		}
		return atName
	}
	if port.closedSince == 0 {
		*port = clientPort{closedSince: now}
		for i := range n {
			n[i].suspect = true
		}
	}
	open, closed := 0, 0
	for _, c := range n {
		if c.port.closedSince != 0 {
			closed++
		} else if c.port.openAt >= port.closedSince {
			open++
		}
	}
	port.alone = closed == 1 && open > 0
	if port.alone {
		return roster.Unknown
	}
	return roster.Alive
}

// FoundClosed reports whether the last check of a slot could not connect to its client port. The others' must then be checked too.
func (n *Names) FoundClosed(slot int) bool { return n[slot].port.closedSince != 0 }

// ShutsClientsOut reports whether p's client port has for some time been the only one that is closed.
func (n *Names) ShutsClientsOut(p roster.Process) bool {
	return n.Reach(p) == Unreachable && n[p.Slot].port.alone
}
