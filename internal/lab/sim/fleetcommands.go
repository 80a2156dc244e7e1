package sim

import (
	"errors"
	"time"

	"example.com/muster/internal/operate/moves"
	ownership "example.com/muster/internal/operate/owners"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/witness"
)

// This file is muster move and muster resize. Package moves decides every step, as it does for the real commands.

// A Command is one run of either. It shares nothing with any other.
type Command struct {
	fleet *Fleet
	plan  *moves.Plan
	// Hold, if set, is shown each step, and says whether it will take that itself.
	Hold func(step moves.Step, take func()) bool
	// Ended is set once it has been carried out, has failed with Err, or is to be killed.
	Ended bool
	Err   error
}

// Resize starts muster resize. A retired group's processes keep running.
func (f *Fleet) Resize(groups int) *Command {
	return f.command(groups, func(m keyspace.Map) []keyspace.Transfer { return m.Balance(groups) })
}

// Move starts muster move or, with no hash slots, muster move --finish.
func (f *Fleet) Move(target int, hashSlots ...keyspace.Range) *Command {
	return f.command(0, func(m keyspace.Map) []keyspace.Transfer { return m.Gather(target, hashSlots) })
}

func (f *Fleet) command(goal int, choose func(keyspace.Map) []keyspace.Transfer) *Command {
	c := &Command{fleet: f}
	var plan func(*ownership.Census)
	plan = func(census *ownership.Census) {
		switch {
		case c.Ended:
		case census.Check() != nil:
			f.After(100*ms, func() { f.takeCensus(plan) })
		default:
			c.plan, c.Err = moves.PlanFrom(census, goal, choose)
			c.Ended = c.Err != nil
			c.next(census, nil)
		}
	}
	f.takeCensus(plan)
	return c
}

// Wait runs until the command has ended.
func (c *Command) Wait() error {
	c.fleet.Await("the command ends", func() bool { return c.Ended })
	return c.Err
}

// Succeed requires that it is carried out.
func (c *Command) Succeed() {
	if err := c.Wait(); err != nil {
		c.fleet.Fail("script", "the command fails: %v", err)
	}
}

func (c *Command) next(census *ownership.Census, reports moves.Reports) {
	if c.Ended {
		return
	}
	f := c.fleet
	steps, err := c.plan.Next(census, reports)
	switch {
	case errors.Is(err, moves.ErrNeedsReports):
		f.askForReports(func(reports moves.Reports) { c.next(census, reports) })
	case err != nil:
		f.note("operator", "command: gives up")
		c.Ended, c.Err = true, err
	case len(steps) == 0:
		f.note("operator", "command: carried out")
		c.Ended = true
	default:
		askAll(f.World, steps, 2*timeout, func(s moves.Step, heard func(func())) {
			f.tracef("operator", "finds that %s", s.Why)
			take := func() { f.take(census, s.Signed(census, operatorKey), func() { heard(func() {}) }) }
			if c.Hold == nil || !c.Hold(s, take) {
				take()
			}
		}, func() {
			f.After(50*ms, func() { f.takeCensus(func(census *ownership.Census) { c.next(census, nil) }) })
		})
	}
}

func (f *Fleet) askForReports(then func(moves.Reports)) {
	reports := moves.Reports{}
	askAll(f.World, f.Groups, timeout, func(w *World, heard func(func())) {
		leader := w.Leader()
		if leader == nil {
			heard(func() {})
			return
		}
		leader.input(func(now time.Duration) {
			leader.voter.Holding(now, func(h *keyspace.Holding, _ error) { heard(func() { reports[w.group] = h }) })
		})
	}, func() { then(reports) })
}

// take makes one attempt at a step. It may never call done.
func (f *Fleet) take(census *ownership.Census, s moves.Step, done func()) {
	switch w := f.Groups[s.Group]; {
	case s.Found != nil:
		w.found(s)
	case s.Amend != nil:
		w.Send(f.leaderOrAny(w), session.AmendOp(s.Amend), timeout, func(Reply) { done() })
	case s.Finish != nil:
		f.Instruct(s.Finish, func(keyspace.Stage) { done() })
	case s.Transfer != nil:
		all := keyspace.Count(s.Transfer.HashSlots)
		part, _ := keyspace.Split(s.Transfer.HashSlots, pick(f.rng, all, all, 1+f.rng.IntN(all)))
		f.Instruct(f.signFor(census.Map, s.Transfer.Target, part), func(keyspace.Stage) { done() })
	case s.Close != nil:
		w.closeRecord(*s.Close, done)
	default:
		done()
	}
}

func (w *World) found(s moves.Step) {
	p := pick(w.rng, w.processes...)
	give := func(survey orders.Plan, later *ownership.Census) {
		order, err := s.FoundingOrder(survey, later, w.operatorsClock())
		if err != nil {
			return
		}
		order.Grant, order.RetiredAt = orders.NewGrant(fleetName, w.fleet.hints.FirstGroups(), w.group, s.Found, operatorKey), &s.RetiredAt
		order.Lossless, order.Level, order.DatedIDs = true, session.NewestLevel, true
		if w.referee.writtenOff != 0 {
			w.expectLoss() // its next era may no longer show which entries that plan kept
		}
		w.referee.excused = true // its next era need not go on from the last
		w.give(p, order)
		delete(w.referee.lossy, order.Ballot.Term) // it had been emptied, so the clients are judged as before
		w.note(p, "resize: a retired group is founded again")
	}
	w.surveyAnySide(p, func(survey orders.Plan) {
		if moves.LacksARecord(survey) {
			w.takeCensus(func(later *ownership.Census) { give(survey, later) })
		} else {
			give(survey, nil)
		}
	})
}

func (w *World) closeRecord(s evidence.Step, done func()) {
	w.tellWitness(s, func(reply witness.Reply) {
		w.note("operator", "resize: a close is answered with "+reply.Status.String())
		done()
	})
}
