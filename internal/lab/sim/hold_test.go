package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/protocol/history"
	"example.com/muster/internal/protocol/marks"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
)

// These scenarios are of writes that wait for their marks. Five holders are one neighbour, and ten are two.

// quietWithHolders returns a group that no client uses but the script. The first process leads.
func quietWithHolders(w *World, count int) (five []*Process, holders []*Holder) {
	holders = w.AddHolders(count)
	a, b, c, d, e := serving(w)
	w.Idle(time.Hour)
	w.Await("the first slot leads", func() bool { return w.Leader() == a })
	w.AwaitWrite()
	w.Run(2 * second)
	return []*Process{a, b, c, d, e}, holders
}

func setStuck(holders []*Holder, stuck bool) {
	for _, h := range holders {
		h.Stuck = stuck
	}
}

// The disks go back in the instant in which the client has its answer.
func TestARollbackOverTheVeryLastWriteLatches(t *testing.T) {
	for name, c := range map[string]struct {
		holders, goBack int
		trouble         func(w *World, holders []*Holder)
	}{
		"five disks, one neighbour":     {5, 5, func(*World, []*Holder) {}},
		"three disks, one neighbour":    {5, 3, func(*World, []*Holder) {}},
		"five disks, two neighbours":    {10, 5, func(*World, []*Holder) {}},
		"three disks, two neighbours":   {10, 3, func(*World, []*Holder) {}},
		"one of two neighbours is down": {10, 5, func(_ *World, holders []*Holder) { setDown(holders[:5], true) }},
		"two neighbours are slow":       {10, 5, func(w *World, _ []*Holder) { delayHolders(w, 700*ms) }},
		"the only neighbour has come back": {5, 5, func(w *World, holders []*Holder) {
			holdAWrite(w, holders)
			setDown(holders, false)
			w.Run(3 * second)
		}},
	} {
		variant(t, name, func(w *World) {
			five, holders := quietWithHolders(w, c.holders)
			c.trouble(w, holders)
			kill(five[c.goBack:]...)
			backups := backUpAll(five)
			w.Require("the write is saved", ask(w, five[0], expiring("lost", 0)).Refusal == nil)
			restartAllOn(five, backups)
			for _, h := range holders {
				h.mend()
			}
			allLatched(w, five)
			recoverExcused(w, five)
		})
	}
}

// The holders answer surveys, and store nothing. Whoever comes to lead must keep the write from readers too.
func TestNobodyIsToldOfAWriteUntilItsMarkIsStored(t *testing.T) {
	for name, fault := range map[string]func(w *World, five []*Process){
		"leadership goes round": func(*World, []*Process) {},
		"the leader restarts":   func(_ *World, five []*Process) { restart(&five[0]) },
		"the power fails":       func(_ *World, five []*Process) { restartAll(five) },
	} {
		variant(t, name, func(w *World) {
			five, holders := quietWithHolders(w, 10)
			setStuck(holders, true)
			w.Require("it is not acknowledged", ask(w, five[0], expiring("held", 0)).Refusal != nil)
			fault(w, five)
			var last *voter.Refusal
			for range 40 {
				w.Run(700 * ms)
				if leader := w.Leader(); leader != nil {
					reply := ask(w, leader, get("held"))
					w.Require("no reader sees it", reply.Refusal != nil || reply.Status == session.NotFound)
					if reply.Refusal != nil && reply.Refusal.Kind != voter.Unknown {
						last = reply.Refusal
					}
				}
			}
			w.Require("readers are told why", last != nil && strings.Contains(last.Reason, "mark"))
			setStuck(holders[8:], false)
			seated(w, five...)
			w.Require("it appears once its mark is stored", w.Do(get("held")).Status != session.NotFound)
		})
	}
}

func TestNoReaderSeesASessionExpireUntilThatIsMarked(t *testing.T) {
	scenario(t, func(w *World) {
		five, holders := quietWithHolders(w, 10)
		w.Do(expiring("brief", 500*ms))
		setStuck(holders, true)
		w.Run(second)
		reply := ask(w, five[0], get("brief"))
		w.Require("it is not seen to be gone", reply.Refusal != nil || reply.Status != session.NotFound)
		setStuck(holders, false)
		w.Run(w.Timing.Retry + 50*ms) // until the mark is repeated, reads come from before the expiry
		w.Require("then it is", w.Do(get("brief")).Status == session.NotFound)
	})
}

func TestAGroupWithNoWriteWaitingServesReadsWhileNoMarkIsStored(t *testing.T) {
	scenario(t, func(w *World) {
		_, holders := quietWithHolders(w, 10)
		kept := saveAndMark(w, "kept")
		setDown(holders, true)
		for range 20 { // leadership changes hands in that time
			w.Run(second)
			kept()
		}
		setDown(holders, false)
	})
}

func TestALeaderThatHandsOverAnswersItsHeldWriteOnceItsSuccessorHasMarkedIt(t *testing.T) {
	scenario(t, func(w *World) {
		five, holders := quietWithHolders(w, 10)
		for _, h := range holders {
			h.DeafTo = five[0]
		}
		var reply *Reply
		w.Send(five[0], new(expiring("held", 0)), time.Minute, func(r Reply) { reply = &r })
		w.Run(100 * ms)
		w.Require("it waits", reply == nil)
		five[0].Resign()
		w.Await("there is a reply", func() bool { return reply != nil })
		w.Require("the write is saved", reply.Refusal == nil)
		w.Await("it stops", five[0].Dead)
		seated(w, five[0].Restart())
	})
}

// The leader is cut off, steps down and campaigns in vain, for which it must apply the write.
func TestADeposedLeaderThatCampaignsAnswersNoHeldWrite(t *testing.T) {
	scenario(t, func(w *World) {
		five, holders := quietWithHolders(w, 10)
		setStuck(holders, true)
		var reply *Reply
		w.Send(five[0], new(expiring("held", 0)), time.Minute, func(r Reply) { reply = &r })
		w.Run(100 * ms)
		w.Isolate(five[0])
		w.Await("there is a reply", func() bool { return reply != nil })
		w.Require("its outcome is unknown", reply.Refusal != nil && reply.Refusal.Kind == voter.Unknown)
		w.Heal()
		setStuck(holders, false)
		seated(w, five...)
	})
}

func TestAWriteWaitsOnlyAMomentForHoldersThatHaveGone(t *testing.T) {
	scenario(t, func(w *World) {
		five, holders := quietWithHolders(w, 10)
		for pair := range slices.Chunk(slices.Concat(holders[:4], holders[5:9]), 2) {
			setDown(holders, true)
			setDown(pair, false)
			began := w.now
			w.Require("it is saved soon", ask(w, five[0], expiring("probe", 0)).Refusal == nil && w.now-began < 100*ms)
		}
		setDown(holders, false)
	})
}

// A change of the roster and a write are committed together, and only the change is applied at once.
func TestHandoffsFinishAmongHeldWrites(t *testing.T) {
	scenario(t, func(w *World) {
		five, _ := quietWithHolders(w, 10)
		delayHolders(w, 5*ms)
		for slot := 1; slot < len(five); slot++ {
			restart(&five[slot])
			for deadline := w.now + 10*second; !five[slot].Seated(); w.Run(ms) {
				w.Require("it is seated soon", w.now < deadline)
				w.Send(five[0], new(expiring("probe", 0)), timeout, func(Reply) {})
			}
		}
		seated(w, five...)
	})
}

// A holder that has the lost era's mark gives no receipt, so the write that waits for one must not hold up the latch.
func TestARollbackThatSlipsThroughLatchesThoughAWriteIsHeld(t *testing.T) {
	scenario(t, func(w *World) {
		five, holders := quietWithHolders(w, 10)
		backups := backUpAll(five)
		saveAndMark(w, "lost")
		disk := holders[0].Backup()
		w.Excuse()
		restartAllOn(five, backups)
		for _, h := range holders {
			h.Restore(nil)
		}
		seated(w, five...)
		w.AwaitWrite()
		setDown(holders, true)
		w.Send(w.Leader(), new(expiring("held", 0)), time.Minute, func(Reply) {})
		w.Run(100 * ms)
		for _, h := range holders {
			h.Restore(disk)
			h.Down = false
		}
		w.Require("it latches with no change of leader", w.Within(3*second, func() bool { return five[0].Status().MissingEntries > 0 }))
		allLatched(w, five)
		recoverExcused(w, five)
	})
}

// A thief of hints.key makes up receipts, and repeats signed ones from a history that used the same indexes.
func TestAForgedReceiptSavesNoWrite(t *testing.T) {
	for name, forge := range map[string]func(*marks.Message, history.Position){
		"plain":             func(*marks.Message, history.Position) {},
		"a survey's answer": func(m *marks.Message, _ history.Position) { m.Signed = true },
		"another founding's": func(m *marks.Message, at history.Position) {
			m.ReceiptOf = at
			m.ReceiptOf.Founding[0]++
		},
	} {
		variant(t, name, func(w *World) {
			_, holders := quietWithHolders(w, 5)
			sendReceipts := func(leader *Process, beyondApplied uint64) {
				leader.input(func(now time.Duration) {
					for i := range 2 {
						at := leader.voter.Position()
						at.Entry.Index += beyondApplied
						receipt := marks.Message{Holder: w.placeOf(i), Nonce: at.Entry.Index, Parts: 1}
						forge(&receipt, at)
						leader.voter.HolderReplied(now, receipt)
					}
				})
			}
			setDown(holders, true)
			for range 40 {
				sendReceipts(w.Leader(), 0)
				w.Run(500 * ms)
				w.Await("there is a leader", func() bool { return w.Leader() != nil })
			}
			w.Require("writes are refused", !savesWrites(w))
			setDown(holders, false)

			// A write that is held lies beyond what its leader has applied.
			w.Await("writes are saved again", func() bool { return savesWrites(w) })
			w.Run(2 * second)
			w.Await("there is a leader", func() bool { return w.Leader() != nil })
			setDown(holders, true)
			leader := w.Leader()
			var reply *Reply
			w.Send(leader, new(expiring("held", 0)), time.Minute, func(r Reply) { reply = &r })
			w.Run(100 * ms)
			for beyondApplied := range uint64(4) {
				sendReceipts(leader, beyondApplied)
			}
			w.Run(100 * ms)
			w.Require("the write is still held", reply == nil)
			setDown(holders, false)
		})
	}
}

func TestARestoreGoesOnWhileBothNeighboursAreDown(t *testing.T) {
	restoreScenario(t, func(w *World) {
		w.AddHolders(5)
		_, r := backedUp(w) // which adds five more
		setDown(w.holders, true)
		r.empty()
		r.load()
		r.open()
		setDown(w.holders, false)
		r.check()
	})
}

// holdAWrite has the leader commit a write while both neighbours are down, and waits until its marks are overdue.
func holdAWrite(w *World, holders []*Holder) {
	setDown(holders, true)
	w.Require("it is not acknowledged", ask(w, w.Leader(), expiring("held", 0)).Refusal != nil)
	for range 60 { // more than a leader lets go unapplied
		w.Send(w.Leader(), new(expiring("probe", 0)), timeout, func(Reply) {})
		w.Run(250 * ms)
	}
}

func TestReadsGoOnPastAHeldWriteWhileNoVoterCanReachTheHolders(t *testing.T) {
	for name, leads := range map[string]int{"the preferred voter leads": 0, "another leads": 1} {
		variant(t, name, func(w *World) {
			five, holders := quietWithHolders(w, 10)
			if leads != 0 {
				restart(&five[0])
				seated(w, five...)
			}
			w.Do(expiring("kept", time.Hour))
			holdAWrite(w, holders)
			for range 60 {
				kept, held := ask(w, w.Leader(), get("kept")), ask(w, w.Leader(), get("held"))
				w.Require("reads are answered", kept.Refusal == nil && held.Refusal == nil)
				w.Require("from before the held write", kept.Status != session.NotFound && held.Status == session.NotFound)
				w.Run(700 * ms)
			}
			setDown(holders, false)
			w.AwaitWrite()
			w.Require("it appears once its mark is stored", w.Do(get("held")).Status != session.NotFound)
		})
	}
}

// The leader's machine has UDP blocked. Each time that it led again, the group would stop for six seconds.
func TestAVoterThatCannotReachTheHoldersIsNotGivenLeadershipBack(t *testing.T) {
	scenario(t, func(w *World) {
		five, holders := quietWithHolders(w, 10)
		for _, h := range holders {
			h.DeafTo = five[0]
		}
		w.AwaitWrite()
		for range 150 {
			w.Run(second)
			w.Require("writes are prompt", ask(w, w.Leader(), expiring("probe", 0)).Refusal == nil && w.Leader() != five[0])
		}
		for _, h := range holders {
			h.mend()
		}
		w.Require("it leads again once it can", w.Within(2*time.Minute, func() bool { return w.Leader() == five[0] }))
	})
}

// In one turn the leader has the receipts for a write, and finds that the entry which ends that session is committed.
// It tells a learner of that at once, before it has applied the write.
func TestNoReaderSeesASessionExpireBeforeThatIsMarkedThoughItsWriteWasHeld(t *testing.T) {
	scenario(t, func(w *World) {
		w.Limits.RoundBytes = 1 // so that Raft hands over one entry at a time
		five, holders := quietWithHolders(w, 10)
		w.Do(expiring("lasting", time.Hour))
		delayHolders(w, 300*ms)
		w.Run(2 * second)
		restart(&five[4])
		learner := w.Catch(func(p Packet) bool { return p.From == five[4] && p.holds(pb.MsgAppResp) })
		w.Await("the learner answers", func() bool { return len(learner.Caught) > 0 })
		for _, op := range []session.Op{expiring("first", 0), expiring("brief", 100*ms)} {
			w.Send(five[0], &op, time.Minute, func(Reply) {})
			w.Run(20 * ms)
		}
		learner.Lift()
		learner.Release(five[0])
		w.Run(400 * ms)
		setStuck(holders, true)
		acks := w.Catch(func(p Packet) bool { return p.holds(pb.MsgAppResp) })
		var reply *Reply
		w.Send(five[0], new(get("brief")), time.Minute, func(r Reply) { reply = &r })
		w.Run(100 * ms)
		five[0].Pause()
		w.Run(200 * ms)
		acks.Release(five[0])
		acks.Lift()
		w.Run(5 * ms)
		five[0].Resume()
		w.Await("there is a reply", func() bool { return reply != nil })
		w.Require("it is not seen to be gone", reply.Refusal != nil || reply.Status != session.NotFound)
		setStuck(holders, false)
		for _, h := range holders {
			h.mend()
		}
	})
}

// Reads of a session that has a time limit ride on entries. There is no load, whose sessions might expire.
func TestAnEntryThatOnlyMovesLogTimeWaitsForNoMark(t *testing.T) {
	scenario(t, func(w *World) {
		holders := w.AddHolders(10)
		w.Form()
		w.Run(3 * second)
		w.Require("the write is saved", ask(w, w.Leader(), expiring("lasting", time.Hour)).Refusal == nil)
		w.Run(2 * second)
		setDown(holders, true)
		for range 4 {
			w.Run(second)
			w.Require("the read is answered", ask(w, w.Leader(), get("lasting")).Refusal == nil)
		}
		setDown(holders, false)
		w.StartLoad(400 * ms)
	})
}

// A shrink has emptied the second neighbour, and retires it just after the first has stopped storing marks.
func TestNoWriteIsSavedOnTheWordOfANeighbourThatMayBeRetired(t *testing.T) {
	scenario(t, func(w *World) {
		five, holders := quietWithHolders(w, 10)
		w.TwoSuffice = true
		w.Require("the neighbour that remains is enough", ask(w, five[0], expiring("kept", 0)).Refusal == nil)
		setStuck(holders[:5], true)
		w.Require("the other is not", ask(w, five[0], expiring("held", 0)).Refusal != nil)
		w.TwoSuffice = false
		w.AwaitWrite()
		setStuck(holders, false)
	})
}
