package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
)

// In these tests an upgrade has just begun. The simulator cannot run the last release. A voter of its level stands in, which
// answers whenever it leads, and a migration stands in for its automatic roll call: both judge the disks alike. See journal/enrolment.md.

// beforeUpgrade returns an idle group of such voters, and its hosts' snapshots. No mark is ahead of those.
func beforeUpgrade(w *World) (five []*Process, snapshots []*Directory) {
	w.Level, w.AllowsUnmarked = session.FloorLevel, true
	w.Catch(func(p Packet) bool {
		hello, ok := p.Body.(*message.Hello)
		return ok && hello.Markless && p.From.AllowsUnmarked
	})
	five = w.FormUnenrolled(2)
	w.Idle(time.Hour)
	w.Run(3 * second)
	w.Level, w.AllowsUnmarked = 0, false
	return five, backUpAll(five)
}

// restoreAllBut restarts every slot, on its snapshot unless it is spared, and returns what stops a roll call.
func restoreAllBut(w *World, snapshots []*Directory, spared ...int) (doubts string) {
	w.Level, w.AllowsUnmarked = session.FloorLevel, true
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

// upgradeFirst restarts slot 0 on this release, and makes it the leader. It cannot hand over until the trap is lifted.
func upgradeFirst(w *World, five []*Process) *Trap {
	restart(&five[0])
	seated(w, five[0])
	trap := w.Catch(func(p Packet) bool { return isTimeoutNow(p) || p.From != five[0] && p.holds(pb.MsgPreVote) })
	w.Await("it leads", func() bool {
		if w.Leader() != nil && w.Leader() != five[0] {
			failoverTime(w, five[:4]...)
		}
		return w.Within(second, func() bool { return w.Leader() == five[0] })
	})
	return trap
}

// leavesWritesToOldVoters requires that the new leader saves nothing, since no mark would show its loss, and hands over once it can.
func leavesWritesToOldVoters(w *World, upgraded *Process, handovers *Trap) {
	for _, op := range []session.Op{create(w, "unmarked"), get("unmarked")} {
		var reply *Reply
		w.Send(upgraded, &op, time.Minute, func(r Reply) { reply = &r })
		w.Await("there is a reply", func() bool { return reply != nil })
		w.Require("it is a refusal", reply.Refusal != nil && reply.Refusal.Kind == voter.TryAgain)
	}
	handovers.Lift()
	save(w, "marked")
	w.Throughout(30*second, "an old voter goes on leading", func() bool { return w.Leader() != upgraded })
	w.Heal()
}

func TestAnUpgradedLeaderSavesNothingThatFourRestoredHostsCouldLose(t *testing.T) {
	scenario(t, func(w *World) {
		five, _ := beforeUpgrade(w)
		w.Isolate(five[4])
		handovers := upgradeFirst(w, five)
		leavesWritesToOldVoters(w, five[0], handovers)
	})
}

func TestAnUpgradedLeaderSavesNothingThatThreeCouldLoseIfSupersededStorageIsRebuilt(t *testing.T) {
	scenario(t, func(w *World) {
		w.RebuildSuperseded = true
		five, _ := beforeUpgrade(w)
		handovers := upgradeFirst(w, five)
		w.Isolate(five[3], five[4])
		leavesWritesToOldVoters(w, five[0], handovers)
	})
}

func TestFiveUpgradedVotersServeThoughTheyOfferTheLastReleasesLevel(t *testing.T) {
	scenario(t, func(w *World) {
		five, _ := beforeUpgrade(w)
		w.Level = session.FloorLevel
		for slot := range five {
			restart(&five[slot])
			seated(w, five[slot])
			w.AwaitWrite()
		}
	})
}

func TestAnyHostThatNeitherLagsNorIsRestoredShowsThatAnUpgradeHadBegun(t *testing.T) {
	scenario(t, func(w *World) {
		five, snapshots := beforeUpgrade(w)
		w.Isolate(five[4])
		w.AllowsUnmarked = true
		upgradeFirst(w, five).Lift()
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

func TestOldVotersSurveysArePutOffAfterOneVainRollCall(t *testing.T) {
	scenario(t, func(w *World) {
		five, _ := beforeUpgrade(w)
		kept := save(w, "ue")
		restartMixed := func() {
			for slot := range five {
				w.Level, w.AllowsUnmarked = session.FloorLevel, true
				if slot < 2 {
					w.Level = 0
				}
				restart(&five[slot])
			}
			w.Level = 0
			latched(w, five[0], migrateAdvice)
		}
		getsAPlan := func(p *Process) (planned bool) {
			for range 3 {
				w.Survey(p, func(orders.Plan) { planned = true })
				w.Run(3 * second)
			}
			return planned
		}
		restartMixed()
		w.Require("an old voter can survey at first", getsAPlan(five[4]))
		for _, upgraded := range five[:2] {
			w.post(five[4], upgraded, message.Message{Body: new(message.Prepare)})
		}
		w.Run(second)
		w.Require("after its roll call it is put off", !getsAPlan(five[4]))
		w.Require("an upgraded voter is not", getsAPlan(five[0]))
		migrated(w)
		seated(w, five...)
		kept()
	})
}
