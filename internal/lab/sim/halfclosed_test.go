package sim

import (
	"strings"
	"testing"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/store/witness"
)

// The shrink must end all the same.
func TestOpenBugAGroupLatchesBetweenAShrinksTwoCloses(t *testing.T) {
	showsOpenBug(t, "five voters on their own disks take a closed record for a lost one", func(w *World) bool {
		f := NewFleet(w, 1, 2)
		f.FormAll()
		f.StartLoad(patience)
		emptied := f.Groups[1]
		five := emptied.Processes()
		f.Run(3 * second)
		notes := emptied.CatchQueries(func(e Exchange) bool { return e.Op == witness.Note && (e.Witness == 1 || len(e.List) == 1) })
		supersede(emptied, &five[4]) // so that the other record gets ahead
		f.Run(3 * second)
		r, done := f.awaitCensus().Groups[1].Readings[1].Records[0], false
		emptied.closeRecord(evidence.Step{Witness: 1, Request: witness.Request{Op: witness.Close, Group: 1, ID: r.ID, Version: r.Version}}, func() { done = true })
		f.Await("the witness answers", func() bool { return done })
		restartAll(five)
		notes.Lift()
		latches := f.Within(patience, func() bool { return strings.Contains(five[0].Status().Reason, "witness 1 has lost its record") })
		f.Resize(1).Succeed()
		return latches
	})
}
