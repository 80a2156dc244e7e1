package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/drill"
	"example.com/muster/internal/lab/drill/check"
	"example.com/muster/internal/lab/drill/record"
	"example.com/muster/internal/lab/drill/recorder"
	"example.com/muster/internal/lab/drill/report"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/serve/server"
)

// checkPatience is how long the search for one session's order may take at first.
const checkPatience = time.Minute

type drillCmd struct {
	Pause    playCmd `cmd:"" help:"Freeze a leader and a follower at each step of their own handoff."`
	Drain    playCmd `cmd:"" help:"Reschedule 15% of all voters at once, with copies racing their originals."`
	Disks    playCmd `cmd:"" help:"Copy, link, share, swap, overwrite, delete, restore and corrupt directories."`
	Majority playCmd `cmd:"" help:"Restart and copy three or more voters of a group, including cases that need \"muster recover\"."`
	Large    playCmd `cmd:"" help:"Restart the voters of a large group, whose size is --sessions times --value-bytes."`
	Network  playCmd `cmd:"" help:"Drop packets between voters, one way and both."`
	Overload playCmd `cmd:"" help:"Have 200 clients call one group faster than it can answer, and freeze and kill its leader."`
	Pods     playCmd `cmd:"" help:"Kill, move and force-delete pods that were started from the Kubernetes manifests."`
	Resize   playCmd `cmd:"" help:"Grow, shrink and move hash slots, while voters and the command are killed, frozen, copied and recovered."`
	Rollback playCmd `cmd:"" help:"Start three to five voters on backups and empty disks, and see the group latch."`
	Random   playCmd `cmd:"" help:"Mix the pause, drain, disks, majority and network drills with storms of overlapping faults."`

	Record recordCmd `cmd:"" help:"Load and watch a running fleet while you mistreat it, and keep a record."`
	Check  checkCmd  `cmd:"" help:"Judge the records of one run, from one machine or many."`
}

type loadFlags struct {
	Rate       int `default:"2000" help:"Requests a second at most, over all groups (default: ${default})."`
	Clients    int `default:"4" help:"Clients for each group (default: ${default})."`
	ValueBytes int `default:"1024" help:"The size of a session (default: ${default})."`
	// Spread makes a resize move a share of every group's load, and not all or none of it. It is off because each group in
	// the results is then no longer one real group. Turn it on during a resize. See journal/resize.md.
	Spread bool   `help:"Spread the sessions over all hash slots, for a fleet that is being resized."`
	Seed   uint64 `help:"Fixes the choice of faults and requests (default: a random one)."`
}

func (f loadFlags) Validate() error {
	if f.Rate < 1 || f.Clients < 1 || f.ValueBytes < 0 {
		return errors.New("--rate and --clients must be at least 1, and --value-bytes at least 0")
	}
	return nil
}

func (f loadFlags) options() recorder.Options {
	return recorder.Options{Rate: f.Rate, Clients: f.Clients, ValueBytes: f.ValueBytes, Spread: f.Spread, Seed: cmp.Or(f.Seed, 1+rand.Uint64N(1e6))}
}

// playCmd runs the drill that it is named after, on a fleet of its own.
type playCmd struct {
	loadFlags
	Out      string        `placeholder:"DIR" help:"Where the record, report and logs go (default: a new directory in ./out)."`
	Groups   uint          `help:"The size of the fleet (default: 20 to drain, 3 at random, 2 for pods, resize and rollback, else 1)."`
	For      time.Duration `default:"5m" help:"How long the random drill goes on (default: ${default})."`
	Pause    time.Duration `default:"40s" help:"How long a voter stays frozen in a handoff (default: ${default})."`
	Sessions uint          `default:"5000" help:"For how many sessions the frozen voter has writes in flight, how many a large group has, or how many callers overload a group (default: ${default})."`
	Linger   time.Duration `default:"3s" help:"How long other faults are left in place (default: ${default})."`
	Only     string        `placeholder:"WORDS" help:"Play only the scenes with these words in their title."`
	// Loopback lets a drill run without network namespaces. It is off because the scenes that cut the network are then
	// left out. Turn it on where the kernel refuses namespaces. See journal/drills.md.
	Loopback bool `help:"Run on 127.0.0.1, not on a private network with DNS, and leave out the scenes that need one."`
}

func (c *playCmd) Run(ctx context.Context, line *kong.Context) error {
	d := drill.Named(line.Selected().Name)
	if !c.Loopback && !rig.Isolated() && rig.CanIsolate() == nil {
		code, err := rig.Isolate(ctx)
		if err == nil {
			os.Exit(code) // the other process has said it all
		}
		return err
	}
	out := cmp.Or(c.Out, filepath.Join("out", d.Name+time.Now().Format("-20060102-150405")))
	if err := d.Run(ctx, drill.Options{
		Options: c.options(), Out: out, Groups: int(c.Groups), Only: c.Only,
		Pause: c.Pause, Sessions: int(c.Sessions), Linger: c.Linger, Length: c.For, Progress: os.Stdout,
		Env: []string{fmt.Sprint("GOMAXPROCS=", server.Threads())}, // as in up: it spares each voter some threads
	}); err != nil {
		return err
	}
	judge := checkCmd{Records: []string{filepath.Join(out, drill.RecordFile)}, Out: out, Patience: checkPatience}
	if err := judge.Run(); err != nil {
		return fmt.Errorf("%w; the voters' logs and disks are kept in %s", err, out)
	}
	return drill.RemoveFleet(out)
}

type recordCmd struct {
	fleetFlag
	loadFlags
	Out string        `default:"record.jsonl.gz" placeholder:"FILE" help:"Where the record goes (default: ${default})."`
	For time.Duration `default:"1m" help:"How long to go on, unless interrupted (default: ${default})."`
}

func (c *recordCmd) Run(ctx context.Context, config *fleet.Config) error {
	ctx, cancel := context.WithTimeout(ctx, c.For)
	defer cancel()
	fmt.Printf("Recording %d groups for %v, then reading back. Inject your faults now.\n", config.Groups, c.For)
	if err := drill.RecordExisting(ctx, config, c.Out, c.options()); err != nil {
		return err
	}
	fmt.Printf("Next: muster drill check %s, with the other recorders' files if there are any.\n", c.Out)
	return nil
}

type checkCmd struct {
	Records  []string      `arg:"" type:"existingfile" help:"The records."`
	Out      string        `default:"." placeholder:"DIR" help:"Where the report goes (default: here)."`
	Fault    []string      `sep:"none" placeholder:"TIME=WHAT" help:"Mark a fault that you injected, like '20s=power cut on host 3'."`
	Patience time.Duration `default:"1m" help:"How long to search for an order of one session's operations (default: ${default})."`
}

func (c *checkCmd) Run() error {
	faults, err := parseFaults(c.Fault)
	if err != nil {
		return err
	}
	var records []*record.Record
	for _, path := range c.Records {
		r, err := record.Read(path)
		if err != nil {
			return err
		}
		records = append(records, r)
	}
	first := records[0]
	first.Marks = append(first.Marks, faults...)
	slices.SortStableFunc(first.Marks, func(a, b *record.Mark) int { return cmp.Compare(a.At, b.At) })

	verdict := check.Records(records, c.Patience)
	report.Print(os.Stdout, verdict)
	if err := report.Save(c.Out, verdict, first.Marks); err != nil {
		return err
	}
	fmt.Println("Report:", filepath.Join(c.Out, report.PageFile))
	if verdict.Result != check.Held {
		return fmt.Errorf("the verdict is %q", verdict.Result)
	}
	return nil
}

func parseFaults(specs []string) ([]*record.Mark, error) {
	var marks []*record.Mark
	for _, spec := range specs {
		when, what, _ := strings.Cut(spec, "=")
		at, err := time.ParseDuration(when)
		if err != nil || at < 0 {
			return nil, fmt.Errorf("--fault %q: begin with the time since the recording began, like '20s=power cut'", spec)
		}
		marks = append(marks, &record.Mark{At: at, Kind: record.Fault, Text: what})
	}
	return marks, nil
}
