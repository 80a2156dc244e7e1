// Package rig runs a fleet as real `muster serve` processes on this machine, and
// mistreats them: it kills, pauses, copies, moves and partitions. The process-level
// tests and `muster drill` are both scripts over it.
//
// A rig sees a voter only as an operator would, through its flags, signals,
// log and ports. No child outlives it, however it ends, unless it is detached.
//
// Scripts read best without error handling, so a step that fails calls
// T.Fatalf, as in a test. Use a Fleet from the goroutine that runs the script.
package rig

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/protocol/roster"
)

const (
	loopback = "127.0.0.1"

	// defaultPatience is long so that a busy machine fails no wait. How fast
	// things happen is a matter for benchmarks.
	defaultPatience  = 90 * time.Second
	patiencePerGroup = time.Second / 2

	// bootAhead is how many groups Boot has starting at once. Thousands of
	// processes that start together would starve each other.
	bootAhead = 25
)

// T is the script's master. A *testing.T will do.
type T interface {
	Helper()
	Context() context.Context
	// Fatalf must not return.
	Fatalf(format string, args ...any)
}

// Options describe a fleet. Only Binary and Root are needed.
type Options struct {
	Binary   string // the muster program
	Root     string // a directory for the fleet's folder, its copies and its logs
	Logs     string // default Root/logs
	Groups   int    // default 1
	Settings fleet.Settings
	Env      []string      // added to each voter's environment
	Wrapper  []string      // a command that runs each voter's, by exec
	Patience time.Duration // how long a wait may take
	// Host, if set, is a loopback address for the voters, in place of 127.0.0.1.
	Host string
	// Network, if set, puts the voters on its first five hosts, not on loopback,
	// and makes them known by names.
	Network *Network
	// Pods starts every voter from the output of `muster manifests`. It needs a Network.
	Pods bool
	// SharedNodes has a fleet of pods accept that its witnesses run on its groups' nodes.
	SharedNodes bool
	// WitnessShape is for a fleet on loopback.
	WitnessShape roster.Shape
	// Unenrolled makes a fleet with no witnesses, which an earlier release can run.
	Unenrolled bool
	// Detach lets the voters outlive this process.
	Detach bool
	// Started, if set, is told of every process as it starts.
	Started func(*Process)
}

// A Fleet is a fleet's folder, and every process that was started from it.
type Fleet struct {
	Options
	Config *fleet.Config
	// Witnesses are their processes, by witness and slot, as StartWitnesses left them.
	Witnesses [][]*Process

	t         T
	web       *web
	ports     []*Ports
	basePort  int
	spare     []int // reserved for voters away from home
	lent      int   // how many of those are in use
	dirs      int
	processes []*Process
	starts    map[fleet.Voter]int
	homes     map[fleet.Voter]string // machines
	manifests manifests
}

// New writes a fleet's folder, and starts nothing.
func New(t T, o Options) *Fleet {
	t.Helper()
	f := newFleet(t, o)
	options := fleet.Options{Groups: f.Groups, Settings: o.Settings, Voters: f.layOut(0, f.Groups), Unbundled: o.Pods, Unenrolled: o.Unenrolled}
	options.WitnessVoters, options.RollCall = f.layOutWitnesses(), cmp.Or(o.Settings.RollCall, "auto") // the pod network needs a choice
	options.AcceptsSharing = o.SharedNodes
	config, err := fleet.Init(filepath.Join(o.Root, "fleet"), options)
	f.must(err)
	f.open(config)
	return f
}

// Open is New for a folder that exists already.
func Open(t T, config *fleet.Config, o Options) *Fleet {
	t.Helper()
	o.Groups = config.Groups
	f := newFleet(t, o)
	f.open(config)
	return f
}

func newFleet(t T, o Options) *Fleet {
	o.Groups = max(o.Groups, 1)
	o.Patience = cmp.Or(o.Patience, defaultPatience+time.Duration(o.Groups-1)*patiencePerGroup)
	return &Fleet{Options: o, t: t, starts: map[fleet.Voter]int{}, homes: map[fleet.Voter]string{}}
}

func (f *Fleet) open(config *fleet.Config) {
	f.t.Helper()
	web, err := newWeb(config)
	f.must(err)
	f.Config, f.web = config, web
	f.must(os.MkdirAll(f.LogDir(), 0o755))
	if f.Pods {
		f.Apply()
	}
}

// Boot starts every voter at home, forms the groups and waits until all are
// ready. It returns the processes by group and slot.
func (f *Fleet) Boot() [][]*Process {
	f.t.Helper()
	var form errgroup.Group
	form.Go(func() error {
		_, err := f.Run("form", "--timeout", (2 * f.Patience).String())
		return err
	})
	f.StartWitnesses()
	groups := make([][]*Process, f.Groups)
	for group := range groups {
		if group >= bootAhead {
			f.AwaitReady(groups[group-bootAhead]...)
		}
		groups[group] = f.StartGroup(group)
	}
	f.must(form.Wait())
	f.AwaitReady(f.processes...)
	f.letLeadersSettle(groups)
	return groups
}

// letLeadersSettle gives each group's first leader time to hand over to the preferred voter, which it would otherwise
// do during a script's first steps. It does not insist, since a voter that has been found slow is passed over.
func (f *Fleet) letLeadersSettle(groups [][]*Process) {
	end := time.Now().Add(2*time.Second + 5*f.Config.SuspectAfter())
	for group, voters := range groups {
		for preferred := voters[f.Config.Preference(group)[0]]; time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
			if _, err := FindLeader(preferred); err == nil {
				break
			}
		}
	}
	f.AwaitReady(f.processes...)
}

// StartGroup starts a group's voters at home, and returns them by slot.
func (f *Fleet) StartGroup(group int) (voters []*Process) {
	f.t.Helper()
	for slot := range f.Config.Shape(group).Slots() {
		voters = append(voters, f.Start(f.Home(group, slot)))
	}
	return voters
}

// LogDir is where every process's output is kept.
func (f *Fleet) LogDir() string { return cmp.Or(f.Logs, filepath.Join(f.Root, "logs")) }

// Start starts a voter, and does not wait for it.
func (f *Fleet) Start(place Place) *Process {
	f.t.Helper()
	p := f.newProcess(place)
	p.cmd = f.command(p)
	switch {
	case f.Detach:
		f.must(p.launchDetached())
	case f.Network == nil:
		f.must(p.launch(localSpawner()))
	default:
		f.must(p.launch(f.Network.byIP[place.Host].spawner))
		f.Network.names.publish(p)
	}
	f.processes = append(f.processes, p)
	if f.Started != nil {
		f.Started(p)
	}
	return p
}

func (f *Fleet) newProcess(place Place) *Process {
	voter := place.voter()
	f.starts[voter]++
	return &Process{Place: place, Name: fmt.Sprintf("%v.%d", voter, f.starts[voter]), fleet: f, exited: make(chan struct{})}
}

func (f *Fleet) command(p *Process) *exec.Cmd {
	args, env := append([]string{"serve", "--dir", f.Config.Dir}, p.Flags()...), []string(nil)
	if f.Pods {
		var err error
		args, env, err = f.manifests.prepare(p.Place, filepath.Join(f.Root, "pods", p.Name), f.SharedNodes)
		f.must(err)
	}
	line := slices.Concat(f.Wrapper, []string{f.Binary}, args)
	cmd := exec.Command(line[0], line[1:]...)
	cmd.Env = slices.Concat(os.Environ(), env, f.Env)
	return cmd
}

// Processes returns every process that was ever started, in order.
func (f *Fleet) Processes() []*Process { return f.processes }

// Crashes reports every process that panicked, raced, exited unexpectedly, or logged a key.
func (f *Fleet) Crashes() error {
	var crashes []error
	for _, p := range f.processes {
		crashes = append(crashes, p.crash())
	}
	return errors.Join(crashes...)
}

// Close kills every process and gives back the ports. It leaves the files.
func (f *Fleet) Close() {
	Kill(f.processes...)
	for _, ports := range f.ports {
		ports.Release()
	}
}

func (f *Fleet) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatalf("%v", err)
	}
}
