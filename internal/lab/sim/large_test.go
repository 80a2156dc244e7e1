package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
)

// A voter with a large log reads it once, keeps its files, and takes a founding as entries.

func TestRandomWithLargeLogs(t *testing.T) {
	for name, script := range map[string]func(*World){"alone": Random, "with witnesses": RandomWithWitnesses, "with rivals": RandomRivals} {
		t.Run(name, func(t *testing.T) {
			printIfVerbose(play(t, seedsWithWitnesses()/4, func(w *World) {
				w.Limits.Large = 0
				script(w)
			}))
		})
	}
}

// large returns a group under load whose voters each have a snapshot, reply segments and closed segments.
func large(w *World) []*Process {
	w.Limits.Large, w.SegmentBytes = 0, 1<<10
	a, b, c, d, e := serving(w)
	five := []*Process{a, b, c, d, e}
	for i := 0; i < 1000 && slices.ContainsFunc(five, lacksAKindOfFile); i++ {
		rewrite(w)
	}
	w.Require("each has files of every kind", !slices.ContainsFunc(five, lacksAKindOfFile))
	return five
}

func rewrite(w *World) {
	w.Do(session.Op{Kind: session.Set, Key: []byte("filler"), Value: w.noise(512), ID: w.newID()})
}

func lacksAKindOfFile(p *Process) bool {
	has := func(suffix string) bool { return countFiles(p.Dir, suffix) > countFiles(p.Dir, suffix+".") }
	return !has(".annex") || !has(".closed")
}

// watchCopies returns a condition: that none of these new processes has been sent sessions, or written a snapshot before its seat.
func watchCopies(w *World, ps ...*Process) (none func() bool) {
	copies := 0
	for _, p := range ps {
		p.drive.before = func(op memfs.Op, path string) {
			if op == memfs.Create && strings.HasSuffix(path, "-00000000.snapshot.new") {
				copies++
			}
		}
	}
	w.Catch(func(p Packet) bool {
		if c, ok := p.Body.(*message.Chunk); ok && len(c.Data) > 0 && !c.HasEntries() && slices.Contains(ps, p.To) {
			copies++
		}
		return false
	})
	return func() bool { return copies == 0 }
}

// slotsWithinReach returns those that know to be committed every entry which some of the senders has dropped.
func slotsWithinReach(ps, senders []*Process) (slots []int) {
	for _, p := range ps {
		log := p.look().Log
		if !slices.ContainsFunc(senders, func(s *Process) bool { return s.look().Log.Base.Index > max(log.Base.Index, log.Commit) }) {
			slots = append(slots, p.Slot)
		}
	}
	return slots
}

func inSlots(ps []*Process, slots []int) []*Process {
	return slices.DeleteFunc(slices.Clone(ps), func(p *Process) bool { return !slices.Contains(slots, p.Slot) })
}

func TestALargeRestartCopiesNothing(t *testing.T) {
	for name, count := range map[string]int{"one voter": 1, "three": 3, "all five": 5} {
		variant(t, name, func(w *World) {
			five := large(w)
			for range 3 { // the later restarts are on logs that were kept, and that have foundings among their entries
				kept := save(w, string(w.newID()))
				founders := five
				if count == 1 {
					founders = nil
				}
				slots := slotsWithinReach(five, founders)
				restartAll(five[:count])
				none := watchCopies(w, inSlots(five, slots)...)
				seated(w, five...)
				w.Require("nothing is copied", none())
				kept()
			}
		})
	}
}

func TestALargeRestartReadsItsSnapshotOnce(t *testing.T) {
	scenario(t, func(w *World) {
		five := large(w)
		w.addBallast()
		w.Idle(time.Hour)
		w.Run(5 * second)
		snapshot := fileEndingIn(five[0].Dir, ".snapshot")
		chunks := len(five[0].Dir.Read(snapshot)) / (256 << 10)
		reads := func(large int64) (n int) {
			w.Limits.Large = large
			restartAll(five)
			five[0].drive.before = func(op memfs.Op, path string) {
				if strings.HasSuffix(path, ".snapshot") && op == memfs.Read {
					n++
				} else if strings.HasSuffix(path, ".snapshot") && op == memfs.Open {
					n-- // each scan reads the head
				}
			}
			seated(w, five...)
			return n
		}
		w.Require("a chunk takes two reads", chunks >= 3 && reads(0) <= 2*chunks+1)
		w.Require("a small log is read many times", reads(1<<30) > 6*chunks)
	})
}

func TestALargeVoterThatMissedTheRollCallIsSentOnlyEntries(t *testing.T) {
	scenario(t, func(w *World) {
		w.AddWitnesses(2)
		five := large(w)
		slots := slotsWithinReach(five[3:], five[:3])
		kill(five...)
		restartAll(five[:3])
		seated(w, five[:3]...)
		kept := save(w, "in the new era")
		restartAll(five[3:])
		none := watchCopies(w, inSlots(five, slots)...)
		seated(w, five...)
		w.Require("nothing is copied", none())
		kill(five...)
		restartAll(five[2:])
		kept()
		restartAll(five[:2])
	})
}

func TestAKeptLogLosesTheEntriesThatItsFoundingLacks(t *testing.T) {
	scenario(t, func(w *World) {
		w.AddWitnesses(2)
		five := large(w)
		a := w.Leader()
		w.Idle(time.Hour)
		w.Run(second)
		w.Catch(func(p Packet) bool { return p.From == a && p.holds(pb.MsgApp) })
		unheard := w.CatchQueries(func(Exchange) bool { return true })
		lost := create(w, "only on A")
		w.Send(a, &lost, timeout, func(Reply) {})
		w.Run(50 * ms)
		kill(five...)
		unheard.Lift()
		others := slices.DeleteFunc(slices.Clone(five), func(p *Process) bool { return p == a })
		restartAll(others)
		seated(w, others...)
		for range 2 {
			restart(&a)
			none := watchCopies(w, a)
			seated(w, a)
			w.Require("nothing is copied", none())
			w.Await("it has the leader's state", func() bool {
				return w.Leader() != nil && digest(a.voter.Sessions()) == digest(others[0].voter.Sessions())
			})
		}
		w.Require("the write has not come back", w.Do(get("only on A")).Status == session.NotFound)
	})
}

// The original is frozen at each step of its disk work while a second process in its directory keeps its files. It wakes
// unable to hear of that, and goes on to give those files up and to reuse them.
func TestAnOriginalCannotHarmTheFilesThatItsSuccessorHasKept(t *testing.T) {
	scenario(t, func(w *World) {
		five := large(w)
		b := five[1]
		for _, op := range []memfs.Op{memfs.Write, memfs.Sync, memfs.Rename, memfs.Create} {
			b.PauseBefore(func(at memfs.Op, _ string) bool { return at == op })
			w.Await("the original is frozen", b.Paused)
			heir := b.Twin(b.Dir)
			heir.PauseBefore(func(at memfs.Op, path string) bool {
				return at == memfs.Rename && strings.HasSuffix(path, ".snapshot.new")
			})
			w.Await("its files are linked", heir.Paused)
			b.Resume()
			for range 60 {
				rewrite(w)
			}
			kept := save(w, string(w.newID()))
			b.Kill()
			heir.Resume()
			seated(w, heir)
			w.Require("its files were sound", heir.voter.Counters().DiskFailures == 0 && len(heir.look().Damage) == 0)
			b = heir.Restart()
			seated(w, b)
			kept()
		}
	})
}

func TestAPowerCutAtAnyStepOfKeepingALogLosesNothing(t *testing.T) {
	scenario(t, func(w *World) {
		five := large(w)
		for range 6 {
			kept := save(w, string(w.newID()))
			restartAll(five)
			for _, p := range five {
				steps, linking := w.rng.IntN(100), false
				p.PauseBefore(func(op memfs.Op, _ string) bool {
					linking = linking || op == memfs.Link
					if linking {
						steps--
					}
					return steps < 0
				})
			}
			w.Within(5*second, func() bool { return !slices.ContainsFunc(five, func(p *Process) bool { return !p.Paused() }) })
			for _, p := range five {
				p.Dir.PowerCut()
			}
			restartAll(five)
			seated(w, five...)
			kept()
		}
	})
}

// filled returns a quiet group of 2 MiB whose limits are small beside that, and a call that rewrites some of its 16 KiB sessions.
func filled(w *World) (five []*Process, size int64, rewrite func(sessions int)) {
	const sessions, each = 128, 16 << 10
	w.Limits.Large, w.Limits.Retained, w.Limits.Spare = 0, 4*each, 4*each
	w.Limits.Checkpoint, w.Limits.Overrun, w.SegmentBytes = 4*each, 4*each, 2*each
	a, b, c, d, e := idling(w)
	next := 0
	rewrite = func(count int) {
		for range count {
			w.Do(session.Op{Kind: session.Set, Key: []byte{'b', byte(next % sessions)}, Value: w.noise(each)})
			w.Run(10 * ms)
			next++
		}
	}
	rewrite(sessions)
	return []*Process{a, b, c, d, e}, sessions * each, rewrite
}

// All five are killed whenever some have nearly written a snapshot, while clients write as fast as they are let.
func TestKillsLateInCheckpointsFillNoDisk(t *testing.T) {
	scenario(t, func(w *World) {
		const chunkTime = 500 * ms
		w.Be(LoneWitness)
		five, size, rewrite := filled(w)
		for range 12 {
			isLate := false
			for _, p := range five {
				p.drive.before = func(op memfs.Op, path string) {
					isCheckpoint := strings.HasSuffix(path, ".snapshot.new") && !strings.HasSuffix(path, "-00000000.snapshot.new")
					if isCheckpoint && op == memfs.Flush {
						w.sleep(chunkTime)
					} else if isCheckpoint && op == memfs.Sync {
						isLate = true
						w.sleep(time.Minute)
					}
				}
			}
			for i := 0; !isLate; i++ {
				if leader := w.Leader(); leader != nil {
					w.Send(leader, &session.Op{Kind: session.Set, Key: []byte{'b', byte(i % 128)}, Value: w.noise(16 << 10)}, timeout, func(Reply) {})
				}
				w.Run(20 * ms)
			}
			for _, p := range five {
				w.Require("the log has stopped growing", p.Dir.Usage() < 4*size)
			}
			restartAll(five)
		}
		rewrite(1)
	})
}

func TestALargeVoterNeedsThreeTimesItsDataOnDisk(t *testing.T) {
	scenario(t, func(w *World) {
		w.Be(LoneWitness)
		five, size, rewrite := filled(w)
		for i := range 300 {
			if i%100 == 50 {
				restartAll(five[1:2])
			}
			rewrite(1)
			for _, p := range five {
				w.Require("it keeps to that", p.Dir.Usage() < 3*size+size/8)
			}
		}
	})
}

func TestALargeVoterIsKeptAQuarterOfItsSizeInEntries(t *testing.T) {
	scenario(t, func(w *World) {
		w.Be(LoneWitness)
		five, _, rewrite := filled(w)
		five[1].Kill()
		w.Run(w.Timing.Retention + second) // until then the leader takes it to be only slow
		rewrite(24)
		restartAll(five[1:2])
		none := watchCopies(w, five[1])
		seated(w, five...)
		w.Require("nothing is copied", none())
	})
}

// takesToLoad has a process take some time for each reading of a whole snapshot, and none for a look at its head.
func takesToLoad(w *World, p *Process, took time.Duration) {
	reads := 0
	p.drive.before = func(op memfs.Op, path string) {
		if scansItsLog(op, path) {
			reads = 0
		} else if op == memfs.Read && strings.HasSuffix(path, ".snapshot") {
			reads++
			if reads == 5 {
				w.sleep(took)
			}
		}
	}
}

func TestOneOrderRecoversALargeGroupThatIsSlowToLoad(t *testing.T) {
	const load = 8 * second
	for name, rots := range map[string]bool{"its plan has read the logs": false, "its logs are damaged": true} {
		variant(t, name, func(w *World) {
			w.Be(LoneWitness)
			w.ManualRollCall = true
			five := large(w)
			w.addBallast()
			w.Idle(100 * time.Hour)
			w.Run(5 * second)
			kill(five...)
			for _, p := range five {
				if rots {
					p.Dir.Rot(fileEndingIn(p.Dir, ".open"), 0)
					w.Excuse()
				}
			}
			restartAll(five)
			for _, p := range five {
				takesToLoad(w, p, load)
			}
			w.Run(2 * load)
			read := 0
			for _, p := range five {
				if !rots {
					p.input(func(time.Duration) {
						p.voter.LoggedHolding(func(_ voter.Logged, err error) {
							w.Require("it reads its log", err == nil)
							read++
						})
					})
				}
			}
			w.Run(load + second)
			w.Require("each has answered", read == len(five) || rots)
			w.Order(orders.Recover, five[0])
			w.Require("only a damaged log is loaded again", w.Within(load, allSeated(five...)) || rots)
			w.Require("all five serve", w.Within(load, allSeated(five...)))
			for _, p := range five {
				p.drive.before = nil
			}
		})
	}
}

// Each renewal logs a few bytes and rewrites 64 KiB. No process sees enough of them to reach its turn.
func TestAVoterThatHasRestartedStillCountsTheWorkInItsLog(t *testing.T) {
	scenario(t, func(w *World) {
		w.Be(LoneWitness)
		w.Limits.Large, w.Limits.Checkpoint = 0, 256<<10
		_, b, _, _, _ := idling(w)
		renew := func(count int) {
			for range count {
				w.Do(session.Op{Kind: session.Expire, Key: []byte("big"), TTL: time.Hour})
			}
			w.Run(second)
		}
		w.Do(session.Op{Kind: session.Set, Key: []byte("big"), Value: w.noise(64 << 10)})
		for range 2 {
			renew(45)
			w.Require("it has written no snapshot yet", b.voter.Counters().Checkpoints == 0)
			restart(&b)
			seated(w, b)
		}
		renew(45)
		w.Require("it has written a snapshot", b.voter.Counters().Checkpoints > 0)
	})
}

func TestACachedLogIsReadBackHoweverItsWriterStopped(t *testing.T) {
	for name, stop := range map[string]func(*Process){"it shut down": (*Process).Resign, "it was killed": (*Process).Kill} {
		variant(t, name, func(w *World) {
			w.disk.AllCached = true
			b := large(w)[1]
			w.Idle(time.Hour)
			w.Run(2 * second)
			stop(b)
			w.Run(second)
			b = w.Start(b.Place)
			var linked, readsBack, done bool
			b.drive.before = func(op memfs.Op, path string) {
				isDraft := strings.HasSuffix(path, ".snapshot.new")
				linked, done = linked || op == memfs.Link, done || isDraft && op == memfs.Rename
				readsBack = readsBack || isDraft && op == memfs.Read && !done
			}
			seated(w, b)
			w.Require("it keeps its files", linked)
			w.Require("it reads its snapshot back", readsBack)
		})
	}
}
