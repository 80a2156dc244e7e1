package voter

import (
	"time"

	"example.com/muster/internal/roster"
)

// A contact is what a node knows of another incarnation beyond the roster.
type contact struct {
	process roster.Process
	heardAt time.Duration
	hungUp  bool // since it was last heard
	// displaced is set, until it is next heard, if a claimant has bound its address.
	displaced bool
	resigned  bool // it has signed a farewell
}

func (n *node) contact(i roster.Incarnation) *contact {
	c := n.contacts[i.RaftID()]
	if c == nil {
		c = &contact{}
		n.contacts[i.RaftID()] = c
	}
	return c
}

func (n *node) hear(i roster.Incarnation, from roster.Process) {
	c := n.contact(i)
	if c.process.Boot != from.Boot {
		n.meet(from)
	}
	c.process, c.heardAt, c.hungUp, c.displaced = from, n.now, false, false
}

func (n *node) heardAt(i roster.Incarnation) time.Duration { return n.contact(i).heardAt }

func (n *node) noteHangUp(boot roster.BootKey) {
	for _, c := range n.contacts {
		c.hungUp = c.hungUp || c.process.Boot == boot
	}
}

// locate finds an incarnation's process, even if it is newer than this node's roster.
func (n *node) locate(i roster.Incarnation) (roster.Process, bool) {
	if holder, ok := n.roster.Holder(i); ok {
		return holder.Process, true
	}
	if c := n.contacts[i.RaftID()]; c != nil && c.process.Addr != "" {
		return c.process, true
	}
	return roster.Process{}, false
}

// sendTo sends a message from this incarnation to another.
func (n *node) sendTo(to roster.Incarnation, body Body) {
	if p, ok := n.locate(to); ok {
		n.send(p, Message{Sender: n.me, Receiver: to, Body: body})
	}
}
