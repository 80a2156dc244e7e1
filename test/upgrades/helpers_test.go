//go:build full

package upgrades

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/witness"
)

var must = require.NoError

// An older fleet has a folder that an earlier release wrote. Its commands and voters are of that release, until Binary is set to ours.
type older struct {
	*rig.Fleet
	t            *testing.T
	theirs, ours string
	voters       []*rig.Process
	saved        []string
}

// withOlderFleet gives a test a network of its own, since these fleets choose their ports.
func withOlderFleet(t *testing.T, initFlags string, body func(*older)) {
	withFleetOf(t, rigtest.Release(t, rigtest.MarkedRelease), initFlags, body)
}

func withFleetOf(t *testing.T, theirs, initFlags string, body func(*older)) {
	rigtest.OnNetwork(t, rig.Options{}, func(*rig.Fleet) {
		root := rigtest.Dir(t)
		dir := filepath.Join(root, "fleet")
		rigtest.Output(t, exec.Command(theirs, append([]string{"init", "--dir", dir}, strings.Fields(initFlags)...)...))
		config, err := fleet.Load(dir)
		must(t, err)
		f := &older{Fleet: rig.Open(t, config, rig.Options{Binary: theirs, Root: root}), t: t, theirs: theirs, ours: rigtest.Binary(t)}
		t.Cleanup(f.Close)
		body(f)
		must(t, f.Crashes())
	})
}

func (f *older) boot() { f.voters = slices.Concat(f.Boot()...) }

func (f *older) group(number int) []*rig.Process { return f.voters[number*fleet.Slots:][:fleet.Slots] }

// swap restarts one slot of every group, with the present Binary.
func (f *older) swap(slot int) {
	for i, p := range f.voters {
		if p.Slot == slot {
			p.Term()
			f.voters[i] = f.Start(p.Place)
		}
	}
}

// swapAll does so for each slot in turn.
func (f *older) swapAll(program string) {
	defer func(was string) { f.Binary = was }(f.Binary)
	f.Binary = program
	for slot := range fleet.Slots {
		f.swap(slot)
		f.AwaitReady(f.voters...)
	}
}

// halfUpgrade has releases 6 and 7 bring a fleet without witnesses as far as it could go without them.
func (f *older) halfUpgrade() {
	sixth := rigtest.Release(f.t, rigtest.SixthRelease)
	f.Binary = sixth
	f.MustRun("upgrade", "--files-only", "hold")
	f.swapAll(f.theirs)
	f.MustRun("upgrade", "--files-only", "waive")
	f.swapAll(sixth)
	f.swapAll(rigtest.LastRelease(f.t))
	f.Binary = f.ours
}

// cutPower restarts every voter, with the present Binary.
func (f *older) cutPower() {
	rig.Kill(f.voters...)
	rig.RestartAll(f.voters)
	f.AwaitStarted()
}

// snapshot returns a function that stops a group, and starts it again on its disks as they are now.
func (f *older) snapshot(group int) (putBack func()) {
	var copies []string
	for _, p := range f.group(group) {
		copies = append(copies, p.Backup())
	}
	return func() {
		rig.Kill(f.group(group)...)
		for slot, p := range f.group(group) {
			f.Restore(p.Data, copies[slot])
		}
		rig.RestartAll(f.group(group))
	}
}

func (f *older) eachKey(batch string, do func(*client.Store[[]byte], string) error) {
	f.t.Helper()
	trust, password, err := f.Config.ClientCredentials(fleet.HostOf(f.Config.Addr(0, 0)))
	must(f.t, err)
	c := rigtest.Dial(f.t, client.Options{Addrs: f.Config.Voters[0], TLS: trust, Password: password})
	defer c.Close()
	for i := range 40 {
		must(f.t, do(client.Bytes(c), fmt.Sprint(batch, i)))
	}
}

// save writes sessions in every group.
func (f *older) save(batch string) {
	f.t.Helper()
	f.saved = append(f.saved, batch)
	f.eachKey(batch, func(s *client.Store[[]byte], key string) error {
		_, err := s.Create(f.patiently(), key, "smf", []byte(key))
		return err
	})
}

func (f *older) patiently() context.Context {
	ctx, cancel := context.WithTimeout(f.t.Context(), f.Patience)
	f.t.Cleanup(cancel)
	return ctx
}

func (f *older) expectSaved() {
	f.t.Helper()
	for _, batch := range f.saved {
		f.eachKey(batch, func(s *client.Store[[]byte], key string) error {
			if got, err := s.Get(f.patiently(), key); err != nil || string(got.Value) != key {
				return fmt.Errorf("[lost-write] %s is %+v: %v", key, got, err)
			}
			return nil
		})
	}
}

// expectUpgraded checks that nothing is left of the upgrade, and that no write is lost.
func (f *older) expectUpgraded() {
	f.t.Helper()
	f.MustRun("status", "--wait", f.Patience.String(), "--only", "voters")
	var report health.Report
	must(f.t, json.Unmarshal([]byte(f.MustRun("status", "--json")), &report))
	f.Reload()
	if text := string(require.File(f.t, f.Config.Dir, "fleet.toml")); len(report.Unenrolled) > 0 || !f.Config.HasWitnesses() ||
		f.Config.RollCall != "auto" || strings.Contains(text, "unmarked_writes") || strings.Contains(text, "muster upgrade") {
		f.t.Fatalf("groups %v are not enrolled, and fleet.toml is:\n%s", report.Unenrolled, text)
	}
	f.expectSaved()
}

// expectLatched waits until some voters all ask for an operator, with a reason.
func (f *older) expectLatched(voters []*rig.Process, advice string) {
	f.t.Helper()
	f.AwaitState(rig.RecoveryRequired, voters...)
	f.AwaitStatus(advice)
	f.Throughout(3*time.Second, "nobody is ready", rig.NoneReady(voters...))
}

// A daemon is a command that runs beside the test.
type daemon struct {
	*exec.Cmd
	f      *older
	output string
	ended  chan struct{}
}

func (f *older) begin(program string, args ...string) *daemon {
	file, err := os.CreateTemp(f.Root, args[0]+"-*.log")
	must(f.t, err)
	defer file.Close()
	d := &daemon{exec.Command(program, args...), f, file.Name(), make(chan struct{})}
	d.Stdout, d.Stderr = file, file
	must(f.t, rig.Spawn(d.Cmd))
	go func() { _ = d.Wait(); close(d.ended) }()
	f.t.Cleanup(func() { d.stop(syscall.SIGTERM) })
	return d
}

func (f *older) beginCommand(subcommand string, args ...string) *daemon {
	return f.begin(f.Binary, append([]string{subcommand, "--dir", f.Config.Dir}, args...)...)
}

func (d *daemon) await(wants ...string) *daemon {
	d.f.t.Helper()
	d.f.AwaitOutput(d.output, wants...)
	return d
}

func (d *daemon) stop(signal syscall.Signal) {
	_ = d.Process.Signal(signal) // it may have ended
	<-d.ended
}

// freeze has group 0 begin a move, whatever the state of its target.
func (f *older) freeze(r keyspace.Range) {
	key, err := f.Config.OperatorKey()
	must(f.t, err)
	move := keyspace.Move{Fleet: f.Config.Name, FirstGroups: f.Config.FirstGroups, Target: r.Group, HashSlots: []keyspace.Range{r}}
	move.Sign(key)
	f.Await("the source has frozen its hash slots", func() error {
		var progress adminapi.MoveProgress
		err := admin.NewClient(f.Config).PostOrder(f.t.Context(), f.Patience, 0, f.Leader(f.group(0)...).Addr(), adminapi.MovePath, move, &progress)
		return cmp.Or(err, rig.Says(string(progress.Stage), "frozen"))
	})
}

// loseRecords empties three disks of each witness, and recovers it.
func (f *older) loseRecords() {
	for w, voters := range f.Witnesses {
		rig.Kill(voters...)
		for _, p := range voters[:3] {
			must(f.t, os.RemoveAll(p.Data))
		}
		rig.RestartAll(voters)
		f.Await("the witness is recovered", func() error { return f.Recover(witness.Group(w)) })
	}
}
