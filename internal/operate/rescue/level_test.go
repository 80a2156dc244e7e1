package rescue

import (
	"testing"
	"time"

	"example.com/muster/internal/lab/admintest"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/store/session"
)

func TestAGroupThatHasLostEveryLogIsFoundedAtTheLevelThatIsStored(t *testing.T) {
	const old, newest = session.FloorLevel, session.NewestLevel
	for name, c := range map[string]struct{ settings, witness, file, want int }{
		"nowhere":         {old, old, old, old},
		"in the settings": {newest, old, old, newest},
		"in a witness":    {old, newest, old, newest},
		"in a saved log":  {old, old, newest, newest},
	} {
		g, survey := admin.GroupFromAnswers(0, admintest.Homes, admintest.Healthy()), new(orders.Plan)
		g.Roster.Level = 0
		for slot, p := range g.Slots {
			survey.Slots[slot] = orders.PlanSlot{Present: true, Process: p.Status.Self}
		}
		w, found := new(admin.Group), Finding{Group: g, Survey: survey}
		w.Roster.Level = c.witness
		plan := &Plan{operator: Operator{Level: c.settings}, Evidence: Evidence{Witnesses: []*admin.Group{w}}}
		part := &GroupPlan{Finding: found, MustBeDead: found.mustBeDead(), Salvaged: []Salvage{{From: &Copy{Level: c.file}}}}
		step, err := plan.Begin(part).Next(time.Now(), found)
		require.NoError(t, err)
		if level := step.Deliver.Order.Level; level != c.want {
			t.Errorf("with the newest level %s, the order has %d", name, level)
		}
	}
}
