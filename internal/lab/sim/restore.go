package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/operate/admin"
	ownership "example.com/muster/internal/operate/owners"
	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// This file is muster restore. Package rescue decides everything, as it does for the real command.

// A Backup has the pieces that some groups have exported.
type Backup struct {
	rescue.Backup
	Sessions int
	pieces   [][]byte
}

// Cut asks one process to add its group's sessions.
func (b *Backup) Cut(p *Process) (err error) {
	b.ID += fmt.Sprint("cut", p.world.newName())
	p.world.awaitCall("the cut is answered", func(done func()) {
		p.input(func(now time.Duration) {
			p.voter.Export(now, func(e *session.Export, _ voter.Status, failure error) {
				defer done()
				err = failure
				if err != nil {
					return
				}
				defer e.Close()
				for piece := e.Next(nil); len(piece) > 0; piece = e.Next(nil) {
					b.pieces = append(b.pieces, piece)
				}
				for _, births := range e.Births {
					b.Births.Add(births)
				}
				b.DatedIDs = b.DatedIDs || p.voter.Sessions().DatesIDs()
				b.Sessions, b.Counter = b.Sessions+e.Sessions, max(b.Counter, e.Counter)
			})
		})
	})
	return err
}

// share returns what a group is to load.
func (b *Backup) share(m keyspace.Map, group int) (piece []byte, sessions int) {
	for _, whole := range b.pieces {
		_ = session.ReadItems(whole, func(it *session.Item) error { // a store has made it
			if it.Kind == session.ConsumerItem || m.Owner(it.HashSlot()) == group {
				piece = it.Append(piece)
				if it.Kind == session.SessionItem {
					sessions++
				}
			}
			return nil
		})
	}
	return piece, sessions
}

func (w *World) awaitCall(what string, call func(done func())) {
	ended := false
	call(func() { ended = true })
	w.Await(what, func() bool { return ended })
}

func (w *World) awaitCensus() (census *ownership.Census) {
	w.takeCensus(func(c *ownership.Census) { census = c })
	w.Await("the witnesses have been asked", func() bool { return census != nil })
	return census
}

// PlanRestore is muster restore without --confirm, for this group's whole fleet.
func (w *World) PlanRestore(b *Backup) (*rescue.RestorePlan, error) {
	e := rescue.Evidence{Census: w.awaitCensus(), Fleet: w.lookAtFleet()}
	if len(e.Census.Silent) > 0 {
		return nil, errors.New("a witness is not serving")
	}
	return rescue.PlanRestore(w.operator(), b.Backup, e, w.operatorsClock())
}

// Restore carries out a plan, with a command that is killed as soon as that function, which is
// asked before each group's part of a stage, says so. It reports whether it has finished.
func (w *World) Restore(b *Backup, plan *rescue.RestorePlan, isKilled func(rescue.Stage) bool) (finished bool, err error) {
	w.awaitCall("the pledges end", func(done func()) {
		w.pledge(plan.Pledger(), w.now+askPatience, func(failure error) { err = failure; done() })
	})
	if err != nil {
		return false, err
	}
	var seen rescue.Sighting
	for r := plan.Begin(w.operatorsClock(), askPatience); ; {
		step, err := r.Next(w.operatorsClock(), seen)
		if err != nil || isKilled(step.Stage) {
			return false, err
		}
		switch step.Stage {
		case rescue.Empty, rescue.Drain:
			seen = w.empty(plan, step)
		case rescue.Load, rescue.Open:
			for _, group := range step.Groups {
				if err := w.dataGroups()[group].fill(b, plan, step); err != nil || isKilled(step.Stage) {
					return false, err
				}
			}
		default:
			w.Run(max(step.Until.Sub(w.operatorsClock()), 0))
			if step.Stage == rescue.Restored {
				return true, nil
			}
		}
	}
}

func (w *World) empty(plan *rescue.RestorePlan, step rescue.RestoreStep) rescue.Sighting {
	groups, seen := w.dataGroups(), rescue.Sighting{Terms: map[int]uint64{}, Progress: map[int]adminapi.RestoreProgress{}}
	w.awaitCall("the surveys end", func(done func()) {
		askAll(w, step.Survey, 3*second, func(g *admin.Group, heard func(func())) {
			groups[g.Number].reach(g.Running()[0].Addr, func(p *Process) {
				w.Survey(p, func(survey orders.Plan) { heard(func() { seen.Terms[g.Number] = survey.Term }) })
			})
		}, done)
	})
	for _, d := range step.Deliver {
		groups[d.Order.Group].deliver(d)
	}
	w.awaitCall("the leaders have been asked", func(done func()) {
		askAll(w, step.Ask, second, func(g *admin.Group, heard func(func())) {
			groups[g.Number].reach(g.Leader().Addr, func(p *Process) {
				p.world.Send(p, session.LoadOp(plan.Name(g.Number), 0, nil), second, func(reply Reply) {
					if reply.Refusal == nil && isAccepted(reply.Result) {
						heard(func() { seen.Progress[g.Number] = adminapi.RestoreProgressOf(&reply.Result) })
					}
				})
			})
		}, done)
	})
	w.Run(admin.PollEvery)
	seen.Census = w.awaitCensus()
	seen.Groups = slices.DeleteFunc(w.lookAtFleet(), func(g *admin.Group) bool { return !slices.Contains(step.Groups, g.Number) })
	return seen
}

func isAccepted(r session.Result) bool { return r.Status == session.OK || r.Status == session.Exists }

// fill loads or opens this group.
func (w *World) fill(b *Backup, plan *rescue.RestorePlan, step rescue.RestoreStep) error {
	m, _ := plan.Owners()
	piece, sessions := b.share(m, w.group)
	ops := []*session.Op{session.RaiseHorizonOp(step.Horizon...), session.LoadOp(plan.Name(w.group), step.Floor, piece)}
	if step.Stage == rescue.Open {
		ops = []*session.Op{session.OpenOp(plan.Name(w.group), sessions, 0)}
	}
	for _, op := range ops {
		if result := w.store(op); !isAccepted(result) {
			return fmt.Errorf("group %d answers %v", w.group, result.Status)
		}
	}
	return nil
}

// store repeats an operator's op until this group's leader has answered it.
func (w *World) store(op *session.Op) session.Result {
	var last Reply
	w.Await("a leader answers", func() bool {
		leader := w.Leader()
		if leader != nil {
			w.awaitCall("there is a reply", func(done func()) { w.Send(leader, op, second, func(reply Reply) { last = reply; done() }) })
		}
		return leader != nil && last.Refusal == nil
	})
	return last.Result
}
