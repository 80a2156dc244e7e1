package rescue

import (
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/lab/admintest"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
)

func TestAWitnessWhoseOldEraLeadsAgainIsNotSaidToHaveRestarted(t *testing.T) {
	for want, ordersEra := range map[string]bool{"with no records": true, "by itself": false} {
		g, survey := admin.GroupFromAnswers(witness.Group(0), admintest.Homes, admintest.Healthy()), &orders.Plan{Group: witness.Group(0)}
		for slot, p := range g.Slots {
			survey.Slots[slot] = orders.PlanSlot{Present: true, Process: p.Status.Self}
		}
		found := Finding{Group: g, Survey: survey}
		part := &GroupPlan{Finding: found, Lossy: true, MustBeDead: found.mustBeDead()}
		r := new(Plan).Begin(part)
		step, err := r.Next(time.Now(), found)
		require.NoError(t, err)

		g.Roster.Foundings = []roster.Founding{{Era: 1, ByOperator: true}}
		if ordersEra {
			g.Roster.Foundings[0].Era = step.Deliver.Order.Ballot.Term
		}
		step, err = r.Next(time.Now(), Finding{Group: g})
		if got := part.WitnessOutcome(); err != nil || !step.Done || !strings.Contains(got, want) {
			t.Errorf("it ends with %+v and %v, and says that the witness %s; want %q", step, err, got, want)
		}
	}
}
