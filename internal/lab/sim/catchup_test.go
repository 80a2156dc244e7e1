package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
)

// The default limits are far beyond what a simulated group ever writes.
func TestRandomWithTightLimits(t *testing.T) {
	play(t, 20*scriptSeeds(), randomWithTightLimits)
}

func randomWithTightLimits(w *World) {
	w.Limits.Window, w.Limits.CatchUp, w.Limits.Spare = pick(w.rng, 1, 1000), pick[int64](w.rng, 1, 10_000), pick[int64](w.rng, 0, 500)
	w.Timing.Pace, w.Timing.FixedPace = 50*ms, true // so that the catch-up budget still applies between rounds
	Random(w)
}

// keepBusy has a leader begin a round at every pace.
func keepBusy(w *World, leader *Process, d time.Duration) { keepReading(w, leader, "busy", d) }

func keepReading(w *World, leader *Process, key string, d time.Duration) {
	for at := time.Duration(0); at < d; at += ms {
		w.After(at, func() { w.Send(leader, new(get(key)), timeout, func(Reply) {}) })
	}
}

// fill saves so many sessions of 64 KiB.
func fill(w *World, count int) {
	for i := range count {
		w.Do(session.Op{Kind: session.Set, Key: fmt.Append(nil, "large", i), Value: w.noise(64 << 10)})
	}
}

// All at once, 16 MiB kept a leader from its clients for up to 300 ms.
func TestABusyLeaderLimitsWhatALaggardIsSent(t *testing.T) {
	for means, snapshots := range map[string]int{"log": 0, "snapshot": 1} {
		variant(t, means, func(w *World) {
			w.Limits.Checkpoint, w.Limits.CatchUp = 1<<30, 8<<20
			a, _, _, _, e := serving(w)
			w.Isolate(e)
			fill(w, 48)
			if snapshots > 0 {
				w.Run(20 * second)
			}
			keepBusy(w, a, second)
			w.Run(100 * ms)
			w.Heal()
			sent := 0
			w.Catch(func(p Packet) bool {
				if p.To == e {
					sent += len(message.Append(nil, p.Message))
				}
				return false
			})
			w.Throughout(100*ms, "it is sent no more than its catch-up budget, and a probe", func() bool { return sent < 3<<19 })
			level := a.Status().Applied
			w.Require("it catches up meanwhile", w.Within(750*ms, func() bool { return e.Status().Applied >= level }))
			w.Require("by "+means, w.Count("raft: snapshot installed") == snapshots)
		})
	}
}

func TestASnapshotIsNotGivenUpWhileItAwaitsItsBudget(t *testing.T) {
	scenario(t, func(w *World) {
		w.Limits.CatchUp, w.Timing.Learner = 512<<10, 200*ms
		a, _, _, _, e := serving(w)
		w.Isolate(e)
		fill(w, 8)
		w.Run(20 * second)
		keepBusy(w, a, 3*second)
		w.Run(100 * ms)
		w.Heal()
		w.Require("it arrives", w.Within(2*second, func() bool { return w.Count("raft: snapshot installed") > 0 }))
	})
}

// Only the last of them used to count, so the laggard lost ground for as long as the load lasted.
func TestRoundsThatBeginTogetherAllAddToTheCatchUpBudget(t *testing.T) {
	scenario(t, func(w *World) {
		w.Limits.Checkpoint, w.Limits.RoundBytes, w.Limits.CatchUp = 1<<30, 1<<10, 128<<10
		w.Timing.Pace, w.Timing.FixedPace = 20*ms, true // so that there is no idle gap
		a, _, _, _, e := serving(w)
		w.Isolate(e)
		write := session.Op{Kind: session.Set, Key: []byte("large"), Value: w.noise(1 << 10)}
		for at := time.Duration(0); at < 3*second; at += 25 * ms {
			for range w.Limits.Rounds {
				w.After(at, func() { w.Send(a, &write, timeout, func(Reply) {}) })
			}
		}
		w.Run(300 * ms)
		w.Heal()
		w.Require("it gains on the leader", w.Within(2*second, func() bool { return e.Status().Applied+8 >= a.Status().Applied }))
	})
}

// The founder may come to lead before the last voter has the whole founding.
func TestWhatWasSentOfAFoundingIsNotChargedToTheCatchUpBudget(t *testing.T) {
	scenario(t, func(w *World) {
		w.Limits.Checkpoint, w.Limits.CatchUp = 1<<30, 4<<20
		a, b, c, d, e := serving(w)
		w.Idle(time.Hour)
		fill(w, 40) // ten chunks
		w.Run(second)
		restart(&a, &b, &c, &d, &e)
		late := w.Catch(func(p Packet) bool {
			receipt, ok := p.Message.Body.(*message.Receipt)
			return ok && p.From == e && receipt.Sequence > 3
		})
		w.Await("the founder leads", func() bool { return w.Leader() == a })
		w.Require("it has not sent all", len(late.Caught) > 0 && late.Caught[0].To == a)
		keepBusy(w, a, second)
		w.Run(10 * ms)
		late.Lift()
		late.Release(a)
		w.Require("the rest soon follows", w.Within(350*ms, e.Is(voter.Serving)))
	})
}

func TestALaggardThatTheQuorumNeedsIsSoonLevel(t *testing.T) {
	scenario(t, func(w *World) {
		w.Limits.Checkpoint, w.Limits.CatchUp = 1<<30, 1
		a, _, c, d, e := serving(w)
		w.Isolate(e)
		fill(w, 48)
		w.Isolate(c, d)
		keepBusy(w, a, second)
		began := w.now
		w.Require("a write is soon saved", ask(w, a, create(w, "session")).Refusal == nil && w.now-began < 200*ms)
	})
}

func TestFollowersKeepTheLogForAVoterThatIsAway(t *testing.T) {
	scenario(t, func(w *World) {
		w.Limits.Spare = 1
		a, _, _, _, e := serving(w)
		e.Kill()
		fill(w, 4)
		w.Run(second)
		seated(w, a.Restart(), e.Restart())
		w.Require("the next leader had all that it lacked", w.Count("raft: snapshot installed") == 0)
	})
}

func TestEntriesThatAreEverywhereAreSoonForgotten(t *testing.T) {
	scenario(t, func(w *World) {
		w.Limits.Spare = 64 << 10
		_, b, _, _, _ := serving(w)
		backup := b.Dir.Copy()
		fill(w, 4)
		w.Run(300 * ms)
		fill(w, 1)
		seated(w, b.RestartOn(backup))
		w.Require("a backup from before them needs a snapshot", w.Count("raft: snapshot installed") == 1)
	})
}

func TestALeaderThatIsReplacedFirstBringsItsHeirLevel(t *testing.T) {
	scenario(t, func(w *World) {
		a, _, _, _, _ := serving(w)
		heir := a.Twin(w.NewDirectory())
		w.Replace(heir)
		w.Await("the heir has its snapshot", func() bool { return w.Count("raft: snapshot installed") > 0 })
		late := w.Catch(func(p Packet) bool { return p.From == heir && is[message.Raft](p) })
		w.Run(20 * ms)
		w.Catch(func(p Packet) bool { return p.To == heir && is[message.Raft](p) })
		keepWriting := func() bool { w.Do(create(w, string(w.newID()))); w.Run(50 * ms); return w.Leader() == a }
		for range 10 {
			keepWriting()
		}
		late.Release(a)
		for range 4 {
			w.Require("it leads while the heir is behind", keepWriting())
		}
		w.traps = nil
		seated(w, heir)
		w.Require("another leader retired it", w.Count("handoff: retire, of the leader itself") == 0)
	})
}

func TestALeaderHandsOverToAVoterThatIsLevel(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, _, _, _ := serving(w)
		b.Pause()
		w.Do(create(w, "session"))
		a.Resign()
		w.Require("it does not wait for its favourite", w.Within(50*ms, func() bool { return w.Leader() != nil && w.Leader() != a }))
		b.Resume()
		w.Await("it has resigned", a.Dead)
		a.Restart()
	})
}

func TestARetiredLeaderRedirectsItsClientsWithoutReadingItsLog(t *testing.T) {
	scenario(t, func(w *World) {
		a, _, _, _, _ := serving(w)
		heir, key := a.Twin(w.NewDirectory()), a.self.Boot
		w.Replace(heir)
		w.Await("it is retired", func() bool { return a.Status().Self.Boot != key })
		a.PauseBefore(func(_ memfs.Op, path string) bool { return strings.HasSuffix(path, ".snapshot") })
		a.StallDisk(second)
		began := w.now
		w.Require("it redirects at once", ask(w, a, get("session")).Refusal.Kind == voter.Moved && w.now-began < 10*ms)
		a.StallDisk(0)
		refused(w, a, evidence.SupersededStorage)
		w.Require("it never opened its snapshot", !a.Paused())
		a.Kill()
	})
}
