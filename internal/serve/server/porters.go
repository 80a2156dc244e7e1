package server

import (
	"sync"
	"sync/atomic"
	"time"

	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/serve/frontend"
	"example.com/muster/internal/serve/loop"
	"example.com/muster/internal/tuning/spread"
)

// porters are the loops that serve a busy leader's clients: see frontend/porter.go. They are started when first needed.
type porters struct {
	loops   []*loop.Loop
	running sync.WaitGroup
	// failed means that there will be none.
	failed bool
	judge  spread.Judge
	// pacedUntil is when the voter will next want requests, or zero if it takes them as they come.
	pacedUntil atomic.Int64
}

// reviewPorters decides whether clients are served on the loop or by porters.
func (s *server) reviewPorters(now time.Duration) {
	p := &s.porters
	if !p.judge.IsDue(now) || p.failed {
		return
	}
	worked := s.loop.Worked()
	for _, l := range p.loops {
		worked += l.Worked()
	}
	wanted := p.judge.Review(now, worked, loop.CPUTime(), s.load.Machine, s.voter.Leads())
	if isRestless() {
		wanted = [...]int{0, 1, 2, 1}[now/restlessEvery%4]
	}
	if wanted > 0 && p.loops == nil && s.voter.Leads() {
		s.startPorters()
	}
	s.clients.Spread(wanted)
}

func (s *server) startPorters() {
	p, count := &s.porters, addPorterThreads()
	var loops []frontend.Loop
	for range count {
		l, err := s.loop.Sibling()
		if err != nil {
			s.log.Warn("cannot start another thread for clients", "error", err)
			break
		}
		l.Names, l.MaxSpare = s.names, s.loop.MaxSpare/2/count
		p.loops, loops = append(p.loops, l), append(loops, clientLoop{l})
	}
	if len(loops) == 0 {
		p.failed = true
		return
	}
	s.loop.MaxSpare /= 2
	for i, service := range s.clients.AddPorters(clientLoop{s.loop}, &s.loop.Guard, loops) {
		l := p.loops[i]
		p.running.Go(func() {
			l.Run(func() loop.Sleep { return p.turn(l, service) })
			service.Stopped()
		})
	}
}

func (p *porters) pace(effects *voter.Effects) {
	if effects.Paced {
		p.pacedUntil.Store(int64(effects.Wake))
	} else {
		p.pacedUntil.Store(0)
	}
}

// turn is a porter's work function.
func (p *porters) turn(l *loop.Loop, service *frontend.Service) loop.Sleep {
	wake, hasRead := service.Turn(l.Now() + time.Hour)
	if !hasRead {
		return loop.Sleep{Until: wake}
	}
	now := l.Now()
	return loop.Sleep{Until: min(wake, now+spread.Nap(now, time.Duration(p.pacedUntil.Load()))), UrgentOnly: true}
}

// stopPorters follows the end of the voter's loop.
func (s *server) stopPorters() {
	p := &s.porters
	for _, l := range p.loops {
		l.Post(l.Stop)
	}
	p.running.Wait()
	s.loop.CloseReleased()
}

// clientLoop implements [frontend.Loop].
type clientLoop struct{ loop *loop.Loop }

func (l clientLoop) Ring(urgent bool)             { l.loop.Ring(loop.Urgency(urgent)) }
func (l clientLoop) Release(w frontend.Wire) bool { return l.loop.Release(w.(*loop.Conn)) }
func (l clientLoop) Receive(w frontend.Wire)      { l.loop.Receive(w.(*loop.Conn)) }

// restless is set by the linker in the builds that tests run. Their leaders hand connections to porters and take them
// back several times a second, whatever the load, so that every fault meets both ways of serving and the changes between them.
var restless string

const restlessEvery = 100 * time.Millisecond

func isRestless() bool { return restless != "" }
