package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/replica"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/witness"
)

// These are about the records' part in an automatic roll call. No run is excused, however many slots are unsound.

// atRestWithWitnesses returns a group that has served, and whose clients are now idle. The first process leads.
func atRestWithWitnesses(w *World, count int) (five []*Process) {
	w.AddWitnesses(count)
	serving(w)
	w.Idle(time.Hour)
	w.Run(3 * second)
	return w.Processes()
}

// copiesApart starts processes on copies of some disks, where all the originals look dead.
func copiesApart(w *World, of ...*Process) (copies []*Process) {
	for _, p := range of {
		copies = append(copies, p.Twin(p.Dir.Copy()))
	}
	w.Isolate(copies...)
	w.Rejecting = true
	return copies
}

// cutFromWitnesses has every witness deaf to just these processes.
func cutFromWitnesses(w *World, ps ...*Process) {
	ps = slices.Clone(ps)
	for _, x := range w.Witnesses {
		x.DeafTo = func(p *Process) bool { return slices.Contains(ps, p) }
	}
}

func isRequest(op witness.Op) func(Exchange) bool {
	return func(e Exchange) bool { return e.Op == op && e.Reply == nil }
}

// waitsBecause waits until p gives this reason, and checks that it neither latches nor goes on.
func waitsBecause(w *World, p *Process, reason string) {
	w.Await(p.String()+" says: "+reason, func() bool { return strings.Contains(p.Status().Reason, reason) })
	noRollCall(w, 10*second)
	w.Require("that is no latch", p.Is(voter.NoQuorum)())
}

func TestARollbackOfEveryDataDiskLatchesAndTheRightDisksClearThat(t *testing.T) {
	for _, witnesses := range []int{1, 2} {
		variant(t, fmt.Sprint(witnesses, " witnesses"), func(w *World) {
			five := atRestWithWitnesses(w, witnesses)
			backups := backUpAll(five)
			kept := save(w, "saved")
			w.Run(2 * second) // or the records' tails would put the write back
			latest := backUpAll(five)
			restartAllOn(five, backups)
			latched(w, five[0], "the witnesses have recorded")
			w.Require("it says that entries are missing", five[0].Status().MissingEntries > 0)
			restartAllOn(five, latest)
			seated(w, five...)
			kept()
		})
	}
}

// The write is in no log, and only one record has it, in its tail.
func TestAFounderAppendsTheTailOfEitherRecord(t *testing.T) {
	for deaf := range 2 {
		variant(t, fmt.Sprint("witness ", deaf, " has missed it"), func(w *World) {
			five := atRestWithWitnesses(w, 2)
			w.Witnesses[deaf].Down = true
			for i := range 5 { // the leader comes to prefer the other
				save(w, fmt.Sprint("earlier ", i))
			}
			w.Run(3 * second)
			backups, base := backUpAll(five), five[0].Status().Applied
			notes := w.CatchQueries(func(e Exchange) bool { return e.Op == witness.Note && e.Base.Index > base })
			kept := save(w, "saved")
			restartAllOn(five, backups)
			notes.Lift()
			w.Witnesses[deaf].Down = false
			seated(w, five...)
			kept()
		})
	}
}

func TestALogMustFitBothRecords(t *testing.T) {
	for deaf := range 2 {
		variant(t, fmt.Sprint("witness ", deaf, " lags"), func(w *World) {
			five := atRestWithWitnesses(w, 2)
			backups := backUpAll(five)
			w.Witnesses[deaf].Down = true
			save(w, "saved")
			w.Run(2 * second)
			restartAllOn(five, backups)
			w.Witnesses[deaf].Down = false
			latched(w, five[0], "the witnesses have recorded")
		})
	}
}

func TestARollCallWaitsForASilentWitness(t *testing.T) {
	scenario(t, func(w *World) {
		five := atRestWithWitnesses(w, 2)
		w.Witnesses[1].Down = true
		restartAll(five)
		waitsBecause(w, five[0], "witnesses [1] do not answer")
		w.Witnesses[1].Down = false
		seated(w, five...)
	})
}

func TestARollCallWaitsForADroppedWitnessThatIsStillTheGroups(t *testing.T) {
	scenario(t, func(w *World) {
		five := atRestWithWitnesses(w, 2)
		w.Witnesses[1].Down = true
		w.Await("its record is dropped", func() bool { return len(w.Roster().Records) == 1 })
		w.Run(second)
		restartAll(five)
		noRollCall(w, 20*second)
		w.Witnesses[1].mend()
		seated(w, five...)
	})
}

func TestARollCallNeedsOnlyThreeVotersOfEachWitness(t *testing.T) {
	scenario(t, func(w *World) {
		five := atRestWithWitnesses(w, 2)
		for _, x := range w.Witnesses {
			pause(x.Processes()[:2]...)
		}
		restartAll(five)
		seated(w, five...)
		save(w, "saved")()
	})
}

// The old disks and their fleet.toml both name only a record that the group has since left behind.
func TestARecordThatWasDroppedFoundsNoEra(t *testing.T) {
	scenario(t, func(w *World) {
		five := atRestWithWitnesses(w, 1)
		w.AddWitnesses(1)
		w.Configured = []int{0, 1}
		w.Await("both are in use", func() bool { return len(w.Roster().Records) == 2 && w.Roster().Joining == witness.ID{} })
		w.Run(3 * second)
		backups := backUpAll(five)
		w.Witnesses[0].Down, w.Configured = true, []int{1}
		w.Await("the first is dropped", func() bool { return len(w.Roster().Records) == 1 })
		save(w, "saved")
		w.Run(2 * second)
		restartAllOn(five, backups)
		w.Witnesses[0].Down, w.Configured = false, []int{0}
		latched(w, five[0], "the witnesses have recorded")
	})
}

func TestCopiesBeginNoRollCallWhileTheirOriginalsGetReceipts(t *testing.T) {
	scenario(t, func(w *World) {
		five := atRestWithWitnesses(w, 2)
		copies := copiesApart(w, five[:3]...)
		waitsBecause(w, copies[0], "still giving receipts")
		w.Require("only the original is ready", five[0].Ready() && !copies[0].Ready())
		kill(copies...)
	})
}

// fencedByCopies has three copies found an era while all five originals are alive, and cannot reach the witnesses.
func fencedByCopies(w *World) (originals, copies []*Process) {
	originals = atRestWithWitnesses(w, 2)
	pause(originals...)
	cutFromWitnesses(w, originals...)
	copies = copiesApart(w, originals[:3]...)
	seated(w, copies...)
	saveAmong(w, copies, "on the copies")
	resume(originals...)
	w.Await("the originals have a leader", func() bool { return leaderAmong(originals...) != nil })
	return originals, copies
}

func TestThreeCopiesNeverServeBesideTheirOriginals(t *testing.T) {
	scenario(t, func(w *World) {
		originals, copies := fencedByCopies(w)
		old := leaderAmong(originals...)
		w.Require("the originals save nothing", ask(w, old, create(w, "on the originals")).Refusal != nil)
		w.Require("and read nothing", ask(w, old, get("on the copies")).Refusal != nil)
		w.Require("only the copies are ready", copies[0].Ready() && !slices.ContainsFunc(originals, (*Process).Ready))
		w.Rejecting = false
		w.Heal()
		cutFromWitnesses(w)
		seated(w, slices.Concat(copies, originals[3:])...)
		w.Require("the copies' write is kept", hasKey(w, w.Processes(), "on the copies"))
	})
}

// The successor has kept the slot's seal. The fenced era gives the slot another, and commits that.
func TestADiskThatAFencedEraHasSeatedStillRejoinsItsSuccessor(t *testing.T) {
	scenario(t, func(w *World) {
		originals, copies := fencedByCopies(w)
		restart(&originals[4])
		cutFromWitnesses(w, originals...)
		w.Await("the fenced era seats it", func() bool { return originals[4].Status().Role == voter.Follower })
		w.Run(second)
		kill(originals[:3]...)
		w.Rejecting = false
		w.Heal()
		cutFromWitnesses(w)
		seatedWithoutRebuild(w, originals[4], copies[0])
	})
}

// raiseTerms has some voters elect leaders until they have committed an entry in a term.
func raiseTerms(w *World, side []*Process, term uint64) {
	for leaderAmong(side...).Status().Term < term {
		failoverTime(w, side...)
		w.Run(second)
	}
}

func TestALaterEraOutranksTheLaterTermsOfOneThatIsFenced(t *testing.T) {
	scenario(t, func(w *World) {
		originals, copies := fencedByCopies(w)
		raiseTerms(w, originals, copies[0].Status().Term+1)
		kill(originals[:3]...)
		w.Rejecting = false
		five := slices.Concat(copies, originals[3:])
		restartAll(five)
		w.Heal()
		seated(w, five...)
		w.Require("the later era's write is kept", hasKey(w, five, "on the copies"))
	})
}

// The fenced era has come further in the very term that its successor is in. A directory ranks its logs by term and index.
func TestADirectoryPrefersItsNewLogToThatOfAFencedEra(t *testing.T) {
	scenario(t, func(w *World) {
		originals, copies := fencedByCopies(w)
		term := copies[0].Status().Term
		raiseTerms(w, originals, term)
		for leaderAmong(originals...).Status().Applied < copies[0].Status().Applied+20 {
			slot := slices.IndexFunc(originals, func(p *Process) bool { return !p.leads() })
			restart(&originals[slot])
			cutFromWitnesses(w, originals...)
			w.Run(second)
		}
		p := originals[4]
		w.Require("the terms are equal", p.look().Log.Last.Term == term)
		kill(originals[:4]...)
		w.Rejecting = false
		w.Heal()
		w.Await("it is seated", p.Seated) // and keeps its older log, since it gets no receipt
		w.Run(second)
		best, err := replica.RosterAtEnd(p.look().Log)
		w.Require("its best log is of the later era", err == nil && best.Era == w.Roster().Era)
		restart(&originals[3])
	})
}

// One witness is recovered after the survey has found both records.
func TestAFounderLooksForTheWholeSetAgain(t *testing.T) {
	scenario(t, func(w *World) {
		w.Timing.Promise *= 10
		five := atRestWithWitnesses(w, 2)
		rechecks := w.Catch(is[message.Recheck])
		restartAll(five)
		w.Await("all have promised", func() bool { return len(rechecks.Caught) > 0 })
		w.Witnesses[0].LoseRecords()
		rechecks.Lift()
		w.AwaitNext("roll call: log reported")
		noFounding(w, 5*second)
	})
}

func TestAWriteBetweenAFoundersReadAndItsTakeIsNotLost(t *testing.T) {
	scenario(t, func(w *World) {
		originals := atRestWithWitnesses(w, 2)
		pause(originals...)
		takes := w.CatchQueries(isRequest(witness.Take))
		w.Timing.Promise *= 4 // the copies wait patiently
		copies := copiesApart(w, originals[:3]...)
		w.Timing.Promise /= 4
		w.Await("a founder has read the records", func() bool { return len(takes.Caught) > 0 })
		resume(originals...)
		w.Await("the originals save a write", func() bool {
			leader := leaderAmong(originals...)
			return leader != nil && ask(w, leader, create(w, "saved")).Refusal == nil
		})
		w.Run(2 * second)
		takes.Lift()
		takes.Release()
		noFounding(w, 15*second)
		w.Require("the originals still have it", hasKey(w, originals, "saved"))
		kill(copies...)
	})
}

func TestAFounderThatHasTakenOnlyOneRecordFoundsNothing(t *testing.T) {
	scenario(t, func(w *World) {
		originals := atRestWithWitnesses(w, 2)
		era, founded := w.Roster().Era, w.Count("roll call: era founded")
		pause(originals...)
		takes := w.CatchQueries(func(e Exchange) bool { return e.Op == witness.Take && e.Witness == 1 })
		copies := copiesApart(w, originals[:3]...)
		w.Await("one record is taken", func() bool { return w.Witnesses[0].Records()[0].Owner.Era > era })
		w.Throughout(10*second, "no era is founded", func() bool { return w.Count("roll call: era founded") == founded })
		kill(copies...)
		takes.Lift()
		w.Rejecting = false
		restartAll(originals) // no disk of theirs has heard of the era that owns that record
		seated(w, originals...)
	})
}

// The first founder writes its founding, and the second dies before it can. The records have been granted to both, and name only the second as their owner.
func TestTheLogOfAFoundingThatNeverServedStillFits(t *testing.T) {
	scenario(t, func(w *World) {
		five := atRestWithWitnesses(w, 2)
		kept := save(w, "saved")
		chunks := w.Catch(is[message.Chunk])
		restartAll(five)
		w.AwaitNext("roll call: era founded")
		w.Run(100 * ms)
		first := w.Witnesses[0].Records()[0].Owner
		replies := w.CatchQueries(func(e Exchange) bool { return e.Op == witness.Take && e.Reply != nil })
		restartAll(five)
		w.Await("a second founder has taken the records", func() bool { return len(replies.Caught) > 1 })
		w.Require("they have another owner", w.Witnesses[0].Records()[0].Owner != first)
		restartAll(five)
		chunks.Lift()
		replies.Lift()
		seated(w, five...)
		kept()
	})
}

func TestThreeCopiesThatWereRefusedCallNoRoll(t *testing.T) {
	scenario(t, func(w *World) {
		five := atRestWithWitnesses(w, 2)
		var copies []*Process
		for slot, dir := range backUpAll(five[:3]) {
			copies = append(copies, five[slot].Twin(dir))
			refused(w, copies[slot], evidence.IncumbentAnswers)
		}
		kill(five...)
		noRollCall(w, 20*second)
		restartAll(five)
		seated(w, five...)
	})
}
