package frontend

import (
	"time"

	"example.com/muster/internal/serve/routes"
	"example.com/muster/internal/store/keyspace"
)

// A view is what the voter's thread publishes at the end of each turn, and never changes. It is enough to let an ordinary
// command through to the voter, as the store would have a moment earlier. It answers no command. A write that the
// view would refuse is judged again by the store itself, and a redirect is only ever a hint.
type view struct {
	leads, roomy       bool
	level, recordBound int
	ownership          *keyspace.Ownership
	routes             *routes.Map
	date, expiryDate   time.Time // Config.Wall and ExpiryWall, when the voter's clock showed at
	at                 time.Duration
	load               load
	credentials        *credentials
	// working are the porters that are to have connections.
	working []*Service
}

// credentials are replaced whenever the users or the keys of tickets change.
type credentials struct{ ticketKeys [][]byte }

// publishView also wakes the porters, if they must act on a change.
func (s *Service) publishView() {
	if s.loop == nil {
		return
	}
	old, store := s.view.Load(), s.cfg.Backend.Sessions()
	v := &view{
		leads: s.cfg.Backend.Leads(), roomy: s.isRoomy(), recordBound: store.RecordBound(), level: store.Level(), ownership: store.Ownership(),
		routes: s.cfg.Routes(), load: s.load, credentials: s.credentials,
		date: s.cfg.Wall(), expiryDate: s.cfg.ExpiryWall(), at: s.cfg.Backend.Now(), // read last, so that a stall makes no date early
	}
	if v.leads {
		v.working = s.working
	}
	s.view.Store(v)
	if old == nil || len(old.working) != len(v.working) || old.credentials != v.credentials || old.ownership != v.ownership || old.routes != v.routes {
		for _, p := range s.porters {
			p.loop.Ring(true)
		}
	}
}

// announce makes new credentials apply to all input that any thread receives from now on.
func (s *Service) announce(latest *credentials) {
	s.credentials = latest
	s.publishView()
}

// catchUp has a porter adopt the latest view. It must come between receiving input and acting on it.
func (s *Service) catchUp() {
	if !s.isPorter() || s.view.Load() == s.seen {
		return
	}
	s.seen = s.view.Load()
	own := s.load.interval
	s.load = s.seen.load
	s.load.interval = own
	if s.credentials != s.seen.credentials {
		s.credentials = s.seen.credentials
		s.codec.UseTicketKeys(s.credentials.ticketKeys...)
		s.adoptUsers()
		s.applyUsers()
	}
}

// glance returns the view, or nil if this thread is to ask the voter itself. That is so once it is visiting.
func (s *Service) glance() *view {
	if s.seen == nil || s.visiting || !s.seen.leads {
		return nil
	}
	return s.seen
}

func (s *Service) ownership() *keyspace.Ownership {
	if v := s.glance(); v != nil {
		return v.ownership
	}
	return s.cfg.Backend.Sessions().Ownership()
}

// routesIn makes a porter's Config.Routes. Another thread may publish a map at any moment, and no command may be judged by two.
func (s *Service) routesIn(latest func() *routes.Map) func() *routes.Map {
	return func() *routes.Map {
		if v := s.glance(); v != nil {
			return v.routes
		} else if s.seen != nil {
			s.visit()
		}
		return latest()
	}
}

func (s *Service) hasLevel(level int) bool {
	v := s.glance()
	return v != nil && v.level >= level || s.cfg.Backend.Sessions().Level() >= level
}

func (s *Service) date() time.Time {
	if v := s.glance(); v != nil {
		return v.date.Add(s.cfg.Backend.Now() - v.at)
	}
	return s.cfg.Wall()
}

// expiryDate is the date by which sessions end, so whatever shows or compares the time that one has left goes by it.
func (s *Service) expiryDate() time.Time {
	if v := s.glance(); v != nil {
		return v.expiryDate.Add(s.cfg.Backend.Now() - v.at)
	}
	return s.cfg.ExpiryWall()
}

// isRoomy reports whether the store is so far from full that it has room for any write of any user.
func (s *Service) isRoomy() bool {
	if v := s.glance(); s.cfg.MaxBytes == 0 || v != nil && v.roomy {
		return true
	}
	forSessions, forReservations := s.lacksRows()
	return s.cfg.Backend.StoreBytes() < lessReserve(s.maxBytes()) && !forSessions && !forReservations && (s.cfg.MemoryShort == nil || !s.cfg.MemoryShort())
}
