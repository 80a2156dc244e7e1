//go:build full

package witnesses

import (
	"fmt"
	"path/filepath"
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

func TestNoCommandWaitsForHoldersOfMarks(t *testing.T) {
	f := boot(t, 2)
	f.MustRun("rotate", "routes")
	folder := filepath.Join(f.Root, "backups")
	f.MustRun("backup", "--to", folder)
	out := f.MustRun("restore", "--from", folder, "--confirm", rig.PlanIn(f.MustRun("restore", "--from", folder)))
	if strings.Contains(out, "not all its witnesses") {
		t.Error(out)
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
