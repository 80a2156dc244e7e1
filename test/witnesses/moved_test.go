//go:build full

package witnesses

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
)

func TestAGroupAndItsWitnessThatHaveAllMovedMeetAfterAPowerCut(t *testing.T) {
	f := boot(t, 1)
	for _, voters := range slices.Concat(f.Witnesses, f.groups) {
		for slot, p := range voters {
			p.Term()
			voters[slot] = f.Start(f.Beside(p.Place))
			f.AwaitReady(voters...)
		}
	}
	for _, p := range f.groups[0] {
		f.Await("it has stored where the witness is", func() error {
			text, err := os.ReadFile(filepath.Join(p.Data, "known-witnesses.json"))
			return cmp.Or(err, rig.Says(string(text), f.Witnesses[0][0].Addr()))
		})
	}
	rig.Kill(f.Processes()...)
	rig.RestartAll(f.Witnesses[0])
	rig.RestartAll(f.groups[0])
	f.AwaitReady(f.groups[0]...)
}

func TestTheOnlyGroupRestartsAndIsFoundOnceItsVotersHaveAllMoved(t *testing.T) {
	f := boot(t, 1)
	rig.Kill(f.groups[0]...)
	for slot, p := range f.groups[0] {
		f.groups[0][slot] = f.Start(f.Beside(p.Place))
	}
	f.AwaitReady(f.groups[0]...)
	f.AwaitStatus("1 of 1 group serving, 5 of 5 voters")
}

func TestAGroupAndItsWitnessThatAllMoveAtOnceMeetOnlyByTheFile(t *testing.T) {
	f := boot(t, 1)
	all := slices.Concat(f.Witnesses[0], f.groups[0])
	rig.Kill(all...)
	var moved []*rig.Process
	for _, p := range all {
		moved = append(moved, f.Start(f.Beside(p.Place)))
	}
	f.Throughout(2*aWhile, "none is ready", rig.NoneReady(moved...))
	out, _ := f.Run("status")
	must(t, rig.Says(out, "correct their addresses in fleet.toml", "muster apply --force"))
	text := string(require.File(t, f.Config.Dir, "fleet.toml"))
	for i, p := range all {
		text = strings.Replace(text, strconv.Quote(p.Addr()), strconv.Quote(moved[i].Addr()), 1)
	}
	must(t, os.WriteFile(filepath.Join(f.Config.Dir, "fleet.toml"), []byte(text), 0o644))
	f.MustRun("apply", "--force")
	rig.RestartAll(moved)
	f.AwaitReady(moved...)
	f.Reload()
	f.expectServing(0)
}
