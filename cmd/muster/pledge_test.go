//go:build full

package main_test

import (
	"context"
	"errors"
	"testing"

	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/recovery"
	"example.com/muster/internal/operate/rescue"
)

func TestAPlanThatHeardNothingOfAGroupIsRefusedOnceThatHasBeenRecoveredWithItsHashSlots(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	rollBack := f.snapshot(0)
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "1")
	rollBack()
	f.loseWitnesses(func(*rig.Process) {}, 0, 1)
	f.recoverAll()

	c := admin.NewClient(f.Config)
	defer c.Close()
	var slow *rescue.Plan
	rig.Kill(f.voters[1]...)
	f.AwaitState(rig.RecoveryRequired, f.voters[0]...)
	f.Await("group 0 has a plan", func() (err error) {
		slow, err = recovery.NewPlan(t.Context(), c, recovery.Choices{}, 0)
		if err != nil {
			return err
		}
		return slow.Groups[0].Obstacle
	})
	rig.RestartAll(f.voters[1])
	f.recoverWithoutRepair(1)

	ctx, cancel := context.WithTimeout(t.Context(), f.Patience)
	defer cancel()
	if err := recovery.Recover(ctx, c, slow); !errors.Is(err, rescue.ErrEvidenceChanged) {
		t.Fatalf("the plan that gives group 0 hash slots %v ended in: %v", slow.Groups[0].Ownership.Claims(), err)
	}
	wantText(t, f.recover(0), "Deleted: hash slots 0-4095")
	f.expectLossOf()
}
