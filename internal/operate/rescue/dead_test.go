package rescue

import (
	"fmt"
	"testing"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/store/witness"
)

func TestFiveEmptyPodsDoNotShowThatTheOldOnesAreDead(t *testing.T) {
	for _, host := range []string{"192.0.2.1", "[2001:db8::1]", "pod.example"} {
		plan := &orders.Plan{Group: witness.Group(0)}
		for slot := range plan.Slots.All() {
			plan.Slots[slot].Process.Addr = fmt.Sprint(host, ":", 7000+3*slot)
		}
		if got := unseenVoters(plan).Flag(); got != " --dead w0" {
			t.Errorf("at %s the plan needs %q", host, got)
		}
		plan.Slots[plan.Winner].Last.Index, plan.Refused = 1, true
		if got := unseenVoters(plan).Flag(); got != " --dead w0" {
			t.Errorf("at %s a plan with a refused disk needs %q", host, got)
		}
		plan.Refused = false
		if got := unseenVoters(plan).Flag(); got != "" {
			t.Errorf("at %s a plan with a log needs %q", host, got)
		}
	}
}

func TestVotersThatNoWitnessFencesMustBeNamedAsDead(t *testing.T) {
	taken := &orders.RecordTerms{Take: witness.List{{}}}
	for name, c := range map[string]struct {
		survey orders.Plan
		last   uint64
		want   string
	}{
		"in a fleet with no witnesses": {orders.Plan{}, 9, " --dead g0-s0,g0-s1,g0-s2"},
		"before the enrolment":         {orders.Plan{Records: new(orders.RecordTerms), Migration: new(orders.Migration)}, 9, " --dead g0-s0,g0-s1,g0-s2"},
		"with no log and no record":    {orders.Plan{Records: new(orders.RecordTerms)}, 0, " --dead g0"},
		"with a log and lost records":  {orders.Plan{Records: new(orders.RecordTerms)}, 9, " --dead g0-s0,g0-s1,g0-s2"},
		"beside a silent witness":      {orders.Plan{Records: &orders.RecordTerms{Take: taken.Take, Silent: []int{1}}}, 9, " --dead w1,g0-s0,g0-s1,g0-s2"},
		"beside one, on old disks":     {orders.Plan{Records: &orders.RecordTerms{Take: taken.Take, Silent: []int{1}, UnfitEra: 5}}, 9, " --dead w1,g0"},
		"with records and no log":      {orders.Plan{Records: taken}, 0, ""},
	} {
		c.survey.Unseen, c.survey.Slots[0].Last.Index = []int{0, 1, 2}, c.last
		f := Finding{Group: new(admin.Group), Survey: &c.survey}
		if got := f.mustBeDead().Flag(); got != c.want {
			t.Errorf("[dead] %s the plan needs %q, and not %q", name, got, c.want)
		}
	}
}
