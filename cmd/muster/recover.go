package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/operate/recovery"
	"example.com/muster/internal/store/keyspace"
)

// reopenedPatience is how long a recover waits for the moves that it has reopened.
const reopenedPatience = 10 * time.Second

type recoverCmd struct {
	fleetFlag
	Group   int  `xor:"which" required:"" placeholder:"G" help:"The group to recover."`
	Witness *int `xor:"which" required:"" placeholder:"W" help:"The witness to recover."`
	// ForgetRecords makes a witness's recovery safe whatever its disks are. It is off because a group that is down, or has
	// no other witness, then needs a recovery too. Turn it on if a disk may be a copy or a backup. See
	// journal/witnesses.md.
	ForgetRecords bool `help:"With --witness, delete its records even if its disks seem current."`
	// All saves a plan and a confirmation for each group. It is off so that the operator says which groups may lose
	// writes. Turn it on when many groups have latched at once. See journal/pods.md.
	All     bool   `xor:"which" required:"" help:"Recover every latched group, in one plan."`
	Confirm string `placeholder:"PLAN" help:"Carry out the plan with this name, if the evidence is still the same. Without it nothing changes."`
	Side    string `placeholder:"NAME" help:"If the group's disks hold several histories, go on from this one. Without it the command lists them."`
	// Aliases reopens a recovered group's aliases without another recovery. It is off because a recovery ends with that
	// repair anyway. Turn it on if the repair was interrupted, or `muster status` asks for it. See
	// journal/bugs/lossy-recover-breaks-aliases.md.
	Aliases bool `help:"Instead, only make the aliases agree with the sessions, as a recover that may lose writes does last."`

	Take []string `placeholder:"CODE" help:"With --aliases, take an alias that is on two sessions from one of them. A repair that cannot tell which prints the codes."`

	deadFlag
	timeoutFlag
}

func (c *recoverCmd) Run(ctx context.Context) error {
	if err := c.Dead.Check(); err != nil {
		return err
	}
	f, err := c.load()
	unlock := func() {}
	if (c.Confirm != "" || c.Aliases) && err == nil { // a repair must not begin between two moves of a resize
		f, err = c.loadLocked(ctx, func(f *fleet.Config, ctx context.Context, command string) (_ func(), err error) {
			unlock, err = f.LockForRecover(ctx, command)
			return unlock, err
		}, "recover")
	}
	if err != nil {
		return err
	}
	if _, err := f.OperatorKey(); err != nil {
		return err
	}
	f = catchUpIfPossible(ctx, f)
	if c.Witness != nil {
		return c.recoverWitness(ctx, f)
	} else if c.ForgetRecords {
		return errors.New("only a witness has records, so use --forget-records with --witness")
	}
	if err := f.Has(c.Group, 0); err != nil {
		return err
	}
	if c.Aliases {
		return c.repairAliasesAlone(ctx, f, unlock)
	}
	unbounded := ctx
	ctx, cancel := c.bound(ctx)
	defer cancel()
	client := admin.NewClient(f)
	plan, err := c.plan(ctx, client)
	if err != nil {
		return err
	}
	if c.Confirm != plan.ID || !c.Dead.Covers(plan.MustBeDead()) {
		return c.propose(client, plan)
	}
	if err := recovery.Recover(ctx, client, plan); err != nil {
		return err
	}
	fmt.Printf("%s recovered and serving.\n", admin.Count(len(plan.Feasible()), "group"))
	var recovered []int
	for _, g := range plan.Feasible() {
		recovered = append(recovered, g.Group)
	}
	mover := &moves.Mover{Client: client, Patience: reopenedPatience, Say: func(string, ...any) {}}
	if err := recovery.FinishReopened(ctx, mover, plan); err != nil {
		fmt.Printf("Not every move has finished: %v. Run `%s`.\n", err, client.Command("move", "--finish"))
	}
	if suspect := plan.Suspect(); len(suspect) > 0 || plan.AnyAliasesClosed() || recovery.AnyAliasesClosed(ctx, client, recovered...) {
		ours := recovery.OwnRecoveries(ctx, client, plan.FirstToClose()...) // before another recover can follow
		andEarlier := func(now *recovery.AliasRepair) []keyspace.Range {
			return append(now.Closed(ours...), suspect...)
		}
		if err := c.repairAliases(unbounded, f, unlock, andEarlier); err != nil {
			fmt.Printf("The aliases have not been repaired, so commands on them are refused: %v. A `muster up` in this folder resumes that once every group serves. Without one, then run `%s`.\n",
				err, client.Command("recover", "%s --aliases", c.which()))
		}
	}
	unlock() // the holders of the marks may need a recover of their own
	plan.AwaitNewIDs(unbounded)
	ctx, cancel = c.bound(unbounded)
	defer cancel()
	warnIfUnmarked(ctx, client, recovered...)
	if left := len(plan.Groups) - len(plan.Feasible()); left > 0 {
		return fmt.Errorf("the plan left out %s: see `%s`", admin.Count(left, "group"), client.Command("recover", "--all"))
	}
	return nil
}

// plan returns a plan that would recover at least one group.
func (c *recoverCmd) plan(ctx context.Context, client *admin.Client) (*recovery.Plan, error) {
	if c.All && c.Side != "" {
		return nil, errors.New("--side names a history of one group, so use it with --group")
	}
	if !c.All {
		recovery.ChooseSide(client, c.Group, c.Side)
		plan, err := recovery.NewPlan(ctx, client, c.Group)
		if err != nil {
			return nil, err
		}
		return plan, plan.Groups[0].Obstacle
	}
	report, err := health.Inspect(ctx, client)
	if err != nil {
		return nil, err
	}
	if len(recovery.Latched(report)) == 0 {
		health.PrintProblems(printer(), report.Problems)
		return nil, errors.New("no group is latched, so there is nothing to recover")
	}
	plan, err := recovery.NewPlan(ctx, client, recovery.Latched(report)...)
	if err != nil {
		return nil, err
	}
	if len(plan.Feasible()) == 0 {
		recovery.PrintPlan(printer(), plan)
		return nil, errors.New("no latched group can be recovered yet")
	}
	return plan, nil
}

func (c *recoverCmd) propose(client *admin.Client, plan *recovery.Plan) error {
	which := c.which()
	recovery.PrintPlan(printer(), plan)
	if c.Side != "" {
		which += " --side " + c.Side
	}
	which += plan.MustBeDead().Flag()
	if !c.Dead.Covers(plan.MustBeDead()) {
		return refuseUnlessDead(client.Command("recover", "%s", which))
	}
	return c.askToConfirm(client, which, plan.ID)
}

// askToConfirm ends a run that has shown a plan. which has the flags that made it.
func (c *recoverCmd) askToConfirm(client *admin.Client, which, plan string) error {
	fmt.Printf("Nothing has been changed. To carry out plan %s:\n  %s\n", plan, client.Command("recover", "%s --confirm %s", which, plan))
	if c.Confirm != "" {
		return recovery.ErrEvidenceChanged
	}
	return nil
}

// warnIfUnmarked waits until other groups know of some groups' new eras, or says that they do not.
func warnIfUnmarked(ctx context.Context, client *admin.Client, groups ...int) {
	if err := health.AwaitNoted(ctx, client, groups...); err != nil {
		fmt.Printf("Warning: %v. Until they have, a start on disks from before this would not be noticed.\n", err)
	}
}
