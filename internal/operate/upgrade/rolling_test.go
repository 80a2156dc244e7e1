package upgrade

import (
	"testing"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/operate/admin"
)

func TestNoHostIsRestartedUntilTheOldVotersHaveStoredTheLastRestart(t *testing.T) {
	g, committed := &admin.Group{Health: admin.Healthy}, map[int]uint64{}
	for slot := range g.Slots {
		g.Slots[slot] = admin.Process{Slot: slot, Condition: admin.Follower, Status: &adminapi.Status{AwaitingRestart: []string{"roll_call"}}}
	}
	g.Slots[0].Condition = admin.Leader
	leader := g.Slots[0].Status
	leader.Role = "leader"
	for _, look := range []struct {
		applied, lag uint64
		goesOn       bool
	}{{100, 30, false}, {150, 51, false}, {200, 100, true}} {
		leader.Applied, leader.Lag = look.applied, []uint64{0, 0, 0, 0, look.lag}
		if err := checkStored([]*admin.Group{g}, committed); (err == nil) != look.goesOn {
			t.Errorf("[lagging-voter] with %+v: %v", look, err)
		}
	}
}
