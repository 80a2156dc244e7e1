package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/tuning/timers"
)

func TestFiveEmptyDisksWaitForForm(t *testing.T) {
	t.Parallel()
	play(t, scriptSeeds(), func(w *World) {
		five := w.Boot()
		noRollCall(w, 30*second)
		w.Require("they say why", five[0].Is(voter.Unformed)())
	})
}

// They used to call themselves unformed, which invites an operator to form an empty group.
func TestFiveDisksThatHaveBeenMixedUpAreNotANewGroup(t *testing.T) {
	scenario(t, func(w *World) {
		serving(w)
		kept, was := save(w, "session"), w.Processes()
		for slot, p := range was {
			p.RestartOn(was[(slot+1)%roster.DataSlots].Dir)
		}
		latched(w, w.Processes()[0], "foreign storage")
		for slot, p := range w.Processes() {
			p.RestartOn(was[slot].Dir)
		}
		kept()
	})
}

func TestAMajorityRestartsUnaided(t *testing.T) {
	for name, count := range map[string]int{"three": 3, "four": 4, "five": 5} {
		variant(t, name, func(w *World) {
			serving(w)
			kept := save(w, "session")
			for _, p := range w.Processes()[:count] {
				p.Dir.PowerCut()
				w.Start(p.Place)
			}
			w.AwaitNext("roll call: era in effect")
			kept()
		})
	}
}

func TestARollCallSurvivesAPowerCutAtEachOfItsSteps(t *testing.T) {
	for _, step := range []string{"promise made", "report asked for", "log reported", "era founded", "era in effect"} {
		variant(t, step, func(w *World) {
			serving(w)
			kept := save(w, "session")
			blackOut := func() {
				for _, p := range w.Processes() {
					p.Dir.PowerCut()
					w.Start(p.Place)
				}
			}
			blackOut()
			w.AwaitNext("roll call: " + step)
			w.Run(w.rng.upTo(5 * ms))
			blackOut()
			kept()
		})
	}
}

// This made etcd lose or fork an acknowledged write.
func TestAnOldCopyAndTwoLaggardsAreNoMajority(t *testing.T) {
	scenario(t, func(w *World) {
		w.Be(LoneWitness)
		a, b, c, d, e := serving(w)
		old := c.Dir.Copy()
		kill(d, e)
		kept := save(w, "on A, B and C")
		kill(a, b)
		c = c.RestartOn(old)
		restart(&d, &e)
		latched(w, c, "has no process")
		restart(&a, &b)
		kept()
	})
}

func TestFourSlotsAreNotEnough(t *testing.T) {
	scenario(t, func(w *World) {
		w.Be(LoneWitness)
		a, b, c, d, e := serving(w)
		oldA, oldB := a.Dir.Copy(), b.Dir.Copy()
		w.Isolate(d, e)
		kept := save(w, "on A, B and C")
		c.Kill()
		a, _ = a.RestartOn(oldA), b.RestartOn(oldB)
		w.Heal()
		latched(w, a, "slot 2 has no process")
		restart(&c)
		kept()
	})
}

func TestAnEmptyProcessWillDoForTheFifthSlot(t *testing.T) {
	scenario(t, func(w *World) {
		w.Be(LoneWitness)
		a, b, c, d, e := serving(w)
		kept := save(w, "session")
		e.Vanish()
		restart(&a, &b, &c, &d)
		latched(w, a, "slot 4 has no process")
		e.Twin(w.NewDirectory())
		kept()
	})
}

func TestAmbiguousStorageLatchesUntilRecover(t *testing.T) {
	for evidence, spoil := range map[string]func(w *World, d, e *Process){
		"are empty or damaged": func(w *World, d, e *Process) { d.RestartOn(w.NewDirectory()); e.RestartOn(damage(e.Dir)) },
		"superseded storage":   func(w *World, d, _ *Process) { old := supersede(w, &d); d.RestartOn(old) },
		"foreign storage":      func(_ *World, d, e *Process) { d.RestartOn(e.Dir.Copy()) },
	} {
		variant(t, evidence, func(w *World) {
			w.Be(LoneWitness)
			a, b, c, d, e := serving(w)
			kept := save(w, "session")
			spoil(w, d, e)
			restart(&a, &b, &c)
			latched(w, a, evidence)
			restart(&a, &b, &c)
			latched(w, a, evidence)
			recoverGroup(w, a)
			kept()
		})
	}
}

func TestManualRollCallsWaitForTheOperator(t *testing.T) {
	scenario(t, func(w *World) {
		w.ManualRollCall = true
		a, b, c, _, _ := serving(w)
		restart(&a, &b, &c)
		latched(w, a, `roll_call = "manual"`)
	})
}

func TestAVoterThatIsMerelyCutOffDoesNotLatch(t *testing.T) {
	scenario(t, func(w *World) {
		_, _, _, d, e := serving(w)
		w.Isolate(d, e)
		w.Await("it has no quorum", d.Is(voter.NoQuorum))
		w.Throughout(20*second, "it says no more than that", d.Is(voter.NoQuorum))
	})
}

// All five answer and nobody leads, but stopping four healthy incarnations would be folly.
func TestALeadersRestartCallsNoRoll(t *testing.T) {
	scenario(t, func(w *World) {
		a, _, _, _, _ := serving(w)
		slowElection := w.Catch(is[message.Raft])
		restart(&a)
		noRollCall(w, w.Timing.Deadlock-second)
		slowElection.Lift()
		noRollCall(w, 5*second)
		seated(w, a)
	})
}

func TestVotersCampaignOnceMoreBeforeTheyCountAsDeadlocked(t *testing.T) {
	scenario(t, func(w *World) {
		a, _, _, _, _ := serving(w)
		silence := w.Catch(is[message.Raft])
		restart(&a)
		w.Run(w.Timing.Deadlock - second)
		silence.Caught = nil
		w.Run(900 * ms)
		campaigners := map[*Process]bool{}
		for _, p := range silence.Caught {
			campaigners[p.From] = true
		}
		w.Require("all four have campaigned", len(campaigners) == 4)
	})
}

// deadlock leaves three incarnations alive that cannot elect a leader: the
// third has been promoted by an entry that can no longer be committed.
func deadlock(w *World) *Process {
	a, b, c, d, e := serving(w)
	restart(&c)
	w.AwaitNext("handoff: retire")
	pause(d, e)
	w.Run(100 * ms)
	restart(&d, &e)
	w.Require("three are alive", a.Seated() && b.Seated() && c.Is(voter.Joining)())
	return a
}

func TestThreeLiveVotersCallTheRollAfterTenSecondsWithoutALeader(t *testing.T) {
	scenario(t, func(w *World) {
		deadlock(w)
		noRollCall(w, w.Timing.Deadlock-second)
		w.AwaitNext("roll call: era in effect")
	})
}

func TestThreeDeadlockedVotersLatchIfNoRollCallMayGoAhead(t *testing.T) {
	scenario(t, func(w *World) {
		w.ManualRollCall = true
		latched(w, deadlock(w), `roll_call = "manual"`)
	})
}

// Promises outlive their makers. Without the recheck, two eras would both
// save writes here, though never more than one slot is unsound.
func TestPromisesFromTheDeadFoundNoEra(t *testing.T) {
	scenario(t, func(w *World) {
		w.Timing.Promise = time.Hour // as if the coordinator were very slow
		serving(w)
		at := coordinatorOf(w, 5)
		slot := func(i int) *Process { return w.inSlot((at + i) % roster.DataSlots)[0] }
		coordinator, a, b, c, d := slot(0), slot(1), slot(2), slot(3), slot(4)

		onlyCoordinator(w, coordinator.Slot)
		promises, noRaft := w.Catch(is[message.Prepare]), w.Catch(is[message.Raft])
		w.Await("the roll is called", func() bool { return len(promises.Caught) == 4 })
		noRaft.Lift()
		promise := func(p *Process) {
			deaf := w.Catch(func(m Packet) bool { return is[message.Raft](m) && (m.To == p || m.From == p) })
			w.Run(2 * second)
			promises.Release(p)
			w.AwaitNext("roll call: promise made")
			w.Run(10 * ms)
			deaf.Lift()
		}
		for _, p := range []*Process{a, b} { // each promises, loses its disk, and is rebuilt
			w.AwaitWrite()
			promise(p)
			seated(w, p.RestartOn(w.NewDirectory()))
		}
		heir := c.Twin(w.NewDirectory())
		w.Catch(func(m Packet) bool { return m.To == c && (m.Sender.Era == w.Roster().Era || is[message.Rejected](m)) })
		w.Replace(heir)
		seated(w, heir)

		w.Isolate(c, d, coordinator)
		promise(c)
		w.Require("only one slot is unsound", w.Unsound() == 1)
		promise(d)
		w.Run(3 * second)
		w.AwaitWrite()
		w.Require("no era was founded", w.Count("roll call: era founded") == 1)
		c.Kill()
		w.Timing = timers.Default()
	})
}

// Two pods start on their predecessors' volumes a little before those stop.
func TestARecheckReadsTheDirectoryAgain(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, _, _ := serving(w)
		w.Catch(is[message.Claim])
		a.Twin(a.Dir)
		b.Twin(b.Dir)
		w.Run(second)
		w.AwaitWrite() // so that D and E have more than the two saw at their start
		w.Run(100 * ms)
		w.Isolate(a, b, c)
		kept := save(w, "on A, B and C")
		kill(a, b)
		c.RestartOn(w.NewDirectory())
		w.Heal()
		kept()
	})
}

// A founding is held up at one slot, whose copy goes on with the others. If the
// promise had not passed to them, the late era would outrank theirs, and lack their writes.
func TestAPromiseBindsWhoeverStartsOnThatStorageNext(t *testing.T) {
	scenario(t, func(w *World) {
		w.Be(LoneWitness)
		serving(w)
		restartAll := func(but *Process) {
			for _, p := range w.Processes() {
				if p != but {
					p.Restart()
				}
			}
		}
		low, high := coordinatorOf(w, 1), coordinatorOf(w, 5)
		others, founds := onlyCoordinator(w, high), w.Catch(is[message.BeginEra])
		w.Idle(5 * second)
		w.Run(second) // all logs are now equal, so the founder is slot 0
		restartAll(nil)
		w.Await("the founder is told", func() bool { return len(founds.Caught) > 0 })
		late := founds.Caught[0].To
		founds.Lift()
		others.Lift()
		onlyCoordinator(w, low)

		twin := late.Twin(late.Dir.Copy())
		late.Pause()
		w.Isolate(late)
		restartAll(late)
		kept := save(w, "in the second era")
		w.Require("the second era outranks the one that is held up", w.Roster().Era > founds.Caught[0].Body.(*message.BeginEra).Term)
		founds.Release(late)
		late.Resume()
		w.AwaitNext("roll call: era founded")
		w.Run(50 * ms)

		w.inSlot(twin.Slot)[1].Kill()
		w.traps = nil
		w.Heal()
		restartAll(nil)
		recoverGroup(w, w.inSlot(0)[0])
		kept()
	})
}

// A founding tells a promiser that it is seated, however late it comes. By then
// a successor in the same directory may hold the slot, and writes that it has acknowledged.
func TestALateFoundingDeletesNothingOfASuccessors(t *testing.T) {
	scenario(t, func(w *World) {
		a, late, c, _, _ := serving(w)
		w.Isolate(late) // so that another has a better log
		w.AwaitWrite()
		restart(&a, &late, &c)
		w.Heal()
		founding := w.Catch(func(p Packet) bool { return is[message.Chunk](p) && p.To == late })
		w.AwaitNext("roll call: era in effect")
		late.Pause()

		heir := late.Twin(late.Dir)
		w.AwaitNext("raft: node started")
		heir.Pause() // it has made its subdirectory, and has yet to record a term there
		late.PauseBefore(func(op memfs.Op, path string) bool { return op == memfs.Create && strings.Contains(path, "snapshot") })
		founding.Release(late)
		late.Resume()
		w.Await("it has frozen in the middle of installing the founding", late.Paused)
		heir.Resume()
		seated(w, heir)

		heir.Kill()
		w.Isolate(late)
		late.Resume()
		w.Run(second)
		late.Kill()
		w.Heal()
		seated(w, heir.Restart())
	})
}

func TestAnHeirTakesAnAbandonedPromiseAsItsRaftTerm(t *testing.T) {
	scenario(t, func(w *World) {
		serving(w)
		coordinator := w.inSlot(coordinatorOf(w, 5))[0]
		term := w.referee.term + 5
		onlyCoordinator(w, coordinator.Slot)
		w.Catch(is[message.Prepare])
		noRaft := w.Catch(is[message.Raft])
		w.AwaitNext("roll call: promise made")
		noRaft.Lift()
		restart(&coordinator)
		seated(w, coordinator)
		w.Require("the group has moved past the promised term", w.Leader().Status().Term > term)
	})
}

func TestAPromiserWhoseFoundingNeverComesClaimsAgain(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, _, _ := serving(w)
		w.Catch(func(p Packet) bool { return is[message.Chunk](p) && p.To == c && p.Receiver.Generation == 2 })
		onlyCoordinator(w, a.Slot)
		w.Isolate(c) // so that another has a better log
		w.AwaitWrite()
		restart(&a, &b, &c)
		w.Heal()
		w.AwaitNext("roll call: era in effect")
		seated(w, c)
	})
}

func TestCoordinatorsNeverChooseTheSameTerm(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		promises := w.Catch(is[message.Prepare])
		restart(&a, &b, &c, &d, &e)
		w.Run(20 * second)
		w.Require("each term is its coordinator's slot, modulo five", len(promises.Caught) > 0 && !slices.ContainsFunc(promises.Caught, func(p Packet) bool {
			return p.Body.(*message.Prepare).Term%roster.DataSlots != uint64(p.From.Slot)
		}))
	})
}

func TestForgottenCopiesDoNotHoldUpARollCall(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		x, y := b.Twin(b.Dir.Copy()), c.Twin(c.Dir.Copy())
		refused(w, x, evidence.IncumbentAnswers)
		refused(w, y, evidence.IncumbentAnswers)
		restart(&a, &b, &c, &d, &e)
		seated(w, a, b, c, d, e)
	})
}

func TestFiveVotersThatHaveAllMovedFindEachOther(t *testing.T) {
	scenario(t, func(w *World) {
		serving(w)
		for _, p := range w.Processes() {
			p.Kill()
			p.Twin(p.Dir)
		}
		seated(w, w.Processes()...)
	})
}

// The surveys of a long outage used to lengthen the wait for a founding, to over a minute.
func TestARollCallThatFailsAfterALongOutageIsSoonTriedAgain(t *testing.T) {
	scenario(t, func(w *World) {
		w.Be(LoneWitness)
		a, b, c, d, e := serving(w)
		e.Kill()
		restart(&a, &b, &c, &d)
		w.Run(time.Minute)
		restart(&e)
		w.AwaitNext("roll call: report asked for")
		restart(&e)
		w.Require("the next succeeds within seconds", w.Within(10*second, e.Seated))
	})
}

func TestUnansweredClaimsSlowDown(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		pause(a, b, c, d)
		e.Restart()
		w.Run(5 * second)
		claims := 0
		w.Catch(func(p Packet) bool {
			if is[message.Claim](p) {
				claims++
			}
			return false
		})
		w.Run(10 * second)
		w.Require("it asks each of four peers about once a second", claims > 0 && claims <= 4*15)
	})
}

// Each survey used to cost its own reading of the log. A slow reader fell ever
// further behind the five coordinators, who took it for absent.
func TestARollCallWaitsForAVoterWhoseLogIsSlowToRead(t *testing.T) {
	scenario(t, func(w *World) {
		w.ManualRollCall = w.rng.chance(0.5)
		a, b, c, d, e := serving(w)
		restart(&a, &b, &c, &d, &e)
		e.drive.before = func(op memfs.Op, path string) {
			if op == memfs.Open && strings.HasSuffix(path, ".snapshot") {
				w.sleep(2500 * ms)
			}
		}
		for end := w.now + time.Minute; !w.Within(12*second, a.Seated); {
			w.Require("the group restarts", w.now < end)
			if w.ManualRollCall {
				w.Order(orders.Recover, a)
			}
		}
	})
}

// Rival coordinators used to cost a slow voter one reading of its log each, and the winner its call.
func TestAPromiserDoesNotReadItsLogForACallThatHasLost(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		onlyCoordinator(w, a.Slot)
		w.Catch(is[message.Recheck])
		calls := w.Catch(func(p Packet) bool { return is[message.Prepare](p) && p.To == e })
		restart(&a, &b, &c, &d, &e)
		w.Await("it is called", func() bool { return len(calls.Caught) > 0 })
		call := calls.Caught[0]
		call.deliver()
		w.Run(100 * ms)
		looked := false
		e.drive.before = func(memfs.Op, string) { looked = true }
		call.deliver()
		w.Run(100 * ms)
		w.Require("it leaves its disk alone", !looked)
	})
}

// A pause inflates a process's idea of its disk, and with it the time for which it would otherwise wait.
func TestAPromiserGivesUpOnceAnotherHasLeftTheRollCall(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		noRechecks := w.Catch(is[message.Recheck])
		restart(&a, &b, &c, &d, &e)
		promised := func(p *Process) bool { return strings.Contains(p.Status().Reason, "has promised") }
		w.Await("all five have promised", func() bool { return promised(a) && promised(b) && promised(c) && promised(d) && promised(e) })
		w.Run(100 * ms) // for the highest of any rival roll calls
		e.Resign()
		w.Await("it has stopped", e.Dead)
		e.Restart()
		waiting := []*Process{a, b, c, d}
		w.Require("all but the coordinator, which has reported to itself, give up before their timeouts", w.Within(second, func() bool {
			waiting = slices.DeleteFunc(waiting, func(p *Process) bool { return !promised(p) })
			return len(waiting) <= 1
		}))
		noRechecks.Lift()
	})
}

// Their notices wait while it reads, and so reach it just after its report. Its own wait would last two minutes.
func TestAPromiserGivesUpIfOthersLeftWhileItReadItsLog(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		onlyCoordinator(w, a.Slot)
		rechecks := w.Catch(func(p Packet) bool { return is[message.Recheck](p) && p.To == e })
		restart(&a, &b, &c, &d, &e)
		w.Await("it is asked for its report", func() bool { return len(rechecks.Caught) > 0 })
		rechecks.Lift()
		e.Dir.Slow(Slowness{Log: 16 * second})
		rechecks.Release(e)
		w.Run(100 * ms)
		e.Dir.Slow(Slowness{})
		restart(&a, &b) // which leaves no notice
		w.Require("the group soon restarts", w.Within(30*second, func() bool { return w.Leader() != nil }))
	})
}

// A claimant writes nothing after its seal, so it used to go by that one measurement for the whole outage.
func TestAClaimantNoticesThatItsDiskIsQuickAgain(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		kill(a, b, c)
		e.Dir.Slow(Slowness{Sync: 2 * second})
		restart(&e)
		var reported time.Duration
		w.Catch(func(p Packet) bool {
			if claim, ok := p.Body.(*message.Claim); ok && p.From == e && p.To == d {
				reported = claim.WriteTime
			}
			return false
		})
		w.Await("it reports a slow disk", func() bool { return reported > 5*second })
		w.mendDisks()
		w.Require("it reports a quick one", w.Within(45*second, func() bool { return reported < second }))
		restart(&a, &b, &c)
	})
}

func TestAPromiserNoticesThatItsDiskIsQuickAgain(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		onlyCoordinator(w, a.Slot)
		call := w.Catch(func(p Packet) bool { return is[message.Prepare](p) && p.To == e })
		restart(&a, &b, &c, &d, &e)
		w.Await("it is called", func() bool { return len(call.Caught) > 0 })
		call.Lift()
		e.Dir.Slow(Slowness{Sync: 2 * second})
		call.Release(e)
		restart(&a, &b, &c, &d) // which leaves no notice
		w.Run(15 * second)
		w.mendDisks()
		w.Require("the group soon restarts", w.Within(time.Minute, func() bool { return w.Leader() != nil }))
	})
}

// Each process counts its own failures, so one's timeout can be minutes when the others' are seconds.
func TestAPromiserThatHasReportedGivesUpOnceThreeOthersHave(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		noFoundings := w.Catch(is[message.BeginEra])
		noChunks := w.Catch(is[message.Chunk])
		restart(&a, &b, &c, &d, &e)
		promised := func(p *Process) bool { return strings.Contains(p.Status().Reason, "has promised") }
		w.Run(40 * second) // for the timeouts to grow
		restart(&a, &b, &c)
		w.Await("all five have promised", func() bool { return promised(a) && promised(b) && promised(c) && promised(d) && promised(e) })
		w.Await("one of the new three gives up", func() bool { return !promised(a) })
		noFoundings.Lift()
		noChunks.Lift()
		w.Require("the group restarts without waiting for the other two's timeouts", w.Within(5*second, func() bool { return w.Leader() != nil }))
	})
}

// A promiser has no Raft node, so the next leader cannot send it a snapshot in place of the founding.
func TestAFounderThatStopsLeadingStillSendsTheFounding(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, late := serving(w)
		kill(a, late)
		w.AwaitNext("raft: leader elected")
		w.AwaitWrite() // so that neither has the best log
		restart(&a, &b, &c, &d, &late)
		var founder *Process
		slow := w.Catch(func(p Packet) bool {
			if is[message.Chunk](p) && founder == nil {
				founder = p.From
			}
			return is[message.Chunk](p) && p.To == late
		})
		noRivals := w.Catch(func(p Packet) bool { return p.From != founder && p.holds(pb.MsgPreVote) })
		w.Await("the founder leads", func() bool { return founder != nil && founder != a && founder.leads() })
		noRivals.Lift()
		promiser := late.self.Boot
		w.Await("it has handed over to the preferred voter", a.leads)
		w.Require("the last promiser has not given up meanwhile", late.self.Boot == promiser)
		slow.Lift()
		w.Require("the last promiser does not wait for its timeout", w.Within(1500*ms, late.Is(voter.Serving)))
	})
}

// The promiser had missed its founding, and shared an address with a learner. It started from
// that learner's snapshot, but in the roll call's term, which is older than the snapshot's last entry.
func TestAPromiserThatGetsALaterSnapshotTakesItsTerm(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		restart(&a, &b, &c, &d, &e)
		noFounding := w.Catch(func(p Packet) bool { return p.To == e && is[message.Chunk](p) })
		w.Await("the others serve", func() bool { return w.Leader() != nil && d.Is(voter.Serving)() })
		heir := e.Twin(w.NewDirectory())
		w.Catch(func(p Packet) bool {
			if p.To == heir && is[message.Chunk](p) {
				w.After(0, Packet{From: p.From, To: e, Message: p.Message}.deliver)
			}
			return false
		})
		w.Replace(heir)
		w.Await("it installs the snapshot", func() bool { return e.Status().Era != 0 })
		noFounding.Lift()
	})
}
