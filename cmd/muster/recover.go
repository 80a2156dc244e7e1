package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/operate/recovery"
	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/operate/upgrade"
	"example.com/muster/internal/store/witness"
)

type recoverCmd struct {
	fleetFlag
	Group   int  `xor:"which" required:"" placeholder:"G" help:"The group to recover."`
	Witness *int `xor:"which" required:"" placeholder:"W" help:"The witness to recover."`
	// ForgetRecords makes a witness's recovery safe whatever its disks are. It is off because a group that is down, or has
	// no other witness, then needs a recovery too. Turn it on if a disk may be a copy or a backup. See
	// journal/witnesses.md.
	ForgetRecords bool `xor:"records" help:"Delete a witness's records even if its disks seem current."`
	// NotRestored spares the groups of a witness on shared hosts a recovery of their own. It is off because a wrong word loses
	// writes unnoticed. Turn it on if the hosts have only crashed. See journal/witnesses-beside-data.md.
	NotRestored bool `xor:"records" help:"Give your word that no host which a witness shares with the groups has been restored or cloned, so that it keeps its records."`
	// All saves a plan and a confirmation for each group. It is off so that the operator says which groups may lose
	// writes. Turn it on when many groups have latched at once. See journal/pods.md.
	All     bool   `xor:"which" required:"" help:"Recover every latched witness or, if there is none, every latched group, in one plan."`
	Confirm string `placeholder:"PLAN" help:"Carry out the plan with this name, if the evidence is still the same. Without it nothing changes."`
	Side    string `placeholder:"NAME" help:"If the group's disks hold several histories, go on from this one. Without it the command lists them."`
	// Aliases reopens a recovered group's aliases without another recovery. It is off because a recovery ends with that
	// repair anyway. Turn it on if the repair was interrupted, or `muster status` asks for it. See
	// journal/bugs/lossy-recover-breaks-aliases.md.
	Aliases bool `help:"Instead, only make the aliases agree with the sessions, as a recover that may lose writes does last."`

	Take []string `placeholder:"CODE" help:"With --aliases, take an alias that is on two sessions from one of them. A repair that cannot tell which prints the codes."`

	salvagedFlags
	deadFlag
	timeoutFlag
}

func (c *recoverCmd) Run(ctx context.Context) error {
	if err := c.Dead.Check(); err != nil {
		return err
	}
	files, err := c.open(ctx) // before the lock, which a salvage that feeds the stream may be holding
	if err != nil {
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
	client := admin.NewClient(f)
	if err := admin.CheckNotOutdated(client.LookAtAll(ctx)); err != nil {
		return err
	} else if !f.HasWitnesses() {
		return upgrade.ErrUnfinished(client)
	}
	if err := c.checkFlags(f); err != nil {
		return err
	}
	if c.Aliases {
		repair := aliasRepair(f, c.Timeout)
		repair.All, repair.Groups, repair.Take = c.All, []int{c.Group}, c.Take
		return repair.Run(ctx, unlock)
	}
	bounded, cancel := c.bound(ctx)
	defer cancel()
	plan, err := c.plan(bounded, client, files)
	if err != nil {
		return err
	}
	if c.Confirm != plan.ID || !c.Dead.Covers(plan.MustBeDead()) || len(plan.Forks()) > 0 || plan.GivesUpCopies() && !c.GiveUpCopies ||
		c.needsAllowUnproved(client.Config, plan, files) {
		return c.propose(client, plan, files)
	}
	if err := recovery.Recover(bounded, client, plan, files...); err != nil {
		return err
	}
	if plan.Feasible()[0].Group.IsWitness() {
		for _, g := range plan.Feasible() {
			outcome := "is recovered and serving"
			if g.CameBack {
				outcome = g.WitnessOutcome()
			}
			fmt.Printf("%s %s.\n", admin.Title(g.Group.Number), outcome)
		}
		fmt.Printf("If a group stays latched, run `%s`.\n", client.Command("recover", "--all%s", c.salvagedFlags))
	} else {
		c.finishGroups(ctx, client, plan, unlock)
	}
	if left := len(plan.Groups) - len(plan.Feasible()); left > 0 {
		return fmt.Errorf("the plan left out %s: see `%s`", admin.Count(left, "group"), client.Command("recover", "--all%s", c.salvagedFlags))
	}
	return nil
}

func (c *recoverCmd) checkFlags(f *fleet.Config) error {
	switch {
	case c.Witness != nil && c.Aliases:
		return errors.New("a witness has no aliases, so use --aliases with --group or --all")
	case c.ForgetRecords && c.Witness == nil && !c.All:
		return errors.New("only a witness has records, so use --forget-records with --witness or --all")
	case len(c.Salvaged) > 0 && (c.Witness != nil || c.Aliases):
		return errors.New("--salvaged is for the recovery of a data group, so use it with --group or --all, and without --aliases")
	case c.NotRestored && c.Witness == nil && !c.All:
		return errors.New("only a witness latches for sharing hosts, so use --not-restored with --witness or --all")
	case c.All && c.Side != "":
		return errors.New("--side names a history of one group, so use it with --group")
	}
	_, err := groupOrWitness(f, &c.Group, c.Witness)
	return err
}

// groupOrWitness returns the number of the group that --group or --witness names, of which one must be given.
func groupOrWitness(f *fleet.Config, group, w *int) (int, error) {
	if w != nil {
		return witness.Group(*w), f.HasWitness(*w)
	}
	return *group, f.HasGroup(*group)
}

// movesPatience is how long a recover waits for the parcels that its groups send again.
const movesPatience = 10 * time.Second

// finishGroups repairs the aliases of data groups that have just been recovered, and waits until they accept new IDs.
func (c *recoverCmd) finishGroups(ctx context.Context, client *admin.Client, plan *rescue.Plan, unlock func()) {
	recoveredAt := time.Now()
	var recovered []int
	for _, g := range plan.Feasible() {
		recovered = append(recovered, g.Group.Number)
	}
	if slices.ContainsFunc(client.Look(ctx, recovered...), func(g *admin.Group) bool { return g.Restore.Closed }) {
		fmt.Printf("%s recovered, but a restore has not finished. Run the same `muster restore` again.\n", admin.Count(len(plan.Feasible()), "group"))
		if slices.ContainsFunc(plan.Feasible(), func(g *rescue.GroupPlan) bool { return g.Lossy }) {
			fmt.Printf("Then run `%s`.\n", client.Command("recover", "%s --aliases", c.which()))
		}
		return
	}
	fmt.Printf("%s recovered and serving.\n", admin.Count(len(plan.Feasible()), "group"))
	if err := newMover(client.Config, movesPatience).FinishIfAny(ctx); err != nil {
		fmt.Printf("Not every move has finished: %v. Once every group serves, run `%s`.\n", err, client.Command("move", "--finish"))
	}
	if slices.ContainsFunc(plan.Feasible(), func(g *rescue.GroupPlan) bool { return g.Lossy }) || recovery.AnyAliasesClosed(ctx, client) {
		if err := aliasRepair(client.Config, c.Timeout).Run(ctx, unlock); err != nil {
			fmt.Printf("The aliases have not been repaired, so commands on them are refused: %v. A `muster up` in this folder resumes that once every group serves. Without one, then run `%s`.\n",
				err, client.Command("recover", "%s --aliases", c.which()))
		}
	}
	unlock()
	if plan.GoesByClocks() {
		admin.Pause(ctx, time.Until(recoveredAt.Add(rescue.HorizonLead)))
	}
}

func aliasRepair(f *fleet.Config, timeout time.Duration) recovery.RepairJob {
	return recovery.RepairJob{Config: f, Login: optionsFromFolder, Timeout: timeout, Out: os.Stdout}
}

// which returns the flag that chose the groups.
func (c *recoverCmd) which() string {
	if c.All {
		return "--all"
	}
	return fmt.Sprint("--group ", c.Group)
}

// plan returns a plan that would recover at least one group or witness.
func (c *recoverCmd) plan(ctx context.Context, client *admin.Client, files recovery.Salvages) (*rescue.Plan, error) {
	choices := recovery.Choices{Side: c.Side, ForgetRecords: c.ForgetRecords, NotRestored: c.NotRestored, Dead: c.Dead, Salvaged: files, Copies: c.Copy}
	if !c.All {
		number, _ := groupOrWitness(client.Config, &c.Group, c.Witness)
		plan, err := recovery.NewPlan(ctx, client, choices, number)
		if err != nil {
			return nil, err
		}
		return plan, plan.Groups[0].Obstacle
	}
	report, err := health.Inspect(ctx, client)
	if err != nil {
		return nil, err
	}
	plan, err := recovery.PlanAll(ctx, client, report, choices)
	switch {
	case err != nil:
		return nil, err
	case len(plan.Groups) == 0:
		health.PrintProblems(printer(), report.Problems)
		return nil, errors.New("no group is latched, so there is nothing to recover")
	case len(plan.Feasible()) == 0:
		recovery.PrintPlan(printer(), plan)
		return nil, errors.New("no latched group can be recovered yet")
	}
	return plan, nil
}

// propose shows a plan, and the command that would carry it out.
func (c *recoverCmd) propose(client *admin.Client, plan *rescue.Plan, files recovery.Salvages) error {
	recovery.PrintPlan(printer(), plan)
	if len(plan.Saved) > 0 { // a plan for witnesses reads no file
		files.PrintUnproved(printer(), client.Config)
	}
	flags := c.which()
	if c.Witness != nil {
		flags = fmt.Sprint("--witness ", *c.Witness)
	}
	if c.Side != "" {
		flags += " --side " + c.Side
	}
	if c.ForgetRecords {
		flags += " --forget-records"
	}
	if c.NotRestored {
		flags += " --not-restored"
	}
	flags += c.salvagedFlags.String() + plan.MustBeDead().Flag()
	if !c.Dead.Covers(plan.MustBeDead()) {
		return refuseUnlessDead(client.Command("recover", "%s", flags))
	}
	if forks := plan.Forks(); len(forks) > 0 {
		return refuseUnlessChosen(client, flags, forks[0])
	}
	if plan.GivesUpCopies() && !c.GiveUpCopies {
		return refuseUnlessGivenUp(client, flags)
	}
	command := client.Command("recover", "%s%s --confirm %s", flags, allowingUnproved(c.needsAllowUnproved(client.Config, plan, files)), plan.ID)
	if c.Confirm == plan.ID { // so that flag is all that it lacks
		return refuseUnproved(command)
	}
	fmt.Printf("Nothing has been changed. To carry out plan %s:\n  %s\n", plan.ID, command)
	if c.Confirm != "" {
		return rescue.ErrEvidenceChanged
	}
	return nil
}

// warnIfUnrecorded waits until the witnesses know of some groups' new eras, or says that they do not.
func warnIfUnrecorded(ctx context.Context, client *admin.Client, groups ...int) {
	if err := health.AwaitNoted(ctx, client, groups...); err != nil {
		fmt.Printf("Warning: %v. Until they have, a start on disks from before this would not be noticed.\n", err)
	}
}
