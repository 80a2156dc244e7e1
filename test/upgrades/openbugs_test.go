//go:build full

package upgrades

import (
	"errors"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/lab/openbug"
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
		f.awaitProcesses()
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
