package sim

import (
	"fmt"
	"testing"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/voter"
)

// The successor era has kept the absent slot's seal, which this disk does not have. The slot has no other process.
func TestADiskThatOnlyAFencedEraHasSealedRejoinsUnaided(t *testing.T) {
	for name, seal := range map[string]func(w *World, originals []*Process){
		"seated empty": func(w *World, originals []*Process) {
			originals[4] = originals[4].RestartOn(w.NewDirectory())
			cutFromWitnesses(w, originals...)
			w.Await("the fenced era seats it", func() bool { return originals[4].Status().Role == voter.Follower })
		},
		"resealed twice": func(w *World, originals []*Process) {
			for range 2 {
				clone := originals[4].Twin(originals[4].Dir.Copy())
				cutFromWitnesses(w, append(originals[:5:5], clone)...)
				w.Run(3 * second)
				clone.Kill()
			}
		},
	} {
		variant(t, name, func(w *World) {
			originals, copies := fencedByCopies(w)
			seal(w, originals)
			w.Run(second)
			kill(originals[:3]...)
			w.Rejecting = false
			w.Heal()
			cutFromWitnesses(w)
			p := originals[4]
			w.Await("it is seated", func() bool {
				w.Require("it is never refused", !p.Is(voter.Refused)())
				return p.Seated()
			})
			w.Require("the later era's write is kept", hasKey(w, append(copies, originals[3:]...), "on the copies"))
		})
	}
}

func TestASupersededDiskIsRefusedThoughItsSlotIsAbsent(t *testing.T) {
	scenario(t, func(w *World) {
		five := atRestWithWitnesses(w, 2)
		old := supersede(w, &five[4])
		five[4].Kill()
		for range 2 {
			restartAll(five[:4])
			seated(w, five[:4]...)
		}
		refused(w, five[4].RestartOn(old), evidence.SupersededStorage)
	})
}

// Only the fifth voter hears from the witnesses that its era is over. Each handoff would copy its log.
func TestAVoterThatKnowsItsEraIsFencedIsNotSeatedInALoop(t *testing.T) {
	scenario(t, func(w *World) {
		originals, _ := fencedByCopies(w)
		cutFromWitnesses(w, originals[:4]...)
		before := w.Count("raft: node started")
		w.Run(20 * second)
		starts := w.Count("raft: node started") - before
		w.Require(fmt.Sprint("it is seated about once a second at most, in ", starts, " starts"), starts > 0 && starts <= 25)
	})
}
