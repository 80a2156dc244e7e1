// Package drill puts a fleet of real processes through faults under load, and
// keeps a record from which anyone can check that the promises held.
//
// A drill is a list of scenes. Each scene is a short script that finds a healthy
// fleet, mistreats it, says what the design expects, and leaves it healthy
// again. Meanwhile a recorder keeps up the load and watches every process. The
// scenes are in pause.go, drain.go, disks.go, majority.go, large.go, network.go, pods.go,
// overload.go, resize.go, rollback.go and random.go. They are written with the steps in act.go, place.go and expect.go.
//
//	drill -> rig       starts and mistreats processes
//	drill -> recorder  -> record  what clients sent and got back
//	record -> check -> report     the verdict, in words and as a page
//
// Every scene stays within the design's limit of two unsound slots in a group,
// or keeps the originals or their disks beyond it, so any loss at all is a failure.
package drill

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/drill/record"
	"example.com/muster/internal/lab/drill/recorder"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/store/witness"
)

// RecordFile is the name of the record in a drill's directory.
const RecordFile = "record.jsonl.gz"

// Options size a drill.
type Options struct {
	recorder.Options
	Out      string // a directory for the record, the logs and the fleet
	Groups   int
	Pause    time.Duration // how long the pause drill freezes a voter
	Sessions int           // how many it has writes in flight for
	Linger   time.Duration // how long other faults are left to do harm
	Length   time.Duration // of the random drill
	Only     string        // words that a scene's title must have
	Env      []string      // added to each voter's environment
	Progress io.Writer
}

// A Drill is a named list of scenes.
type Drill struct {
	Name   string
	Groups int  // unless the options say otherwise
	pods   bool // its fleet is started from the Kubernetes manifests
	moves  bool // its scenes move hash slots, and need two groups
	scenes func(*stage) iter.Seq[scene]
}

// A scene is one script. It is given a group to work on.
type scene struct {
	title string
	play  func(s *stage, g group)
	// needsNetwork is set if it can be played only in a process that is rig.Isolated.
	needsNetwork bool
}

// Named returns a drill, which must exist.
func Named(name string) Drill {
	drills := []Drill{
		{Name: "pause", Groups: 1, scenes: inOrder(pauseScenes())},
		{Name: "drain", Groups: 20, scenes: inOrder(drainScenes())},
		{Name: "disks", Groups: 1, scenes: inOrder(diskScenes())},
		{Name: "majority", Groups: 1, scenes: inOrder(majorityScenes())},
		{Name: "large", Groups: 1, scenes: largeScenes},
		{Name: "rollback", Groups: 2, scenes: inOrder(rollbackScenes())},
		{Name: "network", Groups: 1, scenes: inOrder(networkScenes())},
		{Name: "pods", Groups: 2, pods: true, scenes: inOrder(podScenes())},
		{Name: "resize", Groups: 2, moves: true, scenes: inOrder(resizeScenes())},
		{Name: "overload", Groups: 1, scenes: inOrder(overloadScenes())},
		{Name: "random", Groups: 3, scenes: randomScenes},
	}
	return drills[slices.IndexFunc(drills, func(d Drill) bool { return d.Name == name })]
}

func inOrder(scenes []scene) func(*stage) iter.Seq[scene] {
	return func(*stage) iter.Seq[scene] { return slices.Values(scenes) }
}

// Run plays the drill on a new fleet, and leaves its record in o.Out. What goes
// wrong with the fleet is in the record; an error means that there is none.
func (d Drill) Run(ctx context.Context, o Options) error {
	if o.Groups == 0 {
		o.Groups = d.Groups
	}
	if o.Spread = o.Spread || d.moves; d.moves && o.Groups < 2 {
		return errors.New("hash slots move between groups, so --groups must be at least 2")
	}
	if d.pods && !rig.Isolated() {
		return errors.Join(errors.New("pods cannot run on loopback"), rig.CanIsolate())
	}
	if err := os.MkdirAll(o.Out, 0o755); err != nil {
		return err
	}
	if entries, _ := os.ReadDir(o.Out); len(entries) > 0 {
		return fmt.Errorf("%s is not empty: choose another --out", o.Out)
	}
	log, err := record.NewWriter(filepath.Join(o.Out, RecordFile), newHeader(d.Name+" drill", o.Groups, o.Seed))
	if err != nil {
		return err
	}
	s := &stage{opts: o, ctx: ctx, log: log, random: rand.New(rand.NewPCG(o.Seed, 0)), placing: rand.New(rand.NewPCG(o.Seed, 1))}
	s.perform(d)
	return log.Close()
}

// perform runs the script, then ends the load and reads back, whatever became of it.
func (s *stage) perform(d Drill) {
	var stopClients context.CancelFunc
	s.clientCtx, stopClients = context.WithCancel(context.Background())
	var script sync.WaitGroup
	script.Go(func() { // a goroutine of its own, which Fatalf may end
		s.open(d)
		played := 0
		for scene := range d.scenes(s) {
			if strings.Contains(scene.title, s.opts.Only) {
				s.play(scene)
				played++
			}
		}
		if played == 0 {
			s.Fatalf("no scene has %q in its title", s.opts.Only)
		}
		s.linger()
	})
	script.Wait()
	stopClients()
	if s.Fleet == nil {
		return
	}
	defer s.Close()
	s.liftBans(s.Processes()...)
	rig.Resume(s.Processes()...)
	if s.Network != nil {
		_ = errors.Join(s.Network.Heal(), s.Network.Plug(s.Network.Hosts...)) // if it fails, the read-back will show it
	}
	s.clients.Wait()
	if s.recorder != nil {
		s.say("reading back every session")
		readBack(s.recorder)
	}
	if err := s.Crashes(); err != nil {
		s.find(0, "no voter crashes", err)
	}
}

// open builds the fleet and starts the recorder.
func (s *stage) open(d Drill) {
	binary, err := os.Executable()
	s.must(err)
	options := rig.Options{Binary: binary, Root: s.opts.Out, Groups: s.opts.Groups, Env: s.opts.Env, Pods: d.pods}
	if rig.Isolated() {
		options.Network, err = rig.NewNetwork()
		s.must(err)
	}
	s.Fleet = rig.New(s, options)
	s.say(fmt.Sprintf("starting %d voters, seed %d", (s.Groups+len(s.Config.WitnessVoters))*fleet.Slots, s.opts.Seed))
	for _, voters := range s.Boot() {
		s.groups = append(s.groups, voters)
	}
	for _, voters := range s.Witnesses {
		s.witnesses = append(s.witnesses, voters)
	}
	s.recorder, err = recorder.New(s.Config, s.log, s.opts.Options)
	s.must(err)
	s.clients.Go(func() { s.recorder.Load(s.clientCtx) })
	for _, p := range s.Processes() {
		pace := s.recorder.Pace()
		if witness.Is(p.Group) {
			pace = max(pace, time.Second) // the groups' requests question it all the time
		}
		s.watch(p, pace)
	}
	s.Started = s.watchClosely
}

func (s *stage) play(scene scene) {
	if scene.needsNetwork && s.Network == nil {
		s.find(0, scene.title, errors.Join(errors.New("left out"), rig.CanIsolate()))
		return
	}
	g := s.groups[s.random.IntN(len(s.groups))]
	s.mark(record.Scene, "%s", scene.title)
	s.AwaitReady(g...)
	s.awaitWrites(g)
	s.sleep(s.opts.Linger / 3)
	scene.play(s, g)
	s.moveAllHome()
	s.awaitWrites(g)
}

// readBack gives a fleet that is still recovering time to answer.
func readBack(w *recorder.Recorder) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	w.ReadBack(ctx)
	w.Close()
}

func newHeader(title string, groups int, seed uint64) record.Header {
	header := record.Header{Title: title, Command: "muster", Groups: groups}
	for _, arg := range os.Args[1:] {
		if strings.Contains(arg, " ") {
			arg = "'" + arg + "'"
		}
		header.Command += " " + arg
	}
	if !strings.Contains(header.Command, "--seed") {
		header.Command += fmt.Sprint(" --seed ", seed)
	}
	header.Recorder, _ = os.Hostname()
	if info, ok := debug.ReadBuildInfo(); ok {
		header.Build = info.Main.Version
	}
	return header
}

// RemoveFleet deletes the voters' files from a drill's directory. The record and
// the logs stay.
func RemoveFleet(out string) error {
	var failures []error
	for _, dir := range []string{"fleet", "disks", "pods"} {
		failures = append(failures, os.RemoveAll(filepath.Join(out, dir)))
	}
	return errors.Join(failures...)
}
