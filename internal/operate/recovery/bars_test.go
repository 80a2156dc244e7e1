package recovery

import (
	"maps"
	"testing"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
)

// Group 0 has gone back, and has then moved hash slots to group 1.
func TestTheTargetOfAMoveStillGivesItsBars(t *testing.T) {
	var groups []*admin.Group
	for number, unrepaired := range [][]session.Recovery{{{Group: 0, Era: 5}}, {{Group: 0, Era: 5}}, nil} {
		leader := admin.Process{Status: new(adminapi.Status)}
		leader.Status.Role, leader.Status.Unrepaired = voter.Leader, unrepaired
		groups = append(groups, &admin.Group{Number: number, Slots: []admin.Process{leader}})
	}
	closed, wentBack := awaitingRepair(groups)
	if !maps.Equal(closed, map[int]bool{0: true, 1: true}) || !maps.Equal(wentBack, map[int]bool{0: true}) {
		t.Errorf("bars are copied to %v, and from all but %v", closed, wentBack)
	}
}
