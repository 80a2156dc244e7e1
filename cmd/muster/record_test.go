//go:build full

package main_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/store/keyspace"
)

// In these tests operators who share no history move hash slots and resize the fleet.

// A movingFleet has canaries, and groups that a test stops and starts.
type movingFleet struct {
	*rig.Fleet
	t      *testing.T
	voters [][]*rig.Process
}

func newMovingFleet(t *testing.T, o rig.Options) *movingFleet {
	t.Parallel()
	f := &movingFleet{Fleet: rigtest.New(t, o), t: t}
	f.voters = f.Boot()
	writeCanaries(t, f.Fleet)
	return f
}

// restart kills some groups, lets disks have their data directories, and starts them again.
func (f *movingFleet) restart(disks func(*rig.Process), groups ...int) {
	for _, group := range groups {
		rig.Kill(f.voters[group]...)
	}
	for _, group := range groups {
		for _, p := range f.voters[group] {
			disks(p)
		}
	}
	for _, group := range groups {
		rig.RestartAll(f.voters[group])
	}
}

// snapshot copies the disks of some groups at one instant, and returns a way to put them back.
func (f *movingFleet) snapshot(groups ...int) (rollBack func()) {
	copies := map[string]string{}
	f.restart(func(p *rig.Process) { copies[p.Data] = f.Copy(p.Data) }, groups...)
	f.awaitAll()
	return func() {
		for _, group := range groups {
			if f.voters[group][0].Ready() == nil && !slices.ContainsFunc(slices.Concat(f.Witnesses...), func(p *rig.Process) bool { return !p.Running() }) {
				f.AwaitSettled(group)
			}
		}
		f.restart(func(p *rig.Process) { f.Restore(p.Data, copies[p.Data]) }, groups...)
	}
}

func (f *movingFleet) awaitAll() { f.AwaitReady(slices.Concat(f.voters...)...) }

// latch cuts a group's power, and empties so many of its disks.
func (f *movingFleet) latch(group, emptied int) {
	f.restart(func(p *rig.Process) {
		if p.Slot < emptied {
			f.Wipe(p.Data)
		}
	}, group)
}

// recover confirms a plan for a group, and returns its text.
func (f *movingFleet) recover(group int, flags ...string) (plan string) {
	flags = append(flags, "--group", fmt.Sprint(group))
	f.Await("a plan is confirmed", func() (err error) {
		if plan, err = f.RunNamingTheDead("recover", flags...); err == nil {
			words := strings.Fields(plan)
			_, err = f.RunNamingTheDead("recover", append(flags, "--confirm", words[len(words)-1])...)
		}
		return err
	})
	return plan
}

func (f *movingFleet) copyFolder() string {
	other := filepath.Join(f.EmptyDir(), "fleet")
	must(f.t, os.Mkdir(other, 0o700))
	entries, err := os.ReadDir(f.Config.Dir)
	must(f.t, err)
	for _, e := range entries {
		if e.Name() != "data" && e.Name() != "witness" { // whose files come and go
			must(f.t, exec.Command("cp", "-a", filepath.Join(f.Config.Dir, e.Name()), other).Run())
		}
	}
	return other
}

func (f *movingFleet) awaitHealth() { f.MustRun("status", "--wait", f.Patience.String()) }

// canariesIn counts the canaries in the hash slots from 0 to last.
func canariesIn(last int) (n int) {
	for i := range canaries {
		if keyspace.HashSlot(fmt.Append(nil, "witness-", i)) <= last {
			n++
		}
	}
	return n
}

func TestARepairOfAliasesDoesNotWaitForADeadSourcesLastHashSlots(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 3})
	rig.Kill(f.voters[1]...)
	f.freeze(keyspace.Even(3), keyspace.Even(3).RangesOf(0)[0])
	f.awaitRecordedFreeze()
	rig.Kill(f.voters[0]...)
	rig.RestartAll(f.voters[1])
	f.AwaitReady(f.voters[1]...)
	command := startDaemon(t, f.Fleet, "recover", "--dir", f.Config.Dir, "--group", "1", "--aliases")
	command.await("group 0 is")
	_ = command.Wait()
}

// Each order's deed lacks the other operator's hash slots, and after a restart only the deed says where they are.
func TestTwoFoldersMoveToOneGroupAtOnce(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 4})
	folders := []string{f.Config.Dir, f.copyFolder()}
	first := startDaemon(t, f.Fleet, "move", "--dir", folders[0], "--hash-slots", "0-99", "--to", "2")
	second := startDaemon(t, f.Fleet, "move", "--dir", folders[1], "--hash-slots", "6000-6099", "--to", "2")
	must(t, first.Wait(), second.Wait())
	f.restart(func(*rig.Process) {}, 0, 1, 2, 3)
	f.awaitHealth()
	if text, _ := f.Get(f.voters[3][0].Addr(), adminapi.MapPath); strings.Count(string(text), `"group":2`) != 2 {
		t.Errorf("a third group has the map %s", text)
	}
	for _, folder := range folders {
		backup := f.EmptyDir()
		f.MustRun("backup", "--dir", folder, "--to", backup)
		f.MustRun("restore", "--dir", folder, "--from", backup)
		wantText(t, f.MustRun("resize", "--dir", folder, "--groups", "4", "--dry-run"), "200 hash slots")
	}
}

func TestNoOperatorMovesHashSlotsToAGroupThatAShrinkRetires(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	other := f.copyFolder()
	shrink := startDaemon(t, f.Fleet, "resize", "--dir", f.Config.Dir, "--groups", "1", "--linger", "1h")
	shrink.await("go on redirecting")
	f.MustFail("has barred moves to group 1", "move", "--dir", other, "--hash-slots", "0-4095", "--to", "1")
	shrink.stop(syscall.SIGKILL)
	awaitStatus(f.Fleet, "A resize to 1 group was interrupted")

	// It goes on until it has closed the records, and is killed again before it writes fleet.toml.
	mover := &moves.Mover{Client: admin.NewClient(f.Config), Patience: f.Patience, Say: t.Logf}
	defer mover.Close()
	plan, err := mover.NewPlan(t.Context(), 1, func(m keyspace.Map) []keyspace.Transfer { return m.Balance(1) })
	must(t, err)
	must(t, mover.Run(t.Context(), plan))
	awaitStatus(f.Fleet, "A resize to 1 group was interrupted", "closed its records")
	f.MustRun("resize", "--dir", other, "--groups", "2")
	f.expectLossOf()
}

// Each folder has only the operator's keys, and what it pulls from the fleet before anything has moved.
func TestTwoFoldersThatShareNoHistoryEachMoveResizeAndRecover(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 3})
	var folders [2]string
	for i := range folders {
		folders[i] = f.EmptyDir()
		must(t, exec.Command("cp", "-a", filepath.Join(f.Config.Dir, "operator"), folders[i]).Run())
		f.MustRun("pull", "--dir", folders[i], "--from", f.Config.Addr(0, 0))
	}
	for i, folder := range folders {
		other, groups := folders[1-i], 2-i
		rollBack := f.snapshot(0)
		f.MustRun("move", "--dir", folder, "--hash-slots", fmt.Sprintf("%d-%d", 1000*i, 1000*i+999), "--to", "1")
		rollBack()
		wantText(t, f.recover(0, "--dir", other), fmt.Sprintf("Deleted: hash slots %d-%d", 1000*i, 1000*i+999))
		f.RepairAliases(0)
		f.expectLossOf()

		f.MustRun("resize", "--dir", other, "--groups", fmt.Sprint(groups), "--linger", "0s")
		f.Await("the voters' folder has the shrink", func() error {
			f.Reload()
			return rig.Says(fmt.Sprint(f.Groups), fmt.Sprint(groups))
		})
		rig.Kill(f.voters[groups]...)
		f.voters = f.voters[:groups]
		f.expectLossOf()
	}
}

func TestAResizeBringsBackAGroupThatFleetTomlHasRetiredWithItsSessions(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	rig.Kill(f.voters[1]...)
	retireUnemptied(t, f.Config)
	f.MustFail("group 1 is in use", "move", "--finish")
	f.MustFail("back in service", "resize", "--groups", "2")
	rig.RestartAll(f.voters[1])
	f.expectLossOf()
}

// retireUnemptied leaves one group in fleet.toml, as a shrink does that another operator has undone in its last seconds.
func retireUnemptied(t *testing.T, f *fleet.Config) {
	next, err := f.Resized(f.Voters[:1], nil)
	must(t, err)
	must(t, f.Become(next))
}

// Whole machines are restored, so the retired group's voters start again, with the files that they had.
func TestARetiredGroupThatIsRolledBackServesNothing(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	rollBack, before := f.snapshot(1), f.copyFolder()
	f.MustRun("resize", "--groups", "1", "--linger", "0s")
	f.putFolderBack(before)
	rollBack()
	f.AwaitState(rig.RecoveryRequired, f.voters[1]...)
	readCanaries(t, f.Fleet)
}

func (f *movingFleet) putFolderBack(earlier string) {
	must(f.t, os.RemoveAll(filepath.Join(f.Config.Dir, "bundle")))
	must(f.t, exec.Command("cp", "-a", earlier+"/.", f.Config.Dir).Run())
	f.Reload()
}

// Three empty disks mean that a plan cannot rule out a loss, but a group that owns nothing has no alias to lose.
func TestAResizeThatRestartsALatchedRetiredGroupClosesNoAliases(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	f.MustRun("resize", "--groups", "1", "--linger", "0s")
	rig.Kill(f.voters[1]...)
	resize := startDaemon(t, f.Fleet, "resize", "--dir", f.Config.Dir, "--groups", "2")
	resize.await("now starts the new voters")
	f.latch(1, 3)
	resize.await("Done after")
	must(t, resize.Wait())
	if out, _ := f.Run("status"); strings.Contains(out, "aliases are refused") {
		t.Fatalf("status says:\n%s", out)
	}
	f.awaitHealth()
	readCanaries(t, f.Fleet)
}
