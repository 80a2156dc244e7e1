//go:build full

package sim

import (
	"testing"
	"time"

	"example.com/muster/internal/protocol/voter"
)

// The disks go back once the voters have given up their incarnations, so none is written again from memory.
func TestAVoterThatRemembersMoreThanItsDiskHasContradictsThePlan(t *testing.T) {
	play(t, scriptSeeds(), func(w *World) {
		east, west := inTwoSites(w, time.Hour)
		old := backUpAll(east)
		save(w, "last")
		kill(west...)
		w.MarkWest(true)
		loseEveryRecord(w, w)
		for _, p := range east {
			w.Await("it gives up its incarnation", func() bool { return p.Status().Role == voter.NoRole })
		}
		w.Require("the true disks are not contradicted", !plan(w, east[0]).Contradicted)
		for i, p := range east {
			p.Dir.Restore(old[i])
		}
		w.Run(10 * second)
		w.Require("the old ones are", plan(w, east[0]).Contradicted)
	})
}
