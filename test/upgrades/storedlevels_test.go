//go:build full

package upgrades

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/writeid"
)

func (f *older) awaitGroupAt(group, level int) {
	f.Await(fmt.Sprintf("group %d is at level %d", group, level), func() error {
		if at := admin.NewClient(f.Config).Look(f.t.Context(), group)[0].Roster.Level; at != level {
			return fmt.Errorf("it is at %d", at)
		}
		return nil
	})
}

// raise has one group use the newest level, as a program can before the upgrade is finished.
func (f *older) raise(group int) {
	f.Await("one group uses the newest level", func() error {
		c := admin.NewClient(f.Config)
		leader := c.Look(f.t.Context(), group)[0].Leader()
		if leader == nil {
			return fmt.Errorf("group %d has no leader", group)
		}
		return c.PostOrder(f.t.Context(), admin.AskTimeout, group, leader.Addr, adminapi.DateIDsPath, writeid.BirthAt(time.Now()), nil)
	})
	f.awaitGroupAt(group, session.NewestLevel)
}

func TestABackupAndAParcelBringTheirFeatureLevel(t *testing.T) {
	last := rigtest.LastRelease(t)
	withFleetOf(t, last, "--groups 3", func(f *older) {
		f.boot()
		f.save("old")
		f.swapAll(f.ours)
		f.Binary = f.ours
		f.raise(0)
		f.MustRun("move", "--hash-slots", "0-9", "--to", "1")
		f.awaitGroupAt(1, session.NewestLevel)
		f.awaitGroupAt(2, session.FloorLevel)

		saved := filepath.Join(f.EmptyDir(), "backup")
		f.MustRun("backup", "--to", saved)
		if out, err := rig.CombinedOutput(exec.Command(last, "verify", "--from", saved)); err == nil || rig.Says(out, "use a newer muster") != nil {
			t.Errorf("the last release reads the backup:\n%s", out)
		}
		f.Binary = last
		held := f.group(2)[0]
		held.Term()
		f.group(2)[0] = f.Start(held.Place)
		f.AwaitReady(f.group(2)...)
		f.Binary = f.ours
		if out, err := f.Run("restore", "--from", saved); err == nil || rig.Says(out, "needs feature level 8", "slot 0 of group 2") != nil {
			t.Errorf("a restore is planned beside a voter of the last release:\n%s", out)
		}
		f.expectSaved()
	})
}
