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
	c.share()
	if s.used[memory] <= s.cfg.MaxBuffered || s.reclaiming.Swap(true) {
		return
	}
	// Looking at every connection is costly, so this frees enough that it need not look again soon.
	holders, first := map[*account][]holder{}, c.account.home
	s.tour(func(s *Service) {
		for c := range s.conns {
			c.recount() // its output may have left
			idle := c.keptByTLS > 0 && c.keptByTLS == c.used[memory] && len(c.bursts) == 0 && !c.insideRecord
			holders[c.account.home] = append(holders[c.account.home], holder{c, c.used[memory], idle})
		}
		s.publishUse()
	}, func(s *Service) {
		victims := chooseVictims(holders, first, s.cfg.MaxBuffered-s.cfg.MaxBuffered/32)
		s.tour(func(s *Service) {
			for _, c := range victims {
				if _, here := s.conns[c]; here {
					s.evict(c, heldMostMemory)
				}
			}
			s.publishUse()
		}, func(s *Service) { s.reclaiming.Store(false) })
	})
}

// awaitsMemory reports whether no input may be read, since other threads have yet to drop their part.
func (s *Service) awaitsMemory() bool {
	return s.used[memory] > s.cfg.MaxBuffered && s.reclaiming.Load()
}

// A holder is a connection as its thread last counted it. It is idle if all that it holds is room that TLS keeps.
type holder struct {
	conn  *Conn
	bytes int
	idle  bool
}

// chooseVictims takes from whichever user holds the most until so much is left. In a tie that is first.
func chooseVictims(holders map[*account][]holder, first *account, left int) (victims []*Conn) {
	held, total := map[*account]int{}, 0
	for a, theirs := range holders {
		for _, h := range theirs {
			held[a], total = held[a]+h.bytes, total+h.bytes
		}
		holders[a] = inOrderOfEviction(theirs, held[a])
	}
	for total > left {
		a := first
		for other, bytes := range held {
			if bytes > held[a] {
				a = other
			}
		}
		h := holders[a][0]
		victims, holders[a] = append(victims, h.conn), holders[a][1:]
		held[a], total = held[a]-h.bytes, total-h.bytes
	}
	return victims
}

// inOrderOfEviction sorts one user's connections, the largest holder first. But if most of the user's
// total is room that TLS keeps for idle connections, those go first, since only closing them frees it.
func inOrderOfEviction(holders []holder, total int) []holder {
	slices.SortFunc(holders, func(a, b holder) int { return cmp.Compare(b.bytes, a.bytes) })
	var idle, others []holder
	kept := 0
	for _, h := range holders {
		if h.idle {
			idle, kept = append(idle, h), kept+h.bytes
		} else {
			others = append(others, h)
		}
	}
	if kept > total/2 {
		return append(idle, others...)
	}
	return holders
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
	if s.visit().used[connections] <= s.cfg.MaxClients {
		return true
	}
	a := s.greediest(connections, c.account.home)
	if a == c.account.home {
		c.setUse(connections, 0)
		c.join(s.accountOf(nobody))
		c.ending = true
		return false
	}
	s.displace(a.conns.Back().Value.(*Conn), heldMostConnections)
	return true
}

// hasRoomFor reports whether admit would take another connection of a user.
func (s *Service) hasRoomFor(name string) bool {
	a := s.accountOf(name).home
	return s.visit().used[connections] < s.cfg.MaxClients || s.greediest(connections, a).used[connections] > a.used[connections]+1
}

// limitUnauthenticated drops the oldest connections that have not logged in, if they are too many, or if
// the voter is full and their time is up. It returns when to call it again, which is no later than wake.
func (s *Service) limitUnauthenticated(now, wake time.Duration) time.Duration {
	for waiting := &s.accountOf(nobody).conns; waiting.Len() > 0; {
		oldest, excess := waiting.Front().Value.(*Conn), len(s.all)-s.cfg.MaxClients
		_, here := s.conns[oldest]
		switch {
		case !here: // it has been refused a second login, and is ending
			waiting.Remove(oldest.member)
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

// displace evicts a connection of any thread. It counts no longer, even if that thread has yet to act.
func (s *Service) displace(c *Conn, why string) {
	s.visit()
	for _, r := range []resource{connections, splices} {
		s.home.used[r] -= c.used[r]
		c.line.account.used[r] -= c.used[r]
		c.used[r] = 0
	}
	c.line.account.conns.Remove(c.member)
	s.tell(c, func() { c.service.evict(c, why) })
}

func (s *Service) evict(c *Conn, why string) {
	s.visit().evictionWarnings.Do(func() {
		s.cfg.Log.Warn(why, "user", c.userName(), "client", c.wire.RemoteAddr(), "name", c.name, "bytes", c.used[memory])
	})
	s.home.stats.Evictions++
	c.abort()
}
