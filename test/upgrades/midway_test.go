//go:build full

package upgrades

import (
	"path/filepath"
	"syscall"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/operate/admin"
)

// In these tests disks go back in time while an upgrade is half done.

func TestARecoverTakesNoHashSlotsFromAGroupThatServesWithoutRecords(t *testing.T) {
	withOlderFleet(t, "--groups 2", func(f *older) {
		f.boot()
		rollBack := f.snapshot(0)
		f.MustRun("move", "--hash-slots", "0-8191", "--to", "1")
		f.save("moved")
		f.Binary = f.ours
		for slot := range 5 {
			f.swap(slot)
			f.AwaitReady(f.voters...)
		}
		f.MustRun("upgrade", "--files-only", "witnesses")
		f.beginCommand("up", "--witnesses-only")
		f.MustRun("form")
		rollBack()
		f.AwaitState(rig.RecoveryRequired, f.group(0)...)
		f.Await("it is refused", func() error {
			out, err := f.Run("recover", "--group", "0")
			if err == nil {
				t.Fatalf("[two-owners] there is a plan:\n%s", out)
			}
			return rig.Says(out, "--without 0")
		})
		f.MustRun("migrate", "--without", "0")
		f.Await("the group is recovered", func() error { return f.Recover(0) })
		f.expectUpgraded()
	})
}

// The other two hosts have yet to restart, so all five voters then run the last release, with automatic roll calls.
func TestThreeUpgradedHostsThatAreRestoredWholeDoNotRestartTheirGroups(t *testing.T) {
	withOlderFleet(t, "--groups 2 "+onHosts, func(f *older) {
		kill(f.bootHosts())
		snapshots := map[string]string{}
		for _, host := range dataHosts {
			snapshots[host] = f.Copy(filepath.Join(f.Root, host))
		}
		ups := f.startHosts(dataHosts...)
		f.MustRun("status", "--wait", f.Patience.String())
		f.Binary = f.ours
		f.install(f.ours, dataHosts[:3]...)
		f.MustRun("upgrade", "--files-only", "hold")
		for i, host := range dataHosts[:3] {
			ups[i].stop(syscall.SIGTERM)
			ups[i] = f.startHosts(host)[0]
			f.MustRun("status", "--wait", f.Patience.String(), "--only", "voters")
		}
		f.MustRun("upgrade", "--files-only", "waive")
		f.save("unmarked")

		kill(ups[:3])
		f.install(f.theirs, dataHosts...)
		for _, host := range dataHosts[:3] {
			f.Restore(filepath.Join(f.Root, host), snapshots[host])
		}
		f.startHosts(dataHosts[:3]...)
		c := admin.NewClient(f.Config)
		defer c.Close()
		f.Await("every voter latches", func() error {
			for _, g := range c.LookAtAll(t.Context()) {
				for _, p := range g.Slots {
					if err := rig.Says(p.Reason, "superseded"); err != nil && fleet.HostOf(p.Addr) >= dataHosts[3] {
						return err
					}
				}
			}
			return nil
		})
		f.MustFail("superseded", "migrate", "--unchecked")
	})
}
