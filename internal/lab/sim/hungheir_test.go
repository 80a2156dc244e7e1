//go:build full

package sim

import (
	"testing"
	"time"

	"example.com/muster/internal/protocol/voter"
)

func TestAnEmptyProcessTakesTheSlotOfAVoterWhoseDiskHangs(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, hung := serving(w)
		kept := save(w, "before")
		hung.StallDisk(100 * time.Hour)
		w.Await("it says that its disk hangs", hung.Is(voter.Waiting))
		heir := hung.Twin(w.NewDirectory())
		w.Await("the other process is seated, with no order", allSeated(a, b, c, d, heir))
		hung.mend()
		w.Run(10 * second)
		w.Require("the old voter stays out", !hung.Ready() && allSeated(a, b, c, d, heir)())
		hung.Kill()
		kept()
	})
}
