package sim

import (
	"strconv"
	"time"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
)

// Ready asks the process for /readyz, and runs until it answers or a kubelet would give up.
func (p *Process) Ready() bool { return p.probe((*voter.Voter).Ready) }

// UpToDate asks what the guard of evictions asks.
func (p *Process) UpToDate() bool { return p.probe((*voter.Voter).UpToDate) }

// A readyCheck is one of a voter's ways to confirm that it is ready.
type readyCheck func(v *voter.Voter, now time.Duration, done func(error))

func (p *Process) probe(check readyCheck) (ready bool) {
	answered := false
	p.ask(check, func(ok bool) { answered, ready = true, ok })
	p.world.Within(5*second, func() bool { return answered })
	return ready
}

// askReady requires that whoever says yes has been seated, and had not been
// superseded when it was asked.
func (p *Process) askReady(then func(ready bool)) { p.ask((*voter.Voter).Ready, then) }

func (p *Process) ask(check readyCheck, then func(ready bool)) {
	w, r := p.world, &p.world.referee
	asked := r.roster
	if asked.Judge(p.live).Refused() && p.live.Generation != 0 {
		w.tally["readiness: asked of a superseded incarnation"]++
	}
	p.input(func(now time.Duration) {
		arrived, at := r.nextMoment(), p.position()
		check(p.voter, now, func(err error) {
			if p.dead {
				return
			}
			p.record("ready", strconv.AppendBool(nil, err == nil))
			if err == nil {
				was, is := asked.Judge(p.live), r.roster.Judge(p.live)
				r.require(!was.Refused(), "superseded-ready", "%v is ready as %v, which was %v before it was asked", p, p.live, was)
				r.require(is != roster.Learning && is != roster.Newer, "unseated-ready", "%v is ready as %v, which is %v", p, p.live, is)
				r.answers(p, arrived, at, 0)
				w.tally["readiness: yes"]++
			} else {
				w.tally["readiness: no"]++
			}
			then(err == nil)
		})
	})
}

// watchReadiness asks now and then, and most often those who ought to say no.
func (w *World) watchReadiness() {
	for _, p := range w.processes {
		if superseded := p.live.Generation != 0 && w.Roster().Judge(p.live).Refused(); w.rng.chance(0.03) || superseded && len(p.inbox) < 50 {
			p.askReady(func(bool) {})
		}
	}
	w.After(w.rng.upTo(200*ms), w.watchReadiness)
}
