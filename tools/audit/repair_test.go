package main

import (
	"testing"
	"time"
)

func TestARepairIsExcusedOnlyWhileAFaultKeepsAnotherGroupDown(t *testing.T) {
	for name, c := range map[string]struct {
		ready  [2]int // slots, of the recovered group and of another
		struck bool
		want   time.Duration
	}{
		"a fault has taken another group's majority": {[2]int{5, 2}, true, time.Second},
		"a fault has left it a majority":             {[2]int{5, 3}, true, 0},
		"it is down with no fault":                   {[2]int{5, 0}, false, 0},
		"the recovered group still lacks a voter":    {[2]int{4, 0}, true, 0},
	} {
		f := &fleet{ledger: newLedger("")}
		for number := range f.groups {
			f.groups[number] = &group{fleet: f, number: number}
		}
		for number, ready := range c.ready {
			g := f.groups[number]
			g.struck.Store(number == 0 || c.struck)
			for slot := range slots {
				g.home[slot], g.away[slot] = new(host), new(host)
				g.away[slot].ready.Store(slot < ready)
			}
		}
		f.groups[0].excuse(time.Second)
		if got := time.Duration(f.groups[0].excused.Load()); got != c.want {
			t.Errorf("%s: %v were excused, want %v", name, got, c.want)
		}
	}
}
