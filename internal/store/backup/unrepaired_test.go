package backup

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// contestedBackup returns a backup of two groups, of which some await a repair. The
// session "b" has ended, and has come back in group 0, which is cut last. Its alias has passed to "a" in group 1.
func contestedBackup(t *testing.T, closed ...int) *Backup {
	w, err := Create(t.TempDir(), "source", nil)
	must(t, err)
	for number, group := range []int{1, 0} {
		part, sent := stream(keyspace.Even(2), group, []session.Item{sessionWith("a", "shared"), sessionWith("b", "shared")})
		part.AwaitsRepair = slices.Contains(closed, group)
		must(t, w.Add(part, number, bytes.NewReader(sent), ignoreStored))
	}
	b, err := w.Finish()
	must(t, err)
	return b
}

func TestASessionThatAwaitsARepairLosesItsAliasThoughItWasCutLast(t *testing.T) {
	if _, losses := deal(t, contestedBackup(t, 0), 2); !slices.Equal(losses, []Loss{{Alias: "shared", Key: "b"}}) {
		t.Errorf("it reports %v", losses)
	}
}

func TestARestoreAsksAboutEachContestedAliasOfABackupThatRecordsNoDoubt(t *testing.T) {
	b := contestedBackup(t)
	b.RecordsDoubt = false // as an older build writes it
	text, err := json.Marshal(b.Manifest)
	must(t, err)
	must(t, os.WriteFile(filepath.Join(b.Dir, manifestFile), text, 0o600))
	must(t, os.WriteFile(filepath.Join(b.Dir, sumsFile), b.sums(text), 0o600))
	b, err = Open(b.Dir)
	must(t, err)
	s, err := b.Split(t.Context(), keyspace.Even(2), ignoreProgress)
	must(t, err)
	if len(s.Undecided) != 1 || len(s.Undecided[0].Carriers) != 2 {
		t.Errorf("it asks about %v", s.Undecided)
	}
}

func TestARestoreLeavesTheChoiceBetweenTwoSessionsThatBothAwaitARepairToTheOperator(t *testing.T) {
	split := func(b *Backup, keep ...string) *Split {
		s, err := b.Split(t.Context(), keyspace.Even(2), ignoreProgress, keep...)
		must(t, err)
		return s
	}
	for _, closed := range [][]int{nil, {0}, {1}} {
		b := contestedBackup(t, closed...)
		if s := split(b); len(s.Undecided) > 0 || s.ID != b.ID {
			t.Errorf("with groups %v closed, it asks about %v", closed, s.Undecided)
		}
	}
	b := contestedBackup(t, 0, 1)
	asked := split(b).Undecided
	if len(asked) != 1 || len(asked[0].Carriers) != 2 {
		t.Fatalf("it asks about %v", asked)
	}
	carriers := asked[0].Carriers
	if len(split(b, carriers[0].Code, carriers[1].Code).Undecided) == 0 || len(split(b, "another").Undecided) == 0 {
		t.Error("codes that do not name just one session have decided")
	}
	ids := []string{b.ID}
	for i, keeper := range carriers {
		s := split(b, keeper.Code)
		losses, err := s.Distribute(t.Context(), func(int, []byte) error { return nil }, ignoreProgress)
		must(t, err)
		if len(s.Undecided) > 0 || !slices.Equal(losses, []Loss{{Alias: "shared", Key: carriers[1-i].Key}}) {
			t.Errorf("the choice of %q leaves %v, and reports %v", keeper.Key, s.Undecided, losses)
		}
		if slices.Contains(ids, s.ID) {
			t.Errorf("the choice of %q could finish a restore that began with another", keeper.Key)
		}
		ids = append(ids, s.ID)
	}
}
