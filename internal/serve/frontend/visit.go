package frontend

import (
	"crypto/tls"
	"time"

	"example.com/muster/internal/protocol/history"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
)

// Whatever a view cannot tell, a porter finds out by a visit: it takes the voter's lock, and may then use the voter and
// the home Service, though not the home's connections. Every part of a porter's Config begins a visit by itself. So any
// code is right on any thread, and only the path of an ordinary command has to avoid them.

// visit returns the home Service. On a porter it first waits for the end of the voter's turn, and keeps off the next until leave.
func (s *Service) visit() *Service {
	if s.isPorter() && !s.visiting {
		asked := s.now()
		s.lock.Lock()
		s.visiting = true
		s.clock += s.now() - asked // the wait is no client's doing, so none is charged for it
	}
	return s.home
}

// leave ends a visit, if there is one. It comes between two pieces of work, so nothing that the store has lent is still in use.
func (s *Service) leave() {
	if s.visiting {
		s.visiting = false
		s.lock.Unlock()
	}
}

// configFor returns a porter's Config. Its other functions are safe on any thread.
func configFor(p *Service, cfg Config) Config {
	cfg.Backend, cfg.Routes = visitor{p}, p.routesIn(cfg.Routes)
	if cfg.Positions != nil {
		cfg.Positions = visitor{p}
	}
	if cfg.Relays != nil {
		cfg.Relays = visitor{p}
	}
	for _, f := range []*func() bool{&cfg.HasLeader, &cfg.InTouch, &cfg.DoubtsDate, &cfg.MemoryShort} {
		*f = visiting(p, *f)
	}
	cfg.Wall, cfg.ExpiryWall, cfg.GroupMaxBytes = visiting(p, cfg.Wall), visiting(p, cfg.ExpiryWall), visiting(p, cfg.GroupMaxBytes)
	cfg.Unseen, cfg.UnaccountedEra = visiting(p, cfg.Unseen), visiting(p, cfg.UnaccountedEra)
	if cfg.Hears != nil {
		cfg.Hears = func(slot int) bool { return p.visit().cfg.Hears(slot) }
	}
	if cfg.GroupOfProof != nil {
		cfg.GroupOfProof = func(proof string) (int, error) { return p.visit().cfg.GroupOfProof(proof) }
	}
	cfg.Observe = nil
	return cfg
}

func visiting[T any](p *Service, f func() T) func() T {
	if f == nil {
		return nil
	}
	return func() T {
		p.visit()
		return f()
	}
}

// A visitor is a porter's Backend, Positions and Relays.
type visitor struct{ porter *Service }

func (v visitor) home() *Config { return &v.porter.visit().cfg }

func (v visitor) Now() time.Duration           { return v.porter.now() }
func (v visitor) Leads() bool                  { return v.porter.glance() != nil || v.home().Backend.Leads() }
func (v visitor) Sessions() *session.Store     { return v.home().Backend.Sessions() }
func (v visitor) StoreBytes() int64            { return v.home().Backend.StoreBytes() }
func (v visitor) ReplyBytes() int64            { return v.home().Backend.ReplyBytes() }
func (v visitor) Position() history.Position   { return v.home().Positions.Position() }
func (v visitor) Continuity() voter.Continuity { return v.home().Positions.Continuity() }

func (v visitor) Submit(r *voter.Request) {
	v.home().Backend.Submit(r)
	v.porter.ringHome()
}

func (v visitor) Judge(w voter.Write, withPosition bool, done func(voter.Judgement, *voter.Refusal)) {
	v.home().Positions.Judge(w, withPosition, done)
	v.porter.ringHome()
}

func (v visitor) IsSeated(proof string, state *tls.ConnectionState) bool {
	return v.home().Relays.IsSeated(proof, state)
}

// A porter relays nothing: its connections go home when the voter stops leading.
func (v visitor) Leader() string       { return "" }
func (v visitor) Dial(string, *Uplink) { panic("frontend: a porter has no uplinks") }
