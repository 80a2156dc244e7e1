package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/history"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/voter"
)

const missing = "the witnesses have recorded"

// servingWithWitnesses returns a data group under load. The first process leads.
func servingWithWitnesses(w *World) (five []*Process) {
	w.Be(DataGroup)
	serving(w)
	return w.Processes()
}

// pastTails waits until the records' bases have all that is saved. Until then a founder would take it from their tails.
func pastTails(w *World) { w.Run(w.Timing.Note + 200*ms) }

func savePastTails(w *World, key string) (kept func()) {
	kept = save(w, key)
	pastTails(w)
	return kept
}

// servingPastBackups is servingWithWitnesses, with backups of all five that lack a saved write.
func servingPastBackups(w *World) (five []*Process, backups []*Directory) {
	five = servingWithWitnesses(w)
	backups = backUpAll(five)
	savePastTails(w, "lost")
	return five, backups
}

func setDown(witnesses []*Witness, down bool) {
	for _, x := range witnesses {
		x.Down = down
	}
}

func delayWitnesses(w *World, delay time.Duration) {
	for _, x := range w.Witnesses {
		x.Delay = delay
	}
}

// awaitsWitnesses requires that no roll call begins, and that each process says why without calling for an operator.
func awaitsWitnesses(w *World, five []*Process) {
	noRollCall(w, 20*second)
	for _, p := range five {
		s := p.Status()
		w.Require("it says that it waits for a witness", s.State == voter.NoQuorum && s.Advice == "" &&
			slices.Contains(s.Doubts, evidence.WitnessSilent))
	}
}

func backUpAll(ps []*Process) (backups []*Directory) {
	for _, p := range ps {
		backups = append(backups, p.Dir.Copy())
	}
	return backups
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
			five := servingWithWitnesses(w)
			spoiled := len(strings.TrimRight(mix, "l"))
			backups := backUpAll(five)
			w.Isolate(five[spoiled:]...)
			w.Run(50 * ms)
			before := w.referee.last.Index
			savePastTails(w, "lost")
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

func TestARollbackIsJudgedAfreshWhenABetterLogAnswers(t *testing.T) {
	scenario(t, func(w *World) {
		five := servingWithWitnesses(w)
		backups := backUpAll(five)
		kept := savePastTails(w, "kept")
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

// A roll call needs four round trips to each witness, but to no one voter of theirs.
func TestAnHonestRestartNeedsNoOperatorHoweverSlowItsWitnesses(t *testing.T) {
	const prompt = 400 * ms // the first survey begins within 300 ms, and the roll call takes a few
	for _, c := range []struct {
		name    string
		limit   time.Duration
		trouble func(*Witness)
	}{
		{"nothing", prompt, func(*Witness) {}},
		{"their leaders are down", prompt + 2*second, func(x *Witness) { x.Leader().Kill() }},
		{"their leaders are slow", prompt + 2*second, func(x *Witness) { x.Leader().lag = 3 * second }},
		{"one is slow", prompt + 40*second, func(x *Witness) { x.ward.Witnesses[0].Delay = 3 * second }},
		{"both are slow", prompt + 40*second, func(x *Witness) { x.Delay = 3 * second }},
	} {
		variant(t, c.name, func(w *World) {
			five := servingWithWitnesses(w)
			kept := savePastTails(w, "kept")
			var leaders []*Process
			for _, x := range w.Witnesses {
				leaders = append(leaders, x.Leader())
				c.trouble(x)
			}
			for range 3 {
				restartAll(five)
				era := w.Roster().Era
				w.Require("a roll call ends in time", w.Within(c.limit, func() bool { return five[0].Status().Era > era }))
				seated(w, five...)
				w.Run(2 * second)
			}
			staysServing(w, five...)
			restartAll(leaders)
			delayWitnesses(w, 0)
			kept()
		})
	}
}

// The other two keep their connections to the witnesses, and have had receipts.
func TestThreeVotersThatRestartDoNotWaitForReceiptsToStop(t *testing.T) {
	for name, first := range map[string]int{"with the leader": 0, "without it": 2} {
		variant(t, name, func(w *World) {
			five := servingWithWitnesses(w)
			w.Require("all are ready", w.allReady())
			restartAll(five[first:][:3])
			era := w.Roster().Era
			w.Await("a roll call ends", func() bool {
				w.Require("nobody waits for that", !slices.ContainsFunc(five, func(p *Process) bool {
					return strings.Contains(fmt.Sprint(p.Status().Evidence), "still giving receipts")
				}))
				return five[0].Status().Era > era
			})
		})
	}
}

func TestARolledBackGroupWaitsForASilentWitness(t *testing.T) {
	for silent := 1; silent <= 2; silent++ {
		variant(t, fmt.Sprint(silent, " silent"), func(w *World) {
			five, backups := servingPastBackups(w)
			restartAllOn(five, backups)
			setDown(w.Witnesses[:silent], true)
			awaitsWitnesses(w, five)
			setDown(w.Witnesses, false)
			allLatched(w, five)
			recoverExcused(w, five)
		})
	}
}

func TestAnHonestRestartGoesOnByItselfWhenItsWitnessesReturn(t *testing.T) {
	scenario(t, func(w *World) {
		five := servingWithWitnesses(w)
		kept := savePastTails(w, "kept")
		setDown(w.Witnesses, true)
		kill(five[2:]...)
		w.Await("it latches for want of three slots", five[0].Is(voter.RecoveryRequired))
		restartAll(five[2:])
		awaitsWitnesses(w, five)
		setDown(w.Witnesses, false)
		w.Require("it restarts soon", w.Within(6*second, five[0].Is(voter.Serving)))
		seated(w, five...)
		kept()
	})
}

func TestDisksFromBeforeARecoverServeNothing(t *testing.T) {
	scenario(t, func(w *World) {
		five := servingWithWitnesses(w)
		stale := backUpAll(five)
		restartAllOn(five[:3], []*Directory{w.NewDirectory(), w.NewDirectory(), w.NewDirectory()})
		restartAll(five[3:])
		w.Await("it latches", five[0].Is(voter.RecoveryRequired))
		w.Await("recover begins an era", func() bool {
			w.Order(orders.Recover, five[0])
			return w.Within(3*second, five[0].Is(voter.Serving))
		})
		seated(w, five...)
		kept := savePastTails(w, "kept")
		newer := slices.Clone(five)
		setDown(w.Witnesses, true)
		restartAllOn(five, stale)
		awaitsWitnesses(w, five)
		setDown(w.Witnesses, false)
		allLatched(w, five)
		for slot, p := range five {
			five[slot] = p.RestartOn(newer[slot].Dir)
		}
		seated(w, five...)
		kept()
	})
}

func TestALeaderThatWakesAfterAnHonestRollCallDoesNotLatchOnTheNewErasRecord(t *testing.T) {
	scenario(t, func(w *World) {
		five := servingWithWitnesses(w)
		sleeper := five[0]
		w.Run(w.Timing.Note / 2)
		// It stays cut off from its group, though not from the witnesses.
		defer w.Catch(func(p Packet) bool { return p.From == sleeper || p.To == sleeper }).Lift()
		sleeper.Pause()
		five[0] = sleeper.Twin(sleeper.Dir.Copy())
		restartAll(five[1:])
		seated(w, five...)
		kept := savePastTails(w, "kept")
		sleeper.Resume()
		staysServing(w, five...)
		w.Require("the sleeper has seen no rollback", sleeper.Status().MissingEntries == 0)
		kept()
	})
}

func TestANewLeaderNotesNothingUntilItHasCommittedInItsOwnTerm(t *testing.T) {
	scenario(t, func(w *World) {
		five := servingWithWitnesses(w)
		kept := savePastTails(w, "kept")
		acks := w.Catch(func(p Packet) bool { return p.holds(pb.MsgAppResp) })
		five[0].Kill()
		w.AwaitNext("raft: leader elected")
		w.Run(200 * ms)
		w.Require("no note is of the new term", w.Witnesses[0].Records()[0].Base.Term < w.referee.term)
		restartAll(five)
		acks.Lift()
		seated(w, five...)
		kept()
	})
}

func TestOneBackupRestoredTwiceIsNotTakenForOneEra(t *testing.T) {
	scenario(t, func(w *World) {
		five := atRestWithWitnesses(w, 2)
		defer onlyCoordinator(w, 0).Lift() // so that both roll calls would have the same term
		backups := backUpAll(five)
		restartAllOn(five, backups) // nothing is lost this time
		seated(w, five...)
		save(w, "lost")
		restartAllOn(five, backups)
		latched(w, five[0], "of another founding")
	})
}

func TestARollbackPastSeveralRollCallsIsNoticed(t *testing.T) {
	scenario(t, func(w *World) {
		five := servingWithWitnesses(w)
		backups := backUpAll(five)
		for range 3 {
			restartAll(five)
			seated(w, five...)
		}
		save(w, "lost")
		restartAllOn(five, backups)
		allLatched(w, five)
	})
}

func TestAWitnessThatFallsSilentLetsNoRolledBackGroupRestart(t *testing.T) {
	scenario(t, func(w *World) {
		five, backups := servingPastBackups(w)
		restartAllOn(five, backups)
		allLatched(w, five)
		setDown(w.Witnesses, true)
		restartAll(five[1:])
		five[0] = five[0].RestartOn(backups[0].Copy())
		awaitsWitnesses(w, five)
		setDown(w.Witnesses, false)
		allLatched(w, five)
		recoverExcused(w, five)
	})
}

func TestTwoLaggardsAloneAreNoEvidenceOfLoss(t *testing.T) {
	scenario(t, func(w *World) {
		five := servingWithWitnesses(w)
		w.Isolate(five[3:]...)
		kept := savePastTails(w, "kept")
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

// The process has the others' answers from before their roll call, and reads the records after it.
func TestARecordThatIsNewerThanASurveysAnswersRaisesNoAlarm(t *testing.T) {
	scenario(t, func(w *World) {
		five := servingWithWitnesses(w)
		restartAll(five)
		usual := w.Timing
		w.Timing.Survey = time.Minute
		patient := five[4].Twin(w.NewDirectory())
		w.Timing = usual
		reads := w.CatchQueries(func(e Exchange) bool { return e.From == patient })
		defer w.Catch(func(p Packet) bool { return p.From == patient && is[message.Claim](p) }).Lift()
		seated(w, five...)
		pastTails(w)
		w.Require("it has asked", len(reads.Caught) > 0)
		reads.Lift()
		reads.Release()
		w.Throughout(3*second, "it sees no rollback", func() bool { return patient.Status().MissingEntries == 0 })
		patient.Kill()
	})
}

func TestAGroupThatWasFormedByAClockFarAheadCanBeRecoveredFromARollback(t *testing.T) {
	scenario(t, func(w *World) {
		w.OperatorAhead = 1000 * time.Hour
		five, backups := servingPastBackups(w)
		w.OperatorAhead = 0
		for range 2 { // each begins an era that the backups know nothing of
			restartAll(five)
			seated(w, five...)
			savePastTails(w, fmt.Sprint("lost at ", w.now))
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
		five, backups := servingPastBackups(w)
		w.Excuse()
		for _, ahead := range []time.Duration{time.Hour, 0} {
			w.OperatorAhead = ahead
			restartAllOn(five, backups)
			allLatched(w, five)
			recoverExcused(w, five)
			savePastTails(w, fmt.Sprint("saved at ", w.now))
		}
		staysServing(w, five...)
	})
}

// verdictOf has a process judge a client's position.
func verdictOf(w *World, p *Process, position history.Position) (verdict history.Verdict) {
	done := false
	p.input(func(now time.Duration) {
		p.voter.Judge(now, voter.Write{Position: position}, false, func(j voter.Judgement, _ *voter.Refusal) { verdict, done = j.Verdict, true })
	})
	w.Await("there is a verdict or a refusal", func() bool { return done })
	return verdict
}

func TestAClientsPositionIsJudgedExactlyAcrossARecovery(t *testing.T) {
	scenario(t, func(w *World) {
		five := servingWithWitnesses(w)
		early := five[0].voter.Position()
		w.Run(second)
		backups := backUpAll(five)
		savePastTails(w, "lost")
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
		five := servingWithWitnesses(w)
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

func TestAFloodOfPositionsLeavesRoomForReadinessProbes(t *testing.T) {
	scenario(t, func(w *World) {
		five := servingWithWitnesses(w)
		const clients = 1000
		lost, ready := 0, false
		five[0].input(func(now time.Duration) {
			for range clients {
				five[0].voter.Judge(now, voter.Write{Position: history.Position{Era: 1 << 60}}, false, func(j voter.Judgement, _ *voter.Refusal) {
					if j.Verdict == history.Lost {
						lost++
					}
				})
			}
			five[0].voter.Ready(now, func(err error) { ready = err == nil })
		})
		w.Await("all are answered", func() bool { return lost == clients && ready })
	})
}
