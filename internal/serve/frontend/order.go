package frontend

import (
	"slices"
	"time"

	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/serve/frontend/resp"
)

// Redis clients resend a command by themselves after MOVED, TRYAGAIN or
// CLUSTERDOWN. If a later command from the same connection had been applied
// meanwhile, the two would change places, and an older value could be the one
// that stays. So once the voter has refused a command, it applies no later one
// from that connection. It cannot tell which of them the client sent before it saw
// the refusal, so that lasts for as long as the connection does. Such a connection is
// still good for redirects, and is closed as soon as this voter leads.
//
// A client whose commands are independent of each other, as when it carries the
// calls of many threads, can say so with CLIENT UNORDERED. Its connection survives
// refusals, and under overload some of its commands are refused (shed.go).

// order is what a connection keeps about the order of its commands.
type order struct {
	unordered bool
	// ackWaits says that an acknowledgement waits for earlier writes, and writeWasMoved that one was refused for its hash slot.
	ackWaits, writeWasMoved bool
	// redirected has the hash slots that it has been refused, and notServed those that the group itself refused. See redirected.go.
	redirected, notServed hashSlotSet
	// spent means that it has asked for one of them that has since arrived.
	spent     bool
	busyUntil time.Duration
}

// A move refuses only the commands of its hash slots, as they are applied. But an acknowledgement must not overtake
// the write that records its events, whatever hash slot that has. So it waits for that write's outcome.

const ackAfterMovedWrite = resp.Failure("TRYAGAIN an earlier write on this connection met a move: resend that, and then this")

// holdAcknowledgement reports whether a command that acknowledges events cannot go on now, and what became of it.
func (c *Conn) holdAcknowledgement() (_ outcome, held bool) {
	o := &c.order
	if o.unordered {
		return 0, false
	} else if o.writeWasMoved {
		c.hangUp(ackAfterMovedWrite)
		return answered, true
	}
	o.ackWaits = slices.ContainsFunc(c.bursts, func(b *burst) bool {
		return slices.ContainsFunc(b.pending, func(a pending) bool { return a.writes && !a.command.Kind.Anchored() })
	})
	return postponed, o.ackWaits
}

func (c *Conn) awaitsWrites() bool { return c.order.ackWaits && len(c.bursts) > 0 }

// afterRefusal replaces the results of a request that was already in a round when an
// earlier one was refused. A client must not be told that it succeeded.
var afterRefusal = &voter.Refusal{Kind: voter.Unknown, Reason: "an earlier command on this connection was refused"}

// refuseAfter withdraws all that follows a burst that the voter has refused.
func (c *Conn) refuseAfter(b *burst) {
	if c.order.unordered {
		return
	}
	for _, later := range c.bursts[slices.Index(c.bursts, b)+1:] {
		later.withdrawn = true
	}
	c.service.visit().mapTrust.refused = true
	if b.refusal == nil { // or the voter's thread has done so already
		c.line.ordered.Cut()
	}
	if !c.closed {
		c.service.refused[c] = struct{}{}
	}
}

func (c *Conn) allowReordering() {
	c.order.unordered, c.order.redirected, c.order.notServed = true, nil, nil
	delete(c.service.refused, c)
}

// endRefused closes the connections that this voter could serve but must not, or cannot redirect (maptrust.go).
// It does not wait for their next command, so that a pool finds them closed.
func (s *Service) endRefused() {
	if len(s.refused) == 0 || !s.visit().mapTrust.cutOff && !s.cfg.Backend.Leads() {
		return
	}
	for c := range s.refused {
		c.Ended()
	}
	clear(s.refused)
}

// passingFailure invites a client to send a command again only if its place does not matter.
// The connection's later commands, and the rest of a transaction, are applied without it.
func passingFailure(isIndependent bool, why resp.Failure) resp.Failure {
	if isIndependent {
		return "TRYAGAIN " + why
	}
	return "ERR " + why
}
