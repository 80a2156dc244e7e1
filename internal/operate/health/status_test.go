package health

import (
	"context"
	"errors"
	"math"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/admintest"
	"example.com/muster/internal/lab/bubble"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
)

// testFleet is in the default folder, so that suggested commands need no --dir.
func testFleet(t *testing.T, groups int) *fleet.Config {
	t.Chdir(t.TempDir())
	require.NoError(t, errors.Join(os.Mkdir(fleet.DefaultDir, 0o700), os.WriteFile("fleet/routes.pub", nil, 0o600)))
	return &fleet.Config{Dir: fleet.DefaultDir, Name: "fleet-test", Groups: groups}
}

func reportOn(t *testing.T, f *fleet.Config, groups ...[]admin.Answer) *Report {
	var judged []*admin.Group
	for number, answers := range groups {
		judged = append(judged, admin.GroupFromAnswers(number, admintest.Homes, answers))
	}
	r, err := newReport(admin.NewClient(f), time.Now(), judged, nil)
	require.NoError(t, err)
	return r
}

// text returns what `muster status` prints for groups that answer so.
func text(t *testing.T, groups ...[]admin.Answer) string {
	var b strings.Builder
	PrintReport(admin.Printer{Writer: &b}, reportOn(t, testFleet(t, len(groups)), groups...))
	return b.String()
}

func TestDeadHostIsOneProblem(t *testing.T) {
	groups := make([][]admin.Answer, 22)
	for i := range groups {
		groups[i] = admintest.Healthy()
		admintest.Fail(&groups[i][3], context.DeadlineExceeded)
	}
	admintest.Fail(&groups[11][4], syscall.ECONNREFUSED)
	const want = `Every group is serving, but not every voter.
fleet-test: 22 of 22 groups serving, 87 of 110 voters, 0 sessions

       +0     +1     +2     +3     +4     +5     +6     +7     +8     +9
    0  L..x.  L..x.  L..x.  L..x.  L..x.  L..x.  L..x.  L..x.  L..x.  L..x.
   10  L..x.  L..xx  L..x.  L..x.  L..x.  L..x.  L..x.  L..x.  L..x.  L..x.
   20  L..x.  L..x.

L leader   . follower   x down
Checks failed: voters; passed: hash-slots, routes, placement, layout.

* 22 voters on db3 do not answer (groups 0, 1, 2, 3, 4, 5 and 16 more).
  Look at that host and its network. ` + "`muster site lose`" + ` goes on without it. For one group's details:
    muster status --group G

* Group 11: slot 4 is down: nothing is running at db4:7000.
  Start it, on its own disk or an empty one:
    muster serve --group 11 --slot 4
`
	if got := text(t, groups...); got != want {
		t.Errorf("got:\n%s\nwant:\n%s", got, want)
	}
}

func TestAWrongPasswordIsNotCalledAnOutage(t *testing.T) {
	answers := admintest.Healthy()
	for i, a := range answers {
		answers[i].Status, answers[i].Err = nil, &admin.RefusedError{Addr: a.Addr, Code: http.StatusUnauthorized, Sentence: "wrong password"}
	}
	if got := text(t, answers, answers); !strings.HasPrefix(got, "Cannot tell") || !strings.Contains(got, "MUSTER_PASSWORD") {
		t.Errorf("got:\n%s", got)
	}
}

// A leader that was frozen and replaced says that it leads, until it hears otherwise.
func TestSupersededProcessIsNotBelieved(t *testing.T) {
	answers, old := admintest.Healthy(), admintest.Healthy()[0]
	old.Status.Applied = 5
	answers[1].Status.Role = voter.Leader
	answers[1].Status.Roster.Seats[0].Voter.Boot = roster.BootKey{2}
	answers[0] = old
	if g := admin.GroupFromAnswers(0, admintest.Homes, answers); g.Slots[0].Condition.Serving() || g.Health != admin.Degraded {
		t.Errorf("slot 0 is %s in a %s group", g.Slots[0].Condition, g.Health)
	}
}

func TestALookOutlastsAnElectionButNotAnOutage(t *testing.T) {
	for _, test := range []struct {
		name                  string
		down, leaderlessLooks int
		led                   bool
		took                  time.Duration
	}{
		{"a group with a leader", 0, 0, true, 0},
		{"a handover", 0, 1, true, 2 * admin.PollEvery},
		{"an election among three", 2, 3, true, 6 * admin.PollEvery},
		{"an election that does not end", 0, math.MaxInt, false, admin.ElectionPatience},
		{"a lost majority", 3, math.MaxInt, false, 0},
	} {
		bubble.Test(t, func(t *testing.T) {
			began, looks := time.Now(), 0
			g := admin.OutlastElection(t.Context(), func(context.Context) *admin.Group {
				answers := admintest.Healthy()
				if looks < test.leaderlessLooks {
					answers[0].Status.Role = voter.Follower
				}
				for i := range test.down {
					admintest.Fail(&answers[4-i], syscall.ECONNREFUSED)
				}
				looks++
				return admin.GroupFromAnswers(0, admintest.Homes, answers)
			})
			if led := g.Leader() != nil; led != test.led || time.Since(began) != test.took {
				t.Errorf("%s: after %v, having a leader is %v", test.name, time.Since(began), led)
			}
		})
	}
}

func TestCertificateAboutToExpire(t *testing.T) {
	answers := admintest.Healthy()
	answers[2].Status.Credentials.Expires = time.Now().Add(admin.ExpiryWarning / 2)
	if got := text(t, answers); !strings.Contains(got, "certificate of slot 2 expires") || !strings.Contains(got, "muster rotate certificates") {
		t.Errorf("got:\n%s", got)
	}
}

func TestLoadMergesHistogramsAndSurvivesRestarts(t *testing.T) {
	var m sampler
	sample := func(second int64, counts ...[]uint64) *Sample {
		answers := admintest.Healthy()
		for slot, c := range counts {
			answers[slot].Status.Counters.Writes = c[0] + c[1] + c[2]
			answers[slot].Status.WriteLatency = adminapi.Histogram{Bounds: []float64{0.01, 0.02}, Counts: c}
		}
		return m.sample(&Report{At: time.Unix(second, 0), Groups: []*admin.Group{admin.GroupFromAnswers(0, admintest.Homes, answers)}})
	}
	if s := sample(0, []uint64{0, 500, 0}, []uint64{0, 0, 0}, []uint64{9, 9, 9}); s != nil {
		t.Errorf("the first report gave %+v", s)
	}
	// Of 1,000 new writes 20 are slow, all on slot 1. Slot 2 has restarted.
	s := sample(2, []uint64{980, 500, 0}, []uint64{0, 20, 0}, []uint64{1, 0, 0})
	if s.Writes != 500 || math.Abs(s.P99-15) > 0.01 {
		t.Errorf("got %+v, want 500 writes a second and 15 ms", s)
	}
}

func TestLoadCountsWhatAVoterDidWhileItDidNotAnswer(t *testing.T) {
	var m sampler
	sample := func(second int64, syncs uint64, answering int) *Sample {
		answers := admintest.Healthy()
		answers[4].Status.Machine = "slow"
		answers[4].Status.SyncLatency = adminapi.Histogram{Bounds: []float64{1}, Counts: []uint64{0, syncs}}
		return m.sample(&Report{At: time.Unix(second, 0), Groups: []*admin.Group{admin.GroupFromAnswers(0, admintest.Homes, answers[:answering])}})
	}
	sample(0, 10, 5)
	sample(2, 11, 4)
	if got := sample(4, 12, 5).Machines["slow"]; got == nil || got.Syncs.Count() != 2 {
		t.Errorf("got %+v, want 2 syncs", got)
	}
}

func TestNoRollbackIsOfferedToABuildBelowTheFloor(t *testing.T) {
	answers := admintest.Healthy()
	answers[0].Status.Roster.Level = session.FloorLevel - 1
	f, err := fleet.Init(t.TempDir(), fleet.Options{Groups: 1})
	require.NoError(t, err)
	for _, a := range answers {
		a.Status.FeatureLevel = session.NewestLevel
	}
	if got := reportOn(t, f, answers).Totals.Rollback; got.Closed || got.Level != session.FloorLevel {
		t.Errorf("got %+v, want it open to level %d", got, session.FloorLevel)
	}
}
