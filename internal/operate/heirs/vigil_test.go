package heirs

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/voter"
)

var healAfter = fleet.Settings{}.HealAfter()

// A watch is a vigil with a clock that goes from one look to the next.
type watch struct {
	vigil
	now time.Time
}

// lookFor returns the first action that some sight calls for within a time, and how long that took.
func (w *watch) lookFor(limit time.Duration, s sight) (action, time.Duration) {
	for began := w.now; w.now.Sub(began) < limit; w.now = w.nextLook {
		if next := w.see(w.now, s, healAfter); next != wait {
			return next, w.now.Sub(began)
		}
	}
	return wait, limit
}

func TestAnHeirWaitsForOneIncumbentsWholeSilence(t *testing.T) {
	dark := sight{report: silent, incumbent: incumbent{1, 1}}
	for name, c := range map[string]struct {
		between, then sight
		want          time.Duration
	}{
		"a voter that is heard again":       {sight{report: heard}, dark, healAfter},
		"a voter that has restarted unseen": {sight{}, sight{report: silent, incumbent: incumbent{1, 2}}, healAfter},
		"a group that has restarted":        {sight{}, sight{report: silent, incumbent: incumbent{2, 1}}, healAfter},
		"a group that has had no leader":    {sight{}, dark, time.Minute + alertInterval},
	} {
		w := watch{now: time.Now()}
		first, _ := w.lookFor(9*time.Minute, dark)
		second, _ := w.lookFor(time.Hour, c.between)
		if third, took := w.lookFor(time.Hour, c.then); first != wait || second != wait || third != start || took != c.want {
			t.Errorf("[silence] after nine minutes and %s, it did %v, %v and %v, the last after %v", name, first, second, third, took)
		}
	}
}

func TestAnHeirGoesOnlyOnAQuorumsWord(t *testing.T) {
	refused := func(g evidence.Grounds) *voter.Status {
		return &voter.Status{State: voter.Refused, Role: voter.NoRole, Grounds: g}
	}
	for name, c := range map[string]struct {
		sight
		goes bool
	}{
		"a leader that may be fenced hears another": {sight{report: heard}, false},
		"its build is too old":                      {sight{own: refused(evidence.OlderBuild)}, false},
		"it is taking the slot from a ready voter":  {sight{own: &voter.Status{Role: voter.Learner}, isHeldElsewhere: true}, false},
		"it is refused as superseded":               {sight{own: refused(evidence.SupersededStorage)}, true},
		"another is ready":                          {sight{isHeldElsewhere: true}, true},
	} {
		w := watch{vigil{phase: running}, time.Now()}
		c.hasFiles, c.hasProcess = true, true
		if next, _ := w.lookFor(time.Hour, c.sight); (next == stop) != c.goes {
			t.Errorf("[quorums-word] when %s, it does %v", name, next)
		}
		w.phase, c.own = dismissed, nil
		if next, _ := w.lookFor(time.Minute, c.sight); next != wait {
			t.Errorf("[quorums-word] when %s, it does %v beside its process", name, next)
		}
		c.hasProcess = false
		if next, _ := w.lookFor(time.Minute, c.sight); (next == setAside) != (c.goes || c.isHeldElsewhere) {
			t.Errorf("[quorums-word] when %s and it has ended, it does %v", name, next)
		}
	}
}

func TestAnHeirWhoseFilesTurnUpStartsThoughItsGroupHasNoLeader(t *testing.T) {
	w := watch{now: time.Now()}
	if next, took := w.lookFor(time.Hour, sight{hasFiles: true}); next != resume || took != 0 || w.phase != running {
		t.Errorf("it does %v, after %v", next, took)
	}
}

func TestAHostStartsOneHeirAtATimeAndOnlyWithRoom(t *testing.T) {
	f, explained := &fleet.Config{Dir: t.TempDir()}, 0
	k := &Keeper{Say: t.Logf, Explain: func(fleet.Voter, string, error) { explained++ }, vigils: map[fleet.Voter]*vigil{}}
	voters := []fleet.Voter{{Group: 0}, {Group: 1}, {Group: 2}}
	for i, v := range voters {
		k.vigils[v] = &vigil{silence: healAfter}
		k.act(f, v, sight{report: silent, storeBytes: []int64{1 << 60, 1, 1}[i]})
	}
	if wanted := k.Wanted(); len(wanted) != 1 || wanted[0] != voters[1] || explained != 1 {
		t.Fatalf("it runs %v, and has explained %d", wanted, explained)
	}
	if hasFiles(f, voters[0]) || !hasFiles(f, voters[1]) {
		t.Error("a reboot would not start just that one")
	}
	k.act(f, voters[1], sight{report: heard, own: &voter.Status{Role: voter.Follower}})
	k.act(f, voters[2], sight{report: silent})
	if wanted := k.Wanted(); len(wanted) != 2 {
		t.Errorf("once the first is seated, it runs %v", wanted)
	}
}

func TestSupersededFilesStayOnTheirOwnDisk(t *testing.T) {
	disk, link := filepath.Join(t.TempDir(), "g0-s0"), filepath.Join(t.TempDir(), "g0-s0")
	require.NoError(t, os.Mkdir(disk, 0o700), os.Symlink(disk, link), os.WriteFile(filepath.Join(disk, "log"), []byte("old"), 0o600))
	to, err := moveAside(link)
	require.NoError(t, err)
	if left, err := os.ReadDir(link); err != nil || len(left) > 0 || filepath.Dir(to) != filepath.Dir(disk) || string(require.File(t, to, "log")) != "old" {
		t.Errorf("the files are in %s, and %v are left: %v", to, left, err)
	}
}
