package main

import (
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/health"
)

func TestFormTakesNoGroupThatItIsFormingForAnEmptiedOne(t *testing.T) {
	var losses lossWatch
	for i, look := range []struct {
		health        admin.Health
		stalled, lost bool
	}{
		{admin.Emptied, false, false}, {admin.Unavailable, false, false},
		{admin.Emptied, true, false}, {admin.Emptied, true, false},
		{admin.Emptied, false, false}, {admin.Emptied, false, true},
	} {
		g := &admin.Group{Slots: make([]admin.Process, fleet.Slots), Health: look.health}
		g.Slots[3].Stalled = look.stalled
		losses.see(&health.Report{Groups: []*admin.Group{g}, Totals: health.Totals{Groups: 1}})
		if losses.confirmed() != look.lost {
			t.Errorf("after look %d, that the group is lost is %v", i, !look.lost)
		}
	}
}
