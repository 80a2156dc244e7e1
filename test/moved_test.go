//go:build full

package test

import (
	"slices"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// A latched group publishes no route, and fleet.toml has none of the new addresses.
func TestRecoverFindsALatchedGroupWhoseVotersHaveAllMoved(t *testing.T) {
	g := moveAllFive(t, rig.Kill)
	g.Await("recover finds the group", func() error { return g.Recover(0) })
	g.AwaitReady(g.voters...)
}

func TestStatusFindsALatchedGroupThatHasLeftSilentAddresses(t *testing.T) {
	g := moveAllFive(t, rig.Pause)
	g.Await("status finds the group", func() error {
		out, _ := g.Run("status", "--group", "0")
		return rig.Says(out, g.voters[0].Addr())
	})
}

func moveAllFive(t *testing.T, end func(...*rig.Process)) *group {
	t.Parallel()
	g := bootGroup(t, rigtest.New(t, rig.Options{Groups: 2, Settings: fleet.Settings{RollCall: "manual"}}))
	old := slices.Clone(g.voters)
	end(old...)
	for _, p := range old {
		g.start(g.Beside(p.Place).On(p.Backup()))
	}
	g.AwaitState(rig.RecoveryRequired, g.voters...)
	return g
}

// A machine that is lost takes voters of several groups with it.
func TestStatusFindsAMovedGroupThoughAVoterOfTheNextIsSilent(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 2, Settings: fleet.Settings{RollCall: "manual"}})
	groups := f.Boot()
	rig.Kill(groups[0]...)
	var moved []*rig.Process
	for _, p := range groups[0] {
		moved = append(moved, f.Start(f.Beside(p.Place).On(p.Backup())))
	}
	f.AwaitState(rig.RecoveryRequired, moved...)
	rig.Pause(groups[1][0])
	f.Await("status finds the group", func() error {
		out, _ := f.Run("status", "--group", "0")
		return rig.Says(out, moved[0].Addr())
	})
}
