package frontend

import (
	"cmp"
	"slices"
	"time"

	"example.com/muster/internal/serve/frontend/resp"
)

// A client can hold memory, or a connection, for as long as it likes. So a user may take all that
// is free, and when either runs out, the user who holds the most loses a connection. Nobody
// loses one while holding less than an equal share.

const (
	// A voter that is full must still hear who a newcomer is. It lets in this many beyond its limit,
	// and gives each loginGrace to log in.
	maxBeyondLimit = 256
	loginGrace     = time.Second

	// TooManyClients is what a connection is told when there is no room for it.
	TooManyClients = resp.Failure("ERR max number of clients reached: " +
		"share connections, or raise the voter's --max-clients and its limit on open files")
)

// limitMemory brings c's charge up to date, and enforces Config.MaxBuffered.
func (s *Service) limitMemory(c *Conn) {
	c.recount()
	if s.used[memory] <= s.cfg.MaxBuffered {
		return
	}
	// Looking at every connection is costly, so this frees enough that it need not look again soon.
	holders := map[*account][]*Conn{}
	for c := range s.conns {
		c.recount() // its output may have left
		holders[c.account] = append(holders[c.account], c)
	}
	for a, conns := range holders {
		holders[a] = inOrderOfEviction(conns, a.used[memory])
	}
	for s.used[memory] > s.cfg.MaxBuffered-s.cfg.MaxBuffered/32 {
		a := s.greediest(memory, c.account)
		s.evict(holders[a][0], heldMostMemory)
		holders[a] = holders[a][1:]
	}
}

// inOrderOfEviction sorts one user's connections, the largest holder first. But if most of the user's
// total is room that TLS keeps for idle connections, those go first, since only closing them frees it.
func inOrderOfEviction(conns []*Conn, total int) []*Conn {
	slices.SortFunc(conns, func(a, b *Conn) int { return cmp.Compare(b.used[memory], a.used[memory]) })
	var idle, others []*Conn
	kept := 0
	for _, c := range conns {
		if c.keptByTLS > 0 && c.keptByTLS == c.used[memory] && len(c.bursts) == 0 && !c.insideRecord {
			idle, kept = append(idle, c), kept+c.keptByTLS
		} else {
			others = append(others, c)
		}
	}
	if kept > total/2 {
		return append(idle, others...)
	}
	return conns
}

func (c *Conn) recount() {
	bytes := 0
	if !c.closed {
		bytes = c.unread() + c.wire.Slack() + c.unparsed + c.wire.Ahead() + c.keptByTLS + c.watches.bytes
		if c.transaction != nil {
			bytes += c.transaction.bytes
		}
	}
	c.setUse(memory, bytes)
}

// admit charges a connection that has just logged in to its user, and enforces Config.MaxClients.
// It reports false if that user has the most connections already. Then c is ending, and must be told why.
func (s *Service) admit(c *Conn) bool {
	c.join(s.accountOf(c.user.Name))
	c.setUse(connections, 1)
	if s.used[connections] <= s.cfg.MaxClients {
		return true
	}
	a := s.greediest(connections, c.account)
	if a == c.account {
		c.setUse(connections, 0)
		c.join(s.accountOf(nobody))
		c.ending = true
		return false
	}
	s.evict(a.conns.Back().Value.(*Conn), heldMostConnections)
	return true
}

// limitUnauthenticated drops the oldest connections that have not logged in, if they are too many, or if
// the voter is full and their time is up. It returns when to call it again, which is no later than wake.
func (s *Service) limitUnauthenticated(now, wake time.Duration) time.Duration {
	for waiting := &s.accountOf(nobody).conns; waiting.Len() > 0; {
		oldest, excess := waiting.Front().Value.(*Conn), len(s.conns)-s.cfg.MaxClients
		switch {
		case waiting.Len() > maxUnauthenticated || excess > maxBeyondLimit:
			oldest.abort()
		case excess <= 0:
			return wake
		case now < oldest.opened+loginGrace:
			return min(wake, oldest.opened+loginGrace)
		case oldest.commandsBeforeAuth > 0: // it has been told what it lacks
			oldest.abort()
		default:
			oldest.reply().Fail(TooManyClients)
			oldest.wire.Close()
			oldest.Closed(nil)
		}
	}
	return wake
}

const (
	heldMostMemory = "dropped a client of the user that held the most memory: " +
		"make it read its replies, send shorter pipelines, or share its TLS connections"
	heldMostConnections = "dropped the newest client of the user that had the most, to admit another user's: " +
		"share connections, or raise --max-clients"
	heldMostSplices = "ended the newest splice of the user that had the most, to admit another user's: " +
		"mend the network between clients and the leader"
)

func (s *Service) evict(c *Conn, why string) {
	s.evictionWarnings.Do(func() {
		s.cfg.Log.Warn(why, "user", c.userName(), "client", c.wire.RemoteAddr(), "name", c.name, "bytes", c.used[memory])
	})
	s.stats.Evictions++
	c.abort()
}
