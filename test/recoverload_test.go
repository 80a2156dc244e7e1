//go:build full

package test

import (
	"slices"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/drill/drilltest"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

func TestRecoveriesOnAGroupsOwnDisksLoseNothingUnderLoad(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 2, Settings: fleet.Settings{RollCall: "manual"}})
	voters := f.Boot()[0]
	recoverOn := func(some []*rig.Process) {
		rig.RestartAll(some)
		f.AwaitState(rig.RecoveryRequired, some...)
		f.Await("a plan is confirmed", func() error { return f.Recover(0) })
	}
	drilltest.UnderLoad(t, f, func() {
		rig.Kill(voters...)
		recoverOn(voters[2:])
		rig.RestartAll(voters[:2])
		f.AwaitReady(voters...)

		rig.Kill(slices.Concat(voters, f.Witnesses[0])...) // the one that has given its receipts
		recoverOn(voters)
	})
}
