//go:build full

package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
)

// A voter whose disk hangs answers heartbeats, and stores nothing.

func TestAGroupRestartsBesideAVoterWhoseDiskHangs(t *testing.T) {
	for name, c := range map[string]struct {
		writes   int
		restarts []int
		hung     int
	}{
		"the leader can commit nothing":     {10, []int{2, 3}, 4},
		"the hung voter has had a snapshot": {400, []int{0, 1, 2, 3}, 4},
		"the leader's own disk hangs":       {0, []int{3, 4}, 0},
	} {
		variant(t, name, func(w *World) {
			w.Limits.Retained = 4 << 10
			idling(w)
			five := w.Processes()
			kept := save(w, "before")
			five[c.hung].StallDisk(100 * time.Hour)
			for range c.writes {
				w.Do(session.Op{Kind: session.Set, Key: []byte("k"), Value: w.noise(32 << 10)})
				w.Run(100 * ms)
			}
			for _, slot := range c.restarts {
				restart(&five[slot])
			}
			hung := five[c.hung]
			five[c.hung] = hung.Twin(w.NewDirectory())
			w.Await("five others serve", func() bool {
				if five[c.hung].Is(voter.Refused)() {
					w.Replace(five[c.hung])
					w.Run(second)
				}
				return allSeated(five...)()
			})
			hung.Kill()
			kept()
		})
	}
}

func TestAVoterWhoseDiskHangsIsNotServing(t *testing.T) {
	scenario(t, func(w *World) {
		a, _, c, d, e := serving(w)
		e.StallDisk(100 * time.Hour)
		w.Run(15 * second)
		w.Require("it says so, and is not ready", e.Is(voter.Waiting)() && strings.Contains(e.Status().Reason, "disk") && !e.Ready())
		w.Require("the others serve", allSeated(a, c, d)() && a.Ready())
		c.StallDisk(100 * time.Hour)
		d.StallDisk(100 * time.Hour)
		w.Run(20 * second)
		w.Require("with three, nobody leads or is ready", w.Leader() == nil && !a.Ready())
		each([]*Process{c, d, e}, (*Process).mend)
		promptly(w, "all five serve", allSeated(w.Processes()...))
	})
}

// The votes were quick, so no estimate allows for the syncs that follow.
func TestALeaderThatKeepsSteppingDownGivesItsQuorumLonger(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := idling(w)
		kill(d, e)
		w.Catch(func(p Packet) bool {
			if !p.holds(pb.MsgAppResp) || p.Body.(*message.Raft).Message.GetReject() {
				return false
			}
			w.After(25*second, p.deliver)
			return true
		})
		applied := a.Status().Applied
		w.Run(second)
		w.Require("something is committed", w.Within(10*time.Minute, func() bool {
			return min(a.Status().Applied, b.Status().Applied, c.Status().Applied) > applied+1
		}))
		restart(&d, &e)
	})
}

func TestRandomOnDisksOfTheDocumentedSize(t *testing.T) {
	play(t, 4*scriptSeeds(), RandomOnSmallDisks)
}

// The promise took so long that it allows minutes for the founding, until it has timed its disk again. That finds no room.
func TestAPromiserWhoseDiskStalledAndIsNowFullDoesNotKeepWaiting(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := idling(w)
		restart(&a, &b, &c, &d)
		e.drive.before = func(op memfs.Op, _ string) {
			if op == memfs.Mkdir {
				e.drive.before = nil
				e.StallDisk(15 * second)
			}
		}
		surveys := w.Catch(func(p Packet) bool { return p.From == e && is[message.Survey](p) }) // so that another calls the roll
		w.Await("it is making its promise", func() bool { return e.drive.before == nil })
		w.Run(100 * ms)
		restart(&a, &b, &c, &d) // so that none tells it that it has given up
		w.Await("it has promised", func() bool { return w.Count("roll call: promise made") >= 2*roster.DataSlots })
		e.Dir.Tighten(0)
		surveys.Lift()
		w.Require("it asks for space within a minute", w.Within(time.Minute, e.AsksForSpace))
	})
}

// slowSnapshots makes each snapshot that a process writes take so long.
func slowSnapshots(w *World, p *Process, d time.Duration) {
	p.drive.before = func(op memfs.Op, path string) {
		if op == memfs.Sync && strings.HasSuffix(path, ".snapshot.new") {
			w.sleep(d)
		}
	}
}

// After a power cut every voter on a machine writes a whole copy at once.
func TestVotersThatAreSlowToStoreAFoundingCallForNoOperator(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := idling(w)
		restart(&a, &b, &c, &d, &e)
		for _, p := range []*Process{c, d, e} {
			slowSnapshots(w, p, 40*second)
		}
		// One that loses its seat meanwhile is a learner several times over, until its timeout has doubled enough.
		w.Require("all five serve", w.Within(10*time.Minute, func() bool {
			w.Require("nobody asks for a recover", !slices.ContainsFunc(w.Processes(), func(p *Process) bool { return p.up() && p.Is(voter.RecoveryRequired)() }))
			return allSeated(a, b, c, d, e)()
		}))
	})
}

// It had nothing to write when its checkpoint ended, so it went on counting as held, and answered no survey.
func TestAnIdleVoterWhoseLogOutranItsCheckpointIsNotTakenToHang(t *testing.T) {
	scenario(t, func(w *World) {
		w.Limits.Checkpoint, w.Limits.Overrun = 64<<10, 1
		a, b, c, d, e := idling(w)
		w.Run(10 * second)
		checkpoints := e.voter.Counters().Checkpoints
		slowSnapshots(w, e, 8*second)
		write := func(size int) {
			w.Do(session.Op{Kind: session.Set, Key: []byte("k"), Value: w.noise(size)})
			w.Run(200 * ms)
		}
		for e.voter.Counters().Checkpoints == checkpoints {
			write(16 << 10)
		}
		write(256 << 10)
		kill(a, b, c)
		w.Run(30 * second)
		restart(&a, &b, &c)
		w.Await("all five serve", allSeated(a, b, c, d, e))
	})
}

func TestTheThirdVoterMayBeSlowToStoreItsSnapshot(t *testing.T) {
	scenario(t, func(w *World) {
		w.Limits.Retained = 4 << 10
		_, _, c, d, e := idling(w)
		w.Isolate(e)
		w.addBallast()
		w.Run(20 * second)
		kill(c, d)
		slowSnapshots(w, e, 40*second)
		w.Heal()
		w.Run(45 * second)
		promptly(w, "three serve", func() bool { return e.Is(voter.Serving)() && e.Ready() })
		restart(&c, &d)
	})
}

func TestTheTimeToStoreASnapshotIsNotTakenForADeadlock(t *testing.T) {
	scenario(t, func(w *World) {
		w.AddWitnesses(2)
		w.Limits.Retained = 4 << 10
		_, _, c, d, e := idling(w)
		w.Isolate(e)
		w.addBallast()
		w.Run(20 * second)
		kill(c, d)
		slowSnapshots(w, e, 40*second)
		w.Heal()
		votes := w.Catch(func(p Packet) bool { return p.holds(pb.MsgPreVote) })
		noRollCall(w, 40*second+w.Timing.Deadlock-second)
		votes.Lift()
		restart(&c, &d)
	})
}

func TestLateReceiptsDoNotKeepALeaderThatCanCommitNothing(t *testing.T) {
	scenario(t, func(w *World) {
		five := quietWithWitnesses(w)
		leader := five[0]
		kill(five[3:]...)
		for _, wait := range []time.Duration{2 * second, 4 * second} {
			setStuck(w.Witnesses, true)
			w.Send(leader, new(expiring("held", 0)), time.Minute, func(Reply) {})
			w.Run(wait)
			if wait == 4*second {
				leader.StallDisk(100 * time.Hour)
			}
			setStuck(w.Witnesses, false)
			w.Await("it has a receipt", leader.Ready)
		}
		w.Send(leader, new(expiring("stuck", 0)), time.Minute, func(Reply) {})
		w.Require("it still leads", leader.leads())
		w.Require("it steps down", w.Within(w.Timing.Deadlock+5*second, func() bool { return !leader.leads() }))
		leader.mend()
		restart(&five[3], &five[4])
	})
}
