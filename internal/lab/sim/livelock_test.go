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
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
)

// In each of these, rules that are sensible one by one kept a group from coming to rest, for minutes or for ever.

// Syncs are measured only up to 100 ms. Beside followers that took 60, the preferred voter
// seemed quick enough to lead, and then stepped aside again at its first write.
func TestLeadershipDoesNotReturnToADiskThatIsTooSlowToMeasure(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		w.Idle(100 * time.Hour)
		for _, p := range []*Process{b, c, d, e} {
			p.Dir.Slow(Slowness{Sync: 60 * ms})
		}
		a.Dir.Slow(Slowness{Sync: second})
		w.Await("it steps aside", func() bool { return w.Leader() != nil && w.Leader() != a })
		w.Throughout(time.Minute, "it does not lead again", func() bool { return w.Leader() != a })
	})
}

// The leader stepped aside to be retired. Its successor, which clients could not reach, handed
// leadership straight back, sooner than the slow learner could store that term's first entry.
func TestALeaderThatIsReplacedDoesNotTradePlacesWithAnUnreachableVoter(t *testing.T) {
	scenario(t, func(w *World) {
		w.Wildcards = true
		a, b, _, _, _ := serving(w)
		clone := w.Start(a.Namesake(a.Dir.Copy()).Binding(wildcard))
		refused(w, clone, evidence.IncumbentAnswers)
		w.Await("the next voter leads", func() bool { return w.Leader() == b })
		heir := b.Twin(w.NewDirectory())
		heir.Dir.Slow(Slowness{Sync: second})
		w.Await("its heir is held off", heir.isHeldOff)
		w.Replace(heir)
		w.Await("its heir is seated", func() bool {
			w.Require("the unreachable voter does not lead", w.Leader() != a)
			return heir.Seated()
		})
	})
}

// The follower stored one entry for each sync, and the leader kept the rest for it for half an hour.
func TestAFollowerThatTrailsByMinutesIsSentASmallSnapshot(t *testing.T) {
	scenario(t, func(w *World) {
		w.Limits.Window, w.Limits.RoundBytes = 1, 1
		a, _, _, _, e := serving(w)
		w.Idle(100 * time.Hour)
		e.Dir.Slow(Slowness{Sync: 2 * second})
		for range 600 {
			w.Do(session.Op{Kind: session.Set, Key: []byte("busy")})
		}
		level := a.Status().Applied
		w.Require("it catches up", w.Within(4*time.Minute, func() bool { return e.Status().Applied >= level }))
	})
}

// The entries were fewer bytes than a snapshot, so the leader kept them, though each cost the follower a sync.
// Seed 93111117 of TestRandomWithTightLimits met this.
func TestAFollowerIsSentASmallSnapshotInPlaceOfHundredsOfSyncs(t *testing.T) {
	scenario(t, func(w *World) {
		w.Limits.Window, w.Limits.RoundBytes = 1, 1
		a, _, _, _, e := serving(w)
		w.Idle(100 * time.Hour)
		fill(w, 8)
		w.Run(second)
		e.Dir.Slow(Slowness{Sync: 2 * second})
		for range 600 {
			w.Do(session.Op{Kind: session.Set, Key: []byte("busy")})
		}
		level := a.Status().Applied
		w.Require("it catches up", w.Within(4*time.Minute, func() bool { return e.Status().Applied >= level }))
		w.Require("by one snapshot", e.voter.Counters().SnapshotsReceived == 1)
	})
}

// loseMajorityDuringSync gives a voter with a slow disk one last write, cuts it off, and kills the majority.
func loseMajorityDuringSync(w *World, slow *Process, majority ...*Process) {
	w.Do(session.Op{Kind: session.Set, Key: []byte("last")})
	w.Run(200 * ms)
	w.Isolate(slow)
	kill(majority...)
	w.Run(5 * second)
}

// A voter's last sync had stalled, and with no leader it made no other. So each of its surveys took over a minute.
func TestOneStalledSyncDoesNotDelayTheLatch(t *testing.T) {
	scenario(t, func(w *World) {
		w.ManualRollCall = true
		a, b, c, d, e := serving(w)
		w.Idle(100 * time.Hour)
		w.Run(second)
		e.StallDisk(3 * second)
		loseMajorityDuringSync(w, e, a, b, c)
		w.Heal()
		w.Require("both latch soon", w.Within(20*second, func() bool { return d.Is(voter.RecoveryRequired)() && e.Is(voter.RecoveryRequired)() }))
		restart(&a, &b, &c)
	})
}

// The stalled append was followed by a snapshot, whose write is not timed.
func TestAStalledSyncBeforeASnapshotIsMeasuredAgain(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, _, _ := serving(w)
		w.Idle(100 * time.Hour)
		heir := b.Twin(w.NewDirectory())
		w.Replace(heir)
		w.AwaitNext("raft: node started")
		heir.StallDisk(3 * second)
		w.AwaitNext("raft: snapshot installed")
		w.Isolate(heir)
		w.Run(5 * second)
		var told time.Duration
		w.Catch(func(p Packet) bool {
			if answer, ok := p.Body.(*message.Answer); ok && p.From == heir {
				told = answer.DiskTime
			}
			return false
		})
		w.Heal()
		restart(&a, &b, &c)
		w.Await("it answers a survey", func() bool { return told > 0 })
		w.Require("it says that its disk is quick", told < second)
	})
}

// Each roll call had doubled the promiser's timeout, though it had ended at once.
func TestDesertedRollCallsDoNotLengthenAPromisersWait(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		promised := func(p *Process) bool { return strings.Contains(p.Status().Reason, "has promised") }
		noRechecks := w.Catch(is[message.Recheck])
		restart(&a, &b, &c, &d, &e)
		for range 7 {
			w.Await("two have promised", func() bool { return promised(a) && promised(e) })
			a.Resign()
			w.Run(20 * ms)
			restart(&a) // its successor's claim has the shutdown notice
			w.Await("the other gives up", func() bool { return !promised(e) })
		}
		w.Await("it has promised", func() bool { return promised(e) })
		noRechecks.Lift()
		restart(&a, &b, &c, &d)
		w.Require("the group soon restarts", w.Within(15*second, func() bool { return w.Leader() != nil }))
	})
}

// Old damage made every salvage seem needed, so each attempt used up the room that the operator had made for the next.
func TestADamagedAndFullDiskIsRebuiltOnceThereIsRoomForOneCopy(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _, size := bulky(w)
		w.Idle(100 * time.Hour)
		b.Kill()
		for _, file := range b.Dir.Files() {
			if strings.HasSuffix(file, ".snapshot") {
				b.Dir.Rot(file, len(b.Dir.Read(file))/2)
			}
		}
		b.Dir.Tighten(size / 2)
		b = b.Restart()
		w.Await("it asks for space", b.AsksForSpace)
		w.Await("it is between two attempts", func() bool { return !b.inTurn })
		b.Dir.Tighten(size * 13 / 10)
		seated(w, b)
	})
}

// Each of the second process's claims had cost a configuration entry, and the follower took longer than that to store one.
func TestASecondProcessInOneDirectoryDoesNotKeepASlowFollowerBehind(t *testing.T) {
	scenario(t, func(w *World) {
		w.Limits.Window, w.Limits.RoundBytes = 1, 1
		a, b, _, _, e := serving(w)
		w.Idle(100 * time.Hour)
		w.Run(5 * second)
		e.Dir.Slow(Slowness{Sync: 2500 * ms})
		refused(w, b.Twin(b.Dir), evidence.IncumbentAnswers)
		w.Throughout(2*time.Minute, "it keeps up", func() bool { return e.Status().Applied+4 >= a.Status().Applied })
	})
}

// The entries that followed the snapshot were dropped for their age before the follower had stored it, every time.
func TestOneSnapshotIsEnoughHoweverLongItTakesToStore(t *testing.T) {
	scenario(t, func(w *World) {
		_, _, _, _, e := serving(w)
		w.Idle(100 * time.Hour)
		w.Isolate(e)
		w.Run(time.Minute)
		e.Dir.Slow(Slowness{Sync: 45 * second})
		w.Heal()
		w.Run(10 * time.Minute)
		w.Require("it is sent one snapshot", e.voter.Counters().SnapshotsReceived == 1 && e.Ready())
		e.Dir.Slow(Slowness{})
	})
}

// Each reply segment had cost syncs of its own. Under load the leader dropped its log before the learner had stored them all.
func TestInstallingASnapshotTakesFewSyncsHoweverManyRepliesItHas(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := serving(w)
		w.Idle(100 * time.Hour)
		for range 40 * w.Limits.SegmentReplies {
			w.AwaitWrite()
		}
		heir := b.Twin(w.NewDirectory())
		w.Replace(heir)
		w.AwaitNext("raft: node started")
		heir.Dir.Slow(Slowness{Sync: 200 * ms})
		w.Require("it is seated within twenty syncs", w.Within(4*second, heir.Seated))
	})
}

// The append that was to show the disk to be quick again had stalled too.
func TestTwoStalledSyncsDoNotDelayTheLatch(t *testing.T) {
	scenario(t, func(w *World) {
		w.ManualRollCall = true
		a, b, c, _, e := serving(w)
		w.Idle(100 * time.Hour)
		w.Run(second)
		e.drive.before = func(op memfs.Op, _ string) {
			if op == memfs.Sync {
				w.sleep(2 * second)
			}
		}
		loseMajorityDuringSync(w, e, a, b, c)
		e.drive.before = nil
		w.Heal()
		w.Require("it latches soon", w.Within(25*second, e.Is(voter.RecoveryRequired)))
		restart(&a, &b, &c)
	})
}

// The named claimant had each learner abandoned, and was then too busy with its disk to claim
// the slot before the same process was admitted again. That one never had the time to start.
func TestASlowNamedClaimantDoesNotEndEveryHandoff(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := serving(w)
		w.Idle(100 * time.Hour)
		b = b.Restart()
		w.AwaitNext("handoff: admit")
		b.Pause()
		named := b.Twin(w.NewDirectory())
		w.Run(second)
		w.Replace(named)
		abandoned := func() bool { return !w.Roster().Seats[b.Slot].Learner.Exists() }
		for w.Within(3*w.Timing.Learner, abandoned) {
			w.Require("the timeout has grown long enough", w.Count("handoff: abandon") < 6)
			named.Pause()
			b.Resume()
			w.AwaitNext("handoff: admit")
			b.Pause()
			named.Resume()
		}
		w.Require("the timeout was too short at first", w.Count("handoff: abandon") > 0)
		b.Resume()
		seated(w, named)
	})
}

// The copy's claims replaced the learner's figure for its disk, and made it look as if the learner had restarted.
func TestARefusedCopyDoesNotShortenTheWaitForASlowLearner(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := serving(w)
		w.Idle(100 * time.Hour)
		old := supersede(w, &b)
		refused(w, w.Start(b.Beside(old).Binding(b.bound)), evidence.SupersededStorage)
		b.Dir.Slow(Slowness{Log: 21 * second})
		b = b.Restart()
		eventually(w, "it is seated", allSeated(b))
		w.Require("it was admitted only once", w.Count("handoff: abandon") == 0)
	})
}

// One slow scan answered four surveys, and so began four roll calls. The slow voter then read its log for each in turn.
func TestASlowVoterPromisesOnlyTheHighestOfTheTermsThatWait(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		w.Idle(100 * time.Hour)
		trap := w.Catch(func(p Packet) bool { return is[message.Prepare](p) && p.To.Slot == e.Slot })
		defer w.Catch(func(p Packet) bool { return is[message.Survey](p) && p.From.Slot == e.Slot }).Lift()
		restart(&a, &b, &c, &d, &e)
		w.Await("three roll calls wait for it", func() bool {
			terms := map[uint64]bool{} // since each repeats its question
			for _, p := range trap.Caught {
				terms[p.Body.(*message.Prepare).Term] = true
			}
			return len(terms) >= 3
		})
		e.Pause()
		defer trap.Lift() // a roll call that begins later may rightly get another promise
		trap.Release(e)
		notices := w.Catch(func(p Packet) bool { return is[message.PromiseNotice](p) && p.From == e && p.To == a })
		e.Resume()
		w.Run(100 * ms)
		w.Require("it has made at most one promise", len(notices.Caught) <= 1)
	})
}

// The leader repeated its proposal every 100 ms, and Raft logged an empty entry for each, which the slow voter then had to store too.
func TestAHandoffThatWaitsForASlowVoterDoesNotFillTheLog(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, _, d, e := serving(w)
		w.Idle(100 * time.Hour)
		w.Run(5 * second)
		before := a.Status().Applied
		b.StallDisk(8 * second)
		restart(&d, &e)
		seated(w, d, e)
		w.Require("two handoffs take few entries", a.Status().Applied < before+20)
	})
}

// Two processes shared a slow directory. Each survey had both read it, and then both claimed at once, in the same order every time.
func TestAClaimantThatAlwaysComesSecondGetsARuling(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, _, _, _ := serving(w)
		claims := w.Catch(func(p Packet) bool { return is[message.Claim](p) && p.To == a })
		first, later := b.Twin(w.NewDirectory()), b.Twin(w.NewDirectory())
		w.Run(second)
		for _, p := range []*Process{first, later} {
			claims.Caught[slices.IndexFunc(claims.Caught, func(c Packet) bool { return c.From == p })].deliver()
		}
		w.Require("both are held off", w.Within(second, func() bool { return first.isHeldOff() && later.isHeldOff() }))
		claims.Lift()
	})
}

// Its own failure doubled its timeout as a promiser, and meanwhile it kept every other roll call from starting.
func TestACoordinatorThatGivesUpStopsWaitingForTheFounding(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		w.Idle(100 * time.Hour)
		defer onlyCoordinator(w, a.Slot).Lift()
		defer w.Catch(is[message.Recheck]).Lift()
		restart(&a, &b, &c, &d, &e)
		w.Await("it promises", a.Is(voter.Joining))
		w.Require("it soon claims again", w.Within(w.Timing.Promise+second, a.Is(voter.Waiting)))
	})
}

// Each round that was given up made room for another, though its entry had yet to commit.
func TestALeaderDoesNotBuryASlowQuorumInEntries(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, _, d, e := serving(w)
		pause(d, e)
		b.StallDisk(time.Minute)
		var last uint64
		w.Catch(func(p Packet) bool {
			if p.From == a && p.holds(pb.MsgApp) {
				m := p.Body.(*message.Raft).Message
				last = max(last, m.GetIndex()+uint64(len(m.GetEntries())))
			}
			return false
		})
		w.Run(55 * second)
		w.Require("few entries await their commit", last <= a.Status().Applied+uint64(5*w.Limits.Rounds+1))
	})
}
