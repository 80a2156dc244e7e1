package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/operate/recovery"
	"example.com/muster/internal/operate/supervisor"
	"example.com/muster/internal/operate/upgrade"
)

type migrateCmd struct {
	fleetFlag
	placementFlags
	// FilesOnly serves a fleet whose files reach its voters in some other way. It is off because it leaves that
	// to the operator. Choose it on Kubernetes, and without a bundle. See journal/enrolment.md.
	FilesOnly bool  `help:"Only add the witnesses to fleet.toml. Give the voters that file, and then run this again without the flag."`
	Without   []int `placeholder:"G" help:"Leave out these groups, which \"muster recover\" can then restart with a loss."`
	// Unchecked restarts a group whose neighbours are down. It is off because their marks could show
	// a rollback. Turn it on if you know that no disk has been restored. See journal/enrolment.md.
	Unchecked bool          `help:"Do without the marks of voters that are down."`
	Confirm   string        `placeholder:"PLAN" help:"Carry out the plan with this name, which it shows if no mark vouches for some group's disks."`
	Timeout   time.Duration `default:"5m" help:"How long to wait for each step (default: ${default})."`
}

func (c *migrateCmd) Run(ctx context.Context) error {
	f, err := c.loadLocked(ctx, (*fleet.Config).LockForRecover, "migrate")
	if err != nil {
		return err
	}
	if _, err := f.OperatorKey(); err != nil {
		return err
	}
	f = catchUpIfPossible(ctx, f)
	u, err := c.newUpgrade(f, c.Timeout)
	for _, group := range c.Without {
		err = errors.Join(err, f.HasGroup(group))
	}
	if err != nil {
		return err
	}
	if c.FilesOnly {
		return u.AddWitnesses(ctx)
	}
	u.Without = c.Without
	if f.Local() && !slices.ContainsFunc(u.LookAtAll(ctx), (*admin.Group).Answers) {
		stop, err := runForNow(ctx, f)
		if err != nil {
			return err
		}
		defer stop()
		fmt.Printf("No voter is running, so this starts them all, and stops them again. `%s` then serves the fleet.\n", u.Command("up", ""))
	}
	if err := (&upgrade.Migration{Upgrade: u, Unchecked: c.Unchecked, Confirm: c.Confirm}).Run(ctx); err != nil {
		return err
	}
	return tellRotationsDue(f.Dir)
}

// runForNow runs a whole fleet on this machine, as `muster up` would.
func runForNow(ctx context.Context, f *fleet.Config) (stop func(), err error) {
	self, err := installedPath()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	here, changes, stopped := newHost("", self, false, f), make(chan []supervisor.Child), make(chan struct{})
	s := newSupervisor(here.children(), changes)
	go here.follow(ctx, changes, cancel)
	go func() { s.Run(ctx); close(stopped) }()
	return func() { cancel(); <-stopped }, nil
}

var errOlderFleet = errors.New("the fleet comes from an earlier release")

// formOrMigrate is how `muster up` gets a fleet on this machine to serve.
func formOrMigrate(ctx context.Context, client *admin.Client, progress health.Progress) error {
	if client.Config.HasWitnesses() {
		err := formOrAwaitWord(ctx, client, func(r *health.Report) error {
			if slices.ContainsFunc(r.Groups, (*admin.Group).AwaitsEnrolment) {
				return errOlderFleet
			}
			return progress(r)
		})
		if !errors.Is(err, errOlderFleet) {
			return err
		}
	}
	fmt.Println("This fleet comes from an earlier release, so it is being migrated.")
	folder := fleetFlag{client.Config.Dir}
	if err := migrateUnattended(ctx, folder); err != nil && ctx.Err() == nil {
		fmt.Printf("It waits for an operator to run `%s`: %v\n", client.Command("migrate", ""), err)
	}
	for {
		if f, err := folder.load(); err == nil && f.HasWitnesses() {
			client = admin.NewClient(f)
			defer client.Close()
			return recovery.Form(ctx, client, progress)
		} else if !admin.Pause(ctx, askEvery) {
			return ctx.Err()
		}
	}
}

func migrateUnattended(ctx context.Context, folder fleetFlag) error {
	const patience = 5 * time.Minute
	unlock, err := fleet.Folder(folder.Dir).LockForRecover(ctx, "up")
	if err != nil {
		return err
	}
	defer unlock()
	f, err := folder.load()
	if err != nil {
		return err
	}
	u, _ := placementFlags{}.newUpgrade(f, patience) // only hosts can be wrong
	defer func() { u.Close() }()
	return (&upgrade.Migration{Upgrade: u, Unattended: true}).Run(ctx)
}
