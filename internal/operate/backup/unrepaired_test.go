package backup

import (
	"bytes"
	"slices"
	"testing"

	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// restoreContest returns what is lost in restoring two groups, of which some await a repair. The
// session "b" has ended, and has come back in group 0, which is cut last. Its alias has passed to "a" in group 1.
func restoreContest(t *testing.T, closed ...int) []Loss {
	w, err := Create(t.TempDir(), "source", nil)
	must(t, err)
	for number, group := range []int{1, 0} {
		part, sent := stream(keyspace.Even(2), group, []session.Item{sessionWith("a", "shared"), sessionWith("b", "shared")})
		part.AwaitsRepair = slices.Contains(closed, group)
		must(t, w.Add(part, number, bytes.NewReader(sent), ignoreStored))
	}
	b, err := w.Finish()
	must(t, err)
	_, losses := deal(t, b, 2)
	return losses
}

func TestASessionThatAwaitsARepairLosesItsAliasThoughItWasCutLast(t *testing.T) {
	if losses := restoreContest(t, 0); !slices.Equal(losses, []Loss{{Alias: "shared", Key: "b"}}) {
		t.Errorf("it reports %v", losses)
	}
}

func TestOpenBugARestoreGuessesBetweenTwoSessionsThatBothAwaitARepair(t *testing.T) {
	losses := restoreContest(t, 0, 1)
	openbug.Shows(t, slices.Contains(losses, Loss{Alias: "shared", Key: "a"}), "the live session loses its alias: %v", losses)
}
