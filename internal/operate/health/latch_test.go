package health

import (
	"strings"
	"syscall"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/admintest"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/witness"
)

func TestALatchSaysWhetherWaitingCanHelp(t *testing.T) {
	const silent = "the incumbents of slots [0 1 2] are silent, and could still be a quorum if paused or cut off"
	var problems []admin.Problem
	for _, c := range []struct {
		evidence, rollCall, want string
		missing                  bool
	}{
		{evidence: silent, want: "A deleted pod's own IP address never does"},
		{evidence: silent, rollCall: "manual", want: "Waiting will not help"},
		{evidence: "slots [1 4] are empty or damaged", want: "Waiting will not help"},
		{evidence: "slot 4 has no process that answers", missing: true, want: "start the missing voters"},
	} {
		answers := admintest.Healthy()
		for _, a := range answers {
			a.Status.State, a.Status.Role, a.Status.Evidence = voter.RecoveryRequired, voter.NoRole, []string{c.evidence}
			if c.evidence == silent {
				a.Status.Doubts = []evidence.DoubtKind{evidence.UnseenQuorum}
			}
		}
		if c.missing {
			admintest.Fail(&answers[4], syscall.ECONNREFUSED)
		}
		client := admin.NewClient(&fleet.Config{Dir: fleet.DefaultDir, Settings: fleet.Settings{RollCall: c.rollCall}})
		got := groupProblem(client, admin.GroupFromAnswers(0, admintest.Homes, answers))
		if !strings.Contains(got.Advice, c.want) || got.Command != "muster recover --group 0" {
			t.Errorf("%+v: got %+v", c, got)
		}
		got.Group = len(problems)
		problems = append(problems, got)
	}
	merged := merge(problems)
	for _, p := range problems {
		if len(merged) != 1 || !strings.Contains(merged[0].Advice, strings.TrimSuffix(p.Advice, ":")) {
			t.Errorf("the advice for group %d is not in %+v", p.Group, merged)
		}
	}
}

func TestALatchThatOnlyLackedAProcessIsNotSentToRecover(t *testing.T) {
	answers := admintest.Healthy()
	for _, a := range answers {
		a.Status.State, a.Status.Role = voter.RecoveryRequired, voter.NoRole
		a.Status.Evidence = []string{"slot 4 has no process that answers"}
		a.Status.Doubts = []evidence.DoubtKind{evidence.SlotDown}
	}
	if got := text(t, answers); strings.Contains(got, "muster recover") || !strings.Contains(got, "status --wait") {
		t.Errorf("the last slot has just started, and status says:\n%s", got)
	}
	answers[2].Status.Doubts = []evidence.DoubtKind{evidence.WrongStorage}
	if got := text(t, answers); !strings.Contains(got, "Waiting will not help") {
		t.Errorf("one voter has found the wrong storage, and status says:\n%s", got)
	}
}

func TestALatchNamesTheFullDiskThatKeepsIt(t *testing.T) {
	answers := admintest.Healthy()
	for _, a := range answers[:4] {
		a.Status.State, a.Status.Role = voter.RecoveryRequired, voter.NoRole
		a.Status.Doubts = []evidence.DoubtKind{evidence.SlotDown}
	}
	full := answers[4].Status
	full.State, full.Role, full.Unusable, full.Reason = voter.Waiting, voter.NoRole, true, "ENOSPC"
	if got := text(t, answers); !strings.Contains(got, full.Reason) || strings.Contains(got, "ports") {
		t.Errorf("status says:\n%s", got)
	}
}

func TestAGroupWithoutReceiptsIsToldWhichWitnessItNeeds(t *testing.T) {
	answers := admintest.Healthy()
	for _, a := range answers {
		a.Status.Roster.Records = witness.List{{Witness: 1, ID: witness.ID{1}}}
		if a.Status.Role == voter.Leader {
			a.Status.State = voter.NoQuorum
		}
	}
	if got := text(t, answers); !strings.Contains(got, "w1") || strings.Contains(got, "within seconds") {
		t.Errorf("status says:\n%s", got)
	}
}

// latchedSharingWitness returns the problem of one whose fleet has accepted sharing.
func latchedSharingWitness(t *testing.T, editLast func(*admin.Answer)) admin.Problem {
	options := fleet.Options{Groups: 1, AcceptsSharing: true}
	for name := range strings.SplitSeq("abcde", "") {
		options.Hosts = append(options.Hosts, fleet.Host{Name: name + ".invalid"})
	}
	f, err := fleet.Init(t.TempDir(), options)
	require.NoError(t, err)
	answers := admintest.Healthy()
	for _, a := range answers {
		a.Status.State, a.Status.Role = voter.RecoveryRequired, voter.NoRole
	}
	editLast(&answers[4])
	return witnessProblem(admin.NewClient(f), admin.GroupFromAnswers(witness.Group(0), admintest.Homes, answers))
}

func TestAFleetThatHasAcceptedSharingIsNotToldToAcceptIt(t *testing.T) {
	got := latchedSharingWitness(t, func(a *admin.Answer) { a.Status.Doubts = []evidence.DoubtKind{evidence.SharedHosts} })
	if strings.Contains(got.Advice, "accept") || !strings.Contains(got.Advice, "clones") {
		t.Errorf("got %+v", got)
	}
}

func TestAWitnessThatLacksAHostIsNotSentToARecoveryThatWouldBeRefused(t *testing.T) {
	got := latchedSharingWitness(t, func(a *admin.Answer) { admintest.Fail(a, syscall.ECONNREFUSED) })
	if !strings.Contains(got.Command, "site lose") || !strings.Contains(got.Command, fleet.HostOf(admintest.Homes[4])) {
		t.Errorf("got %+v", got)
	}
}

// After a power cut no process has a roster to show, so only their doubts say that the sixth does not count yet.
func TestAWitnessThatIsHalfWidenedSaysThatItAwaitsADarkSlot(t *testing.T) {
	f, err := fleet.Init(t.TempDir(), fleet.Options{Groups: 1})
	require.NoError(t, err)
	answers := append(admintest.Healthy(), admintest.Healthy()[0])
	sixth := &answers[5]
	sixth.Addr, sixth.Status.Slot, sixth.Status.Self = "db5:7000", 5, roster.Process{Slot: 5, Addr: "db5:7000"}
	for _, a := range answers {
		a.Status.State, a.Status.Role, a.Status.Roster = voter.RecoveryRequired, voter.NoRole, nil
		a.Status.Doubts = []evidence.DoubtKind{evidence.SlotDown}
	}
	admintest.Fail(&answers[3], syscall.ECONNREFUSED)
	got := witnessProblem(admin.NewClient(f), admin.GroupFromAnswers(witness.Group(0), admintest.Homes, answers))
	if !strings.Contains(got.Advice, "start the missing voters") {
		t.Errorf("got %+v", got)
	}
}
