package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/store/session"
)

// The leader gets no sign of the first restart's death: no connection closes, and its address is not taken.
func TestALearnerThatRestartsElsewhereDoesNotWaitForItself(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := serving(w)
		for range 2 {
			b.Vanish()
			b = w.Start(b.Namesake(b.Dir))
			w.AwaitNext("handoff: admit")
		}
		b.Vanish()
		b = w.Start(b.Namesake(b.Dir))
		w.Require("it is seated in a fraction of a learner's timeout", w.Within(w.Timing.Learner/3, b.Seated))
	})
}

// Each learner is silent for longer than its disk explains, and so looks like the other's dead predecessor.
func TestTwoSilentLearnersOfOneDirectoryDoNotAbandonEachOtherForEver(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := serving(w)
		w.Idle(100 * time.Hour)
		b.Kill()
		both := []*Process{w.Start(b.Beside(b.Dir)), w.Start(b.Beside(b.Dir))}
		for !slices.ContainsFunc(both, (*Process).Seated) {
			w.Require("the timeout has grown long enough", w.Count("handoff: abandon") < 6)
			w.AwaitNext("handoff: admit")
			learner := w.Roster().Seats[b.Slot].Learner
			p := both[slices.IndexFunc(both, func(p *Process) bool { return p.self.Boot == learner.Boot })]
			p.Pause()
			w.After(3*second, p.Resume)
			w.Await("the handoff ends", func() bool { return w.Roster().Seats[b.Slot].Learner != learner })
		}
		w.Require("the timeout was too short at first", w.Count("handoff: abandon") > 0)
	})
}

func TestARefusedCopyAtALearnersAddressDoesNotKeepItOut(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := serving(w)
		old := supersede(w, &b)
		w.Idle(100 * time.Hour)
		refused(w, w.Start(b.Namesake(old).Binding(b.bound)), evidence.SupersededStorage)
		b.Dir.Slow(Slowness{Log: 5 * second})
		restart(&b)
		w.Require("it is seated", w.Within(10*time.Minute, b.Seated))
	})
}

func TestAVoterThatMissedAChangeOfLeaderNeedsNoSnapshot(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, _, _, _ := serving(w)
		b.Vanish()
		w.Run(2 * w.Timing.Retention)
		restart(&a)
		seated(w, a)
		before := w.Count("raft: snapshot installed")
		seated(w, w.Start(b.Place))
		w.Require("it caught up from the log", w.Count("raft: snapshot installed") == before)
	})
}

func TestAVoterThatIsSlowToRestartNeedsNoSnapshot(t *testing.T) {
	for name, slow := range map[string]func(*World, *Process){
		"to read its log": func(w *World, p *Process) {
			w.AwaitNext("handoff: admit")
			p.Pause()
			w.After(2*w.Timing.Retention, p.Resume)
		},
		"to write its copy": func(w *World, p *Process) {
			w.AwaitNext("raft: node started")
			p.StallDisk(2 * w.Timing.Retention)
		},
	} {
		variant(t, name, func(w *World) {
			w.Limits.Retained = 1 // so only what a member needs is kept
			a, b, _, _, _ := serving(w)
			ask(w, a, session.Op{Kind: session.Set, Key: []byte("large"), Value: w.noise(64 << 10)})
			w.Run(second)
			b.Kill()
			w.Run(second)
			b = w.Start(b.Place)
			before := w.Count("raft: snapshot installed")
			slow(w, b)
			seated(w, b)
			w.Require("it caught up from the log", w.Count("raft: snapshot installed") == before)
		})
	}
}

// The preferred voter has stopped a moment after the other, and leads again by the time that one returns.
func TestALeaderThatHasRestartedHasTheEntriesFromBeforeThat(t *testing.T) {
	scenario(t, func(w *World) {
		a, _, _, _, e := serving(w)
		e.Kill()
		save(w, "without E")
		w.Run(second)
		restart(&a)
		w.Await("it leads again", func() bool { return w.Leader() == a })
		before := w.Count("raft: snapshot installed")
		restart(&e)
		seated(w, e)
		w.Require("it caught up from the log", w.Count("raft: snapshot installed") == before)
	})
}

func TestAQuietGroupsFollowersKeepWhatAMissingVoterLacks(t *testing.T) {
	scenario(t, func(w *World) {
		w.AddWitnesses(2)
		five := large(w)
		w.Idle(time.Hour)
		w.Run(second)
		slots := slotsWithinReach(five[4:], five[:4])
		kill(five...)
		restartAll(five[:4])
		seated(w, five[:4]...)
		for range 2 {
			w.Run(w.Timing.Retention + second)
			save(w, string(w.newID()))
		}
		first := w.Leader()
		first.Pause()
		w.Await("another leads", func() bool { return w.Leader() != nil && w.Leader() != first })
		restartAll(five[4:])
		none := watchCopies(w, inSlots(five, slots)...)
		seated(w, five[4])
		w.Require("nothing is copied", none())
		first.Resume()
	})
}
