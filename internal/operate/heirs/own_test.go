package heirs

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/admintest"
	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/voter"
)

// keeping returns a keeper that has started the heir of the first slot.
func keeping(t *testing.T) (*Keeper, *fleet.Config) {
	f, err := fleet.Options{Groups: 1}.Draft(t.TempDir())
	require.NoError(t, err)
	f.Heirs = map[string][]string{"g0": {"spare:7000"}}
	k := &Keeper{Host: "spare", Say: t.Logf, Explain: func(_ fleet.Voter, _ string, err error) { t.Error(err) }}
	k.Resume(f)
	k.vigils[fleet.Voter{}].silence = healAfter
	k.act(f, fleet.Voter{}, sight{report: silent})
	return k, f
}

func startsAtBoot(f *fleet.Config) bool {
	k := &Keeper{Host: "spare"}
	k.Resume(f)
	return len(k.Wanted()) > 0
}

func TestAnHeirWhoseDiskWasSwappedStartsAgain(t *testing.T) {
	k, f := keeping(t)
	require.NoError(t, os.RemoveAll(f.DataDir(0, 0)))
	if !startsAtBoot(f) {
		t.Error("a reboot would not start it")
	}
	for range 2 {
		k.act(f, fleet.Voter{}, sight{hasFiles: true, isHeldElsewhere: true})
	}
	if startsAtBoot(f) {
		t.Error("a reboot would start it, though its slot has another voter")
	}
}

func TestAnHeirOfARetiredGroupDoesNotStartWhenThatIsAddedAgain(t *testing.T) {
	_, f := keeping(t)
	require.NoError(t, Forget(f, fleet.Voter{}))
	if startsAtBoot(f) {
		t.Error("it would start")
	}
}

func TestAClonesRefusalDoesNotStopTheOriginal(t *testing.T) {
	for bound, isOwn := range map[string]bool{"127.0.0.1:7001": true, "192.0.2.1:7001": false} {
		admintest.WithFleet(t, 1, func(f *admintest.Fleet, m *moves.Mover) {
			f.Config.Heirs = map[string][]string{"g0": {f.Config.Addr(0, 0)}}
			f.Edit = func(s *adminapi.Status) bool {
				if s.Slot == 0 {
					s.State, s.Role, s.Grounds, s.Self.Bound = voter.Refused, voter.NoRole, evidence.IncumbentAnswers, bound
				}
				return true
			}
			k, w := &Keeper{Runs: func(fleet.Voter) bool { return true }}, vigil{phase: running}
			if next := w.see(time.Now(), k.look(f.T.Context(), m.Client, fleet.Voter{}, w), healAfter); (next == stop) != isOwn {
				t.Errorf("[quorums-word] when the refused process is at %s, it does %v", bound, next)
			}
		})
	}
}

func TestAVoterWhoseDiskHangsCountsAsSilent(t *testing.T) {
	for state, want := range map[voter.State]report{voter.Serving: heard, voter.Waiting: silent} {
		answers := admintest.Healthy()
		hung := slices.IndexFunc(answers, func(a admin.Answer) bool { return a.Status.Role == voter.Follower })
		for _, a := range answers {
			a.Status.Hears = []int{0, 1, 2, 3, 4}
		}
		answers[hung].Status.State = state
		var s sight
		s.readGroup(admin.GroupFromAnswers(0, admintest.Homes, answers), hung, "spare")
		if s.report != want {
			t.Errorf("a follower that is %s gives %v", state, s.report)
		}
	}
}

func TestAHostThatWasDownInAShrinkForgetsItsHeir(t *testing.T) {
	for _, isKept := range []bool{true, false} {
		k, f := keeping(t)
		retired := *f
		retired.Groups, k.Runs = 0, func(fleet.Voter) bool { return isKept }
		k.forgetRetired(&retired)
		if startsAtBoot(f) != isKept {
			t.Errorf("it would start after a grow: %v; its host still runs it: %v", !isKept, isKept)
		}
	}
}

// The host reads no file between the shrink and the grow, so the one that it finds has the group, as before.
func TestOpenBugAHostThatMissesAShrinkAndAGrowResumesItsOldHeir(t *testing.T) {
	k, regrown := keeping(t)
	k.Runs = func(fleet.Voter) bool { return false }
	k.forgetRetired(regrown)
	openbug.Shows(t, startsAtBoot(regrown), "the heir starts on the files of the retired group")
}

func TestOpenBugASlotThatItsHeirHoldsHasNoFurtherHeir(t *testing.T) {
	hosts, err := fleet.ParseHosts(strings.Fields("h0 h1 h2 h3 h4 h5 h6 h7 h8 h9"))
	require.NoError(t, err)
	made, err := fleet.Init(t.TempDir(), fleet.Options{Groups: 8, Hosts: hosts, AcceptsSharing: true, NamesHeirs: true})
	require.NoError(t, err)
	f, err := fleet.Load(made.Dir)
	require.NoError(t, err)
	var watching []string
	for _, host := range hosts {
		k := &Keeper{Host: host.Name}
		k.Resume(f)
		if k.vigils[fleet.Voter{}] != nil {
			watching = append(watching, host.Name)
		}
	}
	openbug.Shows(t, len(watching) == 1, "only %v would ever take the slot over, though five hosts have no voter of its group", watching)
}
