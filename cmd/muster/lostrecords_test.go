//go:build full

package main_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/store/keyspace"
)

// In these tests groups are down when their records are lost.

// loseWitnesses cuts the groups' power, and starts them again beside some witnesses whose disks are empty.
func (f *movingFleet) loseWitnesses(disks func(*rig.Process), lost ...int) {
	rig.Kill(slices.Concat(f.voters...)...)
	for _, w := range lost {
		rig.Kill(f.Witnesses[w]...)
		f.WipeDisks(f.Witnesses[w]...)
		rig.RestartAll(f.Witnesses[w])
	}
	f.restart(disks, 0, 1)
	f.Await("the loss shows", func() error {
		out, _ := f.Run("recover", "--all")
		return rig.Says(fmt.Sprint(strings.Count(out, "Will be deleted: all its records")), fmt.Sprint(len(lost)))
	})
}

func (f *movingFleet) expectWarningWhileGroup1IsDown(dead string) {
	rig.Kill(f.voters[1]...)
	f.awaitPlan(0, "Not checked: groups [1]")
	f.refusedUntilNamed(dead, "recover", "--group", "0")
	rig.RestartAll(f.voters[1])
	f.AwaitState(rig.RecoveryRequired, f.voters[1]...)
}

func TestRecoverAllTakesALostWitnessFirstAndThenGoesOnFromTheSurvivingRecords(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "1")
	f.loseWitnesses(func(*rig.Process) {}, 1)
	f.refusedUntilNamed("w1", "recover", "--all")
	if plan := f.recoverAll(); strings.Contains(plan, "Group 0") {
		t.Errorf("the witness's plan has a group too:\n%s", plan)
	}
	f.AwaitState(rig.RecoveryRequired, slices.Concat(f.voters...)...)
	f.expectWarningWhileGroup1IsDown("g1")
	wantText(t, f.recoverAll(), "Lost record: it goes on with the one at witness 0, which may be stale", "no voter of witness 1")
	f.expectLossOf()
	f.restart(func(*rig.Process) {}, 0, 1)
	f.expectLossOf()
}

func TestGroupsThatHaveLostAllRecordsGetTheirHashSlotsFromTheLatestLog(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "1")
	f.loseWitnesses(func(p *rig.Process) {
		if p.Group == 0 {
			f.Wipe(p.Data)
		}
	}, 0, 1)
	f.refusedUntilNamed("w0,w1", "recover", "--all")
	f.recoverAll()
	f.AwaitState(rig.RecoveryRequired, f.voters[1]...)
	f.expectWarningWhileGroup1IsDown("g0,g1")
	wantText(t, f.recoverAll(), "Group 0", "Group 1", "No records: it makes new ones", "Only clocks")
	f.expectLossOf(keyspace.Range{First: 4096, Last: 8191})
}

func TestARestoreAfterTheLossOfEveryDiskBeginsWithTheWitnesses(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "1")
	from := f.backUp()
	f.loseWitnesses(func(p *rig.Process) { f.Wipe(p.Data) }, 0, 1)
	f.MustFail("witness 0 must be recovered before a restore", "restore", "--from", from)
	f.recoverAll()
	f.MustRun("restore", f.planRestore(from)...)
	f.expectLossOf()
}
