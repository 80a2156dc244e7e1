package sim

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
)

// No timeout or ceiling may turn a slow or full disk into a permanent failure.

// eventually is Await with the allowance for slow disks.
func eventually(w *World, what string, so func() bool) {
	if !w.Within(patience+w.allowanceForDisks(), so) {
		w.Fail("liveness", "waited in vain until %s%s", what, w.describe())
	}
}

func allSeated(ps ...*Process) func() bool {
	return func() bool {
		for _, p := range ps {
			if !p.Seated() || !p.Is(voter.Serving)() {
				return false
			}
		}
		return true
	}
}

// bulky returns a group whose snapshots dwarf its notes and logs, and their size.
func bulky(w *World) (a, b, c, d, e *Process, size int64) {
	w.Limits.Checkpoint = 1 << 30
	a, b, c, d, e = serving(w)
	w.addBallast()
	for _, p := range []**Process{&b, &c, &d, &e} { // so that each holds one snapshot and little else
		restart(p)
		seated(w, *p)
	}
	return a, b, c, d, e, a.voter.Sessions().Memory()
}

func TestANearlyFullDiskRejoinsOnceThereIsRoomForOneCopy(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _, size := bulky(w)
		used := b.Dir.Usage()
		b.Dir.Tighten(size / 2)
		b = b.Restart()
		w.Await("it asks for space", b.AsksForSpace)
		w.Run(time.Minute) // the leader drops the entries that b lacks
		w.Await("it is between two attempts", func() bool { return !b.inTurn })
		w.Require("its attempts have left nothing large behind", b.Dir.Usage() < used+size/20)
		b.Dir.Tighten(size * 13 / 10)
		before := w.Count("raft: node started")
		w.Await("an attempt succeeds", func() bool {
			w.Require("one attempt is enough", w.Count("raft: node started") <= before+1)
			return b.Seated()
		})
		seated(w, b)
	})
}

// It used to find room for a manifest, and was sent the snapshot again four times a second.
func TestALearnerWithNoRoomForItsFirstSnapshotWaitsForSpace(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _, size := bulky(w)
		b = b.RestartOn(w.NewDirectory())
		b.Dir.Tighten(size / 2)
		w.Await("it asks for space", b.AsksForSpace)
		admitted := w.Count("handoff: admit")
		w.Throughout(10*second, "it goes on asking", b.AsksForSpace)
		w.Require("it is not admitted meanwhile", w.Count("handoff: admit") == admitted)
		b.Dir.Tighten(size * 13 / 10)
		seated(w, b)
	})
}

func TestADiskWithNoRoomToPromiseAsksForSpace(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		restart(&a, &b, &c, &d, &e)
		w.Run(50 * ms)
		e.Dir.Tighten(800) // a claimant's note fits, and a promise does not
		w.AwaitNext("roll call: promise made")
		w.Run(second)
		w.Throughout(10*second, "it asks for space", e.AsksForSpace)
		w.Require("it has spoiled only one roll call", e.voter.Counters().DiskFailures == 1)
	})
}

func TestAFullDiskThatLostItsLogStillSavesItsMemory(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		five, backups := []*Process{a, b, c, d, e}, map[*Process]*Directory{}
		for _, p := range five {
			backups[p] = p.Dir.Copy()
		}
		kept := save(w, "after the backups")
		for _, p := range five {
			p.Dir.Restore(backups[p])
			p.Dir.Tighten(0)
		}
		w.Await("it asks for space", a.AsksForSpace)
		w.Run(5 * second)
		w.mendDisks()
		kept()
	})
}

// The copy that it saved took the room that had been made. It then claimed, ran out of room again, and saved another.
func TestAFullDiskThatHasSavedItsMemoryStillWaitsForRoomToRejoin(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _, size := bulky(w)
		damage(b.Dir).Tighten(0)
		w.Await("it asks for space", b.AsksForSpace)
		admitted := w.Count("handoff: admit")
		b.Dir.Tighten(size * 13 / 10)
		w.Run(10 * second)
		w.Require("it asks again, and has not claimed", b.AsksForSpace() && w.Count("handoff: admit") == admitted)
		w.Await("it is between two attempts", func() bool { return !b.inTurn })
		b.Dir.Tighten(size * 13 / 10)
		seated(w, b)
	})
}

// It had saved its memory once, and took that for a reason never to do so again.
func TestAFullDiskThatLosesItsSavedMemorySavesItAgain(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _, size := bulky(w)
		old := b.Dir.Copy()
		written := w.Do(session.Op{Kind: session.Set, Key: []byte("later"), Value: []byte("only in its memory")})
		w.Require("the write is saved", written.Status == session.OK)
		w.Run(second)
		damage(b.Dir).Tighten(0)
		w.Await("it asks for space", b.AsksForSpace)
		b.Dir.Tighten(size * 13 / 10)
		w.Run(10 * second)
		w.Await("it is between two attempts", func() bool { return !b.inTurn })
		w.Isolate(b)
		b.Dir.Restore(old)
		w.mendDisks()
		w.Await("it has room", func() bool { return !b.AsksForSpace() })
		w.Require("its disk has the write again", slices.ContainsFunc(b.Dir.Files(), func(file string) bool {
			return bytes.Contains(b.Dir.Read(file), []byte("only in its memory"))
		}))
	})
}

// Once it had saved its memory it overlooked all damage, even to that copy.
func TestAFullDiskWhoseSavedMemoryRotsSavesItAgain(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _, size := bulky(w)
		snapshots := func() []string {
			return slices.DeleteFunc(b.Dir.Files(), func(f string) bool { return !strings.HasSuffix(f, ".snapshot") })
		}
		damage(b.Dir).Tighten(0)
		w.Await("it asks for space", b.AsksForSpace)
		old := b.Dir.Files()
		b.Dir.Tighten(size * 13 / 10)
		w.Run(10 * second)
		w.Await("it is between two attempts", func() bool { return !b.inTurn })
		w.Isolate(b)
		for _, file := range b.Dir.Files() {
			if !slices.Contains(old, file) && strings.HasSuffix(file, ".open") {
				b.Dir.Rot(file, 1)
			}
		}
		before := len(snapshots())
		w.mendDisks()
		w.Await("it has room", func() bool { return !b.AsksForSpace() })
		w.Require("its disk has another copy", len(snapshots()) == before+1)
	})
}

func TestAVoterRejoinsHoweverLongItsLogTakesToRead(t *testing.T) {
	for _, slow := range []time.Duration{21 * second, 2 * time.Minute} {
		variant(t, slow.String(), func(w *World) {
			_, b, _, _, _ := serving(w)
			w.Idle(100 * time.Hour)
			b.Dir.Slow(Slowness{Log: slow})
			b = b.Restart()
			eventually(w, "it is seated", allSeated(b))
		})
	}
}

func TestAnEmptyDiskThatIsSlowToListIsRebuilt(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := serving(w)
		w.Idle(100 * time.Hour)
		b = b.RestartOn(w.NewDirectory())
		b.Dir.Slow(Slowness{Note: 3 * second})
		eventually(w, "it is seated", allSeated(b))
	})
}

func TestAGroupRestartsHoweverSlowItsDisks(t *testing.T) {
	for name, c := range map[string]struct {
		disks int
		Slowness
	}{
		"one log takes 17 s":   {1, Slowness{Log: 17 * second}},
		"one log takes 2 min":  {1, Slowness{Log: 2 * time.Minute}},
		"every log takes 40 s": {5, Slowness{Log: 40 * second}},
		"one sync takes 8 s":   {1, Slowness{Sync: 8 * second}},
		"every sync takes 8 s": {5, Slowness{Sync: 8 * second}},
	} {
		variant(t, name, func(w *World) {
			a, b, c2, d, e := serving(w)
			kept := save(w, "before the power cut")
			w.Idle(100 * time.Hour)
			restart(&a, &b, &c2, &d, &e)
			five := []*Process{e, d, c2, b, a}
			for _, p := range five[:c.disks] {
				p.Dir.Slow(c.Slowness)
			}
			eventually(w, "all five serve", allSeated(five...))
			w.mendDisks()
			kept()
		})
	}
}

func TestTwoProcessesOfOneSlotDoNotSplitEveryRollCall(t *testing.T) {
	t.Parallel()
	play(t, 5*scriptSeeds(), func(w *World) { // they would collide only in some
		a, b, c, d, e := serving(w)
		w.Idle(100 * time.Hour)
		restart(&a, &b, &c, &d, &e)
		a.Dir.Slow(Slowness{Log: 6 * second})
		for range 3 {
			e.Twin(e.Dir.Copy())
		}
		coordinators := map[uint64]*Process{}
		w.Catch(func(p Packet) bool {
			if promise, ok := p.Body.(*message.Prepare); ok {
				coordinators[promise.Term] = cmp.Or(coordinators[promise.Term], p.From)
				w.Require("each term has one coordinator", coordinators[promise.Term] == p.From)
			}
			return false
		})
		eventually(w, "there is a leader", func() bool { return w.Leader() != nil })
		w.Settle()
	})
}

func TestCopiesInASlowDirectoryDoNotTakeTheSlotInTurn(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := serving(w)
		w.Idle(100 * time.Hour)
		b.Dir.Slow(Slowness{Sync: 6 * second})
		b.Twin(b.Dir)
		w.Throughout(5*time.Minute, "the incumbent keeps its seat", b.Seated)
	})
}

// missEveryFile holds a reader up before each snapshot that it opens, in steps,
// until the live voter has renamed or deleted that file.
func missEveryFile(w *World, reader *Process, dir *Directory, step time.Duration) {
	reader.drive.before = func(op memfs.Op, path string) {
		for (Slowness{Log: 1}).of(op, path) > 0 && slices.Contains(dir.Files(), path) && !reader.dead {
			w.sleep(step)
		}
	}
}

func TestASlowReaderInALiveVotersDirectoryIsRefused(t *testing.T) {
	scenario(t, func(w *World) {
		w.Limits.Checkpoint = 1
		_, b, _, _, _ := w.Form()
		w.StartLoad(100 * ms) // so that all of the reader's attempts fit in the time allowed
		twin := b.Twin(b.Dir)
		missEveryFile(w, twin, b.Dir, 100*ms)
		w.Await("it is held off", twin.isHeldOff)
		boot := twin.self.Boot
		for nonce := range uint64(12) { // since it ignores surveys that come soon after a scan
			Packet{From: b, To: twin, Message: message.Message{From: b.self, Body: &message.Survey{Nonce: nonce}}}.deliver()
			w.Throughout(5*second, "a survey that it cannot answer changes nothing", func() bool { return twin.self.Boot == boot })
		}
		twin.Kill()
	})
}

// Each survey of its own used to make it read the log again, which took all of its time.
func TestASlowReaderInALiveVotersDirectoryHasTimeToBeRefused(t *testing.T) {
	scenario(t, func(w *World) {
		w.Limits.Checkpoint = 1
		_, b, _, _, _ := w.Form()
		w.StartLoad(100 * ms)
		twin := b.Twin(b.Dir)
		missEveryFile(w, twin, b.Dir, 100*ms)
		rulings := w.Catch(is[message.Ruling])
		w.Await("it surveys", func() bool { return twin.voter.Counters().Surveys > 0 })
		w.Run(ms)
		rulings.Lift()
		w.Require("it is refused without reading the log again", w.Within(2*second, twin.isHeldOff))
		twin.Kill()
	})
}

// Each of their claims has the incumbent write a seal, during which it answers nobody.
func TestCopiesInASlowDirectoryLeaveTheIncumbentTimeToWork(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := serving(w)
		w.Idle(100 * time.Hour)
		b.Dir.Slow(Slowness{Sync: 2 * second})
		for _, twin := range []*Process{b.Twin(b.Dir), b.Twin(b.Dir)} {
			w.Await("it is held off", twin.isHeldOff)
		}
		seals := w.Count("handoff: reseal")
		w.Run(2 * time.Minute)
		w.Require("it spends under half of its time on seals", w.Count("handoff: reseal")-seals < 15)
	})
}

func TestALongReadDoesNotDelayTheChallengeOfADeadIncumbent(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := serving(w)
		w.Idle(100 * time.Hour)
		b.Dir.Slow(Slowness{Log: 30 * second})
		twin := b.Twin(b.Dir)
		w.Await("it is held off", twin.isHeldOff)
		b.Vanish()
		w.Require("it is admitted in seconds", w.Within(10*second, func() bool { return w.Count("handoff: admit") > 0 }))
	})
}

// The founder reads its log twice, and only then begins to send it.
func TestASlowFounderDeliversALargeFounding(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		for range 3 { // more chunks than a transfer sends ahead of its receipts
			w.addBallast()
		}
		w.Idle(100 * time.Hour)
		w.Run(5 * second)
		restart(&a, &b, &c, &d, &e)
		for _, p := range w.Processes() {
			p.Dir.Slow(Slowness{Log: 30 * second})
		}
		// It takes about ten. Timeouts that ignored the time of a read would first have to double their way up to it.
		w.Require("all five serve within the time of twenty reads", w.Within(20*30*second, allSeated(a, b, c, d, e)))
	})
}

func TestRecoverWaitsForASlowLog(t *testing.T) {
	scenario(t, func(w *World) {
		w.ManualRollCall = true
		a, b, c, d, e := serving(w)
		w.Idle(100 * time.Hour)
		restart(&a, &b, &c, &d, &e)
		e.Dir.Slow(Slowness{Log: 17 * second})
		eventually(w, "recover begins an era", func() bool {
			w.Order(orders.Recover, a)
			return w.Within(3*time.Minute, func() bool { return w.Leader() != nil })
		})
	})
}

func TestALeaderIsElectedAndWritesHoweverSlowTheSyncs(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		w.Idle(100 * time.Hour)
		w.Run(second)
		for _, p := range []*Process{b, c, d, e} {
			p.Dir.Slow(Slowness{Sync: 12 * second})
		}
		a.Vanish()
		eventually(w, "a write is saved", func() bool {
			w.Run(5 * second)
			leader := w.Leader()
			return leader != nil && ask(w, leader, session.Op{Kind: session.Set, Key: w.newID()}).Refusal == nil
		})
		w.mendDisks()
		a.Restart()
	})
}

// hungLearner makes a second process the learner of p's slot, and hangs its disk.
func hungLearner(w *World, p *Process) *Process {
	heir := p.Twin(w.NewDirectory())
	w.Replace(heir)
	w.AwaitNext("raft: node started")
	heir.StallDisk(100 * time.Hour)
	w.Run(second)
	return heir
}

func TestALearnerWithAHungDiskGivesWayToARestart(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := serving(w)
		heir := hungLearner(w, b)
		b = b.Restart()
		seated(w, b)
		heir.Kill()
	})
}

func TestReplaceOverridesALearnerThatMakesNoProgress(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := serving(w)
		w.Idle(100 * time.Hour)
		for range 4 { // each earns the next learner more time
			hungLearner(w, b).Vanish()
			w.AwaitNext("handoff: abandon")
		}
		hung := hungLearner(w, b)
		heir := b.Twin(w.NewDirectory())
		w.Replace(heir)
		w.Require("the named claimant is seated without the longer wait", w.Within(2*w.Timing.Learner, heir.Seated))
		hung.Kill()
	})
}

func TestReplaceIsNotDelayedByTheTimeThatLiveLearnersHaveEarned(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := idling(w)
		for range 3 {
			slow := hungLearner(w, b)
			slow.Pause()
			w.AwaitNext("handoff: abandon")
			slow.mend()
			w.Await("it claims again", slow.isHeldOff)
			slow.Kill()
		}
		hung := hungLearner(w, b)
		heir := b.Twin(w.NewDirectory())
		w.Replace(heir)
		w.Require("the named claimant is seated without the longer wait", w.Within(2*w.Timing.Learner, heir.Seated))
		hung.Kill()
	})
}

func TestASlowLearnerIsLeftAloneWhileNobodyElseAsks(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := serving(w)
		w.Idle(100 * time.Hour)
		heir := hungLearner(w, b)
		w.Throughout(2*time.Minute, "it is not abandoned", func() bool { return w.Count("handoff: abandon") == 0 })
		heir.Kill()
	})
}

// With slow syncs, appends that were held back are joined to a configuration
// entry. The referee checks the commit index that goes with it.
func TestAConfigurationEntryBringsNewsThatTheLastIsCommitted(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, _, _, _ := w.Form()
		w.StartLoad(50 * ms)
		for _, p := range w.Processes() {
			p.Dir.Slow(Slowness{Sync: 120 * ms})
		}
		for range 3 {
			restart(&b)
			seated(w, a, b)
		}
	})
}
