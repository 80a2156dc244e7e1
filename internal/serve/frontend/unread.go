package frontend

import "example.com/muster/internal/config/priority"

// Nobody can tell what a connection's commands weigh until it has been read. Those that then have no room wait in the voter's
// memory, and thousands of long pipelines would fill it, and lose their connections (reclaim.go). But such input
// comes back by itself, so it is shared as in share.go: a long input stays in its socket while
//
//	its user's long inputs that wait in memory  +  everybody's  >  half of Config.MaxBuffered
//
// or, if it claims an emergency, that class's larger part (terms.go). Only what the rule can hold back counts, so the sum falls
// while it does, and every input gets its turn. A connection that has commands in memory is given no more until it has used them up.

// shortInput is read in any case, so that a client that sends little is still served ahead of the crowd.
const shortInput = 4 << 10

// inputClass is the priority of commands that have yet to be read. Nothing tells whether they would create.
func (c *Conn) inputClass() priority.Class {
	if c.terms.claimed == priority.Emergency && c.authenticated() && c.user.HighestPriority() == priority.Emergency {
		return priority.Emergency
	}
	return priority.Existing
}

// mayNotReadLong applies that rule. A long input passes another of its user's only if its class is higher.
func (c *Conn) mayNotReadLong() bool {
	a, s, class := c.account, c.service, c.inputClass()
	limit := s.cfg.MaxBuffered / 2 / 8 * eighths[class]
	return (class <= a.highestUnread || a.used[waitingInput]+s.used[waitingInput] > limit) && !c.sheds()
}

// considerLeavingUnread pauses c if the input that it has beyond so many bytes must wait. It comes before each read of a socket.
func (c *Conn) considerLeavingUnread(beyond int) {
	if !c.wait.hasCommands && c.mayNotReadLong() && c.wire.Unread() > beyond+shortInput {
		c.wait.leftUnread = true
		c.holdBackOthers()
		c.pause()
	}
}

func (c *Conn) staysUnread() bool { return c.wait.leftUnread && c.mayNotReadLong() }

// holdBackOthers keeps the place of a connection that stays unread.
func (c *Conn) holdBackOthers() {
	if c.staysUnread() {
		c.account.highestUnread = max(c.account.highestUnread, c.inputClass())
	}
}

func (q *queue) hasUnread() bool { return q.highestUnread != priority.Auto }

// noteUnparsed takes the length of the input that the wire keeps for c.
func (c *Conn) noteUnparsed(bytes int) {
	c.unparsed = bytes
	// Otherwise it is at most the start of a command, which needs more input.
	c.wait.hasCommands = bytes > 0 && !c.closed && c.wait.paused && !c.wait.leftUnread
	if !c.wait.hasCommands || bytes <= shortInput {
		bytes = 0
	}
	c.setUse(waitingInput, bytes)
}
