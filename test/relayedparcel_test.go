//go:build full

package test

import (
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/operate/admin"
)

func TestAMoveEndsThoughItsTwoLeadersCannotReachEachOther(t *testing.T) {
	rigtest.OnNetwork(t, rig.Options{Groups: 2}, func(f *rig.Fleet) {
		groups := f.Boot()
		for _, voters := range groups { // so that each keeps its leader
			f.PromotePreferred(voters)
		}
		source, target := f.Home(0, f.Config.Preference(0)[0]), f.Home(1, f.Config.Preference(1)[0])
		// Each host also has a follower of the other's group, which must go on serving. So only the parcel's port is cut.
		_, port, err := fleet.SplitAddr(fleet.HTTPAddr(f.Config.Addr(1, target.Slot)))
		must(t, err)
		must(t, f.Network.DropToPort(source.Host, target.Host, port))
		f.MustRun("move", "--hash-slots", "0-9", "--to", "1", "--timeout", f.Patience.String())
		if census := admin.NewClient(f.Config).Census(t.Context()); len(census.Frozen) > 0 || census.Map.Owner(0) != 1 {
			t.Errorf("group %d has the hash slots, and %v are frozen", census.Map.Owner(0), census.Frozen)
		}
	})
}
