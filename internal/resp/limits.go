package resp

import "example.com/muster/internal/session"

// Bounds on one command.
const (
	maxWords = 1 << 10
	// maxFrame fits the greatest value, key, owner and labels together.
	maxFrame = session.MaxValue + (2*session.MaxLabels+8)*session.MaxKey
	// maxStrangerFrame is enough for HELLO and AUTH.
	maxStrangerFrame = 4 << 10
	// maxInline bounds a command typed as one line.
	maxInline = 16 << 10
	// maxSkipped is the greatest length or count that is read past, so that a
	// command that is too big gets its error on a connection that still works.
	maxSkipped = 512 << 20
	// maxPattern keeps the matching of SCAN and CONFIG GET short, as does maxPatterns.
	maxPattern, maxPatterns = 128, 32
)

// Bounds on one burst. A longer pipeline becomes several.
const (
	burstWeight = 512 * session.KeyWeight
	burstBytes  = 256 << 10
	// maxIdleBytes is the biggest finished burst that is kept for reuse.
	maxIdleBytes = 2 * burstBytes
)

// Bounds on one connection.
const (
	// Input stops while this much output awaits the client. It is generous
	// because many clients write a whole pipeline before they read any of it.
	maxUnread = 16 << 20
	// maxReply bounds the reply to one command that names many keys.
	maxReply = 16<<20 + 64<<10
	// maxOverrun is the unread output at which a connection is dropped at once.
	// Only commands that were weighed before a new leader had caught up can reach it.
	maxOverrun = 4 * maxUnread
	// maxStrangerCommands is how many commands a client may send without
	// giving a password that is accepted.
	maxStrangerCommands = 32
)

// maxStrangers bounds the connections that have yet to give a password. Beyond
// it the oldest is dropped.
const maxStrangers = 2 << 10

// maxBuffered is the default of Config.MaxBuffered.
const maxBuffered = 256 << 20

// account brings the service's total up to date with c, and enforces Config.MaxBuffered.
func (s *Service) account(c *Conn) {
	s.recount(c)
	for s.buffered > s.cfg.MaxBuffered {
		greediest := c
		for other := range s.conns {
			s.recount(other)
			if other.buffered > greediest.buffered {
				greediest = other
			}
		}
		if s.buffered > s.cfg.MaxBuffered {
			s.evict(greediest)
		}
	}
}

func (s *Service) recount(c *Conn) {
	s.buffered -= c.buffered
	c.buffered = 0
	if !c.closed {
		c.buffered = c.unread() + c.unparsed + c.watches.bytes
		if c.transaction != nil {
			c.buffered += c.transaction.bytes
		}
	}
	s.buffered += c.buffered
}

func (s *Service) evict(c *Conn) {
	s.cfg.Log.Warn("dropped the client that held the most memory: make it read its replies, or send shorter pipelines",
		"client", c.wire.RemoteAddr(), "name", c.name, "bytes", c.buffered)
	s.stats.Evictions++
	c.wire.Abort()
	c.Closed(nil)
}
