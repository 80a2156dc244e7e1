package main

import (
	"testing"
	"time"
)

func TestARepairIsExcusedOnlyWhileAFaultKeepsAnotherGroupDown(t *testing.T) {
	for name, c := range map[string]struct {
		group, ready int
		struck       bool
		want         time.Duration
	}{
		"a fault has taken another group's majority": {1, 2, true, time.Second},
		"a fault has left it a majority":             {1, 3, true, 0},
		"it is down with no fault":                   {1, 0, false, 0},
		"the group itself is down":                   {0, 0, true, 0},
	} {
		f := &fleet{ledger: newLedger("")}
		for number := range f.groups {
			f.groups[number] = &group{fleet: f, number: number}
		}
		g := f.groups[c.group]
		g.struck.Store(c.struck)
		for slot := range slots {
			g.home[slot], g.away[slot] = new(host), new(host)
			g.away[slot].ready.Store(slot < c.ready)
		}
		f.groups[0].excuse(time.Second)
		if got := time.Duration(f.groups[0].excused.Load()); got != c.want {
			t.Errorf("%s: %v were excused, want %v", name, got, c.want)
		}
	}
}
