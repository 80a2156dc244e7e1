//go:build full

package upgrades

import (
	"fmt"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9"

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
		f.swapAll(f.ours)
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
		f.Migrate("--without", "0")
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
		f.MustFail("must first restart", "upgrade", "--files-only", "waive")
		f.save("under old leaders")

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

// set sends one write for group 0 of two to a voter.
func (f *older) set(p *rig.Process) error {
	c := redis.NewClient(&redis.Options{Addr: p.Addr(), MaxRetries: -1, ReadTimeout: f.Patience})
	defer c.Close()
	return c.Set(f.t.Context(), "{b}key", "value", 0).Err()
}

// An old voter that may call the roll would not notice the loss of such a write.
func TestNoWriteIsSavedWithoutAMarkBesideOldVotersThatMayCallTheRoll(t *testing.T) {
	withOlderFleet(t, "--groups 2", func(f *older) {
		f.boot()
		f.Binary = f.ours
		for slot := range 3 {
			f.swap(slot)
			f.AwaitReady(f.voters...)
			f.save(fmt.Sprint("marked", slot, "-"))
		}
		upgraded, old, holders := f.group(0)[:3], f.group(0)[3:], f.group(1)[3:]

		// An old leader holds a write for want of its mark, and is then succeeded by a new voter, which commits it.
		f.Await("an old voter leads", func() error { return f.set(f.Leader(old...)) })
		rig.Pause(holders...)
		leader, held := f.Leader(old...), make(chan error, 1)
		go func() { held <- f.set(leader) }()
		f.MustFail("must first restart", "upgrade", "--files-only", "waive")
		rig.Pause(old...)
		f.Await("the new leader says why it refuses", func() error {
			err := f.set(f.Leader(upgraded...))
			if err == nil {
				t.Fatal("[unmarked] the new leader has saved a write")
			}
			return rig.Says(err.Error(), "muster upgrade")
		})
		rig.Resume(old...)
		if <-held == nil {
			t.Error("[unmarked] the old leader has taken its successor's word for a mark")
		}
		rig.Resume(holders...)
		f.save("marked again")
		f.expectSaved()
	})
}
