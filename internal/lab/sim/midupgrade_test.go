package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/store/session"
)

// In these tests hosts are restored whole just after an upgrade has restarted the first. The simulator cannot run the last
// release, so a migration stands in for its automatic roll call: both judge the disks alike. See journal/enrolment.md.

// beforeUpgrade returns an idle group of the last release's level, and its hosts' snapshots. No mark is ahead of those.
func beforeUpgrade(w *World) (five []*Process, snapshots []*Directory) {
	w.Level = session.FloorLevel
	five = w.FormUnenrolled(2)
	w.Idle(time.Hour)
	w.Run(3 * second)
	w.Level = 0
	return five, backUpAll(five)
}

// restoreAllBut restarts every slot, on its snapshot unless it is spared, and returns what stops a roll call.
func restoreAllBut(w *World, snapshots []*Directory, spared ...int) (doubts string) {
	w.Level = session.FloorLevel
	for _, p := range w.Processes() {
		if slices.Contains(spared, p.Slot) {
			p.Restart()
		} else {
			p.RestartOn(snapshots[p.Slot].Copy())
		}
	}
	w.Heal()
	latched(w, w.processes[0], migrateAdvice)
	var judged *orders.Migration
	w.Survey(w.processes[0], func(plan orders.Plan) { judged = plan.Migration })
	w.Await("the survey ends", func() bool { return judged != nil })
	return strings.Join(judged.Doubts, "; ")
}

// upgradeFirst restarts slot 0 on this release, and makes it the leader.
func upgradeFirst(w *World, five []*Process) {
	restart(&five[0])
	seated(w, five[0])
	w.Await("it leads", func() bool {
		if w.Leader() != nil && w.Leader() != five[0] {
			failoverTime(w, five[:4]...)
		}
		return w.Within(second, func() bool { return w.Leader() == five[0] })
	})
}

// losesAWrite saves one, restores some hosts, and reports whether the group then restarts without it.
func losesAWrite(w *World, snapshots []*Directory, spared ...int) bool {
	save(w, "unmarked")
	w.Excuse()
	if restoreAllBut(w, snapshots, spared...) != "" {
		return false
	}
	migrated(w)
	return w.Do(get("unmarked")).Status == session.NotFound
}

func TestOpenBugFourHostsThatAreRestoredAsAnUpgradeBeginsLoseAWriteUnnoticed(t *testing.T) {
	showsOpenBug(t, "nothing on the disks stops a roll call that loses a saved write", func(w *World) bool {
		five, snapshots := beforeUpgrade(w)
		w.Isolate(five[4])
		upgradeFirst(w, five)
		return losesAWrite(w, snapshots, 4)
	})
}

func TestOpenBugThreeSuchHostsLoseAWriteIfSupersededStorageIsRebuilt(t *testing.T) {
	showsOpenBug(t, "logs that show the upgrade stop no roll call", func(w *World) bool {
		w.RebuildSuperseded = true
		five, snapshots := beforeUpgrade(w)
		upgradeFirst(w, five)
		w.Isolate(five[3], five[4])
		return losesAWrite(w, snapshots, 3, 4)
	})
}

func TestAnyHostThatNeitherLagsNorIsRestoredShowsThatAnUpgradeHadBegun(t *testing.T) {
	scenario(t, func(w *World) {
		five, snapshots := beforeUpgrade(w)
		w.Isolate(five[4])
		upgradeFirst(w, five)
		kept := save(w, "unmarked")
		latest := backUpAll(five)
		for spared := 1; spared < 4; spared++ {
			w.Require("the old disk is noticed", strings.Contains(restoreAllBut(w, snapshots, spared, 4), "slot 0 has only superseded"))
			w.Level = 0
			stoppedUnenrolled(w, migrateAdvice, latest...)
		}
		migrated(w)
		kept()
	})
}

func TestAnUpgradedVoterIsNotSeatedWhileTwoOthersLag(t *testing.T) {
	scenario(t, func(w *World) {
		five, _ := beforeUpgrade(w)
		w.Isolate(five[4])
		restart(&five[1])
		w.Await("the old voter is retired", func() bool { return w.Roster().Seats[1].Retired })
		five[3].Pause()
		w.Throughout(10*second, "the new one has no seat", func() bool { return !five[1].Seated() })
		five[3].Resume()
		w.Heal()
		seated(w, five[1])
	})
}
