//go:build full

package sim

import (
	"testing"
	"time"

	"example.com/muster/internal/store/witness"
	"example.com/muster/internal/tuning/pace"
)

func TestANoteForReadsChangesNoRecord(t *testing.T) {
	scenario(t, func(w *World) {
		a := atRestWithWitnesses(w, 1)[0]
		record := func() witness.Record { return w.Witnesses[0].Records()[0] }
		w.Require("a write is answered", w.Within(50*ms, begin(w, a, create(w, "k"))))
		noted := record()
		w.Require("so is a read", w.Within(50*ms, begin(w, a, get("k"))))
		w.Require("the witness had nothing to store", len(noted.Tail) > 0 && record().Version == noted.Version)
		keepBusy(w, a, 1200*ms)
		w.Run(1200 * ms)
		w.Require("steady reads do not hold the base back for good", record().Base.Index >= noted.End().Index)
	})
}

// A record takes its list from a note only with a new base. The leader would count on a list that the record lacks.
func TestANoteForReadsRepeatsNoBaseFromBeforeTheList(t *testing.T) {
	scenario(t, func(w *World) {
		w.Load = pace.Load{}
		a := atRestWithWitnesses(w, 1)[0]
		w.AddWitnesses(1)
		lists := map[witness.Position]witness.List{}
		w.CatchQueries(func(e Exchange) bool {
			if isRequest(witness.Note)(e) {
				earlier, seen := lists[e.Base]
				w.Require("each base has one list", !seen || earlier.Equal(e.List))
				lists[e.Base] = e.List
			}
			return false
		})
		appends := w.Catch(isAppend)
		w.Configured = []int{0, 1}
		w.Await("the change is proposed", func() bool {
			return len(appends.Caught) > 0 && w.Roster().Records.Has(w.Witnesses[0].Records()[0].ID) && len(w.Witnesses[1].Records()) > 0
		})
		w.Run(20 * ms)
		begin(w, a, get("k")) // its note has the change in its tail
		w.Run(20 * ms)
		a.Pause() // so that one turn applies the change and begins a round
		appends.Lift()
		appends.Release(w.processes...)
		begin(w, a, get("k"))
		w.Run(20 * ms)
		a.Resume()
		w.Await("the list has followed", usesWitnesses(w, 0, 1))
	})
}

func TestRoundsFollowTheLoad(t *testing.T) {
	scenario(t, func(w *World) {
		a := atRestWithWitnesses(w, 1)[0]
		a.lag = 2 * ms
		rounds := func(machine float64) int {
			a.Load.Machine = machine
			notes := countNotes(w)
			keepBusy(w, a, 500*ms)
			w.Run(500 * ms)
			return notes[0]
		}
		idle, busy := rounds(0), rounds(0.8)
		w.Require("a busy machine gets far fewer", busy < idle/2)
	})
}

func TestABusierGroupWaitsLessForItsRounds(t *testing.T) {
	scenario(t, func(w *World) {
		a := atRestWithWitnesses(w, 1)[0]
		a.lag = 2 * ms
		rounds := func(perMillisecond int) int {
			notes := countNotes(w)
			for range perMillisecond {
				keepBusy(w, a, 300*ms)
			}
			w.Run(300 * ms)
			return notes[0]
		}
		light, busy := rounds(1), rounds(36) // too few to fill a round
		w.Require("it begins far more", busy > light*3/2)
	})
}

func TestLightGroupsShareTheirWitnessesRounds(t *testing.T) {
	play(t, scriptSeeds(), func(w *World) {
		f := NewFleet(w, 3, 3)
		f.FormAll()
		f.Run(second)
		receipts := map[time.Duration]int{} // by when the witness sent them
		for i, g := range f.Groups {
			for _, p := range g.Processes() {
				p.Load.Machine, p.clock.wall, p.lag = 0.25, 0, ms
			}
			g.Leader().lag = time.Duration(i) * ms / 5
			g.CatchQueries(func(e Exchange) bool {
				if isReply(e) {
					receipts[w.now]++
				}
				return false
			})
			key := 0
			for f.Owners.OwnerOfKey(keyName(key)) != i {
				key++
			}
			keepReading(g, g.Leader(), string(keyName(key)), 500*ms)
			f.Run(1300 * time.Microsecond)
		}
		for _, witness := range f.Witnesses {
			for _, p := range witness.Processes() {
				p.Load.Machine, p.clock.wall, p.lag = 0.25, 0, 0
			}
		}
		f.Run(200 * ms)
		clear(receipts)
		f.Run(50 * pace.Beat)
		together := 0
		for _, n := range receipts {
			together += n / len(f.Groups)
		}
		w.Require("nearly every beat has one round for all three", together >= 45)
	})
}

func TestAClientThatWaitsForEachAnswerIsNotPaced(t *testing.T) {
	scenario(t, func(w *World) {
		w.Timing.Pace, w.Timing.FixedPace = 500*ms, true
		a := atRestWithWitnesses(w, 1)[0]
		w.Run(time.Second)
		for range 10 {
			w.Require("it is answered well within the interval", w.Within(100*ms, begin(w, a, get("k"))))
		}
	})
}

// The leader commits log time now and then, in a round that has no requests.
func TestAClientThatWaitsForEachAnswerIsNotPacedBehindTheLeadersOwnRound(t *testing.T) {
	scenario(t, func(w *World) {
		w.Timing.Pace, w.Timing.FixedPace = 500*ms, true
		a := atRestWithWitnesses(w, 1)[0]
		w.Run(time.Second)
		appends := w.Catch(func(p Packet) bool { return isAppend(p) && p.From == a })
		w.Await("the leader begins a round", func() bool { return len(appends.Caught) > 0 })
		answered := begin(w, a, get("k"))
		w.Run(5 * ms)
		appends.Lift()
		appends.Release(w.processes...)
		w.Require("it is answered well within the interval", w.Within(100*ms, answered))
	})
}
