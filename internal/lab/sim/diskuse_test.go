package sim

import (
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
)

// A voter's disk use is bounded, whatever the history of kills, snapshots and recoveries.

func countFiles(d *Directory, part string) int {
	return len(slices.DeleteFunc(d.Files(), func(f string) bool { return !strings.Contains(f, part) }))
}

func TestInterruptedRejoinsDoNotFillTheDisk(t *testing.T) {
	for name, place := range map[string]func(w *World, b *Process) *Process{
		"after a restart": func(_ *World, b *Process) *Process { return b.Restart() },
		"while the old files are to be set aside": func(w *World, b *Process) *Process {
			b = b.Restart()
			w.Run(ms)
			w.Replace(b)
			return b
		},
	} {
		variant(t, name, func(w *World) {
			_, b, _, _, _, size := bulky(w)
			w.Idle(1000 * patience)
			for range 8 {
				stored := w.Catch(func(p Packet) bool { return p.From.Slot == b.Slot && p.holds(pb.MsgAppResp) })
				b = place(w, b)
				w.Await("it has answered the leader", func() bool { return len(stored.Caught) > 0 })
				w.Run(200 * ms)
				b.Dir.PowerCut()
				stored.Lift()
				w.Require("it holds at most three copies", b.Dir.Usage() < size*7/2)
			}
			seated(w, b.Restart())
		})
	}
}

// Large writes leave large spares, of which the segments that reuse them fill only a little.
func TestLargeSparesDoNotMakeALogOutgrowItsCheckpoints(t *testing.T) {
	scenario(t, func(w *World) {
		const large, checkpointAfter = 32 << 10, 512 << 10
		w.Limits.Checkpoint, w.SegmentBytes = checkpointAfter, large/8
		a, _, _, _, _ := idling(w)
		for _, size := range []int{large, large / 8} {
			for before := a.voter.Counters().Checkpoints; a.voter.Counters().Checkpoints == before; w.Run(10 * ms) {
				w.Do(session.Op{Kind: session.Set, Key: []byte("k"), Value: w.noise(size)})
				w.Require("the log keeps to its room", a.Dir.Usage() < checkpointAfter*3/2)
			}
		}
	})
}

func TestPowerCutsDuringFoundingsDoNotFillTheDisks(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e, size := bulky(w)
		kept := save(w, "before the power cuts")
		w.Idle(1000 * patience)
		elections := w.Catch(is[message.Raft])
		for cut := range 8 {
			for _, p := range []**Process{&a, &b, &c, &d, &e} {
				(*p).Dir.PowerCut()
				restart(p)
				(*p).Dir.Limit(5 * size)
			}
			started := w.Count("raft: node started")
			if cut%2 == 0 {
				e.PauseBefore(func(op memfs.Op, path string) bool {
					return op == memfs.Sync && strings.HasSuffix(path, ".snapshot.new")
				})
			}
			w.Await("the founding is delivered", func() bool { return e.Paused() || w.Count("raft: node started") == started+5 })
			w.Run(w.rng.upTo(30 * ms))
		}
		elections.Lift()
		seated(w, a, b, c, d, e)
		w.Require("no disk has been full", !slices.ContainsFunc(w.processes, func(p *Process) bool { return p.voter.Counters().DiskFailures > 0 }))
		kept()
	})
}

// It copied its stale log, and then had no room for the leader's snapshot, or for any later attempt.
func TestAVoterWithRoomForOneCopyRejoinsThoughItNeedsASnapshot(t *testing.T) {
	scenario(t, func(w *World) {
		w.Limits.Retained = 4 << 10
		_, b, _, _, _, size := bulky(w)
		b.Kill()
		for range 20 {
			w.Do(session.Op{Kind: session.Set, Key: []byte("missed"), Value: w.noise(8 << 10)})
			w.Run(second)
		}
		b.Dir.Tighten(size * 13 / 10)
		seated(w, b.Restart())
	})
}

func TestARecoverSetsAsideNoLogThatItContinues(t *testing.T) {
	scenario(t, func(w *World) {
		w.ManualRollCall = true
		a, b, c, d, e := serving(w)
		restart(&a, &b, &c, &d, &e)
		missed := w.Catch(func(p Packet) bool { return is[message.Chunk](p) && p.To == e })
		recoverGroup(w, a)
		missed.Lift()
		restart(&e) // it promised, and now joins as a learner
		seated(w, a, b, c, d, e)
		for _, p := range w.Processes() {
			w.Require("nothing is set aside", !hasFilesSetAside(p.Dir))
		}
	})
}

// One disk holds writes of an era that the others have never seen, and a later era of theirs wins.
func TestALogThatARecoverDoesNotContinueIsKeptThroughInterruptedRejoins(t *testing.T) {
	scenario(t, func(w *World) {
		w.ManualRollCall = true
		a, b, c, d, e := serving(w)
		w.Idle(1000 * patience)
		w.Excuse()
		five, backups := []**Process{&a, &b, &c, &d, &e}, map[int]*Directory{}
		for _, p := range five {
			backups[(*p).Slot] = (*p).Dir.Copy()
		}
		restart(five...)
		recoverGroup(w, a)
		seated(w, a, b, c, d, e)
		w.Do(session.Op{Kind: session.Set, Key: []byte("k"), Value: []byte("only in the lost era")})
		w.Run(second)
		lost := e.Dir
		for _, p := range five {
			*p = (*p).RestartOn(backups[(*p).Slot])
		}
		recoverGroup(w, a)
		seated(w, a, b, c, d, e)

		e = e.RestartOn(lost)
		restart(&a, &b, &c, &d)
		elections := w.Catch(func(p Packet) bool { return is[message.Raft](p) && (p.To.Slot == e.Slot || p.From.Slot == e.Slot) })
		e.PauseBefore(func(op memfs.Op, path string) bool {
			return op == memfs.Create && e.Status().Role == voter.Follower && countFiles(lost, ".snapshot") > 1
		})
		recoverGroup(w, a)
		w.Run(second)
		elections.Lift()
		restart(&e)
		seated(w, a, b, c, d, e)
		w.Require("the lost write is set aside", slices.ContainsFunc(lost.Files(), func(f string) bool {
			return strings.Contains(f, ".aside/") && strings.Contains(string(lost.Read(f)), "only in the lost era")
		}))
	})
}

// The other process is seated again after each of its restarts, which used to void the operator's order.
func TestReplaceTakesASlotFromAProcessThatKeepsRetakingIt(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := serving(w)
		heir := b.Twin(w.NewDirectory())
		w.Await("it is held off", heir.isHeldOff)
		// Each of b's handoffs is slow, and it asks again as soon as it is seated.
		b = b.Restart()
		b.drive.before = func(op memfs.Op, path string) {
			if op == memfs.Sync && strings.HasSuffix(path, ".snapshot.new") {
				w.sleep(300 * ms)
			} else if op == memfs.Create && b.Seated() {
				b.FailNext(op)
			}
		}
		// The heir is unlucky: its claims arrive only while the slot has a learner, or has long had none.
		busyAt := w.now
		w.Catch(func(p Packet) bool {
			if w.Roster().Seats[b.Slot].Learner.Exists() {
				busyAt = w.now
				return false
			}
			if is[message.Claim](p) && p.From == heir && w.now < busyAt+second {
				w.After(20*ms, func() { w.post(p.From, p.To, p.Message) })
				return true
			}
			return false
		})
		w.Await("it has a learner", func() bool { return w.Roster().Seats[b.Slot].Learner.Exists() })
		w.Replace(heir)
		w.Await("the named claimant is seated", heir.Seated)
		b.Kill()
	})
}

// Each checkpoint takes over four seconds, and the group needs all its three voters. The writes could fill a log's room in one.
func TestWritesThatOutrunACheckpointSlowDownAndNeverStop(t *testing.T) {
	scenario(t, func(w *World) {
		const chunkTime = 500 * ms
		w.Be(LoneWitness)
		five, size, rewrite := filled(w)
		kill(five[3:]...)
		w.Run(5 * second)
		for _, p := range five[:3] {
			p.drive.before = func(op memfs.Op, path string) {
				if op == memfs.Flush && strings.HasSuffix(path, ".snapshot.new") {
					w.sleep(chunkTime)
				}
			}
		}
		for before := five[0].voter.Counters().Checkpoints; five[0].voter.Counters().Checkpoints < before+3; {
			began := w.now
			rewrite(1)
			w.Require("a write waits for two chunks at most", w.now-began < 2*chunkTime+200*ms)
			for _, p := range five[:3] {
				w.Require("the disk holds three times the data at most", p.Dir.Usage() < 3*size+size/8)
			}
		}
		for _, p := range five[:3] {
			p.drive.before = nil
		}
		restartAll(five[3:])
	})
}
