package sim

import (
	"testing"
	"time"

	"example.com/muster/internal/store/witness"
)

func TestAWitnessThatMayHaveLostWritesKeepsNoRecord(t *testing.T) {
	scenario(t, func(w *World) {
		x := w.AddWitnesses(2)[1]
		serving(w)
		old := x.Records()[0].ID
		x.forgets, x.referee.excused, x.referee.promises = true, true, nil
		for i, p := range x.Processes() {
			if i < 3 {
				p.RestartOn(x.NewDirectory())
			} else {
				p.Restart()
			}
		}
		recoverGroup(x.World, x.processes[0])
		x.forgets = false
		w.Await("the group has replaced its record", func() bool { return len(w.Roster().Records) == 2 && !w.Roster().Records.Has(old) })
	})
}

func TestAWitnessForbidsOtherGroupsRequestsAndUnsignedOnes(t *testing.T) {
	scenario(t, func(w *World) {
		x := w.AddWitnesses(1)[0]
		var pass witness.Pass // without which every request would be forbidden anyway
		w.CatchQueries(func(e Exchange) bool {
			if e.Op == witness.Note {
				pass = e.Pass
			}
			return false
		})
		serving(w)
		record := x.Records()[0]
		for from, op := range []witness.Op{0: witness.Close, 1: witness.Delete} {
			var status witness.Status
			leader, q := x.Leader(), witness.Request{Op: op, ID: record.ID, Version: record.Version, Base: record.End(), Pass: pass}
			leader.input(func(now time.Duration) {
				leader.voter.Witness(now, from, &q, func(r witness.Reply) { status = r.Status })
			})
			w.Await("it is forbidden", func() bool { return status == witness.Forbidden })
		}
	})
}
