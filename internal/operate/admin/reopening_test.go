package admin

import (
	"testing"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// groupClosedBy returns group 0, whose leader awaits the repair of some recoveries.
func groupClosedBy(recoveries ...session.Recovery) *Group {
	g := &Group{}
	for i := range g.Slots {
		g.Slots[i].Condition = Down
	}
	g.Slots[0] = Process{Condition: Leader, status: new(adminapi.Status)}
	g.Slots[0].status.Role, g.Slots[0].status.Unrepaired = "leader", recoveries
	return g
}

// The recover of a serving group closes it, and then has it drop its stale hash slots. It may be killed after either.
func TestNoRepairBeginsBetweenAGroupsClosingAndItsLoss(t *testing.T) {
	withFakeFleet(t, 2, func(_ *fakeFleet, m *Mover) {
		r := &record{groups: []*Group{groupClosedBy()}}
		r.Holdings = map[int]*keyspace.Holding{0: {Serving: true}}
		r.Finished = keyspace.Even(2).With(keyspace.Range{Last: 99, Group: 1, Epoch: 2})
		if err := m.checkListable(r); err != nil {
			t.Errorf("a group that is open holds a repair up: %v", err)
		}
		r.groups[0] = groupClosedBy(session.Recovery{Era: 7})
		if m.checkListable(r) == nil {
			t.Error("a repair would reopen the group before its loss")
		}
	})
}

func TestARepairCoversAllOfAGroupThatHasBeenRecoveredAgainSinceItsPlan(t *testing.T) {
	first, second := session.Recovery{Era: 7}, session.Recovery{Era: 8}
	a := &AliasRepair{Map: keyspace.Even(2), groups: []*Group{groupClosedBy(second)}}
	if len(a.Closed(first)) == 0 || len(a.Closed(second)) > 0 {
		t.Errorf("beyond its plan, the first recover's repair covers %v, and the second's %v", a.Closed(first), a.Closed(second))
	}
}
