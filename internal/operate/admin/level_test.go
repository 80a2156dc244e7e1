package admin

import (
	"testing"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/session"
)

func TestAnOldVoterThatIsDownStillDecidesTheLowestLevel(t *testing.T) {
	g, upgraded := &Group{Slots: make([]Process, fleet.Slots)}, &adminapi.Status{}
	upgraded.FeatureLevel = session.NewestLevel
	for slot := range g.Slots {
		g.Slots[slot] = Process{Slot: slot, Condition: Follower, Status: upgraded}
		g.Roster.Seats[slot].Voter = roster.Occupant{Generation: 1, Level: 3}
	}
	if level := LowestLevel([]*Group{g}); level != session.NewestLevel {
		t.Errorf("five upgraded voters have level %d", level)
	}
	g.Slots[2] = Process{Slot: 2, Condition: Down}
	if level := LowestLevel([]*Group{g}); level != 3 {
		t.Errorf("with an old voter down, the level is %d", level)
	}
}
