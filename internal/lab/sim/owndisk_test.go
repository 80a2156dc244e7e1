//go:build full

package sim

import (
	"bytes"
	"slices"
	"testing"

	"example.com/muster/internal/protocol/message"
)

func TestAVoterRejoinsThoughForeignFilesCameBeforeItCouldStoreItsSeat(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, c, _, _ := serving(w)
		b = b.RestartOn(w.NewDirectory())
		isVoter := func() bool { return w.Roster().Seats[b.Slot].Voter.Boot == b.self.Boot }
		news := w.Catch(func(p Packet) bool { return p.To == b && (w.Roster().Seats[b.Slot].Retired || isVoter()) })
		w.Await("it has the slot, and has not heard so", isVoter)
		b.Kill()
		news.Lift()
		b.Dir.Overwrite(c.Dir.Copy())
		w.Require("it has files of another slot", len(b.look().Foreign) > 0)
		seated(w, b.Restart())
	})
}

func TestAWitnessesFounderThatAloneHasItsEraRejoinsOnItsOwnDisk(t *testing.T) {
	// foundInVain restarts all six, and then all but one, which has the first of those eras.
	foundInVain := func(w *World, six []*Process, stores func(founder *Process) *Process) *Process {
		var only *Process
		chunks := w.Catch(func(p Packet) bool {
			if is[message.Chunk](p) && only == nil {
				only = stores(p.From)
			}
			return is[message.Chunk](p) && p.To != only
		})
		cutPower(six)
		w.Await("a founding is on its way", func() bool { return len(chunks.Caught) > 0 })
		w.Run(second)
		chunks.Lift()
		seated(w, cutPower(six, only.Slot)...)
		return only
	}
	variant(t, "it had a log", func(w *World) {
		six := servingSix(w)
		founder := foundInVain(w, six, func(founder *Process) *Process { return founder })
		seatedWithoutRebuild(w, founder.Restart(), w.Leader())
	})
	variant(t, "a promiser that had none", func(w *World) {
		six := servingSix(w)
		six[3].Kill()
		six[3].Dir.Delete()
		promiser := foundInVain(w, six, func(founder *Process) *Process {
			founder.StallDisk(2 * second)
			return six[3]
		})
		w.Require("it has sat on its disk", slices.ContainsFunc(promiser.look().Manifests, saysSeated))
		seated(w, promiser.Restart())
	})
}

func saysSeated(manifest []byte) bool { return bytes.Contains(manifest, []byte(`"seated":true`)) }
