package sim

import (
	"testing"
	"time"

	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/voter"
)

// If the copies went ahead, the originals would wake as a quorum of their own.
func TestSilenceIsNotEvidence(t *testing.T) {
	for name, silence := range map[string]func(w *World, three ...*Process){
		"paused": func(_ *World, three ...*Process) {
			pause(three...)
		},
		"cut off": func(w *World, three ...*Process) { w.Isolate(three...) },
	} {
		variant(t, name, func(w *World) {
			a, b, c, d, _ := serving(w)
			copies := []*Process{a.Twin(a.Dir.Copy()), b.Twin(b.Dir.Copy()), c.Twin(c.Dir.Copy())}
			silence(w, a, b, c)
			latched(w, d, "the incumbents of slots [0 1 2] are silent")

			w.Heal()
			resume(a, b, c)
			seated(w, a, b, c, d) // a quorum of live incarnations clears the latch
			for _, p := range copies {
				w.Await("the copy is refused", p.Is(voter.Refused))
				p.Kill()
			}
		})
	}
}

// Two incumbents have vanished, so everything turns on the third.
func TestWhatAccountsForAnIncumbent(t *testing.T) {
	for name, succeed := range map[string]func(w *World, p *Process){
		"it answers": func(*World, *Process) {},
		"its address refuses connections": func(_ *World, p *Process) {
			p.Kill()
			p.Twin(p.Dir)
		},
		"its address has another process": func(_ *World, p *Process) { p.Restart() },
		"it left a shutdown note": func(w *World, p *Process) {
			p.Resign()
			w.Await("it has exited", p.Dead)
			p.Vanish()
			p.Twin(p.Dir)
		},
	} {
		variant(t, name, func(w *World) {
			_, _, c, d, e := serving(w)
			d.Vanish()
			e.Vanish()
			succeed(w, c)
			for _, p := range w.Processes()[:2] {
				p.Restart()
			}
			d.Twin(d.Dir)
			e.Twin(e.Dir)
			w.AwaitNext("roll call: era in effect")
		})
	}
}

func TestANameThatHasMovedAccountsForNobody(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, _ := serving(w)
		for _, p := range []*Process{a, b, c} {
			p.Vanish()
			pod := p.Beside(p.Dir)
			pod.addr = p.addr
			w.Start(pod)
		}
		latched(w, d, "the incumbents of slots [0 1 2] are silent")
	})
}

// Three promisers go on out of sight. The incumbents of every log surveyed are
// provably gone, and only the promise tells of the three.
func TestThePromisersOfALaterRollCallMustBeAccountedForToo(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		w.Idle(3 * second)
		w.Run(second) // all logs are now equal, so the founder is a
		backups := map[*Process]*Directory{}
		restart(&a, &b, &c, &d, &e)
		w.Catch(func(p Packet) bool { return is[message.Chunk](p) && (p.To == d || p.To == e) })
		w.AwaitNext("roll call: report asked for")
		for _, p := range []*Process{a, b, c} {
			backups[p] = p.Dir.Copy()
		}
		w.AwaitNext("roll call: era in effect")
		w.Catch(func(p Packet) bool { return (backups[p.From] == nil) != (backups[p.To] == nil) })
		for _, p := range []*Process{a, b, c} {
			p.Twin(backups[p])
		}
		// The incumbents' addresses have other processes behind them: the promisers.
		latched(w, d, "promisers of slots [0 1 2] could still be a quorum")
		kill(w.Processes()[5:]...)
	})
}

func TestTheCurrentSealOutranksForeignFilesBesideIt(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, c, _, _ := serving(w)
		b.Kill()
		b.Dir.Overwrite(c.Dir)
		seated(w, b.Restart())
	})
}

func TestATornTailIsIgnoredAndNeverTruncated(t *testing.T) {
	scenario(t, func(w *World) {
		w.SegmentBytes = 1 << 20
		_, b, _, _, _ := serving(w)
		b.Kill()
		log := lastSegment(b.Dir)
		b.Dir.Truncate(log, len(b.Dir.Read(log))-3)
		links := b.Dir.Link()
		intact := unchanged(links)
		seated(w, b.Restart())
		w.Require("it caught up from its own log, which it did not change", w.Count("raft: snapshot installed") == 0 && intact())
	})
}

// Were it taken for a shorter log, two such slots would pass a roll call unremarked.
func TestABadRecordBeforeALaterOneIsDamage(t *testing.T) {
	scenario(t, func(w *World) {
		w.Be(LoneWitness)
		w.SegmentBytes = 1 << 20
		a, b, c, _, _ := serving(w)
		for range 5 {
			w.AwaitWrite()
			w.Run(100 * ms)
		}
		for _, p := range []*Process{b, c} {
			log := lastSegment(p.Dir)
			p.Dir.Rot(log, len(p.Dir.Read(log))/2)
		}
		restart(&a, &b, &c)
		latched(w, a, "slots [1 2] are empty or damaged")
	})
}

func lastSegment(d *Directory) string { return fileEndingIn(d, ".open") }

// Logs appear and disappear by rename, so no moment of a restart leaves damage behind.
func TestAPowerCutAtAnySystemCallOfARestartLeavesNoDamage(t *testing.T) {
	t.Parallel()
	play(t, 1, func(w *World) {
		_, b, _, _, _ := serving(w)
		w.Idle(time.Hour)
		for calls := 1; ; calls++ {
			restart(&b)
			left := calls
			b.PauseBefore(func(op memfs.Op, _ string) bool {
				if op == memfs.Sync || op == memfs.Rename || op == memfs.Remove {
					left--
				}
				return left == 0
			})
			if w.Within(second, b.Paused); !b.Paused() {
				break // a whole restart takes fewer calls than this
			}
			b.Dir.PowerCut()
			restart(&b)
			seated(w, b)
		}
		w.Require("no rebuild was needed", w.Count("handoff: admit for a rebuild") == 0)
		w.Settle()
	})
}

// The running processes hold the only good copies.
func TestVotersSaveTheirMemoryWhenAllFiveDirectoriesAreLost(t *testing.T) {
	for name, lose := range map[string]func(d, backup *Directory){
		"deleted":     func(d, _ *Directory) { d.Delete() },
		"swapped":     (*Directory).Restore,
		"overwritten": (*Directory).Overwrite,
	} {
		variant(t, name, func(w *World) {
			serving(w)
			backups := backUpAll(w.Processes())
			kept := save(w, "after the backups")
			for i, p := range w.Processes() {
				lose(p.Dir, backups[i])
			}
			// Overwriting can leave damage beside the saved memory, and then it takes an operator.
			a, era := w.Processes()[0], w.Roster().Era
			w.Await("there is a roll call or a latch", func() bool { return w.Roster().Era != era || a.Is(voter.RecoveryRequired)() })
			if w.Roster().Era == era {
				w.Require("there is cause to latch", name == "overwritten")
				recoverGroup(w, a)
			}
			kept()
		})
	}
}

func TestAVoterAcknowledgesNothingThatWentToADeletedFile(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, _, d, e := serving(w)
		w.Idle(5 * second)
		w.Run(100 * ms)
		w.Isolate(d, e)
		b.Dir.Delete()
		w.Require("the write is not saved", ask(w, a, create(w, "session")).Refusal != nil)
	})
}

func TestDiskTroubleEndsAnIncarnationAndNotTheProcess(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, _, _, _ := serving(w)
		a.FailNext(memfs.Sync)
		b.Dir.Limit(0)
		w.Await("both have given up", func() bool { return a.Status().Generation != 1 && b.Is(voter.Waiting)() })
		seated(w, a)
		w.AwaitWrite()
		b.Dir.Limit(memfs.NoLimit)
		seated(w, b)
	})
}

func TestALeaderWhoseDiskStallsHandsOver(t *testing.T) {
	scenario(t, func(w *World) {
		a, _, _, _, _ := serving(w)
		a.StallDisk(20 * second)
		w.Require("another leads", w.Within(3*second, func() bool { return w.Leader() != nil && w.Leader() != a }))
		w.AwaitWrite()
	})
}

func TestALearnerTakesNoCheckpointBeforeItHasALog(t *testing.T) {
	scenario(t, func(w *World) {
		w.Limits.Checkpoint = 1
		_, b, _, _, _ := serving(w)
		w.Catch(is[message.Chunk])
		b = b.RestartOn(w.NewDirectory())
		w.AwaitNext("raft: node started")
		w.Run(10 * ms)
		w.Throughout(second, "it waits for its snapshot", b.Is(voter.Joining))
	})
}

func TestALeaderStaysWhenEveryDiskStalls(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		term := a.Status().Term
		for i, p := range []*Process{b, c, d, e, a} {
			p.StallDisk(5*second + time.Duration(i)*second)
		}
		w.Throughout(12*second, "there is no election", func() bool { return a.Status().Term == term })
	})
}
