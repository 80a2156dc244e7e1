package sim

import (
	"path"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
)

// The first tests follow the handoff table of docs/design.md, row by row.

func TestCurrentSealAndSilentIncumbentIsSeated(t *testing.T) {
	for name, succeed := range map[string]func(w *World, p *Process) *Process{
		"restart":   func(_ *World, p *Process) *Process { return p.Restart() },
		"power cut": func(w *World, p *Process) *Process { p.Dir.PowerCut(); return w.Start(p.Place) },
		"moved pod": func(_ *World, p *Process) *Process { p.Vanish(); return p.Twin(p.Dir) },
		"copy":      func(_ *World, p *Process) *Process { p.Pause(); return p.Twin(p.Dir.Copy()) },
		"backup": func(w *World, p *Process) *Process {
			backup := p.Dir.Copy()
			w.AwaitWrite()
			return p.RestartOn(backup)
		},
	} {
		variant(t, name, func(w *World) {
			_, b, _, _, _ := serving(w)
			heir := succeed(w, b)
			seated(w, heir)
			w.Require("it has a new generation", heir.Status().Generation == 2)
			w.Require("it caught up from its own log", w.Count("raft: snapshot installed") == 0)
		})
	}
}

func TestAResignedVotersSuccessorNeedNotWait(t *testing.T) {
	scenario(t, func(w *World) {
		a, _, _, _, _ := serving(w)
		a.Resign()
		w.Await("it has exited", a.Dead)
		w.Require("it handed leadership on first", w.Leader() != nil)
		heir := a.Twin(w.NewDirectory())
		w.Require("even an empty disk is seated at once", w.Within(second, heir.Seated))
	})
}

// Containers on two hosts can have one private address, and an intruder can pick any.
func TestBindingALiveVotersAddressInAnotherNetworkTakesNoSeat(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := w.Form()
		for range 5 {
			w.Run(3 * second) // until the group is idle
			intruder := w.Start(b.Beside(w.NewDirectory()).Binding(b.bound))
			w.Await("it is refused", func() bool { return intruder.Status().Grounds != "" || intruder.Seated() })
			w.Require("the incumbent keeps its seat", b.Ready() && b.Status().Generation == 1)
			intruder.Kill()
		}
		w.StartLoad(400 * ms)
	})
}

func TestACopyOfALiveVoterIsRefusedForGood(t *testing.T) {
	for name, duplicate := range map[string]func(*Directory) *Directory{"copy": (*Directory).Copy, "hard links": (*Directory).Link} {
		variant(t, name, func(w *World) {
			_, b, _, _, _ := serving(w)
			clone := b.Twin(duplicate(b.Dir))
			refused(w, clone, evidence.IncumbentAnswers)
			w.Require("the original is undisturbed", b.Ready() && b.Status().Generation == 1)
			b.Kill()
			refused(w, clone, evidence.SupersededStorage)
			clone = clone.Restart()
			refused(w, clone, evidence.SupersededStorage)
			seated(w, w.Start(b.Place))
		})
	}
}

func TestASecondProcessInOneDirectoryWaitsForTheFirst(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := serving(w)
		other := b.Twin(b.Dir)
		refused(w, other, evidence.IncumbentAnswers)
		w.Throughout(10*second, "the first keeps its seat", b.Seated)
		b.Kill()
		seated(w, other) // it reads the directory for every claim, and finds each new seal
	})
}

func TestSupersededAndForeignStorageIsRefusedAndLeftAlone(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, c, _, _ := serving(w)
		old, foreign := supersede(w, &b), c.Dir.Copy()
		oldIntact, foreignIntact := unchanged(old), unchanged(foreign)
		b = b.RestartOn(old)
		refused(w, b, evidence.SupersededStorage)
		b = b.RestartOn(foreign)
		refused(w, b, evidence.ForeignStorage)
		w.Throughout(15*second, "it stays refused, though the slot is free", b.Is(voter.Refused))
		w.Require("what they found is as it was", oldIntact() && foreignIntact())
	})
}

func TestAFleetMayOptToRebuildSupersededStorage(t *testing.T) {
	scenario(t, func(w *World) {
		w.RebuildSuperseded = true
		_, b, c, _, _ := serving(w)
		old := supersede(w, &b)
		b = b.RestartOn(old)
		seated(w, b)
		refused(w, b.RestartOn(c.Dir.Copy()), evidence.ForeignStorage)
	})
}

func hasFilesSetAside(d *Directory) bool {
	return slices.ContainsFunc(d.Files(), func(f string) bool { return strings.Contains(f, ".aside/") })
}

// Superseded storage may hold the only copy of writes that a recover gave up.
func TestRebuildingSetsSupersededStorageAside(t *testing.T) {
	ways := map[string]func(w *World, old *Directory, five []*Process){
		"by a handoff": func(_ *World, old *Directory, five []*Process) { five[1] = five[1].RestartOn(old) },
		"with a crash before the old files are moved": func(w *World, old *Directory, five []*Process) {
			b := five[1].RestartOn(old)
			b.PauseBefore(func(op memfs.Op, _ string) bool { return op == memfs.Create && b.Seated() })
			w.Await("it is seated", b.Paused)
			five[1] = b.Restart()
		},
		"by a roll call": func(w *World, old *Directory, five []*Process) {
			restart(&five[0], &five[1], &five[2], &five[3], &five[4])
			seated(w, five...)
			restart(&five[0], &five[2], &five[3], &five[4])
			five[1] = five[1].RestartOn(old)
		},
	}
	for name, rebuild := range ways {
		variant(t, name, func(w *World) {
			w.RebuildSuperseded = true
			a, b, c, d, e := serving(w)
			old := supersede(w, &b)
			five := []*Process{a, b, c, d, e}
			rebuild(w, old, five)
			seated(w, five...)
			w.Require("its old bytes are kept", hasFilesSetAside(old))
			w.Require("no other voter's are", !hasFilesSetAside(c.Dir))
			for _, file := range old.Files() {
				if strings.Contains(file, ".aside/") {
					w.disk.RemoveAll(path.Dir(file))
				}
			}
			seated(w, five[1].Restart())
			w.Require("the next restart keeps nothing", !hasFilesSetAside(old))
		})
	}
}

var bareDirectories = map[string]func(w *World, p *Process) *Directory{
	"empty":   func(w *World, _ *Process) *Directory { return w.NewDirectory() },
	"damaged": func(_ *World, p *Process) *Directory { return damage(p.Dir.Copy()) },
}

func TestBareStorageIsRebuiltAfterALongerWait(t *testing.T) {
	for name, bare := range bareDirectories {
		variant(t, name, func(w *World) {
			_, b, _, _, _ := serving(w)
			b.Vanish()
			heir := b.Twin(bare(w, b))
			w.Require("it waits", !w.Within(w.Timing.SilentForRebuild, heir.Seated))
			seated(w, heir)
			w.Require("it was sent a snapshot", w.Count("raft: snapshot installed") == 1)
		})
	}
}

func TestBareStorageIsRefusedWhileTheIncumbentAnswers(t *testing.T) {
	for name, bare := range bareDirectories {
		variant(t, name, func(w *World) {
			_, b, _, _, _ := serving(w)
			refused(w, b.Twin(bare(w, b)), evidence.IncumbentAnswers)
			w.Throughout(10*second, "the incumbent keeps its seat", b.Seated)
		})
	}
}

func TestReplaceSeatsARefusedProcessAndSetsItsBytesAside(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, c, _, _ := serving(w)
		heir := b.Twin(supersede(w, &b))
		refused(w, heir, evidence.SupersededStorage)
		w.Replace(heir)
		seated(w, heir)
		w.Require("its old bytes are kept", hasFilesSetAside(heir.Dir))
		refused(w, b, evidence.SupersededStorage)

		foreign := b.Dir.Copy()
		intact := unchanged(foreign)
		heir = c.RestartOn(foreign)
		refused(w, heir, evidence.ForeignStorage)
		w.Replace(heir)
		seated(w, heir)
		w.Require("another slot's files are never touched", intact())
	})
}

func TestReplacingTheLeaderHandsLeadershipOverFirst(t *testing.T) {
	scenario(t, func(w *World) {
		a, _, _, _, _ := serving(w)
		heir := a.Twin(w.NewDirectory())
		w.Replace(heir)
		seated(w, heir)
		w.Require("another leader retired it", w.Count("handoff: retire, of the leader itself") == 0)
	})
}

// With three voters no incumbent can be retired, so the first replacement stays a learner.
func TestASecondReplacementDisplacesALearnerThatCannotBeSeated(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, d, e := serving(w)
		pause(d, e)
		w.Run(5 * second)
		learns := func(p *Process) func() bool {
			return func() bool { return w.Roster().Judge(p.live) == roster.Learning && b.Seated() }
		}
		first := b.Twin(w.NewDirectory())
		w.Run(second)
		w.Replace(first)
		w.Await("the first is the learner", learns(first))
		w.Throughout(30*second, "it waits while nobody else is named", learns(first))

		next := b.Twin(w.NewDirectory())
		w.Run(second)
		w.Replace(next)
		w.Await("the second is the learner", learns(next))
		w.Throughout(30*second, "it stays so, and the incumbent keeps its seat", learns(next))
		resume(d, e)
		seated(w, next)
	})
}

var handoffSteps = []string{"handoff: replace", "handoff: admit", "handoff: retire", "handoff: seat"}

// The incumbent wakes after 40 seconds with reads, writes and readiness checks
// waiting. The referee is what sees to it that it serves none.
func TestAVoterFrozenAtAnyStepOfItsHandoffWakesPowerless(t *testing.T) {
	for _, role := range []string{"leader", "follower"} {
		for _, step := range handoffSteps {
			variant(t, role+" at "+strings.TrimPrefix(step, "handoff: "), func(w *World) {
				old, follower, _, _, _ := serving(w)
				if role == "follower" {
					old = follower
				}
				w.Require("it is ready at first", old.Ready())
				heir := old.Twin(old.Dir.Copy())
				w.Replace(heir)
				w.AwaitNext(step)
				old.Pause()
				seated(w, heir)
				w.Idle(38 * second)
				w.Run(40 * second)
				w.Isolate(old)
				w.After(ms, old.Resume)
				w.Require("it serves no read", ask(w, old, get("k0")).Refusal != nil)
				w.Require("it is not ready", !old.Ready())
				w.Heal()
				refused(w, old, evidence.SupersededStorage)
			})
		}
	}
}

func TestAnyLeaderFinishesAHandoffFromTheLogAlone(t *testing.T) {
	for _, step := range handoffSteps {
		variant(t, strings.TrimPrefix(step, "handoff: "), func(w *World) {
			a, b, _, _, _ := serving(w)
			heir := b.Twin(w.NewDirectory())
			w.Replace(heir)
			w.AwaitNext(step)
			a.Kill()
			seated(w, heir)
			w.Start(a.Place)
		})
	}
}

func TestSeatFollowsRetireEvenIfTheLearnerHasDied(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := serving(w)
		restart(&b)
		w.AwaitNext("handoff: retire")
		b.Kill()
		w.AwaitNext("handoff: seat")
		seated(w, w.Start(b.Place))
	})
}

func TestTwoHandoffsAtOnceLeaveOneSlotVacantAtATime(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, c, _, _ := serving(w)
		restart(&b, &c)
		w.Throughout(3*second, "four slots have a voter", func() bool {
			voters, _ := w.Roster().Members()
			return len(voters) >= roster.DataSlots-1
		})
		seated(w, b, c)
	})
}

// A voter's own acknowledgement could commit its retirement, and leave too few to commit the seat.
func TestRetireNeverRemovesTheThirdLiveVoter(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, d, e := serving(w)
		pause(d, e)
		w.Replace(b.Twin(w.NewDirectory()))
		w.Throughout(5*second, "the incumbent stays", b.Seated)
		w.AwaitWrite()
	})
}

// Its first seal is not the current one, which must not make the disk look superseded.
func TestAnEmptyDiskStaysEmptyUntilItIsSeated(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := serving(w)
		b = b.RestartOn(w.NewDirectory())
		w.Run(20 * ms)
		restart(&b) // with only a seal
		w.AwaitNext("raft: snapshot installed")
		b.Pause()
		restart(&b) // with perhaps part of a log
		seated(w, b)
	})
}

func TestTwoProcessesInOneDirectoryNeverDeleteEachOthersFiles(t *testing.T) {
	scenario(t, func(w *World) {
		_, first, _, _, _ := serving(w)
		freezeBeforePruning := func(p *Process) {
			w.Await("it is about to be seated", func() bool { return w.Roster().Seats[p.Slot].Retired })
			p.PauseBefore(func(op memfs.Op, _ string) bool { return op == memfs.List || op == memfs.Open })
			w.Await("it has frozen between its seat and its pruning", func() bool { return p.Paused() && p.Seated() })
		}
		restart(&first)
		freezeBeforePruning(first)
		later := first.Twin(first.Dir)
		freezeBeforePruning(later)
		w.Isolate(first)
		first.Resume()
		w.Run(100 * ms)
		later.Resume()
		w.Throughout(5*second, "the later one keeps its files, and so its seat", later.Seated)
	})
}

// Raft's learners never speak first, so one that was abandoned would wait for ever.
func TestAnAbandonedLearnerIsTold(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := serving(w)
		restart(&b)
		w.AwaitNext("raft: node started")
		w.Isolate(b)
		w.AwaitNext("handoff: abandon")
		w.Heal()
		seated(w, b)
		w.Require("the abandoned generation was not given again", b.Status().Generation == 3)
	})
}

func TestARepeatedRulingNeverStartsARaftIDAgain(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := serving(w)
		var admitted Packet
		w.Catch(func(p Packet) bool {
			if r, ok := p.Body.(*message.Ruling); ok && r.Admitted.Generation == 2 {
				admitted = p
			}
			return false
		})
		restart(&b)
		seated(w, b)
		w.Catch(is[message.Claim])
		b.FailNext(memfs.Sync)
		w.Await("it is a claimant again", b.Is(voter.Waiting))
		w.Run(second)
		admitted.deliver()
		w.Throughout(second, "it ignores the old ruling", b.Is(voter.Waiting))
	})
}

// Raft ignores whom a message is for, and would panic at a commit index beyond the heir's log.
func TestAMessageForThePredecessorIsDropped(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := serving(w)
		old := b
		late := w.Catch(func(p Packet) bool { return p.To == old })
		w.Run(200 * ms)
		w.Catch(is[message.Chunk])
		b.RestartOn(w.NewDirectory())
		w.AwaitNext("raft: node started")
		late.Release(old)
		w.Run(100 * ms)
	})
}

func TestALostSnapshotIsSentAgain(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := serving(w)
		lost := w.Catch(is[message.Chunk])
		b = b.RestartOn(w.NewDirectory())
		w.Await("a snapshot is lost", func() bool { return len(lost.Caught) > 0 })
		lost.Lift()
		seated(w, b)
	})
}

func TestAnIdleGroupFinishesHandoffsWhenALeadershipTransferFails(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, _, _, _ := w.Form()
		w.StartLoad(second)
		w.Idle(patience)
		w.Catch(isTimeoutNow)
		heir := a.Twin(w.NewDirectory())
		w.Replace(heir)
		seated(w, heir)
		w.Require("the leader retired itself", w.Count("handoff: retire, of the leader itself") == 1)
		seated(w, b.Restart())
	})
}

func TestAnEntryProposedAfterItsProposersRetirementDoesNothing(t *testing.T) {
	scenario(t, func(w *World) {
		a, _, _, _, _ := serving(w)
		w.Catch(isTimeoutNow)
		w.Replace(a.Twin(w.NewDirectory()))
		retiring := false
		acks := w.Catch(func(p Packet) bool {
			retiring = retiring || p.holds(pb.MsgApp) && strings.Contains(p.Body.(*message.Raft).Message.String(), "retire")
			return retiring && p.To == a
		})
		w.Await("it proposes its own retirement", func() bool { return retiring })
		w.Send(a, new(create(w, "session")), timeout, func(Reply) {})
		w.Run(100 * ms)
		acks.Lift()
		acks.Release(a)
		w.Require("the write did nothing", w.Do(get("session")).Status == session.NotFound)
		w.Require("it is in the log", w.Count("gate refused: an entry of a retired proposer") > 0)
	})
}

func TestALearnerIsNeverReady(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, d, e := serving(w)
		pause(d, e)
		heir := b.Twin(w.NewDirectory())
		w.Replace(heir)
		w.AwaitNext("raft: snapshot installed")
		w.Run(second)
		w.Require("it is not ready, though Raft would confirm its read", !heir.Ready())
	})
}

func TestACopyDoesNotOustAnIncumbentWhoseDiskIsSlow(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := serving(w)
		dir := b.Dir.Copy()
		b.StallDisk(4 * second)
		copied := b.Twin(dir)
		w.Throughout(6*second, "the incumbent keeps its slot", b.Seated)
		w.Await("the copy is refused", copied.Is(voter.Refused))
	})
}
