package frontend

// Nobody can tell what a connection's commands weigh until it has been read. Those that then have no room wait in the voter's
// memory, and thousands of long pipelines would fill it, and lose their connections (reclaim.go). But such input
// comes back by itself, so it is shared as in share.go: a long input stays in its socket while
//
//	its user's waiting input  +  everybody's  >  half of Config.MaxBuffered
//
// A connection that has such input is given no more until it has used that up.

// shortInput is read in any case, so that a client that sends little is still served ahead of the crowd.
const shortInput = 4 << 10

// mayNotReadLong applies that rule. No long input passes another of its user's.
func (c *Conn) mayNotReadLong() bool {
	a, s := c.account, c.service
	return (a.hasUnread || a.used[waitingInput]+s.used[waitingInput] > s.cfg.MaxBuffered/2) && !c.sheds()
}

// considerLeavingUnread pauses c if the input that it has beyond so many bytes must wait.
func (c *Conn) considerLeavingUnread(beyond int) {
	if c.mayNotReadLong() && c.wire.Unread() > beyond+shortInput {
		c.wait.leftUnread, c.account.hasUnread = true, true
		c.pause()
	}
}

func (c *Conn) staysUnread() bool { return c.wait.leftUnread && c.mayNotReadLong() }

// noteUnparsed takes the length of the input that the wire keeps for c.
func (c *Conn) noteUnparsed(bytes int) {
	c.unparsed = bytes
	if c.closed || !c.wait.paused || c.wait.leftUnread { // then it is at most the start of a command, which needs more input
		bytes = 0
	}
	c.setUse(waitingInput, bytes)
}
