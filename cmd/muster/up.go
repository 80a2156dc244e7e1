package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/operate/recovery"
	"example.com/muster/internal/operate/supervisor"
	"example.com/muster/internal/serve/server"
	"example.com/muster/internal/store/witness"
)

const (
	// stopGrace is how long voters have to resign before they are killed.
	stopGrace = 30 * time.Second
	// deathsTold is how many deaths in a row are told of one voter.
	deathsTold = 3
)

type upCmd struct {
	fleetFlag
	Groups   int `placeholder:"N" help:"How many groups of five voters, if the fleet is new."`
	BasePort int `nonzero:"" placeholder:"P" help:"The first port, if the fleet is new (default: 7000). A voter takes three."`
	witnessesFlag
	// WitnessesOnly lets a script run the data groups' voters by itself. It is off because a fleet needs those too. Turn
	// it on beside `muster serve` and `muster form`. See journal/witnesses.md.
	WitnessesOnly bool   `help:"Run just the witnesses, and form nothing."`
	Join          string `placeholder:"FILE" help:"For a host's first start: its join file. It then runs that host's voters, and forms nothing."`
	Host          string `placeholder:"NAME" help:"In a folder that has not joined, run only the voters that fleet.toml puts on this host."`
}

func (c *upCmd) Run(ctx context.Context) error {
	signal.Ignore(syscall.SIGPIPE) // the voters end with this process, so it must outlive whatever reads its output
	if err := c.join(ctx); err != nil {
		return err
	}
	f, err := c.loadOrInit()
	if err != nil {
		return err
	}
	voters, err := c.choose(f)
	if err != nil {
		return err
	}
	// On a host, a taken port holds back only its own voter, since the fleet may need the others.
	isFree := func(v fleet.Voter) bool { return portInUse(f, v, c.Host) == "" }
	if c.Host != "" && slices.ContainsFunc(voters, isFree) {
		return c.supervise(ctx, f, len(voters))
	}
	if addr, v := takenPort(f, voters, c.Host); addr != "" {
		return fmt.Errorf("%s is in use, and %v needs it. If this fleet is running already, see `%s`; if not, stop "+
			"the program that has the port, or make a fleet with another --dir and --base-port",
			addr, v, admin.NewClient(f).Command("status", ""))
	}
	return c.supervise(ctx, f, len(voters))
}

// supervise runs the voters until ctx ends, or until this process is told to start afresh.
func (c *upCmd) supervise(ctx context.Context, f *fleet.Config, voters int) error {
	// A restart runs whatever is at this path then, which is how an upgrade rolls.
	self, err := installedPath()
	if err != nil {
		return err
	}
	here, changes := newHost(c.Host, self, c.WitnessesOnly, f), make(chan []supervisor.Child)
	s := newSupervisor(here.children(), changes)
	fmt.Fprintf(queuedOut, "Starting %s of %s, each its own process. Their logs are in %s/logs.\n",
		admin.Count(voters, "voter"), f.Name, f.Dir)
	warnOfUnlistedData(f)
	whole := ctx
	ctx, stop := signal.NotifyContext(ctx, restartSignal)
	defer stop()
	go here.follow(ctx, changes, stop)
	go aliasRepair(f, time.Minute).KeepResuming(ctx, false, func(err error) { say("the aliases have not been repaired: %v", err) })
	if c.Host != "" {
		go here.fetch(ctx)
	}
	failure := make(chan error, 1)
	go func() {
		err := c.greet(ctx, f)
		if ctx.Err() != nil {
			err = nil
		}
		failure <- err
		if err != nil {
			stop()
		}
	}()
	s.Run(ctx)
	if err := <-failure; err != nil {
		return err
	}
	if whole.Err() == nil {
		return startAfresh(self)
	}
	fmt.Fprintln(queuedOut, "\nAll stopped. The same command brings back the same data.")
	return nil
}

func (c *upCmd) loadOrInit() (*fleet.Config, error) {
	f, err := c.load()
	switch {
	case errors.Is(err, fleet.ErrNoFleet) && c.Host == "" && c.Groups == 0:
		return nil, fmt.Errorf("%s holds no fleet yet: say how large to make one, as in --groups 4, or on a host, use --join", c.Dir)
	case errors.Is(err, fleet.ErrNoFleet) && c.Host != "":
		return nil, fmt.Errorf("%s holds no fleet yet: put this host's join file there, or name it with --join", c.Dir)
	case errors.Is(err, fleet.ErrNoFleet):
		return c.initOnFreePorts()
	case err != nil:
		return nil, err
	case c.Groups != f.Groups && c.Groups == f.FirstGroups:
		fmt.Fprintf(queuedOut, "This fleet has been resized, and has %s now.\n", admin.Count(f.Groups, "group"))
	case c.Groups != 0 && c.Groups != f.Groups:
		return nil, fmt.Errorf("%s holds a fleet of %s: leave out --groups, and then change that with `muster resize`; or choose another --dir", c.Dir, admin.Count(f.Groups, "group"))
	}
	if c.Witnesses != 0 && c.Witnesses != f.Witnesses {
		fmt.Fprintln(queuedOut, "--witnesses is for a new fleet. This one keeps what its fleet.toml says.")
	}
	if _, port, _ := fleet.SplitAddr(f.Addr(0, 0)); c.BasePort != 0 && c.BasePort != port {
		fmt.Fprintf(queuedOut, "--base-port is for a new fleet. This one keeps the ports in its fleet.toml, from %d.\n", port)
	}
	return f, nil
}

// initOnFreePorts writes no fleet whose ports are taken, since a fleet keeps
// its ports, and so would ignore the --base-port of the next attempt.
func (c *upCmd) initOnFreePorts() (*fleet.Config, error) {
	options := fleet.Options{Groups: c.Groups, BasePort: c.BasePort, Settings: fleet.Settings{Witnesses: c.Witnesses}}
	draft, err := options.Draft(c.Dir)
	if err != nil {
		return nil, err
	}
	if addr, v := takenPort(draft, slices.Collect(draft.Everyone()), ""); addr != "" {
		return nil, fmt.Errorf("%s is in use, and %v would need it: stop the program that has the port, or choose another --base-port", addr, v)
	}
	return fleet.Init(c.Dir, options)
}

// warnOfUnlistedData notices a fleet.toml from before a resize.
func warnOfUnlistedData(f *fleet.Config) {
	if voters, err := f.UnlistedData(); err != nil {
		fmt.Fprintf(queuedOut, "There may be data here of groups that fleet.toml lacks: %v.\n", err)
	} else if len(voters) > 0 {
		fmt.Fprintf(queuedOut, "%v has data here, and cannot be started: fleet.toml is from before its group was added. "+
			"Put the latest one back, as `muster pull` does.\n", voters[0])
	}
}

// choose returns the voters that are to run on this machine.
func (c *upCmd) choose(f *fleet.Config) ([]fleet.Voter, error) {
	voters := slices.Collect(f.Everyone())
	if c.WitnessesOnly {
		voters = slices.DeleteFunc(voters, func(v fleet.Voter) bool { return !witness.Is(v.Group) })
	}
	if c.Host == "" && f.Local() {
		return voters, nil
	}
	voters = slices.DeleteFunc(voters, func(v fleet.Voter) bool { return f.HomeOn(v, c.Host) == "" })
	switch example := fleet.HostOf(f.Addr(0, 0)); {
	case c.Host == "":
		return nil, fmt.Errorf("say which of the hosts in %s/fleet.toml this is, as in --host %s", f.Dir, example)
	case len(voters) == 0 && f.JoinedAs() == "":
		return nil, fmt.Errorf("%s/fleet.toml puts no voter in service on %s. Write the name as that file does, as in --host %s; "+
			"or, for a new host, use --join", f.Dir, c.Host, example)
	}
	return voters, nil
}

func newSupervisor(children []supervisor.Child, changes <-chan []supervisor.Child) *supervisor.Supervisor {
	s := &supervisor.Supervisor{
		Children: children, Changes: changes, Grace: stopGrace, Exited: tellDeath,
		LogFailed: func(c supervisor.Child, err error) { say("%s logs here, and not to its own file: %v", c.Name, err) },
		Env:       append(os.Environ(), fmt.Sprint(upVariable, "=", os.Getpid())),
	}
	// By the time a voter can set this itself, Go has started threads that it
	// never ends, and 2,000 voters would use up a kernel's default 32,768 pids.
	if os.Getenv("GOMAXPROCS") == "" {
		s.Env = slices.Insert(s.Env, 0, fmt.Sprint("GOMAXPROCS=", server.Threads()))
	}
	return s
}

func tellDeath(e supervisor.Exit) {
	switch {
	case e.Streak < deathsTold:
		say("%s ended (%s); restarting it", e.Name, e.Cause)
	case e.Streak == deathsTold:
		say("%s keeps ending; it will be restarted quietly from now on. See %s", e.Name, e.Log)
	}
}

// greet forms a new fleet, waits until it serves, and says what to try.
func (c *upCmd) greet(ctx context.Context, f *fleet.Config) error {
	client, progress := admin.NewClient(f), newProgress()
	if c.WitnessesOnly && !f.HasWitnesses() {
		fmt.Fprintln(queuedOut, "An earlier release made this fleet, so it has no witnesses yet.")
	}
	if c.Host != "" || c.WitnessesOnly {
		fmt.Fprintf(queuedOut, "`%s` shows the whole fleet. Ctrl-C stops these voters.\n", client.Command("status", ""))
		return nil
	}
	if err := formOrMigrate(ctx, client, progress.show); err != nil {
		return err
	}
	client.Close()
	publishRecords(ctx, f, "form")
	health.PrintProblems(printer(), progress.last.Problems)
	fmt.Fprintf(queuedOut, `Ready: %s serving after %.1f s. In another terminal, try

  %s SESSION.CREATE imsi-001 smf-a hello
  %[3]s SESSION.GET imsi-001
  %[4]s
  %[5]s

Ctrl-C stops every voter.
`, admin.Count(f.Groups, "group"), time.Since(progress.began).Seconds(), redisCLI(f), client.Command("status", ""), client.Command("page", ""))
	return nil
}

// formOrAwaitWord leaves a fleet that may have served to `muster form --new`. That needs the voters, so it waits and does not fail.
func formOrAwaitWord(ctx context.Context, client *admin.Client, progress health.Progress) error {
	for told := false; ; told = true {
		err := recovery.FormUnasked(ctx, client, progress)
		if _, tooOld := errors.AsType[recovery.TooOldError](err); !tooOld {
			return err
		}
		if !told {
			fmt.Fprintf(queuedOut, "Waiting for an operator: %v in another terminal.\n", err)
		}
		if !admin.Pause(ctx, askEvery) {
			return ctx.Err()
		}
	}
}

// redisCLI returns the command that connects Redis's own client to the fleet.
func redisCLI(f *fleet.Config) string {
	host, port, _ := fleet.SplitAddr(f.Addr(0, 0))
	line := fmt.Sprintf("redis-cli -c -h %s -p %d", host, port)
	if f.NeedsTLS(host) {
		line += " --tls --cacert " + f.TrustPath()
	}
	if f.NeedsPassword(host) {
		line = fmt.Sprintf("REDISCLI_AUTH=$(head -1 %s) %s", f.PasswordsPath(), line)
	}
	return line
}
