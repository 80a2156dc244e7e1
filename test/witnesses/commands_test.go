//go:build full

package witnesses

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"example.com/muster/internal/lab/rig"
)

func TestAFleetShrinksToTwoGroupsAndGrowsAgainOnEmptyDisks(t *testing.T) {
	f := boot(t, 3)
	f.MustRun("resize", "--groups", "2", "--linger", "0s")
	rig.Kill(f.groups[2]...)
	f.WipeDisks(f.groups[2]...)
	f.Reload()
	f.Enlarge(3)
	f.MustRun("resize", "--groups", "3")
	f.expectWhole()
}

func TestARestoreAfterNewKeysWaitsUntilItsEraIsRecorded(t *testing.T) {
	f := boot(t, 2)
	f.MustRun("rotate", "routes")
	folder := filepath.Join(f.Root, "backups")
	f.MustRun("backup", "--to", folder)
	out := f.MustRun("restore", "--from", folder, "--confirm", rig.PlanIn(f.MustRun("restore", "--from", folder)))
	if strings.Contains(out, "not all its witnesses") {
		t.Error(out)
	}
}

func TestStatusSaysWhatWitnessesShareWithDataAndNeverGivesTheirGroupNumbers(t *testing.T) {
	f := boot(t, 1)
	said := f.AwaitStatus("Witnesses share a volume with data")
	rig.Kill(f.Witnesses[0][:3]...)
	f.WipeDisks(f.Witnesses[0][:3]...)
	said += f.AwaitStatus("Witness 0")
	rig.RestartAll(f.Witnesses[0][:3])
	f.AwaitState(rig.RecoveryRequired, f.Witnesses[0]...)
	said += f.AwaitStatus("--witness 0")
	for _, command := range [][]string{{"status"}, {"recover"}, {"recover", "--confirm", "none"}, {"replace", "--slot", "0", "--timeout", "2s"}} {
		out, _ := f.Run(command[0], append(command[1:], "--witness", "0")...)
		said += out
	}
	for _, p := range f.Processes() {
		said += p.Log()
	}
	if line := regexp.MustCompile(`(?i).*(group.{1,3}|\bg)16384.*`).FindString(said); line != "" {
		t.Error(line)
	}
}

func TestNoMoveBeginsWhileAWitnessIsSilent(t *testing.T) {
	f := boot(t, 2)
	rig.Kill(f.Witnesses[1]...)
	f.Await("group 0 has noticed", func() error {
		return rig.Says(fmt.Sprint(f.status(f.Leader(f.groups[0]...)).Records), "silent")
	})
	leader := f.Leader(f.groups[0]...)
	term := f.status(leader).Term
	out, _ := f.Run("move", "--hash-slots", "0-8000", "--to", "1", "--timeout", "5s")
	// On a crowded machine the record may have been dropped by now, or a new leader may have yet to notice.
	if after := f.status(leader); after.Term == term && len(after.Records) == 2 {
		must(t, rig.Says(out, "can give no hash slots away", "witness 1"))
	}
}
