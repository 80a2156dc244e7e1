package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/backups"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/operate/upgrade"
)

type restoreCmd struct {
	fleetFlag
	backupFlags
	unprovedFlag
	Confirm string        `placeholder:"PLAN" help:"Carry out the plan with this name. Without it nothing changes."`
	Timeout time.Duration `default:"2m" help:"How long to wait for a group that does not answer (default: ${default})."`
	Keep    []string      `placeholder:"CODE" help:"Leave an alias that is on several sessions with this one. A plan that cannot tell which prints the codes."`

	// AllowWrongAliases restores without a choice for each such alias. It is off because a session that had ended may then
	// keep a live one's alias. Turn it on only if there are too many to look into, and the outage is worse. See
	// journal/bugs/a-backup-before-the-repair-misplaces-an-alias.md.
	AllowWrongAliases bool `help:"Leave each undecided alias with the session that was cut last, which may be one that had ended."`
}

// choices returns the flags about aliases, as a shell would need them.
func (c *restoreCmd) choices() (flags string) {
	for _, code := range c.Keep {
		flags += " --keep " + admin.ShellWord(code)
	}
	if c.AllowWrongAliases {
		flags += " --allow-wrong-aliases"
	}
	return flags
}

func (c *restoreCmd) Run(ctx context.Context) error {
	// This comes before the lock, which a backup that feeds the stream may be holding.
	b, err := c.open(ctx)
	if err != nil {
		return fmt.Errorf("%w\nNothing has been changed", err)
	}
	lock := (*fleet.Config).Lock
	if c.Confirm == "" {
		lock = (*fleet.Config).LockForBackup // making a plan reads the whole backup, and changes nothing
	}
	f, err := c.loadLocked(ctx, lock, "restore")
	if err != nil {
		return err
	}
	f = catchUpIfPossible(ctx, f)
	if err := upgrade.CheckFinished(ctx, f); err != nil {
		return err
	}
	client, meter := admin.NewClient(f), newMeter()
	plan, err := backups.PlanRestore(ctx, client, b, c.Timeout, meter, c.Keep...)
	if err != nil {
		return fmt.Errorf("%w\nNothing has been changed", err)
	}
	if len(plan.Split.Undecided) > 0 && !c.AllowWrongAliases {
		backups.PrintRestorePlan(printer(), plan)
		return errors.New("the backup cannot tell which session should keep each undecided alias. " +
			"Find out from the program that owns the sessions, and add one --keep for each alias. " +
			"Or, if a wrong alias is better than the wait, add --allow-wrong-aliases.\nNothing has been changed")
	}
	flags := c.backupFlags.String() + c.choices() + allowingUnproved(!plan.Proved)
	command := client.Command("restore", "%s --confirm %s", flags, plan.ID)
	if c.From == stream {
		command += "   # with the same stream as its input"
	}
	if c.Confirm != "" && plan.HasFinished(c.Confirm) {
		settleAfterRestore(ctx, client) // it may have been killed before that
		return fmt.Errorf("restore %s has finished already, so that is not the plan any more. No session has been changed", c.Confirm)
	}
	if c.Confirm != plan.ID {
		backups.PrintRestorePlan(printer(), plan)
		fmt.Printf("Nothing has been changed. To carry out plan %s:\n  %s\n", plan.ID, command)
		if c.Confirm != "" {
			return errors.New("that is not the plan for this backup and this fleet as they are now: look at the new plan, and confirm that")
		}
		return nil
	}
	if !plan.Proved && !c.AllowUnproved {
		backups.PrintRestorePlan(printer(), plan)
		return refuseUnproved(command)
	}
	losses, err := backups.Restore(ctx, client, plan, meter, func() { publishRecords(ctx, f, "restore") })
	if err != nil {
		return fmt.Errorf("%w\nThe restore is unfinished, and the groups that it has closed stay closed. To finish it:\n  %s", err, command)
	}
	for _, loss := range losses {
		fmt.Printf("The %v, which another session carries too.\n", loss)
	}
	settleAfterRestore(ctx, client)
	sessions, _, _ := b.Totals()
	fmt.Printf("Restored %s into %s in %.1f s. The fleet is serving.\n", admin.Count(sessions, "session"), admin.Count(len(plan.Fleet), "group"), meter.elapsed())
	return nil
}

// settleAfterRestore follows once every session is saved and served. It may be repeated.
func settleAfterRestore(ctx context.Context, client *admin.Client) {
	signAfresh(ctx, client.Config)
	settling, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	_ = health.Await(settling, client) // followers may still be a moment behind
	warnIfUnrecorded(ctx, client)
}

// String returns the flags as a shell would need them.
func (f backupFlags) String() string {
	if f.Identity == "" {
		return "--from " + admin.ShellWord(f.From)
	}
	return "--from " + admin.ShellWord(f.From) + " --identity " + admin.ShellWord(f.Identity)
}
