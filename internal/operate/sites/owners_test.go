package sites

import (
	"slices"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/orders"
)

func TestAZoneThatHasBegunAnEraIsNotGivenUp(t *testing.T) {
	l, _ := stopped(t, "west")
	terms := &TakeOver{Forgets: true, lastEras: []uint64{7, 0}}
	disk := evidence.Current
	check := func(owners ...uint64) error {
		found := rescue.Finding{Group: &admin.Group{Number: l.Groups[0].Number}, Survey: &orders.Plan{Owners: owners}}
		found.Survey.Slots[0].Condition = disk
		return terms.checkWitness(l, &rescue.GroupPlan{Finding: found})
	}
	if err := check(7, 9); err != nil { // the second group has no disk here, and so is not taken over
		t.Error(err)
	}
	wantError(t, check(8, 9), "group 0 has begun era 8")
	for _, s := range l.Groups[0].Slots {
		l = l.with(s.Home.Name, fleet.Lost)
	}
	if err := check(7, 9); err != nil {
		t.Errorf("with every home lost, and the log on a stand-in's disk: %v", err)
	}
	disk = evidence.Empty
	wantError(t, check(), "has no disk left")
}

func TestAWitnessThatWouldNotWaitForTheFirstZoneIsNotGivenUp(t *testing.T) {
	for _, zone := range []string{"west", "east"} { // without the first it has no majority there, and it takes the second for the east's
		l, _ := stopped(t, "west")
		w := l.Groups[0]
		w.Slots[slices.IndexFunc(w.Slots, func(s Slot) bool { return s.Home.In(zone) })].Home.Zone = "north"
		found := rescue.Finding{Group: &admin.Group{Number: w.Number}, Survey: new(orders.Plan)}
		found.Survey.Slots[0].Condition = evidence.Current
		err := (&TakeOver{Forgets: true}).checkWitness(l.with("north", fleet.Lost), &rescue.GroupPlan{Finding: found})
		wantError(t, err, "could go on in the lost sites")
	}
}
