package rescue

import (
	"fmt"
	"testing"

	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/store/witness"
)

func TestFiveEmptyPodsDoNotShowThatTheOldOnesAreDead(t *testing.T) {
	for _, host := range []string{"192.0.2.1", "[2001:db8::1]", "pod.example"} {
		plan := &orders.Plan{Group: witness.Group(0)}
		for slot := range plan.Slots {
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
