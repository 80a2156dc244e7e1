//go:build full

package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/serve/courier"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// loseEveryRecord restarts the witnesses with none, for an operator who knows of no later era.
func loseEveryRecord(w *World, groups ...*World) {
	for _, x := range w.Witnesses {
		x.destroy()
	}
	for _, x := range w.Witnesses {
		x.LoseRecords()
	}
	for _, g := range groups {
		g.unrivalled = true
		g.Await("the group stops", func() bool { return g.Leader() == nil })
	}
	w.Run(5 * second)
}

// Two eastern voters fall behind first, so the last writes are in the west and on just one eastern disk.
func TestTheEastGoesOnWithNoRecordAndLosesNothing(t *testing.T) {
	play(t, seedsWithWitnesses()/5, func(w *World) {
		east, west := inTwoSites(w, 5*ms)
		behind := slices.DeleteFunc(slices.Clone(east), func(p *Process) bool { return p == w.Leader() })
		pause(behind...)
		w.Run(w.rng.upTo(60 * ms))
		op := create(w, "last")
		first := w.Do(op)
		kill(west...)
		w.Run(w.rng.upTo(second))
		resume(behind...)
		w.MarkWest(true)
		loseEveryRecord(w, w)
		plan := awaitRecoveryPlan(w)
		w.Require("the plan loses nothing", plan.Groups[0].Attested && !plan.Groups[0].Lossy && !plan.GoesByClocks())
		era := w.Roster().Era
		w.pledge(plan.Pledger(), w.now+askPatience, func(err error) {
			w.Require("the hash slots are pledged", err == nil)
			w.recovering = plan.Begin(plan.Groups[0])
			w.recover(w.recovering, east[0], plan.Groups[0].Finding, w.now+askPatience)
		})
		w.Await("it is founded", func() bool { return w.Roster().Era != era })
		w.AwaitWrite()
		again := w.Do(op)
		w.Require("a repeat gets its first reply", again.Status == session.OK && again.Version == first.Version)
		w.Require("no client is told of a loss", w.Leader().voter.Sessions().RestoreNumber() == 0 && len(w.Leader().Status().Unrepaired) == 0)
		for _, p := range west {
			p.Restart()
		}
		w.Settle()
	})
}

// Only one eastern voter has had the last write, and its disk goes back to before that.
func TestOnlyThreeVotersThatRememberAttestALog(t *testing.T) {
	for name, goBack := range map[string]func(p *Process, old *Directory){
		"it restarts": func(p *Process, old *Directory) { p.RestartOn(old) },
		"it runs on":  func(p *Process, old *Directory) { p.Dir.Restore(old) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, scriptSeeds(), func(w *World) {
				east, west := inTwoSites(w, time.Hour)
				leader := w.Leader()
				old := leader.Dir.Copy()
				trap := w.Catch(func(p Packet) bool { return p.To != leader && slices.Contains(east, p.To) })
				save(w, "last")
				loseEveryRecord(w, w)
				kill(west...)
				goBack(leader, old)
				trap.Lift()
				w.Run(10 * second)
				w.Require("the plan may lose writes", awaitRecoveryPlan(w).Groups[0].Lossy)
			})
		})
	}
}

func TestVotersThatKnowOfALaterEraAttestNothing(t *testing.T) {
	play(t, scriptSeeds(), func(w *World) {
		east, west := inTwoSites(w, 400*ms)
		takeOver(w, east, west, func(...*Process) {})
		cutFromWitnesses(w)
		w.Await("the east is fenced", func() bool {
			return slices.ContainsFunc(east, func(p *Process) bool { return p.Status().Role == voter.NoRole })
		})
		kill(slices.DeleteFunc(w.Processes(), func(p *Process) bool { return slices.Contains(east, p) })...)
		loseEveryRecord(w, w)
		w.Require("the plan may lose writes", awaitRecoveryPlan(w).Groups[0].Lossy)
	})
}

func TestAMoveThatLosesEveryRecordLosesNothing(t *testing.T) {
	for name, stop := range map[string]func(*Fleet){
		"before its parcel arrives": func(f *Fleet) { f.catch = func(*courier.Batch) bool { return true } },
		"before its source is told": func(f *Fleet) {
			f.holdReceipt = func(r courier.Receipt, _ func()) bool { return r.Stage == keyspace.Installed }
		},
	} {
		t.Run(name, func(t *testing.T) {
			ownersScenario(t, 2, func(f *Fleet, kept func()) {
				stop(f)
				instruct(f, f.Sign(1, ue))
				f.Run(2 * second)
				loseEveryRecord(f.World, f.Groups...)
				f.catch, f.holdReceipt = nil, nil
				e := examineAll(f)
				e.Unrivalled = true
				plan := rescue.NewPlan(f.operator(), e, false)
				f.Require("both groups are attested", plan.Groups[0].Attested && plan.Groups[1].Attested)
				f.awaitCall("the hash slots are pledged", func(done func()) { f.pledge(plan.Pledger(), f.now+askPatience, func(error) { done() }) })
				carryOut(f, plan)
				servedBy(f, 1)
				kept()
			})
		})
	}
}
