//go:build full

package sim

import (
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/protocol/orders"
)

// The referee excuses no loss if the plan says that there is none.
func TestRandomFaultsAroundAnAttestedRecovery(t *testing.T) {
	printIfVerbose(play(t, seedsByTier(2, 30), func(w *World) {
		east, west := inTwoSites(w, pick(w.rng, 5*ms, 50*ms))
		old := backUpAll(east)
		behind := slices.DeleteFunc(slices.Clone(east), func(p *Process) bool { return p == w.Leader() })
		pause(behind...)
		w.Run(w.rng.upTo(100 * ms))
		w.Isolate(west...)
		w.Run(w.rng.upTo(second))
		resume(behind...)
		if w.rng.chance(0.5) {
			w.Catch(func(p Packet) bool { return p.holds(pb.MsgApp) }) // so that one eastern disk alone keeps the last writes
		}
		w.MarkWest(true)
		loseEveryRecord(w, w)
		w.traps = nil
		around := func(do func()) { w.After(w.rng.span(0, 20*ms, 300*ms, second), do) }
		for range w.rng.IntN(3) {
			slot := w.rng.IntN(easternSlots)
			around(func() {
				p, dir := w.inSlot(slot)[0], old[slot].Copy()
				pick(w.rng, func() { p.Restart() }, func() { p.RestartOn(dir) }, func() { p.Dir.Restore(dir) },
					func() { p.Dir.Overwrite(dir) }, func() { p.Twin(dir) })()
			})
		}
		if w.rng.chance(0.5) {
			around(w.Heal)
		}
		around(func() { w.Order(orders.Recover, w.inSlot(w.rng.IntN(easternSlots))[0]) })
		w.Run(5 * second)
		if w.Leader() != nil && len(w.referee.lossy) == 0 {
			w.tally["end: serves on an attested log"]++
		}
		w.Settle()
	}))
}
