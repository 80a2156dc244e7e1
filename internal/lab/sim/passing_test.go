package sim

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/serve/courier"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// These scenarios are of a group whose neighbours are all down, and whose leaders and handoffs pass the writes that it holds.

// besideEachCountOfNeighbours runs a script for a fleet of two groups, and for a larger one.
func besideEachCountOfNeighbours(t *testing.T, script func(w *World, five []*Process, holders []*Holder)) {
	for name, count := range map[string]int{"one neighbour": 5, "two neighbours": 10} {
		variant(t, name, func(w *World) {
			five, holders := quietWithHolders(w, count)
			script(w, five, holders)
		})
	}
}

// A rollback to before the outage would leave no trace, so nothing that it takes back may have been acknowledged.
func TestAGroupSavesNoWriteWhileItsOnlyNeighbourIsSilent(t *testing.T) {
	scenario(t, func(w *World) {
		five, holders := quietWithHolders(w, 5)
		setDown(holders, true)
		for i := range 60 {
			if i == 20 {
				restart(&five[0])
			}
			if leader := w.Leader(); leader != nil {
				w.Send(leader, new(expiring("lost", 0)), time.Minute, func(r Reply) { w.Require("it is not saved", r.Refusal != nil) })
			}
			w.Run(250 * ms)
		}
		w.Run(5 * second)
		setDown(holders, false)
	})
}

func TestReadsPauseOnlyUntilTheHeldWritesHaveTimedOut(t *testing.T) {
	besideEachCountOfNeighbours(t, func(w *World, five []*Process, holders []*Holder) {
		setDown(holders, true)
		for i := range 60 {
			w.Send(five[0], new(expiring("held", 0)), time.Minute, func(Reply) {})
			w.Run(100 * ms)
			if time.Duration(i)*100*ms > w.Timing.Round+second {
				w.Require("a read is answered", ask(w, five[0], get("held")).Refusal == nil)
			}
		}
		setDown(holders, false)
	})
}

// In the end no process is left that has seen the held entries apart from the rest.
func TestVotersRestartAndReadsGoOnWhileWritesWaitForTheirMarks(t *testing.T) {
	besideEachCountOfNeighbours(t, func(w *World, five []*Process, holders []*Holder) {
		w.Do(expiring("kept", time.Hour))
		w.Do(expiring("removed", time.Hour))
		w.Do(expiring("brief", 300*ms))
		setDown(holders, true)
		w.Send(five[0], &session.Op{Kind: session.Remove, Keys: [][]byte{[]byte("removed")}}, timeout, func(Reply) {})
		w.Run(500 * ms)
		holdAWrite(w, holders)
		for _, slot := range []int{4, 0, 1, 2, 3, 4} {
			restart(&five[slot])
			w.Require("it is seated", w.Within(5*second, five[slot].Seated))
			w.Run(100 * ms)
			w.Require("all are ready", w.allReady())
			kept := ask(w, w.Leader(), get("kept"))
			w.Require("another session is read", kept.Refusal == nil && kept.Status == session.OK)
			for _, key := range []string{"held", "removed", "brief"} {
				reply := ask(w, w.Leader(), get(key))
				w.Require("no reader sees the change to "+key, reply.Refusal != nil || (reply.Status == session.OK) == (key != "held"))
			}
			w.Require("nothing is counted", ask(w, w.Leader(), session.Op{Kind: session.Count}).Refusal != nil)
		}
		setDown(holders, false)
		w.Require("it appears once its mark is stored", w.Do(get("held")).Status == session.OK)
	})
}

// The voter's disk has the write applied, and it leads before anyone has told it which sessions that touches.
func TestAVoterThatRestartsOnAnUnmarkedWriteShowsItToNobody(t *testing.T) {
	besideEachCountOfNeighbours(t, func(w *World, five []*Process, holders []*Holder) {
		holdAWrite(w, holders)
		restart(&five[4])
		seated(w, five...)
		for _, h := range holders {
			h.Down, h.Stuck = false, true
		}
		restartAll(five)
		seated(w, five...)
		for range 20 {
			w.Run(500 * ms)
			if leader := w.Leader(); leader != nil {
				w.Require("no reader sees it", ask(w, leader, get("held")).Refusal != nil)
			}
		}
		setStuck(holders, false)
	})
}

func TestNoBackupIsTakenOfAWriteThatWaitsForItsMark(t *testing.T) {
	besideEachCountOfNeighbours(t, func(w *World, five []*Process, holders []*Holder) {
		holdAWrite(w, holders)
		restart(&five[4])
		seated(w, five...)
		for _, p := range five {
			answered := false
			p.input(func(now time.Duration) {
				p.voter.Export(now, func(_ *session.Export, _ voter.Status, err error) {
					answered = true
					w.Require(fmt.Sprint(p, " exports nothing"), err != nil)
				})
			})
			w.Await("it answers", func() bool { return answered })
		}
		setDown(holders, false)
	})
}

// Otherwise the group would count as silent, and no other could be recovered.
func TestAnOperatorHearsWhichHashSlotsAGroupHasThoughItHoldsAWrite(t *testing.T) {
	scenario(t, func(w *World) {
		_, holders := quietWithHolders(w, 5)
		holdAWrite(w, holders)
		var holding *keyspace.Holding
		w.hearLeader(w.Leader(), false, func(h *keyspace.Holding) { holding = h })
		w.Require("it answers", w.Within(second, func() bool { return holding != nil }))
		setDown(holders, false)
	})
}

// The follower has the entries of a handoff, and is not told that they are committed. Such an entry might have retired it.
func TestAVoterIsNotReadyPastAChangeOfSeatsThatItHasNotApplied(t *testing.T) {
	scenario(t, func(w *World) {
		five, holders := quietWithHolders(w, 5)
		holdAWrite(w, holders)
		untold, applied := five[3], five[3].Status().Applied
		trap := w.Catch(func(p Packet) bool {
			if body, ok := p.Body.(*message.Raft); ok && p.To == untold && body.Message.GetCommit() > applied {
				body.Message.Commit = new(applied)
			}
			return false
		})
		w.Require("it is ready past a write", untold.Ready())
		restart(&five[4])
		w.Await("the other voter is seated", five[4].Seated)
		w.Run(second)
		w.Require("it is not ready past the handoff", !untold.Ready())
		trap.Lift()
		setDown(holders, false)
	})
}

func TestAllowingUnmarkedWritesShowsTheOnesThatWerePassed(t *testing.T) {
	scenario(t, func(w *World) {
		five, holders := quietWithHolders(w, 5)
		holdAWrite(w, holders)
		restart(&five[4])
		seated(w, five...)
		w.AllowUnmarked = true
		w.Run(2 * second)
		reply := ask(w, w.Leader(), get("held"))
		w.Require("it is shown", reply.Refusal == nil && reply.Status == session.OK)
	})
}

// The two that go on running still know that the marks are late, and the new era's first leader does not.
func TestNoVoterIsReadyInAnEraThatHasAppliedNothing(t *testing.T) {
	scenario(t, func(w *World) {
		five, holders := quietWithHolders(w, 5)
		setStuck(holders, true)
		ask(w, five[0], expiring("held", 0))
		w.Run(2 * second)
		restartAll(five[:3])
		for range 100 {
			w.Run(50 * ms)
			five[4].askReady(func(bool) {}) // which the referee judges
		}
		setStuck(holders, false)
	})
}

// The appends are refused, but they name indexes that no log will ever reach. The thief then says no more.
func TestARefusedAppendNeitherClearsNorPassesLaterWrites(t *testing.T) {
	for name, c := range map[string]struct{ terms, cleared uint64 }{
		"it says that all is marked":          {0, 1 << 40},
		"it says that all is to be passed":    {0, 0},
		"it says the first as a later leader": {1, 1 << 40},
		"it says the other as a later leader": {1, 0},
	} {
		variant(t, name, func(w *World) {
			five, holders := quietWithHolders(w, 5)
			term, far := five[0].Status().Term+c.terms, uint64(1<<40)
			for _, p := range five[:4] {
				lie(five[4], p, &pb.Message{Type: pb.MsgApp.Enum(), Term: &term, LogTerm: &term, Index: &far, Commit: &far, Vote: &c.cleared})
			}
			w.Run(5 * second)
			w.Await("the first slot leads", func() bool { return w.Leader() == five[0] })
			w.Require("a write is saved", ask(w, five[0], expiring("saved", 0)).Refusal == nil)
			holdAWrite(w, holders)
			setDown(holders, false)
		})
	}
}

// The sender has a slot's certificate and no seat. It says that the passed entries touch no session.
func TestOnlyASeatedVoterSaysWhatUnmarkedWritesTouch(t *testing.T) {
	scenario(t, func(w *World) {
		five, holders := quietWithHolders(w, 5)
		holdAWrite(w, holders)
		for _, h := range holders {
			h.Down, h.Stuck = false, true
		}
		restartAll(five)
		seated(w, five...)
		w.Await("there is a leader", func() bool { return w.Leader() != nil })
		leader := w.Leader()
		voter := five[(leader.Slot+1)%len(five)]
		thief := voter.self
		thief.Boot[0]++
		hello := &message.Hello{MarksLate: 2, Unmarked: &message.Unmarked{Through: 1 << 40}}
		Packet{To: leader, Message: message.Message{From: thief, Sender: voter.live, Receiver: leader.live, Body: hello}}.deliver()
		w.Require("no reader sees the write", ask(w, leader, get("held")).Refusal != nil)
		setStuck(holders, false)
	})
}

// restartInTurn restarts each voter of a group, so that handoffs and new leaders pass whatever it holds.
func restartInTurn(w *World, check func()) {
	five := w.Processes()
	for i := range five {
		restart(&five[i])
		seated(w, five...)
		w.Run(2 * second)
		check()
	}
}

func TestAFreezeThatHasBeenPassedSendsNoParcel(t *testing.T) {
	markedFleetScenario(t, func(f *Fleet) {
		kept, m := save(f.World, "ue"), record(f, "ue")
		setDown(f.holders, true)
		f.Send(f.Leader(), session.MoveOp(session.Freeze, m), timeout, func(Reply) {})
		f.Run(5 * second)
		restartInTurn(f.World, func() {
			f.Require("the source has applied the freeze", f.Count(stepFrozen) > 0)
			f.Require("the target has been sent nothing", f.Count(stepStaging) == 0)
		})
		setDown(f.holders, false)
		f.Finish(m)
		kept()
	})
}

func TestAnInstallThatHasBeenPassedIsNeitherServedNorBelieved(t *testing.T) {
	markedFleetScenario(t, func(f *Fleet) {
		kept, m, target := save(f.World, "ue"), record(f, "ue"), f.Groups[1]
		f.catch = func(b *courier.Batch) bool {
			setDown(target.holders, b.First+len(b.Pieces) == b.Of)
			return false
		}
		instruct(f, m)
		f.Await("the last batch is sent", func() bool { return target.holders[0].Down })
		f.catch = nil
		f.Run(5 * second)
		restartInTurn(target, func() {
			f.Require("the target has applied the install", f.Count(stepInstalled) > 0)
			f.Require("it shows nothing", askGroup(f, 1, get("ue")).Refusal != nil)
			f.Require("the source keeps the parcel", instruct(f, m) == keyspace.Frozen)
		})
		setDown(target.holders, false)
		f.Finish(m)
		kept()
	})
}
