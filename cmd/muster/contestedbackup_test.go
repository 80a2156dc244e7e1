package main_test

import (
	"testing"

	"example.com/muster/internal/operate/backup"
)

func TestABackupBeforeTheRepairLeavesAnAliasWithTheLiveSession(t *testing.T) {
	for name, env := range map[string][]string{"at the newest level": nil, "at level 3": {"MUSTER_FEATURE_LEVEL=3"}} {
		t.Run(name, func(t *testing.T) {
			f := newContestedFleet(t, 2, 0, env...)
			f.awaitAll()
			from := f.backUp()
			b, err := backup.Open(from)
			must(t, err)
			if first := b.Parts[0]; first.Group != 0 || first.AwaitsRepair != (env == nil) {
				t.Fatalf("[alias] the recovered group does not yield to the other: %+v", b.Parts)
			}
			if env == nil { // the restore of the other would wait for minutes, since it has no replies
				wantText(t, f.MustRun("restore", "--from", from), "Aliases awaited their repair (group 0)")
				f.MustRun("restore", f.planRestore(from)...)
				f.expectOneCarrier(f.live)
			}
		})
	}
}
