//go:build full

package main_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/backups"
	"example.com/muster/internal/store/backup"
)

// In these tests a confirmation meets another fleet than the one that its plan showed.

// planRestore returns the arguments that restore a backup.
func (f *movingFleet) planRestore(from string, flags ...string) []string {
	args := append([]string{"--from", from}, flags...)
	words := strings.Fields(f.MustRun("restore", args...))
	return append(args, "--confirm", words[len(words)-1])
}

func (f *movingFleet) backUp() (from string) {
	from = f.EmptyDir()
	f.MustRun("backup", "--to", from)
	return from
}

func (f *movingFleet) cutPower() {
	var all []int
	for group := range f.voters {
		all = append(all, group)
	}
	f.restart(func(*rig.Process) {}, all...)
	f.AwaitState(rig.RecoveryRequired, slices.Concat(f.voters...)...)
}

func TestARestoresConfirmationIsNoGoodInTheNextOutage(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2, Settings: fleet.Settings{RollCall: "manual"}})
	from := f.backUp()
	f.cutPower()
	confirmed := f.planRestore(from)
	f.MustRun("restore", confirmed...)
	f.cutPower()
	f.MustFail("not the plan", "restore", confirmed...)
}

func TestTheConfirmationOfAnInterruptedRestoreIsNoGoodOnceAColleagueHasRestored(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	from, colleague := f.backUp(), f.copyFolder()
	confirmed := f.planRestore(from)

	restore := startDaemon(t, f.Fleet, append([]string{"restore", "--dir", f.Config.Dir}, confirmed...)...)
	restore.await("emptying")
	restore.stop(syscall.SIGKILL)
	f.Await("a colleague restores the fleet", func() error {
		plan, err := f.Run("restore", "--from", from, "--dir", colleague)
		if words := strings.Fields(plan); err == nil {
			_, err = f.Run("restore", "--from", from, "--dir", colleague, "--confirm", words[len(words)-1])
		}
		return err
	})
	f.awaitAll()

	f.MustFail("not the plan", "restore", confirmed...)
	f.MustRun("move", "--hash-slots", "0", "--to", "1")
	f.MustFail("not the plan", "restore", confirmed...)
}

func TestARecoversConfirmationIsNoGoodAfterTheNextRollback(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	rollBack := f.snapshot(0, 1)
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "1")
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "0")
	var names []string
	for range 2 {
		rollBack()
		f.AwaitState(rig.RecoveryRequired, f.voters[0]...)
		f.Await("there is a plan", func() error {
			plan, err := f.Plan(0)
			if err == nil {
				names = append(names, plan)
			}
			return err
		})
	}
	if names[0] == names[1] {
		t.Errorf("both rollbacks have the plan %s", names[0])
	}
}

func TestARestoreNoticesAGrowFromAnotherFolder(t *testing.T) {
	t.Parallel()
	for _, stage := range []string{"verifying", "emptying"} {
		t.Run(stage, func(t *testing.T) {
			f := newMovingFleet(t, rig.Options{Groups: 2})
			b, err := backup.Open(f.backUp())
			must(t, err)
			unaware, err := fleet.Load(f.copyFolder())
			must(t, err)
			grow := rigtest.AtStage(func(begun string) {
				if begun == stage {
					f.voters = append(f.voters, f.Enlarge(3)...)
					f.MustRun("resize", "--groups", "3", "--rate", "100")
				}
			})
			c := admin.NewClient(unaware)
			plan, err := backups.PlanRestore(t.Context(), c, b, f.Patience, grow)
			if err == nil {
				_, err = backups.Restore(t.Context(), c, plan, grow, func() {})
			}
			if err == nil {
				t.Fatal("the restore has succeeded, and group 2 still serves its old sessions")
			}
			follow(t, f.Fleet, f.MustRun("restore", "--from", b.Dir))
			f.awaitHealth()
			readCanaries(t, f.Fleet)
		})
	}
}

func TestARestoredFleetDoesNotGrowWhileAGroupIsDown(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	f.MustRun("move", "--hash-slots", "13653-16383", "--to", "0") // so that the grow leaves group 1 alone
	f.MustRun("restore", f.planRestore(f.backUp())...)
	for _, p := range f.voters[1] {
		p.Kill()
	}
	f.MustFail("may still be closed for a restore", "resize", "--groups", "3")
}

func TestARestoreThatIsUnderWayDoesNotEmptyWhatAColleagueHasRestored(t *testing.T) {
	f := newMovingFleet(t, rig.Options{})
	b, err := backup.Open(f.backUp())
	must(t, err)
	slow, err := fleet.Load(f.copyFolder())
	must(t, err)
	overtake := rigtest.AtStage(func(stage string) {
		if stage == "emptying" {
			f.MustRun("restore", f.planRestore(f.backUp())...)
			f.awaitAll()
		}
	})
	c := admin.NewClient(slow)
	plan, err := backups.PlanRestore(t.Context(), c, b, f.Patience, overtake)
	must(t, err)
	_, err = backups.Restore(t.Context(), c, plan, overtake, func() {})
	wantText(t, fmt.Sprint(err), "since this plan was made")
	readCanaries(t, f.Fleet)
}

func TestANewFleetThatARestoreHasStartedCanBePulled(t *testing.T) {
	from := newMovingFleet(t, rig.Options{}).backUp()
	s := joinSite(t, 1, 5)
	s.Await("every voter runs", func() error { _, err := s.Run("restore", "--from", from); return err })
	follow(t, s.Fleet, s.MustRun("restore", "--from", from))
	rebuilt := s.EmptyDir()
	must(t, exec.Command("cp", "-a", filepath.Join(s.Config.Dir, "operator"), rebuilt).Run())
	s.MustRun("pull", "--dir", rebuilt, "--from", s.Config.Voters[0][0])
	pulled, err := fleet.Load(rebuilt)
	must(t, err)
	if formed, err := pulled.Formed(); err != nil || !formed[0] {
		t.Error("the pulled folder lists these groups as formed:", formed, err)
	}
}
