//go:build full

package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/voter"
)

// Each letter is one of the three slots that save the last write: b comes back on a backup, e on an
// empty disk, and o on its own. The other two died just before that write.
func TestThreeDisksThatHaveVisiblyGoneBackLatchTheGroup(t *testing.T) {
	for _, mix := range []string{"bbb", "bbe", "bbo", "beo"} {
		variant(t, mix, func(w *World) {
			a, b, c, d, e := serving(w)
			five := []*Process{a, b, c, d, e}
			disks := backUpAll(five[:3])
			save(w, "on all five")
			w.Run(2*w.Timing.Progress + 200*ms)
			kill(d, e)
			kept := save(w, "on three")
			kill(a, b, c)
			own := backUpAll(five[:3])
			for slot := range disks {
				if mix[slot] != 'b' {
					disks[slot] = map[byte]*Directory{'e': w.NewDirectory(), 'o': own[slot]}[mix[slot]]
				}
			}
			restartAllOn(five[:3], disks)
			restartAll(five[3:])
			if !strings.Contains(mix, "o") {
				noRollCall(w, 5*second)
				latched(w, five[3], "gone back in time")
				w.Require("the plan admits the risk, unless records show that there is none", w.witnessed() || !strings.HasPrefix(plan(w, five[3]).Risk, "nothing"))
				restartAllOn(five[:1], own)
			}
			for _, p := range five {
				w.Await("it serves with no operator", p.Is(voter.Serving))
			}
			kept()
		})
	}
}

func TestAnIdleGroupRecordsNoProgress(t *testing.T) {
	scenario(t, func(w *World) {
		serving(w)
		w.Idle(time.Hour)
		w.Run(5 * second) // until the clients have repeated their last calls
		w.Run(5 * second)
		seats := w.Roster().Seats
		w.Run(time.Minute)
		w.Require("the record is as it was", seats[0].Reached > 0 && w.Roster().Seats == seats)
	})
}

// Raft takes one change of the roster at a time, and here each takes longer than the time between records.
func TestRecordsOfProgressDoNotHoldUpAReplacement(t *testing.T) {
	scenario(t, func(w *World) {
		_, _, _, _, e := serving(w)
		old := e.Dir.Copy()
		restart(&e)
		seated(w, e)
		e = e.RestartOn(old)
		w.Await("it is refused", e.Is(voter.Refused))
		admitted := func() bool { return w.Roster().Seats[e.Slot].Issued > 2 }
		writeUntil(w, admitted)
		for _, p := range w.Processes() {
			if p != e {
				p.Dir.Slow(Slowness{Sync: 1200 * ms})
			}
		}
		w.Run(10 * second)
		w.Replace(e)
		w.Require("it is admitted soon", w.Within(30*second, admitted))
	})
}

func TestRecordsOfProgressDoNotHoldUpAChangeOfWitnesses(t *testing.T) {
	t.Parallel()
	play(t, 3*scriptSeeds(), func(w *World) {
		five, dropped := atRestWithWitnesses(w, 2), usesWitnesses(w, 1)
		writeUntil(w, dropped)
		each(five, func(p *Process) { p.Dir.Slow(Slowness{Sync: 1200 * ms}) })
		w.Run(10 * second)
		takeAndDie(w, w.Witnesses[0])
		w.Require("the record is dropped soon", w.Within(30*second, dropped))
		w.Settle()
	})
}

// A record takes longer to commit than the time between two, so one is due at every turn.
func TestRecordsOfProgressDoNotHoldUpAHandoff(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		each([]*Process{a, b, c, d}, func(p *Process) { p.Dir.Slow(Slowness{Sync: 1200 * ms}) })
		done := false
		writeUntil(w, func() bool { return done })
		w.Run(10 * second)
		restart(&e)
		w.Require("it is seated soon", w.Within(time.Minute, e.Seated))
		done = true
		w.Settle()
	})
}

func writeUntil(w *World, done func() bool) {
	if leader := w.Leader(); leader != nil {
		w.Send(leader, new(expiring("busy", 0)), timeout, func(Reply) {})
	}
	if !done() {
		w.After(300*ms, func() { writeUntil(w, done) })
	}
}

// In some seeds the heir learns in one turn that a record is committed, and that it is to lead.
func TestARecordOfProgressDoesNotSpoilAHandover(t *testing.T) {
	t.Parallel()
	play(t, 10*scriptSeeds(), func(w *World) {
		a, b, c, d, e := serving(w)
		w.Idle(time.Hour)
		w.Run(8 * second) // clients may repeat an answered write for five
		told := map[*Process]bool{}
		later := w.Catch(func(p Packet) bool {
			if p.From != a || told[p.To] {
				return p.From == a
			}
			told[p.To] = p.holds(pb.MsgApp) && strings.Contains(p.Body.(*message.Raft).Message.String(), "progress")
			return false
		})
		save(w, "session")
		w.Await("all have the record", func() bool { return told[b] && told[c] && told[d] && told[e] })
		w.Run(20 * ms)
		a.Resign()
		w.Await("it names an heir", func() bool { return slices.ContainsFunc(later.Caught, isTimeoutNow) })
		later.Lift()
		pause(b, c, d, e)
		later.Release(b, c, d, e)
		resume(b, c, d, e)
		w.Require("the heir leads at once", w.Within(30*ms, func() bool { return leaderAmong(b, c, d, e) != nil }))
		seated(w, a.Restart())
		w.Settle()
	})
}
