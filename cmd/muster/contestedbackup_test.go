//go:build full

package main_test

import (
	"regexp"
	"testing"

	"example.com/muster/internal/store/backup"
)

func TestABackupBeforeTheRepairLeavesAnAliasWithTheLiveSession(t *testing.T) {
	for name, outdated := range map[string]bool{"at the newest level": false, "after a loss at level 3": true} {
		t.Run(name, func(t *testing.T) {
			f := contest(t, 2, 0, outdated)
			f.awaitAll()
			from := f.backUp()
			b, err := backup.Open(from)
			must(t, err)
			if first := b.Parts[0]; first.Group != 0 || first.AwaitsRepair == outdated {
				t.Fatalf("[alias] the recovered group does not yield to the other: %+v", b.Parts)
			}
			if !outdated {
				wantText(t, f.MustRun("restore", "--from", from), "Aliases awaited their repair (group 0)")
			}
			f.MustRun("restore", f.planRestore(from)...)
			f.expectOneCarrier(f.live)
		})
	}
}

func TestARestoreAsksWhoKeepsAnAliasIfBothSessionsMayHaveComeBack(t *testing.T) {
	for name, outdated := range map[string]bool{"at the newest level": false, "after a loss at level 3": true} {
		t.Run(name, func(t *testing.T) {
			f := contest(t, 2, 0, outdated)
			f.swap()
			f.awaitAll()
			from := f.backUp()
			offer, err := f.Run("restore", "--from", from)
			args := []string{"--from", from}
			for _, match := range regexp.MustCompile(regexp.QuoteMeta(f.live)+`": --keep (\w+)`).FindAllStringSubmatch(offer, -1) {
				args = append(args, "--keep", match[1])
			}
			if err == nil || len(args) != 2+2*len(f.aliases) {
				t.Fatalf("[alias] the restore has not left every choice to the operator:\n%s", offer)
			}
			wantText(t, f.MustRun("restore", "--from", from, "--allow-wrong-aliases"), "--allow-wrong-aliases --confirm")
			f.MustRun("restore", f.planRestore(from, args[2:]...)...)
			f.expectOneCarrier(f.live)
		})
	}
}
