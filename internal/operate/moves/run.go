package moves

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/owners"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/witness"
)

// NewPlan takes a census, and is then [PlanFrom]. It changes nothing.
func (m *Mover) NewPlan(ctx context.Context, goal int, choose func(keyspace.Map) []keyspace.Transfer) (*Plan, error) {
	return m.newPlan(ctx, func(c *owners.Census, _ Reports) (*Plan, error) { return PlanFrom(c, goal, choose) })
}

// NewResize is NewPlan for a resize to so many groups.
func (m *Mover) NewResize(ctx context.Context, goal int) (*Plan, error) {
	return m.newPlan(ctx, func(c *owners.Census, rs Reports) (*Plan, error) {
		return planResize(c, goal, m.Config.HomeRanges(), rs)
	})
}

func (m *Mover) newPlan(ctx context.Context, plan func(*owners.Census, Reports) (*Plan, error)) (*Plan, error) {
	c := m.Client
	if !c.Config.HasWitnesses() {
		return nil, fmt.Errorf("hash slots move only in a fleet that has witnesses: first run `%s`", c.Command("migrate", ""))
	}
	groups := c.LookAtAll(ctx)
	if !slices.ContainsFunc(groups, (*admin.Group).Answers) {
		return nil, fmt.Errorf("no voter of this fleet answers, and hash slots move only while it runs: %s", groups[0].Slots[0].Reason)
	}
	began := time.Now()
	census, err := c.AwaitCensus(ctx)
	for err != nil && ctx.Err() == nil && time.Since(began) < m.Patience && m.mayAnswerSoon(ctx, census.Silent) {
		census, err = c.AwaitCensus(ctx)
	}
	if err != nil {
		return nil, err
	}
	reports := c.Reports(ctx, groups)
	p, err := plan(census, reports)
	if err != nil {
		return nil, err
	}
	p.reports = reports
	return p, ctx.Err()
}

// mayAnswerSoon reports whether one of some silent witnesses is only slow, or is electing a leader.
func (m *Mover) mayAnswerSoon(ctx context.Context, witnesses []int) bool {
	return slices.ContainsFunc(witnesses, func(w int) bool {
		g := m.Look(ctx, witness.Group(w))[0]
		return g.Health.Serving() || g.IsElecting()
	})
}

// Run takes a plan's steps until there are none.
func (m *Mover) Run(ctx context.Context, p *Plan) error {
	var census *owners.Census
	var steps []Step
	for {
		awaited := awaitedBy(steps)
		err := m.Until(ctx, awaited, func(ctx context.Context) (err error) {
			census = m.Census(ctx)
			steps, err = p.Next(census, nil)
			if errors.Is(err, ErrNeedsReports) {
				steps, err = p.Next(census, m.reports(ctx))
			}
			switch {
			case err != nil:
				return admin.Permanent(err)
			case len(steps) == 0 || steps[0].Transfer != nil || awaitedBy(steps) != awaited:
				return ctx.Err()
			}
			return cmp.Or(m.take(ctx, census, steps), errors.New(steps[0].Why))
		})
		if err != nil || len(steps) == 0 {
			return err
		}
		if steps[0].Transfer == nil {
			continue
		}
		if err := m.transfer(ctx, p, census.Map, steps); err != nil {
			return err
		}
	}
}

func awaitedBy(steps []Step) string {
	if len(steps) > 0 && steps[0].Found != nil {
		return "the new groups"
	}
	return "the fleet"
}

// Finish waits for the moves that are frozen, and signs afresh what each group owns.
func (m *Mover) Finish(ctx context.Context) error { return m.Run(ctx, new(Plan)) }

// FinishIfAny is Finish, unless no hash slot has ever moved or some group has yet to be recovered.
func (m *Mover) FinishIfAny(ctx context.Context) error {
	census := m.Census(ctx)
	if len(census.Map.Moved()) == 0 || census.Check() != nil {
		return nil
	}
	for _, frozen := range census.Frozen {
		if frozen.Target < m.Config.Groups {
			if err := m.checkLatches(m.Look(ctx, frozen.Target)); err != nil {
				return err
			}
		}
	}
	return m.Finish(ctx)
}

// RenewOrders signs the frozen moves afresh, and does not wait for them.
func (m *Mover) RenewOrders(ctx context.Context) {
	if census := m.Census(ctx); len(census.Frozen) > 0 && census.Check() == nil {
		_ = m.take(ctx, census, Finishes(census, m.reports(ctx))) // status shows any that stay frozen
	}
}

// RenewDeeds signs afresh what each group owns, if the key that signed it has been dropped. It waits for the voters to have the new one.
func (m *Mover) RenewDeeds(ctx context.Context) error {
	return m.Until(ctx, "the groups' deeds", func(ctx context.Context) error {
		census := m.Census(ctx)
		if len(census.Map.Moved()) == 0 {
			return nil // if the witnesses are only silent, status shows the deeds
		} else if err := census.Check(); err != nil {
			return err
		}
		steps := deeds(census, m.reports(ctx))
		if len(steps) == 0 {
			return ctx.Err()
		}
		err := m.take(ctx, census, steps)
		if err == nil || admin.Forbidden(err) {
			return errors.New(steps[0].Why)
		}
		return err
	})
}

// reports leaves out each deed that no present operator's key has signed.
func (m *Mover) reports(ctx context.Context) Reports {
	reports := m.Reports(ctx, m.LookAtAll(ctx))
	operators, err := m.Config.Operators()
	for _, r := range reports {
		if err == nil && r.Deed != nil && !r.Deed.SignedBy(operators) {
			r.Deed = nil
		}
	}
	return reports
}

// take makes one attempt at each step.
func (m *Mover) take(ctx context.Context, census *owners.Census, steps []Step) error {
	key, err := m.Config.OperatorKey()
	switch {
	case err != nil:
		return admin.Permanent(err)
	case steps[0].Found != nil && m.Found == nil:
		return admin.Permanent(fmt.Errorf("hash slots are on their way to group %d, which has been retired: run `%s`",
			steps[0].Group, m.Command("resize", "--groups %d", m.Config.Groups)))
	case steps[0].Found != nil:
		return m.Found(ctx, steps)
	}
	return admin.ForEach(steps, func(s Step) error {
		switch s := s.Signed(census, key); {
		case s.Amend != nil:
			return m.post(ctx, m.Look(ctx, s.Group), adminapi.AmendPath, s.Amend, nil)
		case s.Finish != nil:
			return m.order(ctx, m.Look(ctx, s.Finish.Source, s.Finish.Target), s.Finish)
		case s.Close != nil:
			_, err := m.AskWitness(ctx, s.Close.Witness, s.Close.Request)
			return err
		}
		return m.checkLatches(m.Look(ctx, s.Group))
	})
}

// post gives an order to the leader of the first of its groups.
func (m *Mover) post(ctx context.Context, groups []*admin.Group, path string, order, reply any) error {
	g, latch := groups[0], m.checkLatches(groups)
	if latch != nil || g.Leader() == nil {
		return cmp.Or(latch, fmt.Errorf("group %d is %s, with no leader", g.Number, g.Health))
	}
	err := m.PostOrder(ctx, moveAskTimeout, g.Number, g.Leader().Addr, path, order, reply)
	if admin.Forbidden(err) {
		return admin.Permanent(err)
	}
	return err
}

// order gives a move to its source, and returns an error unless that has dropped the parcel. groups are the source and the target.
func (m *Mover) order(ctx context.Context, groups []*admin.Group, move *keyspace.Move) error {
	var progress adminapi.MoveProgress
	switch err := m.post(ctx, groups, adminapi.MovePath, move, &progress); {
	case err != nil || progress.Stage == keyspace.Dropped:
		return err
	case progress.Stage == keyspace.Conflicting || progress.Stage == keyspace.Barred:
		return admin.Permanent(fmt.Errorf("the move of %v is refused: %w", move, ErrOvertaken))
	case progress.Reason != "":
		return fmt.Errorf("in group %d it is %s: %s", move.Source, progress.Stage, progress.Reason)
	}
	return fmt.Errorf("in group %d it is %s", move.Source, progress.Stage)
}
