package datadir

import (
	"crypto/rand"
	"testing"

	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/storage"
)

// A process of feature level 3 may share the directory. It neither marks its trials nor fences what it prunes.
func TestNoLogGivesWayToOneThatAnOlderBuildMayBeDeleting(t *testing.T) {
	former, current, next := []roster.Seal{{1}}, []roster.Seal{{2}}, []roster.Seal{{3}}
	var voters roster.BySlot[roster.Occupant]
	for slot := range roster.DataSlots {
		voters[slot].Slot = slot
	}
	voters[0].Seal = current[0].Hash()
	var r roster.Roster
	r.Found(roster.Founding{Era: 5, Index: 1}, voters)
	log := &storage.LogInfo{Meta: binfmt.JSON(r), Last: storage.EntryID{Term: 6, Index: 9}}
	covers := covering(storage.Open(memfs.New(), "data", storage.Identity{}, rand.Reader))
	for name, c := range map[string]struct {
		kept, other Manifest
		want        bool
	}{
		"a learner's copy":        {Manifest{Seals: next}, Manifest{Seals: current, Seated: true}, true},
		"a promiser's founding":   {Manifest{Seals: next, Term: 5, Ballot: &evidence.Ballot{}}, Manifest{Seals: current, Seated: true}, true},
		"a seated successor's":    {Manifest{Seals: current, Seated: true}, Manifest{Seals: former, Seated: true}, true},
		"a retired predecessor's": {Manifest{Seals: former, Seated: true}, Manifest{Seals: current, Seated: true}, false},
		"a trial":                 {Manifest{Seals: next, Trial: true}, Manifest{Seals: current, Seated: true}, false},
	} {
		kept, other := storage.Copy{Manifest: binfmt.JSON(c.kept), LogInfo: log}, storage.Copy{Manifest: binfmt.JSON(c.other), LogInfo: log}
		if got := covers(kept, other); got != c.want {
			t.Errorf("[lost-write] does a log give way to %s? %v", name, got)
		}
	}
}

// The first log's owner was killed before it cleared its own order to set logs aside. The second's was interrupted too.
func TestARestoreKeepsALogWhoseOwnerWasStillToSetOthersAside(t *testing.T) {
	for name, c := range map[string]struct {
		owner    Manifest
		restored bool
		logs     int
	}{
		"a voter that a replace seated": {Manifest{SetAside: true, Seated: true}, true, 2},
		"a voter that a recover seated": {Manifest{SetAside: true, UnlessContinued: true, Seated: true}, true, 2},
		"a recover's founding":          {Manifest{SetAside: true, UnlessContinued: true}, true, 2},
		"with no restore, a copy goes":  {Manifest{SetAside: true}, false, 1},
	} {
		disk := memfs.New()
		leaveLog(t, disk, c.owner, foundedBy(true))
		leaveLog(t, disk, Manifest{SetAside: true}, foundedBy(true, c.restored, false))
		succeed(t, processOn(disk).Reclaim())
		if got := countLogs(disk); got != c.logs {
			t.Errorf("[lost-write] %s: %d logs are left, not %d", name, got, c.logs)
		}
	}
}
