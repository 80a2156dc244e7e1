//go:build full

package main_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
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

func TestRecoverKeepsWhatWasSavedAfterARollbackThatNobodyNoticed(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	rollBack := f.snapshot(0, 1)
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "1")
	rollBack()
	f.awaitAll()
	awaitStatus(f.Fleet, "1 unfinished move", "move --dir")

	f.latch(0, 2)
	wantText(t, f.recover(0), fmt.Sprintf("0-4095 from group 0 to group 1, with %d sessions", canariesIn(4095)))
	f.awaitHealth()
	readCanaries(t, f.Fleet)
}

func TestARolledBackMoveIsMadeAgainThoughItsTargetIsRecoveredFirst(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 3})
	rollBack := f.snapshot(0, 1)
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "1")
	f.awaitHealth() // so the routing map has the move, and will be all that remembers it
	rollBack()
	for _, group := range []int{1, 0} {
		f.AwaitState(rig.RecoveryRequired, f.voters[group]...)
	}
	f.recover(1)
	must(t, os.Remove(filepath.Join(f.Config.Dir, "moves.json"))) // as if another operator took over
	wantText(t, f.recover(0), fmt.Sprintf("0-4095 from group 0 to group 1, with %d sessions", canariesIn(4095)))
	f.awaitHealth()
	readCanaries(t, f.Fleet)
}

// A deed that no route shows any more is not passed on, so only the voters' disks have it.
func TestRecoverFindsARolledBackMoveAfterTheFolderIsLostAndEveryVoterRestarts(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 3})
	rollBack := f.snapshot(0, 1)
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "1")
	f.awaitHealth()
	forget := func(mostLoseDeeds bool) {
		f.awaitStoredDeeds(2)
		must(t, os.Remove(filepath.Join(f.Config.Dir, "moves.json")))
		f.restart(func(p *rig.Process) {
			files, _ := filepath.Glob(filepath.Join(p.Data, "*", "deeds.?"))
			for _, file := range files {
				if mostLoseDeeds && p.Slot != 2 { // so every voter must be asked
					must(t, os.Remove(file))
				}
			}
		}, 0, 1, 2)
		f.AwaitReady(f.voters[2]...)
	}
	rollBack()
	for _, group := range []int{1, 0} {
		f.AwaitState(rig.RecoveryRequired, f.voters[group]...)
		forget(group == 0)
		wantText(t, f.recover(group), fmt.Sprintf("0-4095 from group 0 to group 1, with %d sessions", canariesIn(4095)))
	}
	f.awaitHealth()
	readCanaries(t, f.Fleet)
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

func TestRecoverKeepsTheOnlyCopyOfHashSlotsThatMovedTwice(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	rollBack := f.snapshot(0, 1)
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "1")
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "0")
	rollBack()
	f.awaitAll()
	awaitStatus(f.Fleet, "cannot be made again")
	mustFail(t, f.Fleet, "--group 0` shows what it would lose", "move", "--hash-slots", "0", "--to", "1")
	readCanaries(t, f.Fleet)

	wantText(t, f.recover(0), "is serving", fmt.Sprintf("Old copy kept: hash slots 0-4095, with %d sessions", canariesIn(4095)))
	awaitStatus(f.Fleet, fmt.Sprintf("10 of 10 voters, %d sessions", canaries))
	readCanaries(t, f.Fleet)
	f.MustRun("resize", "--groups", "1", "--linger", "0s")
}

func TestRecoverSendsOnTheOnlyCopyOfHashSlotsThatMovedTwice(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 3})
	rollBack := f.snapshot(0, 1, 2)
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "1")
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "2")
	rollBack()
	f.awaitAll()
	f.Await("the owner's plan names the source", func() error {
		out, _ := f.Run("recover", "--group", "2")
		return rig.Says(out, "only copy is in group 0")
	})
	wantText(t, f.recover(0), "Old copy kept: hash slots 0-4095", "0-4095 from group 0 to group 2")
	f.MustRun("move", "--finish")
	f.awaitHealth()
	readCanaries(t, f.Fleet)
}

func TestRecoverDoesNotWaitToListHashSlotsThatNobodyServes(t *testing.T) {
	t.Parallel()
	f := &movingFleet{Fleet: rigtest.New(t, rig.Options{Groups: 3}), t: t}
	update := rigtest.Outdate(t, f.Fleet) // so the source deletes its copy, which has no session, and the owner has none
	f.voters = f.Boot()
	writeCanaries(t, f.Fleet)
	rollBack := f.snapshot(0, 1, 2)
	f.MustRun("move", "--hash-slots", "0-9", "--to", "1")
	f.MustRun("move", "--hash-slots", "0-9", "--to", "2")
	rollBack()
	f.awaitAll()
	wantText(t, f.recover(0), "Deleted: hash slots 0-9, with 0 sessions")
	f.upgradeAll(update)
	f.Await("the repair is refused", func() error {
		out, _ := f.Run("recover", "--group", "0", "--aliases")
		return rig.Says(out, "--group 2` shows what it would lose")
	})
	f.recover(2)
	f.MustRun("recover", "--group", "0", "--aliases")
}

func TestARepairOfAliasesDoesNotWaitForADeadSourcesLastHashSlots(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 3})
	rig.Kill(f.voters[0]...)
	f.recordOrder(f.Config.Dir, 1, keyspace.Even(3).RangesOf(0)[0])
	command := startDaemon(t, f.Fleet, "recover", "--dir", f.Config.Dir, "--group", "1", "--aliases")
	command.await("group 0 is")
	_ = command.Wait()
}

func TestAnOldFolderGivesNothingBackToAGroupThatHasLostItsDisks(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 3})
	old := f.copyFolder()
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "1")
	f.awaitHealth()
	rig.Kill(f.voters[1]...)
	f.latch(0, fleet.Slots)
	signUser(t, fleet.Folder(old), "split") // so that the folder cannot catch up
	wantText(t, f.recover(0, "--dir", old), "Possible second owners: 1 group [1]", "0-4095 from group 0 to group 1")
	f.restart(func(*rig.Process) {}, 1)
	f.RepairAliases(0)
	f.awaitHealth()
	eachCanary(t, f.Fleet, func(ctx context.Context, s *client.Store[[]byte], key string) error {
		_, err := s.Get(ctx, key)
		if errors.Is(err, client.ErrNotFound) && keyspace.HashSlot([]byte(key)) > 4095 {
			return nil
		}
		return err
	})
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

func TestRestoreReadsTheLogsOfALatchedFleet(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2, Settings: fleet.Settings{RollCall: "manual"}})
	backup, twoGroups := f.EmptyDir(), f.copyFolder()
	f.MustRun("backup", "--to", backup)
	f.voters = append(f.voters, f.Enlarge(3)...)
	unmoved := f.copyFolder()
	f.MustRun("resize", "--groups", "3")
	f.restart(func(*rig.Process) {}, 0, 1, 2)
	f.AwaitState(rig.RecoveryRequired, slices.Concat(f.voters...)...)
	for _, old := range []string{twoGroups, unmoved} {
		signUser(t, fleet.Folder(old), "split") // so that the folder cannot catch up
	}

	mustFail(t, f.Fleet, "group 2 owns hash slots", "restore", "--dir", twoGroups, "--from", backup)
	plan := f.MustRun("restore", "--dir", unmoved, "--from", backup)
	wantText(t, plan, fmt.Sprintf("its voters report %d sessions", canaries))
	follow(t, f.Fleet, plan)
	f.awaitHealth()
	readCanaries(t, f.Fleet)
	wantText(t, f.MustRun("resize", "--groups", "3", "--dry-run"), "That moves 0 hash slots")
}

func TestEveryCommandDoesWithoutTheFoldersRecord(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 3})
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "2")
	lose := func() { must(t, os.Remove(filepath.Join(f.Config.Dir, "moves.json"))) }
	lose()
	backup := f.EmptyDir()
	f.MustRun("backup", "--to", backup)
	wantText(t, f.MustRun("resize", "--groups", "3", "--dry-run"), "4096 hash slots")
	f.latch(2, 2)
	f.recover(2)
	readCanaries(t, f.Fleet)

	// Only the source has any proof of the move now.
	lose()
	must(t, os.Remove(filepath.Join(f.Config.Dir, "formed")))
	f.restart(func(p *rig.Process) {
		if p.Group == 2 {
			f.Wipe(p.Data)
		}
	}, 0, 1, 2)
	f.AwaitReady(slices.Concat(f.voters[:2]...)...)
	mustFail(t, f.Fleet, "formed only once", "form")
	wantText(t, f.recover(2), "Start empty: hash slots 0-4095")

	lose()
	follow(t, f.Fleet, f.MustRun("restore", "--from", backup))
	f.awaitHealth()
	readCanaries(t, f.Fleet)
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

func TestAFleetThatIsRolledBackPastTwoMovesKeepsItsSessionsByABackup(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	rollBack, backup := f.snapshot(0, 1), f.EmptyDir()
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "1")
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "0")
	rollBack()
	f.awaitAll()
	awaitStatus(f.Fleet, "Not healthy: a group has been rolled back past a move", "muster backup")
	mustFail(t, f.Fleet, "rolled back past a move", "status", "--wait", "1s")

	f.MustRun("backup", "--to", backup)
	follow(t, f.Fleet, f.MustRun("restore", "--from", backup))
	f.awaitHealth()
	readCanaries(t, f.Fleet)
}

func TestAFolderFromBeforeAGrowNamesTheGroupThatItCannotAsk(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	old := f.copyFolder()
	f.voters = append(f.voters, f.Enlarge(3)...)
	f.MustRun("resize", "--groups", "3")
	f.awaitHealth()
	f.latch(0, fleet.Slots)
	signUser(t, fleet.Folder(old), "split") // so that the folder cannot catch up
	wantText(t, f.recover(0, "--dir", old), "Possible second owners: 1 group [2]", "Other files:", "muster pull")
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
