package test

import (
	"slices"
	"testing"

	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/operate/fleet"
)

// A latched group publishes no route, and fleet.toml has none of the new addresses.
func TestRecoverFindsALatchedGroupWhoseVotersHaveAllMoved(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(...*rig.Process){"the old addresses refuse": rig.Kill, "they are silent": rig.Pause} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := bootGroup(t, rigtest.New(t, rig.Options{Groups: 2, Settings: fleet.Settings{RollCall: "manual"}}))
			old := slices.Clone(g.voters)
			end(old...)
			for _, p := range old {
				g.start(g.Beside(p.Place).On(p.Backup()))
			}
			g.AwaitState(rig.RecoveryRequired, g.voters...)
			g.Await("recover finds the group", func() error { return g.Recover(0) })
			g.AwaitReady(g.voters...)
		})
	}
}
