//go:build full

package sim

import (
	"slices"
	"testing"

	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/voter"
)

// A witness is down, so no roll call seats the three again before they are moved.
func TestAClaimantThatShutsDownKeepsTheNoticeOfItsSeatedKey(t *testing.T) {
	for name, hasWritten := range map[string]bool{"which it has stored": true, "which it has yet to store": false} {
		variant(t, name, func(w *World) {
			w.Be(DataGroup)
			serving(w)
			five, kept := w.Processes(), save(w, "saved")
			w.Witnesses[1].Down = true
			for _, p := range five[:3] {
				p.Dir.Limit(0)
			}
			for _, p := range five[:3] {
				w.Await("its disk fails it", func() bool { return p.Status().Role == voter.NoRole })
			}
			for _, p := range five[:3] {
				p.Dir.Limit(memfs.NoLimit)
			}
			if hasWritten {
				w.Run(10 * second)
			}
			each(five, (*Process).Resign)
			for _, p := range five {
				w.Await("it exits", p.Dead)
				p.Vanish()
			}
			w.Run(second)
			for _, p := range five {
				p.Twin(p.Dir)
			}
			w.Witnesses[1].Down = false
			kept()
		})
	}
}

// Two promise a roll call that gets no further. The other three restart the group without them.
func TestThePromisersOfARollCallThatHasLostDoNotWaitItOut(t *testing.T) {
	play(t, scriptSeeds(), func(w *World) {
		five := atRestWithWitnesses(w, 2)
		for _, p := range five {
			p.Kill()
		}
		slices.SortFunc(five, func(a, b *Process) int { return a.Slot - b.Slot })
		usual := w.Timing
		w.Timing.Promise = 10 * patience // as after the scan of a long log
		restart(&five[0], &five[1])
		w.Timing = usual
		promises := w.Count("roll call: promise made")
		restart(&five[2], &five[3], &five[4])
		losers, winners := five[:2], five[2:]
		first := onlyCoordinator(w, 0)
		w.Catch(func(p Packet) bool { return is[message.Prepare](p) && p.From.Slot == 0 && p.To.Slot > 1 })
		w.Await("two have promised", func() bool { return w.Count("roll call: promise made") == promises+2 })
		w.Isolate(losers...)
		first.Lift()
		seated(w, winners...)
		w.Heal()
		seated(w, losers...)
	})
}
