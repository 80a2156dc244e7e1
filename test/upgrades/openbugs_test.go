//go:build full

package upgrades

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/operate/admin"
)

func TestOpenBugHostsThatAllGoBackToAReleaseWithoutWitnessesServeTheirOldData(t *testing.T) {
	withOlderFleet(t, "--groups 1 "+onHosts, func(f *older) {
		kill(f.bootHosts())
		snapshots, oldFolder := map[string]string{}, f.Copy(f.Config.Dir)
		for _, host := range dataHosts {
			snapshots[host] = f.Copy(filepath.Join(f.Root, host))
		}
		f.Binary = f.ours
		f.install(f.ours, append(fiveHosts(10), witnessHosts...)...)
		ups := f.startHosts(dataHosts...)
		c := admin.NewClient(f.Config)
		defer c.Close()
		f.Await("every voter runs, or migrate would start its own", func() error {
			if c.LookAtAll(t.Context())[0].CountSlots(admin.Process.Runs) < fleet.Slots {
				return errors.New("some have yet to start")
			}
			return nil
		})
		migration := f.beginCommand("migrate", "--witness-hosts", strings.Join(witnessHosts, ",")).await("--join")
		f.startHosts(witnessHosts...)
		<-migration.ended
		f.expectUpgraded()
		f.save("new")

		kill(ups)
		f.install(f.theirs, dataHosts...)
		for _, host := range dataHosts {
			f.Restore(filepath.Join(f.Root, host), snapshots[host])
		}
		f.startHosts(dataHosts...)
		f.Await("the old voters serve", func() error {
			return exec.Command(f.theirs, "status", "--dir", oldFolder, "--wait", "1s").Run()
		})
		lost := 0
		f.eachKey("new", func(s *client.Store[[]byte], key string) error {
			_, err := s.Get(f.patiently(), key)
			if errors.Is(err, client.ErrNotFound) {
				lost, err = lost+1, nil
			}
			return err
		})
		openbug.Shows(t, lost > 0, "%d saved sessions are gone, and nothing has latched", lost)
		f.AwaitStatus("have no witnesses")
	})
}

func TestOpenBugMarksAreWaivedThoughHostsWithNoBundleNeverGotTheHold(t *testing.T) {
	withOlderFleet(t, "--groups 1", func(f *older) {
		must(t, os.Remove(filepath.Join(f.Config.Dir, "bundle")))
		f.boot()
		operator := f.Copy(f.Config.Dir)
		step := func(name string) error {
			out, err := exec.Command(f.ours, "upgrade", "--dir", operator, "--files-only", name).CombinedOutput()
			t.Logf("%s", out)
			return err
		}
		must(t, step("hold"))
		openbug.Shows(t, step("waive") == nil, "marks are waived beside voters that would call the roll by themselves")
	})
}
