package sim

import (
	"time"

	ownership "example.com/muster/internal/operate/owners"
)

// takeCensus reads the records of every witness that an operator can reach.
func (w *World) takeCensus(then func(*ownership.Census)) {
	tables, first := make([]ownership.Table, len(w.Witnesses)), 1
	if w.fleet != nil {
		first = w.fleet.hints.FirstGroups()
	}
	askAll(w, w.Witnesses, 2*second, func(x *Witness, heard func(func())) {
		leader := x.Leader()
		if leader == nil || x.Down {
			heard(func() {})
			return
		}
		leader.input(func(now time.Duration) {
			leader.voter.AllRecords(now, func(table ownership.Table, _ error) { heard(func() { tables[x.Number] = table }) })
		})
	}, func() { then(ownership.Take(fleetName, first, len(w.dataGroups()), tables)) })
}
