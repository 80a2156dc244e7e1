// Muster is a replicated session store in which no copy of a disk can vote.
//
// This package holds only the command line: one file for each subcommand.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
	"github.com/willabides/kongplete"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/upkeep"
)

// commands lists the subcommands. Each has a method Run(context.Context) error,
// whose context ends on the first SIGINT or SIGTERM.
type commands struct {
	VersionFlag kong.VersionFlag `name:"version" help:"Show which build this is."`

	Up        upCmd        `cmd:"" group:"Create and run a fleet" help:"Run a whole fleet on this machine, making it first if need be."`
	Init      initCmd      `cmd:"" group:"Create and run a fleet" help:"Write a new fleet's fleet.toml and credentials."`
	Serve     serveCmd     `cmd:"" group:"Create and run a fleet" help:"Run one voter, in the foreground."`
	Form      formCmd      `cmd:"" group:"Create and run a fleet" help:"Create the groups, once, and wait until they serve."`
	Manifests manifestsCmd `cmd:"" group:"Create and run a fleet" help:"Print the Kubernetes manifests for a fleet."`
	Guard     guardCmd     `cmd:"" group:"Create and run a fleet" help:"Refuse evictions that a group cannot afford. The Kubernetes manifests run this."`

	Status    statusCmd    `cmd:"" group:"Watch it" help:"Show the fleet, and what to do about anything wrong."`
	Top       topCmd       `cmd:"" group:"Watch it" help:"Show the busiest keys, hash slots, users or clients."`
	Consumers consumersCmd `cmd:"" group:"Watch it" help:"List the consumers of events and expiries, and how far each is behind."`
	Page      pageCmd      `cmd:"" group:"Watch it" help:"Serve the fleet page, for a browser."`

	Proxy proxyCmd `cmd:"" group:"Serve other programs" help:"Look like one Redis server, for a program that does not speak Redis Cluster."`
	Udsf  udsfCmd  `cmd:"" group:"Serve other programs" help:"Serve Nudsf (3GPP TS 29.598), for the functions of a 5G core."`

	Apply  applyCmd  `cmd:"" group:"Change its files and credentials" help:"Show how fleet.toml differs from the fleet's, check it, and publish it."`
	Pull   pullCmd   `cmd:"" group:"Change its files and credentials" help:"Bring an operator's folder up to date, or rebuild it from its keys."`
	User   userCmd   `cmd:"" group:"Change its files and credentials" help:"Add, change, list and remove the users that clients log in as."`
	Rotate rotateCmd `cmd:"" group:"Change its files and credentials" help:"Change certificates, the authority, the password or other keys, with no outage."`

	Host      hostCmd      `cmd:"" group:"Change its hosts, groups and builds" help:"Add and list the machines that may run voters, or revoke one's key."`
	Site      siteCmd      `cmd:"" group:"Change its hosts, groups and builds" help:"Show what a zone's loss would cost; drain a zone, go on without it, or take it back."`
	Rebalance rebalanceCmd `cmd:"" group:"Change its hosts, groups and builds" help:"Even out the voters over the hosts, while the fleet serves."`
	Resize    resizeCmd    `cmd:"" group:"Change its hosts, groups and builds" help:"Change the number of groups while the fleet serves."`
	Move      moveCmd      `cmd:"" group:"Change its hosts, groups and builds" help:"Move chosen hash slots to another group."`
	Widen     widenCmd     `cmd:"" group:"Change its hosts, groups and builds" help:"Give each witness a sixth slot, so that it restarts without any one host."`
	Restart   restartCmd   `cmd:"" group:"Change its hosts, groups and builds" help:"Restart the hosts, one at a time, while the fleet serves."`
	Upgrade   upgradeCmd   `cmd:"" group:"Change its hosts, groups and builds" help:"Restart the hosts on which a new binary is installed, one at a time."`
	Migrate   migrateCmd   `cmd:"" group:"Change its hosts, groups and builds" help:"Open a stopped fleet of a release that had no witnesses, and give it those."`

	Replace replaceCmd `cmd:"" group:"Mend it" help:"Give a slot to another process."`
	Recover recoverCmd `cmd:"" group:"Mend it" help:"Plan, and then confirm, the restart of a latched group."`
	Salvage salvageCmd `cmd:"" group:"Mend it" help:"Save the sessions on latched or retired groups' disks, for a recover after a rollback."`
	Discard discardCmd `cmd:"" group:"Mend it" help:"Plan, and then confirm, deleting the logs that were set aside on this machine."`

	Backup  backupCmd  `cmd:"" group:"Back it up" help:"Write every session of a serving fleet to a folder."`
	Verify  verifyCmd  `cmd:"" group:"Back it up" help:"Check a backup. It needs no fleet."`
	Restore restoreCmd `cmd:"" group:"Back it up" help:"Plan, and then confirm, replacing every session with those of a backup."`

	Bench benchCmd `cmd:"" group:"Test it" help:"Measure a running fleet under load."`
	Drill drillCmd `cmd:"" group:"Test it" help:"Put a fleet through faults under load, and check every promise."`

	Version    versionCmd    `cmd:"" group:"About this program" help:"Show which build this is."`
	Completion completionCmd `cmd:"" group:"About this program" help:"Print the script that lets a shell complete muster's commands."`
}

// fleetFlag is embedded by every subcommand that works on a fleet's folder.
type fleetFlag struct {
	Dir string `default:"./fleet" env:"MUSTER_DIR" placeholder:"D" help:"The fleet's folder (default: ${default})."`
}

// load reads the folder, once it has finished any change that a command died in. A folder that cannot
// be written is still good for a look or a recovery, and a command that signs will fail by itself.
func (f fleetFlag) load() (*fleet.Config, error) {
	if err := fleet.Folder(f.Dir).FinishUnpacking(context.Background()); err != nil {
		fmt.Fprintln(os.Stderr, "This folder may be out of date:", err)
	}
	return fleet.Load(f.Dir)
}

// ProvideFleet has kong read the folder for a Run that takes a *fleet.Config.
func (f fleetFlag) ProvideFleet() (*fleet.Config, error) { return f.load() }

// A locker is one of the methods that lock a fleet's folder.
type locker func(config *fleet.Config, ctx context.Context, command string) (unlock func(), err error)

// locks are held until the process ends. They are kept here, or the collector would close their files.
var locks []func()

// loadLocked is load for a command that must keep others out of the folder, until it ends. It reads
// the folder again once it has the lock, since whoever held that may have changed it.
func (f fleetFlag) loadLocked(ctx context.Context, lock locker, command string) (*fleet.Config, error) {
	config, err := f.load()
	if err != nil {
		return nil, err
	}
	unlock, err := lock(config, ctx, command)
	if err != nil {
		return nil, err
	}
	locks = append(locks, unlock)
	return f.load()
}

// timeoutFlag is embedded by every subcommand that waits for the voters.
type timeoutFlag struct {
	Timeout time.Duration `default:"2m" help:"How long to wait (default: ${default})."`
}

func (f timeoutFlag) bound(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, f.Timeout)
}

func main() {
	defer flushLogs()
	if err := run(); err != nil {
		fmt.Fprintln(queuedErr, "muster:", err)
		flushLogs()
		os.Exit(1)
	}
}

func run() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if len(os.Args) == 1 || os.Args[1] == "help" {
		os.Args = append(slices.Delete(os.Args, 1, min(2, len(os.Args))), "--help")
	}
	parser := kong.Must(&commands{},
		kong.Name("muster"),
		kong.Description("A replicated session store in which no copy of a disk can vote."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.Vars{"version": version()},
		refuseOctal,
	)
	kongplete.Complete(parser) // exits, if a shell is asking
	command, err := parser.Parse(os.Args[1:])
	parser.FatalIfErrorf(err)
	parser.FatalIfErrorf(refuseZeros(command))
	parser.FatalIfErrorf(refuseEmpty(command))
	ctx = fleet.WithSlotsCheck(fleet.WithHeirsGuard(ctx, upkeep.CheckHeirsIdle), upkeep.SlotsThatHaveLeft)
	command.BindTo(withPatience(fleet.WithPartingGuard(ctx, upkeep.CheckParted), command), (*context.Context)(nil))
	return command.Run()
}
