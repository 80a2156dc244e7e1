package sim

import "testing"

// The clients belong to the first group, and must also stop for another whose disk is slower than their load.
// Seed 92105198 of TestRandomMoves met this.
func TestTheClientsStopForASlowDiskInAnyGroup(t *testing.T) {
	t.Parallel()
	play(t, 1, func(w *World) {
		f := NewFleet(w, 2, 2)
		f.FormAll()
		f.StartLoad(100 * ms)
		slow := f.Groups[1].inSlot(1)[0]
		slow.Dir.Slow(Slowness{Sync: 3 * second})
		slow.Restart() // which takes it longer than the clients go on
		stopped := false
		f.After(25*second, func() {
			applied := f.Groups[1].Leader().Status().Applied
			f.After(5*second, func() { stopped = f.Groups[1].Leader().Status().Applied < applied+10 })
		})
		f.settleGroups()
		f.Require("the load has stopped", stopped)
		applied := f.Groups[1].Leader().Status().Applied
		f.Run(5 * second)
		f.Require("it goes on once the disk is mended", f.Groups[1].Leader().Status().Applied > applied+10)
		f.Settle()
	})
}
