package sites

import (
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/protocol/orders"
)

func TestAZoneThatHasBegunAnEraIsNotGivenUp(t *testing.T) {
	l, _ := stopped(t, "west")
	terms := &TakeOver{Forgets: true, lastEras: []uint64{7, 0}}
	check := func(owners ...uint64) error {
		found := rescue.Finding{Group: &admin.Group{Number: l.Groups[0].Number}, Survey: &orders.Plan{Owners: owners}}
		return terms.checkWitness(l, &rescue.GroupPlan{Finding: found})
	}
	if err := check(7, 9); err != nil { // the second group has no disk here, and so is not taken over
		t.Error(err)
	}
	wantError(t, check(8, 9), "group 0 has begun era 8")
	for _, s := range l.Groups[0].Slots {
		l = l.with(s.Home.Name, fleet.Lost)
	}
	wantError(t, check(), "has no disk left")
}
