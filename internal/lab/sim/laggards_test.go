//go:build full

package sim

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/protocol/message"
)

func TestAStalledDiskKeepsOneAcknowledgementWaiting(t *testing.T) {
	scenario(t, func(w *World) {
		w.Be(LoneWitness)
		five, _, rewrite := filled(w)
		b, acks := five[1], 0
		b.StallDisk(2 * second)
		rewrite(20)
		w.Catch(func(p Packet) bool {
			if r, ok := p.Body.(*message.Raft); ok && p.From == b && r.Message.GetType() == pb.MsgAppResp {
				acks++
			}
			return false
		})
		w.Await("it has caught up", func() bool { return w.Leader().Status().Lag[b.Slot] == 0 })
		w.Require("it sent one for each of its writes, and not one for each append", acks <= 4)
	})
}

func TestAVoterThatStoresASnapshotSlowlyIsNotSentThemForEver(t *testing.T) {
	scenario(t, func(w *World) {
		w.Be(LoneWitness)
		five, _, rewrite := filled(w)
		b := five[1].RestartOn(w.NewDirectory())
		received := func() uint64 { return b.voter.Counters().SnapshotsReceived }
		w.Await("it has a snapshot to store", func() bool { return b.up() && received() == 1 })
		b.StallDisk(time.Minute)
		for received() == 1 {
			rewrite(1)
		}
		rewrite(64) // so that the leader has only the entries after the second
		b.StallDisk(0)
		seated(w, b)
		w.Await("it is up to date", b.UpToDate)
		w.Require("the second is the last", received() == 2)
	})
}

func TestASoundVoterIsNotRetiredForALearnerThatIsFarBehind(t *testing.T) {
	for name, slot := range map[string]int{"a follower": 1, "the leader": 0} {
		variant(t, name, func(w *World) {
			serving(w)
			old := w.Processes()[slot]
			next := old.Twin(w.NewDirectory())
			w.Await("it is held off", next.isHeldOff)
			chunks := w.Catch(func(p Packet) bool { c, ok := p.Body.(*message.Chunk); return ok && c.Last })
			appends := w.Catch(func(p Packet) bool { return p.To == next && isAppend(p) && len(chunks.Caught) > 0 })
			w.Replace(next)
			w.Await("its snapshot is on the way", func() bool { return len(chunks.Caught) > 0 })
			w.Run(second)
			chunks.Lift()
			w.post(chunks.Caught[0].From, chunks.Caught[0].To, chunks.Caught[0].Message)
			w.Await("it has stored that", func() bool { return next.look().Log != nil })
			w.Throughout(2*w.Timing.Learner, "the sound voter stays", old.Seated)
			old.StallDisk(second)
			w.Throughout(2*second, "it stays through a slow sync", old.Seated)
			appends.Lift()
			seated(w, next)
			old.Kill()
		})
	}
}

func TestALeaderThatIsShortOfMemoryLetsVotersThatAreBehindTakeTurns(t *testing.T) {
	scenario(t, func(w *World) {
		w.Be(LoneWitness)
		five, _, rewrite := filled(w)
		leader := w.Leader()
		relieve := func() (did bool) {
			leader.input(func(time.Duration) { did = leader.voter.Relieve() })
			w.Run(500 * ms)
			return did
		}
		w.Run(second)
		relieve()
		w.Require("it has nothing to give up for voters that keep up", !relieve())

		ends := w.Catch(func(p Packet) bool { c, ok := p.Body.(*message.Chunk); return ok && c.Last })
		behind := []*Process{five[3].RestartOn(w.NewDirectory()), five[4].RestartOn(w.NewDirectory())}
		sent := func() uint64 { return leader.voter.Counters().SnapshotsSent }
		w.Await("both are being sent a snapshot", func() bool {
			return !slices.ContainsFunc(behind, func(b *Process) bool {
				return !slices.ContainsFunc(ends.Caught, func(p Packet) bool { return p.To == b })
			})
		})
		w.Require("transfers that hold nothing go on", !relieve())
		before := sent()
		rewrite(32)
		w.Require("it gives one up", relieve())
		rewrite(32)
		w.Require("that does not begin again beside the other", sent() == before)
		ends.Lift()
		seated(w, behind...)
		w.Require("it has had its turn", sent() == before+1)
	})
}

func TestAFarVoterIsRetiredOnlyOnceTheWestHasEveryBaseWithoutIt(t *testing.T) {
	scenario(t, func(w *World) {
		_, west := inTwoSites(w, 5*ms)
		old, next := west[0], west[0].Twin(w.NewDirectory())
		next.Dir.Slow(Slowness{Sync: 50 * ms})
		w.Await("it is held off", next.isHeldOff)
		west[1].Pause()
		var base, stored uint64
		w.CatchQueries(func(e Exchange) bool {
			base = max(base, e.Base.Index)
			return false
		})
		w.Catch(func(p Packet) bool {
			if r, ok := p.Body.(*message.Raft); ok && p.From == next && r.Message.GetType() == pb.MsgAppResp && !r.Message.GetReject() {
				stored = max(stored, r.Message.GetIndex())
			}
			return false
		})
		w.Replace(next)
		w.Await("the old one is retired", func() bool { return !old.Seated() })
		w.Require("its successor has all that the records rely on", stored >= base)
		seated(w, next)
		west[1].Resume()
		old.Kill()
	})
}
