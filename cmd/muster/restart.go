package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/operate/upkeep"
)

// rollFlags are those of the commands that restart one host after another.
type rollFlags struct {
	fleetFlag
	Watch   time.Duration `default:"30s" help:"How long to watch the first host (default: ${default})."`
	Timeout time.Duration `default:"5m" help:"How long to wait for each host (default: ${default})."`
	// DryRun shows what would change, at no risk. It is off because the command is run in order to restart hosts. Turn it
	// on to review that first. See journal/rolling-restarts.md.
	DryRun bool `help:"Show the plan, and change nothing."`

	Manifests *os.File `placeholder:"FILE" help:"On Kubernetes, what \"muster manifests\" printed, or - for standard input. Pods are then replaced in waves, with kubectl."`

	command string
}

type restartCmd struct {
	rollFlags
	Hosts []string `arg:"" optional:"" name:"host" help:"The hosts to restart (default: all)."`
}

func (c *restartCmd) Run(ctx context.Context) error {
	if c.Manifests != nil && len(c.Hosts) > 0 {
		return errors.New("--manifests restarts every voter, so name no host: to restart one pod, delete it")
	}
	f, err := c.open(ctx, "restart")
	if err != nil {
		return err
	}
	if c.Manifests != nil || onKubernetes(f) {
		return c.rollPods(ctx, f, "restart")
	}
	mover := newMover(f, c.Timeout)
	hosts, err := upkeep.PlanRestart(ctx, mover.Client)
	if err != nil {
		return err
	}
	for _, name := range c.Hosts {
		if !slices.ContainsFunc(hosts, func(h upkeep.HostRestart) bool { return h.Host == name }) {
			return fmt.Errorf("no voter runs on %s: write the name as `muster host list` does", name)
		}
	}
	hosts = slices.DeleteFunc(hosts, func(h upkeep.HostRestart) bool { return len(c.Hosts) > 0 && !slices.Contains(c.Hosts, h.Host) })
	return done(c.restartHosts(ctx, mover, hosts), c.DryRun)
}

func (c *rollFlags) open(ctx context.Context, command string) (*fleet.Config, error) {
	f, err := c.loadLocked(ctx, (*fleet.Config).LockForBackup, command) // a recover need not wait for it
	if err != nil {
		return nil, err
	}
	c.command = command
	return consult(ctx, f, c.DryRun)
}

// done ends the output of a command that has succeeded.
func done(err error, dryRun bool) error {
	if err == nil && dryRun {
		fmt.Println("Nothing has been changed.")
	} else if err == nil {
		fmt.Println("Done.")
	}
	return err
}

func (c *rollFlags) restartHosts(ctx context.Context, mover *moves.Mover, hosts []upkeep.HostRestart) error {
	var names []string
	for _, h := range hosts {
		names = append(names, h.Host)
	}
	fmt.Printf("The plan for %s: restart %s, one at a time: %s.\n",
		mover.Config.Name, admin.Count(len(hosts), "host"), strings.Join(names, ", "))
	if c.DryRun {
		return nil
	}
	var first, tried string // the first host to get another build, and that build
	for i, h := range hosts {
		var watch time.Duration
		if i == 0 && len(hosts) > 1 {
			watch = c.Watch
			fmt.Printf("Trying %s first, and watching it for %v.\n", h.Host, watch)
		}
		build, err := upkeep.Restart(ctx, mover, h, watch)
		if h.Outdated && first == "" {
			first, tried = h.Host, build
		}
		if err == nil && h.Outdated && build != tried && c.command == "upgrade" {
			err = fmt.Errorf("it runs %s now, and %s runs %s: install one build on all", build, first, tried)
		}
		if err != nil {
			return fmt.Errorf("stopped at %s, and left the %s after it alone: %w\nSee `%s`, and then run this again",
				h.Host, admin.Count(len(hosts)-i-1, "host"), err, mover.Command("status", ""))
		}
		fmt.Printf("%d of %d  %s serves again, with %s of %s\n",
			i+1, len(hosts), h.Host, admin.Count(h.Voters, "voter"), build)
	}
	return nil
}

// A voter passes an operator's request for a restart on to its `muster up` with a signal.
const (
	restartSignal = syscall.SIGUSR1
	// upVariable has the pid of `muster up`, in its voters' environment.
	upVariable = "MUSTER_UP_PID"
)

// hostRestarter returns how this voter can ask its `muster up` to restart, or nil if it has none.
func hostRestarter() func() {
	parent := os.Getppid()
	if os.Getenv(upVariable) != strconv.Itoa(parent) {
		return nil
	}
	return func() { _ = syscall.Kill(parent, restartSignal) } // it cannot have ended: its voters end with it
}

// installedPath returns the path by which this program was started. If that is
// a symbolic link it is not followed, since an upgrade may point it elsewhere.
func installedPath() (string, error) {
	if path, err := exec.LookPath(os.Args[0]); err == nil {
		return filepath.Abs(path)
	}
	return os.Executable()
}

// startAfresh replaces this process with the program at a path, so that an upgrade reaches `muster up` too.
// If that cannot run, this one ends, and systemd goes on trying until a binary that works is installed.
func startAfresh(program string) error {
	say("restarting from %s", program)
	flushLogs()
	return fmt.Errorf("starting %s: %w", program, syscall.Exec(program, os.Args, os.Environ()))
}
