package frontend

import (
	"sync"
	"time"

	"example.com/muster/internal/store/session"
)

// The end of a group's store is kept from a user whose prefixes cover most of what is in it, so that its neighbours
// can still write when it has taken all that it may. The store does not know who wrote what, so that is estimated.
const (
	// reserveShare is the part of the store that is kept.
	reserveShare = 16
	// A sample takes up to a millisecond or two, and is taken only while the store is nearly full.
	sampleSize, sampleEvery = 4096, time.Second
)

// A holding is what is known of one user's part of the store.
type holding struct {
	session.Holding // as it was last estimated, with the replies
	until           time.Duration
	ids             recentIDs
}

// recentIDs counts the writes with IDs whose replies are still remembered, as far as this voter took them. Any thread may use it.
type recentIDs struct {
	mu sync.Mutex
	// spans are the latest, each of which lasts for an eighth of the time for which a reply is kept.
	spans [9]struct{ number, ids int64 }
}

// add returns the count.
func (r *recentIDs) add(ids int, now, window time.Duration) (all int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	spans := int64(len(r.spans))
	number := int64(now / (session.IDMemory(window) / time.Duration(spans-1)))
	latest := &r.spans[number%spans]
	if latest.number != number {
		latest.number, latest.ids = number, 0
	}
	latest.ids += int64(ids)
	for _, span := range r.spans {
		if span.number > number-spans {
			all += span.ids
		}
	}
	return all
}

// countIDs follows so many writes with IDs.
func (c *Conn) countIDs(ids int) {
	if ids > 0 {
		c.account.home.holding.ids.add(ids, c.service.clock, c.service.cfg.IDWindow)
	}
}

// lessReserve returns what may be had of a limit by a user who holds most.
func lessReserve(limit int64) int64 { return limit - limit/reserveShare }

// storeLimit returns the size of store at which c's writes that grow it get OOM.
func (c *Conn) storeLimit(used int64) int64 {
	limit := c.service.maxBytes()
	if lower := lessReserve(limit); used >= lower && c.holding().Bytes > 0 {
		return lower
	}
	return limit
}

// lacksRows reports whether the sessions, or the reservations, have taken all but the reserve of their rows.
func (s *Service) lacksRows() (forSessions, forReservations bool) {
	sessions, reservations := s.cfg.Backend.Sessions().Rows()
	return int64(sessions) >= lessReserve(s.maxRows), int64(reservations) >= lessReserve(s.maxRows)
}

// holdsLastRows reports whether a write may add to a table whose reserve is kept from c.
func (c *Conn) holdsLastRows(write *session.Op) bool {
	forSessions, forReservations := c.service.lacksRows()
	sessions, reservations := c.service.cfg.Backend.Sessions().MayAdd(write)
	return forSessions && sessions && c.holding().Sessions > 0 || forReservations && reservations && c.holding().Reservations > 0
}

// holding is zero for a user from whom nothing is kept.
func (c *Conn) holding() session.Holding {
	s, h, now := c.service.visit(), &c.account.home.holding, c.service.clock
	if !c.user.Limited() {
		return session.Holding{}
	} else if now < h.until {
		return h.Holding
	}
	h.Holding, h.until = session.Holding{}, now+sampleEvery
	if s.users.HasWriterBeside(c.user) {
		store := s.cfg.Backend.Sessions()
		replies := store.ReplyMemory()
		own := min(h.ids.add(0, now, s.cfg.IDWindow)*session.ReplyMemoryBytes, replies)
		h.Holding = store.HoldingOf(c.user.Reaches, sampleSize, int(s.turn))
		h.Bytes += own - (replies - own)
	}
	return h.Holding
}
