package sim

import (
	"fmt"
	"path"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
)

// Log time stands still without a leader, so the ID is still remembered.
func TestAWriteRepeatedAfterALongOutageTakesEffectOnce(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		write := create(w, "session")
		w.Isolate(a)
		w.Require("its outcome is unknown", ask(w, a, write).Refusal.Kind == voter.Unknown)
		kill(w.Processes()...)
		w.Heal()
		w.Run(session.IDMemory(0) + time.Minute)
		restart(&a, &b, &c, &d, &e)
		w.Require("the repeat does not find its own session in the way", w.Do(write).Status == session.OK)
	})
}

func TestARepeatThatWaitedForAFrozenGroupTakesEffectOnce(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		write := create(w, "session")
		first := ask(w, a, write)
		for _, p := range w.Processes() {
			p.Pause()
		}
		w.Run(session.IDMemory(0) + time.Minute)
		for _, p := range []*Process{a, b, c, d, e} {
			p.Resume()
		}
		w.Require("the repeat gets the first reply", w.Do(write).Version == first.Version)
	})
}

func TestRepliesOutliveDeletesSnapshotsAndRollCalls(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		first, second := create(w, "session"), create(w, "session")
		created := w.Do(first)
		w.Require("the second fails", w.Do(second).Status == session.Exists)
		w.Do(session.Op{Kind: session.Delete, Key: first.Key, Fence: created.Fence})
		for range 2 { // the second roll call has only the first one's snapshots to go on
			restart(&a, &b, &c, &d, &e)
			seated(w, a, b, c, d, e)
		}
		w.Require("the first is answered as before", w.Do(first).Version == created.Version)
		w.Require("the second fails as before", w.Do(second).Status == session.Exists)
		w.Require("neither had another effect", w.Do(get("session")).Status == session.NotFound)
	})
}

// The oldest reply segment also holds replies that have since been forgotten.
func TestRepliesComeBackFromReplySegmentsThatEarlierSnapshotsWrote(t *testing.T) {
	scenario(t, func(w *World) {
		w.Limits.Checkpoint, w.Limits.SegmentReplies = 1, 4
		w.IDWindow = 66 * second // for which replies are kept for two minutes
		a, b, c, d, e := serving(w)
		w.Idle(time.Hour)
		var writes []session.Op
		var versions []uint64
		for i := range 100 {
			writes = append(writes, create(w, fmt.Sprint("session ", i)))
			created := w.Do(writes[i])
			versions = append(versions, created.Version)
			w.Do(session.Op{Kind: session.Delete, Key: writes[i].Key, Fence: created.Fence})
			w.Run(2 * second)
		}
		replySegments := slices.DeleteFunc(a.Dir.Files(), func(file string) bool { return path.Ext(file) != ".annex" })
		w.Require("the reply segments hold two minutes' replies", len(replySegments) >= 55/4 && len(replySegments) < 80/4)
		restart(&a, &b, &c, &d, &e)
		seated(w, a, b, c, d, e)
		for i := len(writes) - 55; i < len(writes); i++ {
			w.Require("a repeat is answered as before", w.Do(writes[i]).Version == versions[i])
		}
	})
}

// Its successor has committed the write, so "not applied" would be a lie.
func TestASupersededLeaderAnswersUnknownForWhatItProposed(t *testing.T) {
	scenario(t, func(w *World) {
		a, _, _, _, _ := serving(w)
		w.Catch(func(p Packet) bool { return p.To == a && is[message.Raft](p) })
		var reply Reply
		w.Send(a, new(create(w, "session")), time.Minute, func(r Reply) { reply = r })
		w.Run(20 * ms)
		a.Pause()
		seated(w, a.Twin(a.Dir.Copy()))
		w.Require("the write took effect", w.Do(get("session")).Status == session.OK)
		a.Resume()
		w.Await("the old leader replies", func() bool { return reply.Refusal != nil })
		w.Require("it says UNKNOWN", reply.Refusal.Kind == voter.Unknown)
	})
}

func TestALeaderThatWakesDeposedServesNoStaleRead(t *testing.T) {
	scenario(t, func(w *World) {
		a, _, _, _, _ := serving(w)
		w.Idle(time.Minute)
		w.Run(10 * second) // with no session left to expire, a read needs no entry
		w.AwaitWrite()
		w.Isolate(a)
		a.Suspend()
		w.Await("another leads", func() bool { return w.Leader() != a })
		w.clients.leader = w.Leader() // or the write would be waiting at a, and hold the read up
		save(w, "session")
		w.After(ms, a.Resume)
		w.Require("it does not answer", ask(w, a, get("session")).Refusal != nil)
	})
}

func TestASessionExpiresLateAndNeverEarly(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		write := create(w, "session")
		write.TTL = 20 * second
		w.Do(write)
		kill(w.Processes()...)
		w.Run(time.Minute)
		restart(&a, &b, &c, &d, &e)
		for _, p := range w.Processes() {
			p.clock.wall = 1000 * time.Hour
		}
		w.Require("neither the outage nor the wall clock has counted", w.Do(get("session")).TTL > 18*second)
		w.Idle(time.Minute)
		w.Run(10 * second) // the load's own sessions expire
		before := w.Leader().Status().Sessions
		w.Run(20 * second)
		w.Require("it has expired, though the group was idle", w.Leader().Status().Sessions == before-1)
	})
}

func TestAnIdleGroupKeepsTimeThroughChangesOfLeader(t *testing.T) {
	scenario(t, func(w *World) {
		serving(w)
		w.Idle(time.Hour)
		w.Run(10 * second) // the load's own sessions expire
		write := create(w, "session")
		write.TTL = time.Hour
		began := w.now
		w.Do(write)
		for range 3 {
			w.Run(w.Timing.LogTime * 3 / 4)
			seated(w, w.Leader().Restart())
		}
		late := w.Do(get("session")).TTL - (write.TTL - (w.now - began))
		w.Require("it is not early, and is late by little more than the elections took", late >= 0 && late < 3*second)
	})
}

// Its appends used to be joined into one message that no link would carry.
func TestAVoterThatIsFarBehindIsSentItsEntriesInPieces(t *testing.T) {
	t.Parallel()
	play(t, 1, func(w *World) {
		w.Limits.Checkpoint = 1 << 30
		_, _, _, _, e := serving(w)
		w.Isolate(e)
		for range 24 {
			w.Do(session.Op{Kind: session.Set, Key: []byte("large"), Value: w.noise(session.MaxValue)})
		}
		w.Settle()
		w.Require("it needed no snapshot", w.Count("raft: snapshot installed") == 0)
	})
}

// Raft forgets a ReadIndex when leadership changes, and tells nobody.
func TestAVoterStaysReadyWhileLeadershipIsHandedOver(t *testing.T) {
	scenario(t, func(w *World) {
		a, _, _, _, e := serving(w)
		lost := w.Catch(func(p Packet) bool { return p.To == a && p.holds(pb.MsgReadIndex) })
		w.After(20*ms, a.Resign)
		w.Require("it is ready", e.Ready())
		w.Require("the old leader never heard it ask", len(lost.Caught) > 0)
		w.Await("it has resigned", a.Dead)
		a.Restart()
	})
}
