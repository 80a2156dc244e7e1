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
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/store/keyspace"
)

// In these tests the folder's record of moves is lost, behind the fleet or ahead of it.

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
	return func() { f.restart(func(p *rig.Process) { f.Restore(p.Data, copies[p.Data]) }, groups...) }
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
		if e.Name() != "data" { // whose files come and go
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

// awaitStoredDeeds waits until each voter of a group has a deed on its disk.
func (f *movingFleet) awaitStoredDeeds(group int) {
	for _, p := range f.voters[group] {
		f.Await("a deed is stored", func() error {
			files, _ := filepath.Glob(filepath.Join(p.Data, strings.Repeat("?", 16), "deeds.?"))
			for _, file := range files {
				if text, _ := os.ReadFile(file); len(text) > 0 {
					return nil
				}
			}
			return os.ErrNotExist
		})
	}
}

func TestARepairOfAliasesDoesNotWaitForADeadSourcesLastHashSlots(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 3})
	rig.Kill(f.voters[0]...)
	f.recordOrder(f.Config.Dir, 1, keyspace.Even(3).RangesOf(0)[0])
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

// Whole machines are restored, so the retired group's voters start again, with the files that they had.
func TestARetiredGroupThatIsRolledBackSendsItsSessionsAgain(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	rollBack, before := f.snapshot(0, 1), f.copyFolder()
	f.MustRun("resize", "--groups", "1", "--linger", "0s")
	after := f.copyFolder()
	must(t, os.RemoveAll(filepath.Join(f.Config.Dir, "bundle")))
	must(t, exec.Command("cp", "-a", before+"/.", f.Config.Dir).Run())
	rollBack()
	f.awaitAll()

	rig.Kill(f.voters[1]...)
	wantText(t, f.MustRun("recover", "--dir", after, "--group", "0", "--dead", "g1"), "Start empty", "second owners: 1 group [1]")
	f.restart(func(*rig.Process) {}, 1)
	f.awaitAll()
	mustFail(t, f.Fleet, "needs no recovery", "recover", "--dir", after, "--group", "0")
	f.MustRun("move", "--dir", after, "--finish")
	wantText(t, f.MustRun("status", "--dir", after), fmt.Sprintf("5 of 5 voters, %d sessions", canaries))
	readCanaries(t, f.Fleet)
}

func TestAShrinkNoticesAnotherOperatorsMoveToAGroupThatItRetires(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	other := f.copyFolder()
	shrink := startDaemon(t, f.Fleet, "resize", "--dir", f.Config.Dir, "--groups", "1", "--linger", "2s")
	shrink.await("go on redirecting")
	must(t, shrink.Process.Signal(syscall.SIGSTOP))
	f.MustRun("move", "--dir", other, "--hash-slots", "0-4095", "--to", "1")
	must(t, shrink.Process.Signal(syscall.SIGCONT))
	if shrink.Wait() == nil {
		t.Error("the shrink succeeded")
	}
	mustFail(t, f.Fleet, "back in service", "resize", "--groups", "2")
	f.MustRun("resize", "--groups", "2")
	f.awaitHealth()
	readCanaries(t, f.Fleet)
}

func TestAResizeBringsBackARetiredGroupThatWasRolledBack(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	copies := map[string]string{}
	f.restart(func(p *rig.Process) { copies[p.Data] = f.Copy(p.Data) }, 0, 1)
	f.awaitAll()
	f.MustRun("resize", "--groups", "1", "--linger", "0s")
	rig.Kill(f.voters[1]...)
	rollBack := func(p *rig.Process) { f.Restore(p.Data, copies[p.Data]) }
	f.restart(rollBack, 0)
	awaitStatus(f.Fleet, "First bring back groups [1]")

	mustFail(t, f.Fleet, "back in service", "resize", "--groups", "2")
	f.restart(rollBack, 1)
	f.awaitAll()
	f.MustRun("move", "--finish")
	f.awaitHealth()
	readCanaries(t, f.Fleet)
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
