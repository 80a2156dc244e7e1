package recovery

import (
	"testing"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/lab/admintest"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// groupClosedBy returns group 0, whose leader awaits the repair of some recoveries.
func groupClosedBy(recoveries ...session.Recovery) *admin.Group {
	g := &admin.Group{}
	for i := range g.Slots {
		g.Slots[i].Condition = admin.Down
	}
	g.Slots[0] = admin.Process{Condition: admin.Leader, Status: new(adminapi.Status)}
	g.Slots[0].Status.Role, g.Slots[0].Status.Unrepaired = "leader", recoveries
	return g
}

// The recover of a serving group closes it, and then has it drop its stale hash slots. It may be killed after either.
func TestNoRepairBeginsBetweenAGroupsClosingAndItsLoss(t *testing.T) {
	admintest.WithFleet(t, 2, func(_ *admintest.Fleet, m *moves.Mover) {
		r := &admin.Ownership{Groups: []*admin.Group{groupClosedBy()}}
		r.Holdings = map[int]*keyspace.Holding{0: {Serving: true}}
		r.Finished = keyspace.Even(2).With(keyspace.Range{Last: 99, Group: 1, Epoch: 2})
		if err := checkListable(m.Client, r); err != nil {
			t.Errorf("a group that is open holds a repair up: %v", err)
		}
		r.Groups[0] = groupClosedBy(session.Recovery{Era: 7})
		if checkListable(m.Client, r) == nil {
			t.Error("a repair would reopen the group before its loss")
		}
	})
}
