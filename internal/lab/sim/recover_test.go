package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
)

// threeCopies does what the promises do not cover: it starts copies of three
// voters, whose originals carry on in a network apart, and look dead from this one.
func threeCopies(w *World) (originals, copies []*Process) {
	w.Be(LoneWitness)
	a, b, c, _, _ := serving(w)
	originals = []*Process{a, b, c}
	for _, p := range originals {
		copies = append(copies, p.Twin(p.Dir.Copy()))
	}
	w.Isolate(originals...)
	w.Rejecting = true
	w.Require("the originals go on saving writes", ask(w, a, create(w, "older era")).Refusal == nil)
	return originals, copies
}

// This is the stated limit, and shows that the referee can see a fork.
func TestThreeCopiesWhoseOriginalsLookDeadForkTheGroup(t *testing.T) {
	t.Parallel()
	_, err := Play(Options{Seed: 1}, func(w *World) {
		threeCopies(w)
		w.Run(10 * second)
	})
	if v, ok := errors.AsType[*Violation](err); !ok || v.Check != "fork" {
		t.Fatalf("got %v, want a fork; if the limit has been narrowed, say so in docs/evidence/promises.md", err)
	}
}

func TestWithManualRollCallsNoNumberOfCopiesForksTheGroup(t *testing.T) {
	scenario(t, func(w *World) {
		w.ManualRollCall = true
		originals, copies := threeCopies(w)
		latched(w, copies[0], `roll_call = "manual"`)
		w.Require("the originals still serve", originals[0].Ready())
		pick(w.rng, copies...).Kill() // or Settle might keep all three, and recover from them: that is beyond the limit
	})
}

func TestWhenForkedErasMeetBothLatchUntilRecover(t *testing.T) {
	scenario(t, func(w *World) {
		w.Excuse()
		originals, copies := threeCopies(w)
		seated(w, copies...)
		w.Heal()
		for _, p := range []*Process{originals[0], copies[0]} {
			latched(w, p, "the group has forked")
		}
		var kept []func() bool
		for _, p := range w.Processes() {
			kept = append(kept, unchanged(p.Dir))
			p.Restart()
		}
		anyone := w.Processes()[0]
		latched(w, anyone, "the group has forked")
		for _, intact := range kept {
			w.Require("every process has kept its bytes", intact())
		}
		recoverGroup(w, anyone)
		w.Run(10 * second)
		w.Require("the group serves, though both eras' copies are still about", w.Leader() != nil)
	})
}

// twoErasWithOneNumber has five disks and their copies each hold a roll call, out of each other's sight.
func twoErasWithOneNumber(w *World) (originals, copies []*Process) {
	w.Be(LoneWitness)
	w.Excuse()
	a, b, c, d, e := serving(w)
	sameTerm := onlyCoordinator(w, a.Slot)
	kill(a, b, c, d, e)
	for _, p := range []*Process{a, b, c, d, e} {
		copies = append(copies, p.Twin(p.Dir.Copy()))
	}
	restart(&a, &b, &c, &d, &e)
	w.Isolate(copies...)
	w.Rejecting = true
	w.Await("both serve", func() bool { return a.Is(voter.Serving)() && copies[0].Is(voter.Serving)() })
	w.Require("their eras have one number", a.Status().Era == copies[0].Status().Era)
	sameTerm.Lift()
	return []*Process{a, b, c, d, e}, copies
}

func TestWhenTwoErasWithOneNumberMeetBothLatch(t *testing.T) {
	scenario(t, func(w *World) {
		originals, copies := twoErasWithOneNumber(w)
		w.Heal()
		latched(w, originals[0], "the group has forked")
		latched(w, copies[0], "the group has forked")
		recoverGroup(w, originals[0])
	})
}

// The originals' log is the longer, so only the foundings' IDs show that it lacks the copies' entries.
func TestAnEraMeetsItsRivalAfterAnotherRollCall(t *testing.T) {
	scenario(t, func(w *World) {
		originals, copies := twoErasWithOneNumber(w)
		w.Idle(time.Hour)
		writeSteadily(w, 3*second, originals...)
		w.Run(4 * second)
		for i := range originals {
			restart(&originals[i])
		}
		w.Isolate(copies...)
		w.Rejecting = true
		w.Await("the originals serve again", originals[0].Is(voter.Serving))
		w.Require("in a later era", originals[0].Status().Era > copies[0].Status().Era)
		followers := slices.DeleteFunc(copies, (*Process).leads)
		kill(followers[:2]...)
		w.Heal()
		latched(w, originals[0], "the group has forked")
		recoverGroup(w, originals[0])
	})
}

func TestOneSurvivorThatMeetsOneVoterLatchesBothEras(t *testing.T) {
	scenario(t, func(w *World) {
		w.Excuse()
		originals, copies := threeCopies(w)
		seated(w, copies...)
		survivor := originals[0]
		originals[1].Kill()
		originals[2].Kill()
		w.Catch(func(p Packet) bool {
			return p.From == survivor && p.To != copies[1] || p.To == survivor && p.From != copies[1]
		})
		w.Heal()
		for _, p := range w.Processes() {
			latched(w, p, "the group has forked")
		}
	})
}

func TestAnOlderEraThatSavedNothingMoreIsOnlyFenced(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, _, _ := serving(w)
		a.Pause()
		heir := a.Twin(a.Dir.Copy())
		restart(&b, &c)
		w.AwaitNext("roll call: era in effect")
		a.Resume()
		refused(w, a, evidence.SupersededStorage)
		w.Require("the new era is undisturbed", heir.Ready())
	})
}

// Or anyone who found an old disk could stop a group by starting it.
func TestAClaimantsFilesLatchNothing(t *testing.T) {
	scenario(t, func(w *World) {
		w.Excuse()
		originals, copies := threeCopies(w)
		seated(w, copies...)
		restart(&originals[0], &originals[1], &originals[2])
		w.Heal()
		refused(w, originals[0], evidence.SupersededStorage)
		w.Throughout(10*second, "the newer era goes on", copies[0].Seated)
	})
}

// The era that recover cannot see has had later terms, and has given out later versions.
func TestRecoverOutranksAndWritesOffAnEraThatItCannotSee(t *testing.T) { recoverBesideAHiddenEra(t, 0) }

func TestRecoverOutranksAHiddenEraOfAGroupThatWasFormedByAClockFarAhead(t *testing.T) {
	recoverBesideAHiddenEra(t, 1000*time.Hour)
}

func recoverBesideAHiddenEra(t *testing.T, formedAhead time.Duration) {
	scenario(t, func(w *World) {
		w.OperatorAhead = formedAhead
		a, b, c, d, e := serving(w)
		w.OperatorAhead = 0
		backups := backUpAll(w.Processes())
		for range 3 {
			restart(&a, &b, &c, &d, &e)
			seated(w, a, b, c, d, e)
		}
		hidden, lost := w.Roster().Era, w.Do(create(w, "session"))
		w.Excuse()
		w.ManualRollCall = true
		var restored []*Process
		for _, p := range w.Processes() {
			restored = append(restored, p.Twin(backups[p.Slot]))
		}
		w.Isolate(a, b, c, d, e)
		latched(w, restored[0], "manual")
		recoverGroup(w, restored[0])
		seated(w, restored...)
		w.Require("the recovered era is the later", w.Roster().Era > hidden)
		again := ask(w, w.Leader(), create(w, "session"))
		w.Require("no version or fence is given twice", again.Version > lost.Version && again.Fence > lost.Fence)

		w.Heal()
		for _, p := range []*Process{a, b, c, d, e} {
			refused(w, p, evidence.SupersededStorage)
			p.Kill()
		}
		w.Require("nothing has latched", restored[0].Ready())
	})
}

func TestRestoringAllFiveRollsBackButReusesNoFence(t *testing.T) {
	scenario(t, func(w *World) {
		w.Be(LoneWitness)
		serving(w)
		backups := backUpAll(w.Processes())
		w.Run(10 * second)
		lost := w.Do(create(w, "session"))
		w.Excuse()
		for slot, p := range w.Processes() {
			p.RestartOn(backups[slot])
		}
		again := w.Do(create(w, "session"))
		w.Require("no version or fence is given twice", again.Version > lost.Version && again.Fence > lost.Fence)
	})
}

// An empty disk is as unsound as a backup, and a roll call accepts one. The README's limits say so.
func TestTwoBackupsAndOneEmptyDiskAreBeyondTheLimit(t *testing.T) {
	scenario(t, func(w *World) {
		w.Be(LoneWitness)
		a, b, c, d, e := serving(w)
		oldA, oldB := a.Dir.Copy(), b.Dir.Copy()
		kill(d, e)
		w.Do(create(w, "on A, B and C"))
		a.RestartOn(oldA)
		b.RestartOn(oldB)
		c.RestartOn(w.NewDirectory())
		restart(&d, &e)
		w.Require("three slots are unsound", w.Unsound() == maxUnsound+1)
		w.Excuse()
		w.Require("the write is lost", w.Do(get("on A, B and C")).Status == session.NotFound)
	})
}

// plan is the first half of muster recover.
func plan(w *World, p *Process) (plan orders.Plan) {
	w.Survey(p, func(made orders.Plan) { plan = made })
	w.Await("there is a plan", func() bool { return plan.Formed })
	return plan
}

func manualOutage(w *World) (a, b *Process) {
	w.ManualRollCall = true
	a, b, c, _, _ := serving(w)
	restart(&a, &b, &c)
	w.Await("it latches", a.Is(voter.RecoveryRequired))
	return a, b
}

func TestRecoverNeedsAProcessInEverySlot(t *testing.T) {
	scenario(t, func(w *World) {
		w.Be(LoneWitness)
		a, b := manualOutage(w)
		b.Kill()
		w.Require("no order can be made", w.Confirm(orders.Recover, a, plan(w, a)) != nil)
		b.RestartOn(w.NewDirectory())
		recoverGroup(w, a)
	})
}

func TestAPlanIsVoidOnceItsEvidenceHasChanged(t *testing.T) {
	scenario(t, func(w *World) {
		a, b := manualOutage(w)
		stale, era := plan(w, a), w.Roster().Era
		restart(&b)
		w.Require("the next plan differs", plan(w, a).ID != stale.ID)
		w.Require("the stale one is sent", w.Confirm(orders.Recover, a, stale) == nil)
		w.Throughout(10*second, "it founds nothing", func() bool { return w.Roster().Era == era })
	})
}

func TestAnOrderGivenTwiceIsCarriedOutOnce(t *testing.T) {
	scenario(t, func(w *World) {
		a, _ := manualOutage(w)
		p := plan(w, a)
		for range 2 {
			w.Require("it is sent", w.Confirm(orders.Recover, a, p) == nil)
		}
		w.Require("the group recovers at once", w.Within(second, a.Seated))
	})
}

// The operator used to be given the answers to a survey that was already under way.
func TestAPlanNamesNoProcessThatDiedBeforeItWasAskedFor(t *testing.T) {
	scenario(t, func(w *World) {
		a, b := manualOutage(w)
		w.Run(time.Minute)
		answers := w.Catch(func(p Packet) bool { return is[message.Answer](p) && p.To == a })
		w.Await("b answers a survey", func() bool { return len(answers.Caught) == 4 })
		answers.Lift()
		answers.Release(a)
		restart(&b)
		w.Run(20 * ms)
		w.Require("the plan names b's successor", plan(w, a).Slots[b.Slot].Process == b.Status().Self)
	})
}

// Replace needs a leader, so it is no advice for a group that has lost its majority.
func TestARefusedCopyToldOfALatchAdvisesRecover(t *testing.T) {
	scenario(t, func(w *World) {
		w.Be(LoneWitness)
		a, b, c, _, _ := serving(w)
		clone := b.Twin(b.Dir.Copy())
		refused(w, clone, evidence.IncumbentAnswers)
		b.Kill()
		restart(&a, &c)
		latched(w, clone, "slot 1 has only superseded storage")
	})
}

// Its answer is right: three slots had stored the write, so the roll call kept it.
func TestALeaderThatWakesInANewerEraMayAnswerWhatThatEraInherited(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, _, _ := serving(w)
		w.Idle(time.Hour)
		w.AwaitWrite()
		w.Run(100 * ms)
		acks := w.Catch(func(p Packet) bool { return p.To == a && p.holds(pb.MsgAppResp) })
		var reply *Reply
		w.Send(a, new(create(w, "late")), time.Minute, func(r Reply) { reply = &r })
		w.Run(100 * ms)
		a.Pause()
		acks.Lift()
		acks.Release(a)
		a.Twin(a.Dir.Copy())
		restart(&b, &c)
		w.AwaitNext("roll call: era in effect")
		a.Resume()
		w.Await("it answers", func() bool { return reply != nil })
		w.Require("the write is saved", reply.Refusal == nil && w.Do(get("late")).Version == reply.Version)
		refused(w, a, evidence.SupersededStorage)
	})
}

// The consumer read events that the recover then lost, and its acknowledgement comes after others have arisen.
func TestAnAcknowledgementOfEventsThatARecoverLostDiscardsNoOthers(t *testing.T) {
	scenario(t, func(w *World) {
		five := servingWithWitnesses(w)
		name := []byte("billing")
		read := session.Op{Kind: session.Expired, Key: name, Limit: session.MaxPage, Keys: [][]byte{[]byte("bill")}}
		expire := func(count int) {
			for i := range count {
				w.Do(session.Op{Kind: session.Set, Key: fmt.Append(nil, "bill ", i), TTL: ms})
			}
			w.Run(w.Timing.Note + second)
		}
		w.Do(session.Op{Kind: session.Subscribe, Key: name, Flags: session.Versioned})
		w.Run(second)
		backups := backUpAll(five)
		expire(2)
		lateAck := session.Op{Kind: session.Acknowledge, Key: name, Cursor: w.Do(read).Cursor}
		w.Do(session.Op{Kind: session.Subscribe, Key: name, Flags: session.Versioned})
		lateUnsubscribe := session.Op{Kind: session.Unsubscribe, Key: name, IfVersion: w.Do(session.Op{Kind: session.Subscription, Key: name}).Version}

		restartAllOn(five, backups)
		allLatched(w, five)
		recoverExcused(w, five)
		expire(40)
		w.Do(lateAck)
		page := w.Do(read)
		w.Require("every new event is still to be read, after news of the loss", len(page.Page) == 40 && page.N == 1)
		w.Do(session.Op{Kind: session.Subscribe, Key: name, Flags: session.Versioned})
		w.Require("a version from before unsubscribes nobody", w.Do(lateUnsubscribe).Status == session.Conflict)
	})
}

// The consumer's cursors rise with a recover, and fall again when the disks go back to before it.
func TestTheFeedIsReadAfterARecoverIsRolledBack(t *testing.T) {
	scenario(t, func(w *World) {
		w.Be(LoneWitness) // which goes back unnoticed
		w.ManualRollCall = true
		serving(w)
		five := w.Processes()
		expire := func() {
			w.Do(session.Op{Kind: session.Set, Key: []byte("bill"), TTL: ms})
			w.Run(w.Timing.Note + second)
		}
		expire()
		old := backUpAll(five)
		expire()
		restartAllOn(five, old)
		latched(w, five[0], "manual")
		recoverExcused(w, five)
		w.drainEvents()
		w.ManualRollCall = false
		restartAllOn(five, old)
		w.Await("the old data is served", allServe(five))
		expire()
		w.drainEvents()
	})
}

// `recover` cannot even run until every slot has a process, and then the group may need none.
func TestTheLogCallsForRecoverOnlyWhenWaitingCannotHelp(t *testing.T) {
	t.Parallel()
	var log strings.Builder
	says := func(text string) bool { return strings.Contains(log.String(), text) }
	_, err := Play(Options{Seed: 1, Trace: &log}, func(w *World) {
		w.Be(LoneWitness)
		a, b, c, d, e := serving(w)
		kill(a, b, c)
		latched(w, d, "no process")
		restart(&a, &b, &c)
		seated(w, a, b, c, d, e)
		w.Await("it says that the outage is over", func() bool { return says("no recovery is needed") })
		w.Require("it asked only for the voters", says("start the missing voters") && !says("muster recover"))

		a.RestartOn(w.NewDirectory())
		b.RestartOn(w.NewDirectory())
		c.Restart()
		w.Await("two empty disks need an operator", func() bool { return says("muster recover") })
	})
	if err != nil {
		t.Fatal(err)
	}
}
