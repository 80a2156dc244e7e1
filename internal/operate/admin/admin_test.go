package admin

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
)

var must = require.NoError

var homes = [fleet.Slots]string{"db0:7000", "db1:7000", "db2:7000", "db3:7000", "db4:7000"}

// healthy returns the answers of a group led by slot 0.
func healthy() (answers []answer) {
	r := &roster.Roster{Era: 1}
	for slot, addr := range homes {
		s := &adminapi.Status{PID: 100 + slot}
		s.Slot, s.Era, s.Applied, s.Roster, s.State, s.Role = slot, 1, 10, r, voter.Serving, voter.Follower
		s.Self = roster.Process{Slot: slot, Addr: addr, Boot: roster.BootKey{1, byte(slot)}}
		s.Credentials.Expires = time.Now().Add(2 * expiryWarning)
		r.Seats[slot].Voter = roster.Occupant{Process: s.Self, Generation: 1}
		answers = append(answers, answer{addr: addr, status: s})
	}
	answers[0].status.Role = voter.Leader
	return answers
}

func fail(a *answer, err error) { a.status, a.err = nil, &unreachableError{a.addr, err} }

// testFleet is in the default folder, so that suggested commands need no --dir.
func testFleet(t *testing.T, groups int) *fleet.Config {
	t.Chdir(t.TempDir())
	must(t, errors.Join(os.Mkdir(fleet.DefaultDir, 0o700), os.WriteFile("fleet/routes.pub", nil, 0o600)))
	return &fleet.Config{Dir: fleet.DefaultDir, Name: "fleet-test", Groups: groups}
}

func reportOn(t *testing.T, f *fleet.Config, groups ...[]answer) *Report {
	var judged []*Group
	for number, answers := range groups {
		judged = append(judged, groupFromAnswers(number, homes, answers))
	}
	r, err := NewClient(f).report(time.Now(), judged, nil)
	must(t, err)
	return r
}

// text returns what `muster status` prints for groups that answer so.
func text(t *testing.T, groups ...[]answer) string {
	var b strings.Builder
	Printer{Writer: &b}.Report(reportOn(t, testFleet(t, len(groups)), groups...))
	return b.String()
}

func TestDeadHostIsOneProblem(t *testing.T) {
	groups := make([][]answer, 22)
	for i := range groups {
		groups[i] = healthy()
		fail(&groups[i][3], context.DeadlineExceeded)
	}
	fail(&groups[11][4], syscall.ECONNREFUSED)
	const want = `Every group is serving, but not every voter.
fleet-test: 22 of 22 groups serving, 87 of 110 voters, 0 sessions

       +0     +1     +2     +3     +4     +5     +6     +7     +8     +9
    0  L..x.  L..x.  L..x.  L..x.  L..x.  L..x.  L..x.  L..x.  L..x.  L..x.
   10  L..x.  L..xx  L..x.  L..x.  L..x.  L..x.  L..x.  L..x.  L..x.  L..x.
   20  L..x.  L..x.

L leader   . follower   x down
Checks failed: voters; passed: hash-slots, routes, marks, placement, layout.

* 22 voters on db3 do not answer (groups 0, 1, 2, 3, 4, 5 and 16 more).
  Look at that host and its network. For one group's details:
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
	answers := healthy()
	for i, a := range answers {
		answers[i].status, answers[i].err = nil, &refusedError{a.addr, http.StatusUnauthorized, "wrong password"}
	}
	if got := text(t, answers, answers); !strings.HasPrefix(got, "Cannot tell") || !strings.Contains(got, "MUSTER_PASSWORD") {
		t.Errorf("got:\n%s", got)
	}
}

// A leader that was frozen and replaced says that it leads, until it hears otherwise.
func TestSupersededProcessIsNotBelieved(t *testing.T) {
	answers, old := healthy(), healthy()[0]
	old.status.Applied = 5
	answers[1].status.Role = voter.Leader
	answers[1].status.Roster.Seats[0].Voter.Boot = roster.BootKey{2}
	answers[0] = old
	if g := groupFromAnswers(0, homes, answers); g.Slots[0].Condition.Serving() || g.Health != Degraded {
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
		{"a handover", 0, 1, true, 2 * pollEvery},
		{"an election among three", 2, 3, true, 6 * pollEvery},
		{"an election that does not end", 0, math.MaxInt, false, electionPatience},
		{"a lost majority", 3, math.MaxInt, false, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			began, looks := time.Now(), 0
			g := outlastElection(t.Context(), func(context.Context) *Group {
				answers := healthy()
				if looks < test.leaderlessLooks {
					answers[0].status.Role = voter.Follower
				}
				for i := range test.down {
					fail(&answers[4-i], syscall.ECONNREFUSED)
				}
				looks++
				return groupFromAnswers(0, homes, answers)
			})
			if led := g.leader() != nil; led != test.led || time.Since(began) != test.took {
				t.Errorf("%s: after %v, having a leader is %v", test.name, time.Since(began), led)
			}
		})
	}
}

func TestCertificateAboutToExpire(t *testing.T) {
	answers := healthy()
	answers[2].status.Credentials.Expires = time.Now().Add(expiryWarning / 2)
	if got := text(t, answers); !strings.Contains(got, "certificate of slot 2 expires") || !strings.Contains(got, "muster rotate certificates") {
		t.Errorf("got:\n%s", got)
	}
}

func TestLoadMergesHistogramsAndSurvivesRestarts(t *testing.T) {
	var m sampler
	sample := func(second int64, counts ...[]uint64) *Sample {
		answers := healthy()
		for slot, c := range counts {
			answers[slot].status.Counters.Writes = c[0] + c[1] + c[2]
			answers[slot].status.WriteLatency = adminapi.Histogram{Bounds: []float64{0.01, 0.02}, Counts: c}
		}
		return m.sample(&Report{At: time.Unix(second, 0), Groups: []*Group{groupFromAnswers(0, homes, answers)}})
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
		answers := healthy()
		answers[4].status.Machine = "slow"
		answers[4].status.SyncLatency = adminapi.Histogram{Bounds: []float64{1}, Counts: []uint64{0, syncs}}
		return m.sample(&Report{At: time.Unix(second, 0), Groups: []*Group{groupFromAnswers(0, homes, answers[:answering])}})
	}
	sample(0, 10, 5)
	sample(2, 11, 4)
	if got := sample(4, 12, 5).Machines["slow"]; got == nil || got.Syncs.Count() != 2 {
		t.Errorf("got %+v, want 2 syncs", got)
	}
}

func TestManyErrorsAreCutShort(t *testing.T) {
	err := forEach(make([]int, 400), func(int) error { return fmt.Errorf("no") })
	if want := strings.Repeat("no\n", errorsShown) + "and 395 more"; err.Error() != want {
		t.Errorf("got %q", err)
	}
}

func TestASuggestedCommandQuotesTheFolderForAShell(t *testing.T) {
	for dir, want := range map[string]string{
		fleet.DefaultDir: "muster status",
		"/srv/fleet":     "muster status --dir /srv/fleet",
		"/srv/my fleet":  "muster status --dir '/srv/my fleet'",
		"/home/o'brien":  `muster status --dir '/home/o'\''brien'`,
	} {
		if got := NewClient(&fleet.Config{Dir: dir}).Command("status", ""); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
