package sim

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/protocol/history"
	"example.com/muster/internal/protocol/marks"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
)

const missing = "committed entries are missing"

// marked returns a group under load that has five holders. The first process leads.
func marked(w *World) (five []*Process, holders []*Holder) {
	holders = w.AddHolders(5)
	a, b, c, d, e := serving(w)
	return []*Process{a, b, c, d, e}, holders
}

func backUpAll(ps []*Process) (backups []*Directory) {
	for _, p := range ps {
		backups = append(backups, p.Dir.Copy())
	}
	return backups
}

// saveAndMark saves a session, and waits until the holders have had time to hear of it.
func saveAndMark(w *World, key string) (kept func()) {
	kept = save(w, key)
	w.Run(w.Timing.Mark + 100*ms)
	return kept
}

// markedPastBackups is marked, with backups of all five that lack a write of which the holders have heard.
func markedPastBackups(w *World) (five []*Process, holders []*Holder, backups []*Directory) {
	five, holders = marked(w)
	backups = backUpAll(five)
	saveAndMark(w, "lost")
	return five, holders, backups
}

// restartAllOn restarts processes at one instant, each on a copy of a directory.
func restartAllOn(ps []*Process, dirs []*Directory) {
	for i, p := range ps {
		ps[i] = p.RestartOn(dirs[i].Copy())
	}
}

func restartAll(ps []*Process) {
	for i := range ps {
		restart(&ps[i])
	}
}

func setDown(holders []*Holder, down bool) {
	for _, h := range holders {
		h.Down = down
	}
}

// slipThrough rolls a group back while all its holders run on empty disks, so that it
// serves the old data. It leaves the holders down, with their own disks back.
func slipThrough(w *World, five []*Process, holders []*Holder, backups []*Directory) {
	w.Excuse()
	restartAllOn(five, backups)
	w.Run(20 * ms) // for the dead leader's marks that are on their way
	var disks [][]byte
	for _, h := range holders {
		disks, h.Down = append(disks, h.Backup()), false
		h.Restore(nil)
	}
	for _, p := range five {
		w.Await("the old data is served", p.Is(voter.Serving))
	}
	setDown(holders, true)
	w.Run(50 * ms) // for the datagrams that are on their way
	for i, h := range holders {
		h.Restore(disks[i])
	}
}

func allLatched(w *World, five []*Process) {
	for _, p := range five {
		w.Await(p.String()+" latches", func() bool { return p.Status().MissingEntries > 0 })
	}
	latched(w, five[0], missing)
	noRollCall(w, 5*second)
}

// recoverExcused is an operator's recover that is known to lose writes.
func recoverExcused(w *World, five []*Process) {
	w.Excuse()
	w.Await("recover begins an era", func() bool {
		w.Order(orders.Recover, five[0])
		return w.Within(3*second, five[0].Is(voter.Serving))
	})
	for _, p := range five {
		w.Await("it serves again", p.Is(voter.Serving))
	}
}

func staysServing(w *World, ps ...*Process) {
	w.Throughout(15*second, "nothing latches", func() bool {
		return !slices.ContainsFunc(ps, func(p *Process) bool { return p.Is(voter.RecoveryRequired)() })
	})
	w.Require("there is a leader", w.Leader() != nil)
}

// The slots that are not rolled back were cut off while the write was saved. Each letter
// of a mix is a slot: b is on a backup, e on an empty disk, and l a laggard on its own.
func TestARollbackOfThreeOrMoreSlotsLatchesAndSaysHowMuchIsMissing(t *testing.T) {
	for _, mix := range []string{"bbbbb", "bbbbl", "bbbll", "ebbbb", "ebbll", "eebbb", "eeell", "eeeee"} {
		variant(t, mix, func(w *World) {
			five, _ := marked(w)
			spoiled := len(strings.TrimRight(mix, "l"))
			backups := backUpAll(five)
			w.Isolate(five[spoiled:]...)
			w.Run(50 * ms)
			before := w.referee.last.Index
			saveAndMark(w, "lost")
			for slot := range strings.Count(mix, "e") {
				backups[slot] = w.NewDirectory()
			}
			restartAllOn(five[:spoiled], backups)
			w.Heal()
			noRollCall(w, 5*second)
			allLatched(w, five)
			if s := five[0].Status(); mix != "eeeee" {
				w.Require("it says about how much is missing", s.MissingEntries <= w.referee.last.Index-before+10)
			}
			recoverExcused(w, five)
			staysServing(w, five...)
		})
	}
}

func TestARecordedMarkIsJudgedAfreshWhenABetterLogAnswers(t *testing.T) {
	scenario(t, func(w *World) {
		five, _ := marked(w)
		backups := backUpAll(five)
		kept := saveAndMark(w, "kept")
		originals := slices.Clone(five)
		restartAllOn(five, backups)
		allLatched(w, five)
		for slot, p := range five[:3] {
			five[slot] = p.RestartOn(originals[slot].Dir)
		}
		seated(w, five...)
		kept()
	})
}

func TestAnHonestRestartNeedsNoOperatorWhateverHappenedToTheHolders(t *testing.T) {
	for name, trouble := range map[string]func(h *Holder, old []byte){
		"nothing":  func(*Holder, []byte) {},
		"one down": func(h *Holder, _ []byte) { h.Down = h == h.world.holders[0] },
		"one slow": func(h *Holder, _ []byte) { h.world.holders[0].Delay = 3 * second },
		"slow":     func(h *Holder, _ []byte) { h.Delay = 3 * second },
		"emptied":  func(h *Holder, _ []byte) { h.Restore(nil) },
		"restored": (*Holder).Restore,
	} {
		variant(t, name, func(w *World) {
			five, holders := marked(w)
			old := holders[0].Backup()
			kept := saveAndMark(w, "kept")
			for _, h := range holders {
				trouble(h, old)
			}
			// Without holders the first survey begins within 300 ms, and the roll call takes a few.
			limit := 400 * ms
			if name == "one down" || name == "one slow" {
				limit += 2 * second
			} else if name == "slow" {
				limit += 40 * second // until a survey waits for longer than their round trip
			}
			for range 3 {
				restartAll(five)
				era := w.Roster().Era
				w.Require("a roll call ends in time", w.Within(limit, func() bool { return five[0].Status().Era > era }))
				seated(w, five...)
				w.Run(2 * second)
			}
			staysServing(w, five...)
			kept()
		})
	}
}

func TestARollCallWaitsForAHolderThatIsSlowToStart(t *testing.T) {
	scenario(t, func(w *World) {
		five, holders, backups := markedPastBackups(w)
		for _, h := range holders[1:] {
			h.Restore(nil) // these answer at once, and know nothing
		}
		holders[0].Down = true
		restartAllOn(five, backups)
		noRollCall(w, second)
		holders[0].Down = false
		noRollCall(w, 5*second)
		allLatched(w, five)
		recoverExcused(w, five)
	})
}

func TestARollbackThatSlipsThroughLatchesWhenAHolderReturns(t *testing.T) {
	for _, load := range []string{"busy", "idle"} {
		variant(t, load, func(w *World) {
			five, holders, backups := markedPastBackups(w)
			slipThrough(w, five, holders, backups)
			if load == "idle" {
				w.Idle(time.Hour)
			}
			w.Run(5 * second)
			holders[3].Down = false
			w.Require("all five stop within moments", w.Within(w.Timing.Mark+500*ms, func() bool {
				return !slices.ContainsFunc(five, func(p *Process) bool { return !p.Is(voter.RecoveryRequired)() })
			}))
			allLatched(w, five)
			recoverExcused(w, five)
			setDown(holders, false)
			staysServing(w, five...)
		})
	}
}

func TestALeaderThatWakesAfterAnHonestRollCallDoesNotLatchOnTheNewErasMark(t *testing.T) {
	scenario(t, func(w *World) {
		five, _ := marked(w)
		sleeper := five[0]
		w.Run(w.Timing.Mark / 2)
		// It stays cut off from its group, though not from the holders.
		defer w.Catch(func(p Packet) bool { return p.From == sleeper || p.To == sleeper }).Lift()
		sleeper.Pause()
		five[0] = sleeper.Twin(sleeper.Dir.Copy())
		restartAll(five[1:])
		seated(w, five...)
		kept := saveAndMark(w, "kept")
		sleeper.Resume()
		staysServing(w, five...)
		w.Require("the sleeper has seen no rollback", sleeper.Status().MissingEntries == 0)
		kept()
	})
}

func TestANewLeaderMarksNothingUntilItHasCommittedInItsOwnTerm(t *testing.T) {
	scenario(t, func(w *World) {
		five, holders := marked(w)
		kept := saveAndMark(w, "kept")
		acks := w.Catch(func(p Packet) bool { return p.holds(pb.MsgAppResp) })
		five[0].Kill()
		w.AwaitNext("raft: leader elected")
		w.Run(200 * ms)
		w.Require("no mark is of the new term", holders[0].Marks()[0].End.Term < w.referee.term)
		restartAll(five)
		acks.Lift()
		seated(w, five...)
		kept()
	})
}

func TestOneBackupRestoredTwiceIsNotTakenForOneEra(t *testing.T) {
	scenario(t, func(w *World) {
		w.AllowUnmarked = true // or the old data would take no writes
		five, holders := marked(w)
		w.Idle(time.Hour)
		w.Run(w.Timing.LogTime + 100*ms)
		defer onlyCoordinator(w, 0).Lift() // so that both roll calls have the same term
		backups := backUpAll(five)
		restartAllOn(five, backups) // nothing is lost this time
		seated(w, five...)
		first := w.Roster().Founding()
		saveAndMark(w, "lost")

		slipThrough(w, five, holders, backups)
		second := five[0].Status().Roster.Founding()
		w.Require("the foundings differ only by ID", second.Era == first.Era && second.Index == first.Index)
		overtake(w, holders[0].Marks()[0])
		setDown(holders, false)
		w.Await("the group latches", func() bool { return five[0].Status().MissingEntries > 0 })
	})
}

// overtake writes until the leader's term and index are no less than a mark's.
func overtake(w *World, m marks.Mark) {
	for i := 0; w.Leader().Status().Applied <= m.End.Index; i++ {
		ask(w, w.Leader(), create(w, fmt.Sprint("filler", i)))
	}
	w.Require("the term has caught up too", w.Leader().Status().Term >= m.End.Term)
}

func TestARolledBackEraThatOvertakesTheMarkNeitherCoversNorReplacesIt(t *testing.T) {
	scenario(t, func(w *World) {
		w.AllowUnmarked = true // or the old data would take no writes
		five, holders, backups := markedPastBackups(w)
		slipThrough(w, five, holders, backups)
		evidence := holders[0].Marks()[0]
		overtake(w, evidence)
		holders[0].Down = false
		allLatched(w, five)
		held := holders[0].Marks()
		w.Require("the holder has a mark of each history", len(held) == 2 && held[0].Signature == evidence.Signature)
	})
}

// The lost era is not older than the one that replaces it, so this is no fork in the sense of [message.Fork].
func TestARollbackPastARollCallIsNoticedThoughTheLostEraIsTheNewer(t *testing.T) {
	scenario(t, func(w *World) {
		five, holders := marked(w)
		backups := backUpAll(five)
		for range 3 {
			restartAll(five)
			seated(w, five...)
		}
		saveAndMark(w, "lost")
		slipThrough(w, five, holders, backups)
		w.Require("the lost era has the greater number", holders[0].Marks()[0].Position().Era > five[0].Status().Era)
		setDown(holders, false)
		allLatched(w, five)
	})
}

func TestAHolderThatFallsSilentClearsNoLatch(t *testing.T) {
	scenario(t, func(w *World) {
		five, holders, backups := markedPastBackups(w)
		restartAllOn(five, backups)
		allLatched(w, five)
		setDown(holders, true)
		restartAll(five[1:])
		five[0] = five[0].RestartOn(backups[0].Copy()) // this one must learn of the mark from the others
		noRollCall(w, 5*second)
		allLatched(w, five)
		recoverExcused(w, five)
	})
}

func TestTwoLaggardsAloneAreNoEvidenceOfLoss(t *testing.T) {
	scenario(t, func(w *World) {
		five, _ := marked(w)
		w.Isolate(five[3:]...)
		kept := saveAndMark(w, "kept")
		kill(five[:3]...)
		w.Heal()
		w.Throughout(10*second, "they do not speak of a rollback", func() bool {
			return five[3].Status().MissingEntries+five[4].Status().MissingEntries == 0
		})
		restartAll(five[:3])
		seated(w, five...)
		kept()
	})
}

func TestAMarkThatIsNewerThanASurveysAnswersRaisesNoAlarm(t *testing.T) {
	scenario(t, func(w *World) {
		five, holders := marked(w)
		holders[0].Down = true
		restartAll(five)
		// This process is still waiting for that holder when the others have restarted the group.
		usual := w.Timing
		w.Timing.Holders = time.Minute
		patient := five[4].Twin(w.NewDirectory())
		w.Timing = usual
		defer w.Catch(func(p Packet) bool { return p.From == patient && is[message.Claim](p) }).Lift()
		seated(w, five...)
		w.Run(2 * w.Timing.Mark) // until the others have a mark of the new era
		holders[0].Restore(holders[1].Backup())
		holders[0].Down = false
		w.Throughout(3*second, "it sees no rollback", func() bool { return patient.Status().MissingEntries == 0 })
		patient.Kill()
	})
}

// forge gives every holder a mark of an era that no clock will reach, as a thief of the group's key could.
func forge(holders []*Holder, key ed25519.PrivateKey) {
	m := marks.Mark{History: history.History{Foundings: []roster.Founding{{Era: 1 << 60, Index: 1}}}}
	m.End.Term, m.End.Index = 1<<60, 2
	for _, h := range holders {
		h.marks = marks.NewHolder(fleetName, func(int) ed25519.PublicKey { return key.Public().(ed25519.PublicKey) })
		h.marks.Answer(marks.Message{Mark: new(m.Sign(fleetName, key))})
	}
}

func TestAMarkThatDoesNotVerifyIsIgnored(t *testing.T) {
	scenario(t, func(w *World) {
		five, holders := marked(w)
		forge(holders[:1], operatorKey)
		staysServing(w, five...)
		restartAll(five)
		seated(w, five...)
	})
}

func TestRecoverRefusesAMarkFromTheFutureAndNewKeysVoidIt(t *testing.T) {
	scenario(t, func(w *World) {
		five, holders := marked(w)
		kept := save(w, "kept")
		w.Excuse()
		forge(holders, w.GroupKey)
		allLatched(w, five)
		var refusal error
		w.Survey(five[0], func(plan orders.Plan) { refusal = w.Confirm(orders.Recover, five[0], plan) })
		w.Await("recover refuses", func() bool { return refusal != nil && strings.Contains(refusal.Error(), "rotate routes") })

		w.GroupKey = operatorKey
		for _, h := range holders {
			h.Restore(h.Backup())
		}
		restartAll(five)
		for _, p := range five {
			w.Await("it serves again", p.Is(voter.Serving))
		}
		kept()
	})
}

func TestAGroupThatWasFormedByAClockFarAheadCanBeRecoveredFromARollback(t *testing.T) {
	scenario(t, func(w *World) {
		w.OperatorAhead = 1000 * time.Hour
		five, _, backups := markedPastBackups(w)
		w.OperatorAhead = 0
		for range 2 { // each begins an era that the backups know nothing of
			restartAll(five)
			seated(w, five...)
			saveAndMark(w, fmt.Sprint("lost at ", w.now))
		}
		w.Excuse()
		restartAllOn(five, backups)
		allLatched(w, five)
		recoverExcused(w, five)
		staysServing(w, five...)
	})
}

// That era is further from the backups' terms than the margin of an order reaches.
func TestRecoverOutranksTheMarkOfAnEraThatAClockAnHourAheadBegan(t *testing.T) {
	scenario(t, func(w *World) {
		five, _, backups := markedPastBackups(w)
		w.Excuse()
		for _, ahead := range []time.Duration{time.Hour, 0} {
			w.OperatorAhead = ahead
			restartAllOn(five, backups)
			allLatched(w, five)
			recoverExcused(w, five)
			saveAndMark(w, fmt.Sprint("saved at ", w.now))
		}
		staysServing(w, five...)
	})
}

func TestAnIdleLeaderRepeatsItsMarkToAHolderThatHasLostIt(t *testing.T) {
	scenario(t, func(w *World) {
		five, holders := marked(w)
		w.Idle(time.Hour)
		holders[1].Down = true
		w.Run(15 * second)
		w.Require("the leader says who is silent", five[0].Status().Holders[1].Silent && !five[0].Status().Holders[0].Silent)
		holders[0].Restore(nil)
		w.Require("the mark is held again", w.Within(12*second, func() bool { return len(holders[0].Marks()) == 1 }))
	})
}

// verdictOf has a process judge a client's position.
func verdictOf(w *World, p *Process, position history.Position) (verdict history.Verdict) {
	done := false
	p.input(func(now time.Duration) {
		p.voter.Judge(now, voter.Write{Position: position}, func(v history.Verdict, _ *voter.Refusal) { verdict, done = v, true })
	})
	w.Await("there is a verdict or a refusal", func() bool { return done })
	return verdict
}

func TestAClientsPositionIsJudgedExactlyAcrossARecovery(t *testing.T) {
	scenario(t, func(w *World) {
		five, _ := marked(w)
		early := five[0].voter.Position()
		w.Run(second)
		backups := backUpAll(five)
		saveAndMark(w, "lost")
		late := five[0].voter.Position()
		restartAll(five)
		seated(w, five...)
		w.Require("a roll call keeps it", verdictOf(w, five[1], late) == history.Held)
		later := five[1].voter.Position()

		restartAllOn(five, backups)
		allLatched(w, five)
		w.Require("a latched group gives no verdict", verdictOf(w, five[1], early) == "")
		recoverExcused(w, five)
		w.Require("what the backup had is held", verdictOf(w, five[1], early) == history.Held)
		w.Require("the rest is lost", verdictOf(w, five[1], late) == history.Lost && verdictOf(w, five[2], later) == history.Lost)
		staysServing(w, five...)
	})
}

func TestALeaderOfAnEndedEraDoesNotTellAClientThatItsWritesAreLost(t *testing.T) {
	scenario(t, func(w *World) {
		five, _ := marked(w)
		sleeper := five[0]
		defer w.Catch(func(p Packet) bool { return p.From == sleeper || p.To == sleeper }).Lift()
		sleeper.Pause()
		five[0] = sleeper.Twin(sleeper.Dir.Copy())
		restartAll(five[1:])
		seated(w, five...)
		sleeper.Resume()
		w.Require("it gives no verdict", verdictOf(w, sleeper, five[1].voter.Position()) == "")
	})
}

func TestFormingAGroupDoesNotWaitForHoldersThatHaveNotStarted(t *testing.T) {
	scenario(t, func(w *World) {
		holders := w.AddHolders(5)
		setDown(holders, true)
		w.Form()
		w.Require("it is formed sooner than a restart would be", w.Now() < w.Timing.Holders)
		w.Require("it is ready, and serves reads", w.allReady() && ask(w, w.Leader(), get("other")).Refusal == nil)
		setDown(holders, false)
		w.StartLoad(400 * ms)
	})
}

func TestAFloodOfPositionsLeavesRoomForReadinessProbes(t *testing.T) {
	scenario(t, func(w *World) {
		five, _ := marked(w)
		const clients = 1000
		lost, ready := 0, false
		five[0].input(func(now time.Duration) {
			for range clients {
				five[0].voter.Judge(now, voter.Write{Position: history.Position{Era: 1 << 60}}, func(v history.Verdict, _ *voter.Refusal) {
					if v == history.Lost {
						lost++
					}
				})
			}
			five[0].voter.Ready(now, func(err error) { ready = err == nil })
		})
		w.Await("all are answered", func() bool { return lost == clients && ready })
	})
}

func TestLogTimeAloneIsMarkedSeldomAndAWriteAtOnce(t *testing.T) {
	scenario(t, func(w *World) {
		w.Timing.LogTime = 2 * second // more often than marks are refreshed
		_, holders := marked(w)
		w.Idle(time.Hour)
		lasting := create(w, "lasting")
		lasting.TTL = time.Hour
		w.Do(lasting)
		w.Run(15 * second)
		kept, committed := w.Count("marks: kept by a holder"), w.referee.last.Index
		w.Run(30 * second)
		w.Require("log time has moved", w.referee.last.Index > committed+10)
		w.Require("it was marked every ten seconds", w.Count("marks: kept by a holder")-kept <= 4*len(holders))

		save(w, "news")
		written := w.referee.last.Index
		w.Require("a write is marked", w.Within(w.Timing.Mark+100*ms, func() bool { return holders[0].Marks()[0].End.Index >= written }))
	})
}
