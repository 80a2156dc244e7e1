package recovery

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/store/backup"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/witness"
)

// Choices are an operator's, beyond which groups to recover.
type Choices struct {
	// Side names the history to go on from.
	Side string
	// ForgetRecords deletes a witness's records even if none seems lost.
	ForgetRecords bool
	// NotRestored is the operator's word that no host which a witness shares with its groups has been restored or cloned.
	NotRestored bool
	// Dead are those that the operator has named so far.
	Dead rescue.Dead
	// Salvaged have copies of hash slots, for the logs that lack them.
	Salvaged Salvages
	// Copies names those that are to win.
	Copies []string
	// Unrivalled is as in [rescue.Evidence].
	Unrivalled bool
}

// OperatorOf returns what package rescue needs of a client's folder.
func OperatorOf(c *admin.Client) (rescue.Operator, error) {
	key, err := c.Config.OperatorKey()
	return rescue.Operator{Key: key, WitnessesOf: c.Config.WitnessesOf, StoreLimit: c.Config.MaxStoreBytes(), Level: c.Config.Level(), Command: c.Command}, err
}

// NewPlan surveys some groups or witnesses, and plans their recovery. It changes nothing.
func NewPlan(ctx context.Context, c *admin.Client, choices Choices, numbers ...int) (*rescue.Plan, error) {
	operator, err := OperatorOf(c)
	if err != nil {
		return nil, err
	}
	saved, err := choices.Salvaged.copies(ctx, c.Config.Name)
	if err != nil {
		return nil, err
	}
	e := rescue.Evidence{Found: Examine(ctx, c, choices.Side, numbers), Saved: saved, Chosen: choices.Copies, Unrivalled: choices.Unrivalled}
	for _, f := range e.Found {
		if choices.NotRestored && f.Survey != nil {
			f.Survey.SharedHosts = false
		}
	}
	if slices.ContainsFunc(e.Found, func(f rescue.Finding) bool { return f.NeedsLog() }) {
		groups, witnesses := admin.SplitWitnesses(c.Look(ctx, slices.Concat(c.EveryGroup(), c.Config.WitnessGroups())...))
		e.Fleet, e.Witnesses, e.Census = groups, witnesses, c.CensusAt(ctx, witnesses)
		if e.Census.Unread != nil {
			return nil, e.Census.Unread
		}
		lacksRecord := func(group int) bool { return !witness.Is(group) && !e.Census.Groups[group].Set.Whole() }
		var givers []int
		for _, f := range e.Found {
			givers = append(givers, e.Concerned(&f)...)
		}
		e.Others = Examine(ctx, c, "", slices.DeleteFunc(numbersOf(groups, isStopped), func(group int) bool {
			matters := slices.Contains(givers, group) || lacksRecord(group) && slices.ContainsFunc(numbers, lacksRecord)
			return !matters || slices.Contains(numbers, group)
		}))
	}
	plan := rescue.NewPlan(operator, e, choices.ForgetRecords)
	return plan, plan.CheckChosen()
}

// PlanAll plans for all that a report shows to be latched, or to wait for the dead. Witnesses come first, in a plan of
// their own: no group's losses can be known until its witnesses serve, and most groups then restart by themselves.
func PlanAll(ctx context.Context, c *admin.Client, r *health.Report, choices Choices) (*rescue.Plan, error) {
	forWitnesses := choices
	forWitnesses.Salvaged = nil // which take long to verify
	first, err := NewPlan(ctx, c, forWitnesses, numbersOf(r.Witnesses, isLatched)...)
	if err != nil || len(first.Feasible()) > 0 {
		return first, err
	}
	needsRecovery := func(g *admin.Group) bool { return isLatched(g) || awaitsDead(c, g, choices.Dead) }
	plan, err := NewPlan(ctx, c, choices, numbersOf(r.Groups, needsRecovery)...)
	if err == nil {
		plan.Groups = append(first.Groups, plan.Groups...)
	}
	return plan, err
}

func numbersOf(groups []*admin.Group, include func(*admin.Group) bool) (numbers []int) {
	for _, g := range groups {
		if include(g) {
			numbers = append(numbers, g.Number)
		}
	}
	return numbers
}

// isLatched reports whether only a recovery, or the return of its disks, will start a group.
// One that has stopped with a record lost does not say that it has latched, while its silent voters could make a majority.
func isLatched(g *admin.Group) bool {
	return g.Health == admin.Latched || g.Health == admin.Emptied || g.LacksRecord()
}

// isStopped reports whether a group is latched, or waits for a witness.
func isStopped(g *admin.Group) bool {
	return isLatched(g) || g.RestartAwaitsWitness() || g.AwaitedWitnesses() != ""
}

// awaitsDead reports whether a group would wait for ever. A leader needs one of its witnesses, and a restart needs all.
func awaitsDead(c *admin.Client, g *admin.Group, dead rescue.Dead) bool {
	if awaited := g.AwaitedWitnesses(); awaited != "" {
		return dead.Covers(strings.Split(awaited, ","))
	}
	return g.RestartAwaitsWitness() &&
		slices.ContainsFunc(c.WitnessesAskedBy(g), func(w int) bool { return slices.Contains(dead, admin.GroupName(witness.Group(w))) })
}

// Recover carries out a confirmed plan, and waits until its groups serve. The files are those that it was made with.
func Recover(ctx context.Context, c *admin.Client, plan *rescue.Plan, files ...*backup.Backup) error {
	if len(plan.Forks()) > 0 {
		return rescue.ErrForked
	}
	if err := Pledge(ctx, c, plan.Pledger()); err != nil {
		return err
	}
	carryOut := func(g *rescue.GroupPlan) (err error) {
		r := plan.Begin(g)
		r.Sent, err = Salvages(files).send(ctx, c, g)
		if err == nil {
			err = prepareRedo(ctx, c, g.Redo)
		}
		if err == nil {
			err = recoverOne(ctx, c, r, g.Finding)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", witness.GroupName(g.Group.Number), err)
		}
		return nil
	}
	for _, stage := range plan.Stages {
		if err := admin.ForEach(stage, carryOut); err != nil {
			return err
		}
	}
	return nil
}

func prepareRedo(ctx context.Context, c *admin.Client, redo rescue.Redo) error {
	for _, fence := range redo.Fences {
		reply, err := c.AskWitness(ctx, fence.Witness, fence.Request)
		for err != nil && !admin.Forbidden(err) && admin.Pause(ctx, admin.PollEvery) {
			reply, err = c.AskWitness(ctx, fence.Witness, fence.Request)
		}
		if err != nil || reply.Status != witness.OK {
			return cmp.Or(err, rescue.ErrEvidenceChanged)
		}
	}
	return admin.ForEach(redo.Keeps, func(keep *keyspace.Amendment) error {
		var progress adminapi.MoveProgress
		err := postToLeader(ctx, c, c.Look(ctx, keep.Group)[0], adminapi.AmendPath, keep, &progress)
		if err == nil && progress.Stage != keyspace.Frozen {
			return rescue.ErrEvidenceChanged
		}
		return err
	})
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
