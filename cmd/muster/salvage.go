package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/backups"
	"example.com/muster/internal/operate/recovery"
	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/store/backup"
)

type salvageCmd struct {
	fleetFlag
	destinationFlags
	Data    []string      `sep:"none" placeholder:"PATH" help:"Read this data directory, as of a retired group, or an .aside folder in one, and need no fleet. It may be repeated. Without it, read every latched group's voters."`
	Slot    *int          `placeholder:"N" help:"With --data, read only this slot's logs, where several voters have used one directory."`
	Timeout time.Duration `default:"30m" help:"How long to wait for those voters (default: ${default})."`
}

func (c *salvageCmd) Run(ctx context.Context) error {
	options, err := c.options()
	if err != nil {
		return err
	}
	b, err := c.save(ctx, options)
	if err != nil {
		return fmt.Errorf("nothing was salvaged: %w", err)
	}
	backups.PrintSalvage(printer(), b)
	fmt.Printf("Keep it until every group serves, and give it to each `muster recover` as --salvaged %s.\n", admin.ShellWord(c.To))
	return nil
}

func (c *salvageCmd) save(ctx context.Context, options backups.BackupOptions) (*backup.Backup, error) {
	if len(c.Data) > 0 {
		return backups.SalvageDisks(ctx, printer(), c.Data, c.Slot, options) // whoever runs this can read those sessions already
	} else if c.Slot != nil {
		return nil, errors.New("--slot chooses among the logs in a directory, so use it with --data")
	}
	f, err := c.loadLocked(ctx, (*fleet.Config).LockForBackup, "salvage")
	if err != nil {
		return nil, err
	}
	if err := c.checkEncryption(f); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	return backups.Salvage(ctx, admin.NewClient(catchUpIfPossible(ctx, f)), options)
}

// salvagedFlags are how a recover is told of the sessions that only an earlier owner's disks have.
type salvagedFlags struct {
	Salvaged []string `sep:"none" placeholder:"PATH" help:"What muster salvage has written, or - for standard input. It may be repeated. Hash slots that a log lacks get their latest copy."`
	Copy     []string `sep:"none" placeholder:"NAME" help:"Take this copy, even over a later one. NAME:forks takes it only where copies have forked. The plan lists those. It may be repeated, and the first that applies wins."`
	Identity string   `placeholder:"FILE" help:"The age identity file, if that is encrypted."`
	// GiveUpCopies saves fetching old disks. It is off because those may have the only copy of some sessions. Turn it
	// on if they are gone, or too old to be of use. See journal/bugs/a-rollback-across-two-moves-lost-sessions.md.
	GiveUpCopies bool `help:"Go on even if the disks of another group may have sessions that the plan would lose."`
	unprovedFlag
}

func (f salvagedFlags) open(ctx context.Context) (files recovery.Salvages, _ error) {
	if i := slices.Index(f.Salvaged, stream); i >= 0 && slices.Contains(f.Salvaged[i+1:], stream) {
		return nil, errors.New("only one --salvaged can be standard input")
	}
	for _, path := range f.Salvaged {
		all, err := backupFlags{From: path, Identity: f.Identity}.openAll(ctx)
		if err != nil {
			return nil, err
		}
		files = append(files, all...)
	}
	return files, nil
}

// String returns the flags as the end of a command line.
func (f salvagedFlags) String() (flags string) {
	for _, path := range f.Salvaged {
		flags += " --salvaged " + admin.ShellWord(path)
	}
	if f.Identity != "" {
		flags += " --identity " + admin.ShellWord(f.Identity)
	}
	for _, name := range f.Copy {
		flags += " --copy " + admin.ShellWord(name)
	}
	if f.GiveUpCopies {
		flags += " --give-up-copies"
	}
	return flags + allowingUnproved(f.AllowUnproved)
}

// needsAllowUnproved reports whether a plan reads a file that may be forged, without the operator's word.
func (f salvagedFlags) needsAllowUnproved(config *fleet.Config, plan *rescue.Plan, files recovery.Salvages) bool {
	isUnproved := func(b *backup.Backup) bool { return !recovery.IsProved(config, b) }
	return !f.AllowUnproved && len(plan.Saved) > 0 && slices.ContainsFunc(files, isUnproved)
}

// refuseUnlessChosen follows a plan that has a fork. flags are those of the recover so far.
func refuseUnlessChosen(c *admin.Client, flags string, fork *rescue.Fork) error {
	var commands string
	for _, one := range fork.Copies {
		commands += "\n  " + c.Command("recover", "%s --copy %s", flags, admin.ShellWord(one.Choice()))
	}
	return fmt.Errorf(`%w, as the plan says under "Forked".
Nothing has been changed. Name the one that clients wrote to. What only the others have will be lost:%s`, rescue.ErrForked, commands)
}

// refuseUnlessGivenUp follows a plan that may lose sessions which some disk has. flags are those of the recover so far.
func refuseUnlessGivenUp(c *admin.Client, flags string) error {
	return fmt.Errorf(`this plan may give up sessions that some disks still have, as it says under "Not salvaged".
Nothing has been changed. To keep them, start those groups' voters on their disks, and save their logs:
  %s
For a group that is retired or cannot start, run this where each of its disks is, and bring the folders here:
  muster salvage --data DISK --to FOLDER
For one that has been recovered since, give each voter's directory: the command names the .aside folder that one of them has.
On Kubernetes use --to - and --salvaged -, with kubectl exec -i, and read a volume from a pod that mounts it: see docs/operate/salvage.md.
Then plan again, with one --salvaged for each folder:
  %s
Or, if those disks are gone or of no use:
  %s`, c.Command("salvage", "--to FOLDER"), c.Command("recover", "%s --salvaged FOLDER", flags), c.Command("recover", "%s --give-up-copies", flags))
}
