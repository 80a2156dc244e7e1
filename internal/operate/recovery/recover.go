package recovery

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/store/witness"
)

// Choices are an operator's, beyond which groups to recover.
type Choices struct {
	// Side names the history to go on from.
	Side string
	// ForgetRecords deletes a witness's records even if none seems lost.
	ForgetRecords bool
}

// OperatorOf returns what package rescue needs of a client's folder.
func OperatorOf(c *admin.Client) (rescue.Operator, error) {
	key, err := c.Config.OperatorKey()
	return rescue.Operator{Key: key, WitnessesOf: c.Config.WitnessesOf, Command: c.Command}, err
}

// NewPlan surveys some groups or witnesses, and plans their recovery. It changes nothing.
func NewPlan(ctx context.Context, c *admin.Client, choices Choices, numbers ...int) (*rescue.Plan, error) {
	operator, err := OperatorOf(c)
	if err != nil {
		return nil, err
	}
	e := rescue.Evidence{Found: Examine(ctx, c, choices.Side, numbers)}
	if slices.ContainsFunc(e.Found, func(f rescue.Finding) bool { return f.NeedsLog() }) {
		groups, witnesses := admin.SplitWitnesses(c.Look(ctx, slices.Concat(c.EveryGroup(), c.Config.WitnessGroups())...))
		e.Fleet, e.Census = groups, c.CensusAt(ctx, witnesses)
		lacksRecord := func(group int) bool { return !witness.Is(group) && !e.Census.Groups[group].Set.Whole() }
		if slices.ContainsFunc(numbers, lacksRecord) {
			others := slices.DeleteFunc(latched(groups), func(group int) bool { return !lacksRecord(group) || slices.Contains(numbers, group) })
			e.Others = Examine(ctx, c, "", others)
		}
	}
	return rescue.NewPlan(operator, e, choices.ForgetRecords), nil
}

// PlanAll plans for all that a report shows to be latched. Witnesses come first, in a plan of their own: no group's
// losses can be known until its witnesses serve, and most groups then restart by themselves.
func PlanAll(ctx context.Context, c *admin.Client, r *health.Report, choices Choices) (*rescue.Plan, error) {
	first, err := NewPlan(ctx, c, choices, latched(r.Witnesses)...)
	if err != nil || len(first.Feasible()) > 0 {
		return first, err
	}
	plan, err := NewPlan(ctx, c, choices, latched(r.Groups)...)
	if err == nil {
		plan.Groups = append(first.Groups, plan.Groups...)
	}
	return plan, err
}

// latched returns the groups that only a recovery, or the return of their disks, will start.
func latched(groups []*admin.Group) (numbers []int) {
	for _, g := range groups {
		if g.Health == admin.Latched || g.Health == admin.Emptied {
			numbers = append(numbers, g.Number)
		}
	}
	return numbers
}

// Recover carries out a confirmed plan, and waits until its groups serve.
func Recover(ctx context.Context, c *admin.Client, plan *rescue.Plan) error {
	if err := Pledge(ctx, c, plan.Pledger()); err != nil {
		return err
	}
	carryOut := func(g *rescue.GroupPlan) error {
		if err := recoverOne(ctx, c, plan.Begin(g), g.Finding); err != nil {
			return fmt.Errorf("%s: %w", witness.GroupName(g.Group.Number), err)
		}
		return nil
	}
	first, last := plan.Stages()
	if err := admin.ForEach(first, carryOut); err != nil || len(last) == 0 {
		return err
	}
	if err := plan.CheckFrozen(c.Census(ctx)); err != nil {
		return err
	}
	return admin.ForEach(last, carryOut)
}

func recoverOne(ctx context.Context, c *admin.Client, r *rescue.Recovery, found rescue.Finding) error {
	for number, side := found.Group.Number, found.Side; ; {
		step, err := r.Next(time.Now(), found)
		if step.Done || err != nil {
			return err
		}
		if d := step.Deliver; d != nil {
			if err := c.Deliver(ctx, d.To, d.Order); admin.Forbidden(err) {
				return err
			}
		}
		switch {
		case !admin.Pause(ctx, admin.PollEvery):
			return fmt.Errorf("it is not serving yet: see `%s`", c.StatusCommand(number))
		case step.Survey:
			found = survey(ctx, c, number, side)
		default:
			found = rescue.Finding{Group: c.Look(ctx, number)[0]}
		}
	}
}
