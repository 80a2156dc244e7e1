package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// This file is what an operator's commands see and say. They know a process by its boot key, in place of an address.

// askPatience is how long a command waits for a process that does not answer.
const askPatience = 30 * second

func (w *World) operatorsClock() time.Time { return epoch.Add(w.now + w.OperatorAhead) }

func (w *World) operator() rescue.Operator {
	return rescue.Operator{
		Key:         operatorKey,
		WitnessesOf: func(int) []int { return w.Configured },
		Command: func(subcommand, format string, args ...any) string {
			return subcommand + " " + fmt.Sprintf(format, args...)
		},
	}
}

// dataGroups returns all those of this one's fleet.
func (w *World) dataGroups() []*World {
	if w.fleet != nil {
		return w.fleet.Groups
	}
	return []*World{w}
}

func (p *Process) knownAs() string { return fmt.Sprintf("%x", p.self.Boot[:]) }

// reach has a process that a command has seen do something, if it still runs.
func (w *World) reach(name string, do func(*Process)) {
	if i := slices.IndexFunc(w.processes, func(p *Process) bool { return p.up() && p.knownAs() == name }); i >= 0 {
		do(w.processes[i])
	}
}

func (w *World) look() *admin.Group {
	var answers []admin.Answer
	for _, p := range w.processes {
		if p.up() && !p.paused {
			status := &adminapi.Status{Status: *p.Status(), Skew: w.OperatorAhead - p.clock.wall, FeatureLevel: cmp.Or(p.Level, session.NewestLevel)}
			answers = append(answers, admin.Answer{Addr: p.knownAs(), Status: status})
		}
	}
	return admin.GroupFromAnswers(w.group, make([]string, w.slots()), answers)
}

func (w *World) lookAtFleet() (groups []*admin.Group) {
	for _, other := range w.dataGroups() {
		groups = append(groups, other.look())
	}
	return groups
}

// askAll starts a question for each item, and calls then once all have been answered or have timed out.
// A question passes what it has learnt to heard, which ignores that if it is late.
func askAll[T any](w *World, items []T, patience time.Duration, question func(item T, heard func(note func())), then func()) {
	waiting := len(items)
	end := once(func(struct{}) { waiting = 0; then() })
	for _, item := range items {
		question(item, once(func(note func()) {
			if waiting > 0 {
				note()
				waiting--
			}
			if waiting == 0 {
				w.After(w.latency(), func() { end(struct{}{}) })
			}
		}))
	}
	if len(items) == 0 {
		patience = 0
	}
	w.After(patience, func() { end(struct{}{}) })
}

// Survey asks a process for the evidence, as muster recover does at first.
func (w *World) Survey(p *Process, then func(orders.Plan)) { w.SurveySide(p, "", then) }

// SurveySide is Survey with --side.
func (w *World) SurveySide(p *Process, side string, then func(orders.Plan)) {
	p.input(func(now time.Duration) {
		if p.awaitedPlans++; p.awaitedPlans == 1 { // later operators share its survey
			p.shownAtSurvey = maps.Clone(w.referee.shown)
		}
		p.voter.Plan(now, side, w.lostSlots, func(plan orders.Plan, err error) {
			if p.awaitedPlans--; err == nil && !p.dead {
				w.referee.checkAttested(&plan, p.shownAtSurvey)
				w.After(w.latency(), func() { then(plan) })
			}
		})
	})
}

// readWinner completes a finding, if its winner can be read.
func (w *World) readWinner(f rescue.Finding, then func(rescue.Finding)) {
	winner := f.Survey.Slots[f.Survey.Winner]
	if winner.Last.Index == 0 {
		f.Log = &keyspace.Holding{Group: w.group}
		then(f)
		return
	}
	w.reachSlot(f.Survey, f.Survey.Winner, func(p *Process) {
		p.input(func(time.Duration) {
			p.voter.LoggedHolding(func(log voter.Logged, err error) {
				if err == nil {
					f.Log, f.Arrivals = &log.Holding, log.Arrivals
					w.After(w.latency(), func() { then(f) })
				}
			})
		})
	})
}

func (w *World) deliver(d rescue.Delivery) { w.reach(d.To, func(p *Process) { w.give(p, d.Order) }) }

func (w *World) give(p *Process, order orders.Order) {
	order.Sign(operatorKey)
	w.referee.confirmed(&order)
	p.input(func(now time.Duration) {
		if p.voter.Obey(now, order) == nil {
			w.note(p, "operator: "+string(order.Kind))
			w.tally[obeyedOrders]++
			if order.Restores() || order.Kind == orders.Recover && !order.Lossless {
				w.tally[lossyOrders]++
			}
		}
	})
}

func once[T any](do func(T)) func(T) {
	done := false
	return func(value T) {
		if !done {
			done = true
			do(value)
		}
	}
}
